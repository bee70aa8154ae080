//! One [`Settler`] for the credits of all single payments of a client.

use std::time::Duration;

use rubicon_ledger::SignedPayment;
use tokio::{sync::oneshot, time::Instant};

use super::work_queue::Worker;
use crate::{
    Client,
    proto::{PaymentResult, PaymentStatus},
    settlement::Settler,
};

/// How often the debits are removed whose callers have stopped waiting, as for a stalled shard.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(5);

/// A proved debit whose caller waits for its credits.
#[derive(Debug)]
pub(super) struct Debit {
    payment: SignedPayment,
    debited: PaymentResult,
    result: oneshot::Sender<PaymentResult>,
    /// The newest restart epoch when it was proved.
    epoch: u32,
}

impl Debit {
    pub fn new(
        payment: SignedPayment,
        debited: PaymentResult,
        result: oneshot::Sender<PaymentResult>,
    ) -> Self {
        Self {
            payment,
            debited,
            result,
            epoch: 0,
        }
    }
}

impl Client {
    /// Waits until the credits of `payment` are proved, if `result` is the `DEBITED` that this
    /// client has just returned for it. Any other result is returned at once.
    ///
    /// It waits without limit, so call it under a timeout.
    pub async fn wait_for_settlement(
        &self,
        payment: &SignedPayment,
        result: PaymentResult,
    ) -> PaymentResult {
        if result.status() != PaymentStatus::Debited {
            return result;
        }
        let (sender, settled) = oneshot::channel();
        self.queue_debits(
            vec![Debit::new(payment.clone(), result, sender)],
            self.get_restart_epoch(),
        );
        settled.await.unwrap_or_default().with_id(payment.id())
    }

    /// Queues `debits`, which were proved while `epoch` was the newest restart epoch.
    pub(super) fn queue_debits(&self, debits: Vec<Debit>, epoch: u32) {
        if debits.is_empty() {
            return;
        }
        let debits = debits.into_iter().map(|debit| Debit { epoch, ..debit });
        if let Some(worker) = self.shared_queues().debits.push_items(debits) {
            tokio::spawn(track_debits(self.clone(), worker));
        }
    }
}

async fn track_debits(client: Client, mut worker: Worker<Debit>) {
    let mut settler = Settler::<oneshot::Sender<PaymentResult>>::new(client);
    let mut cleanup_time = Instant::now() + CLEANUP_INTERVAL;
    while !(settler.is_empty() && worker.try_finish()) {
        tokio::select! {
            debits = worker.receive_items() => {
                for Debit { payment, debited, result, epoch } in debits {
                    if let Err(result) = settler.add_debit_of_epoch(result, &payment, debited, epoch) {
                        let _ = result.send(PaymentResult::report_unproved());
                    }
                }
            }
            results = settler.receive_results() => {
                for (sender, result) in results {
                    let _ = sender.send(result);
                }
            }
            () = tokio::time::sleep_until(cleanup_time) => {
                settler.abandon_debits(oneshot::Sender::is_closed);
                cleanup_time = Instant::now() + CLEANUP_INTERVAL;
            }
        }
    }
}
