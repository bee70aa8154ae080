//! The collator's task: stands by until the master chain names it the owner, then runs the term.

mod pool;
mod term;

use std::{sync::Arc, time::Duration};

use rubicon_ledger::SignedPayment;
use rubicon_master::Readiness;
use rubicon_types::{SecretKey, TICK_MS};
use tokio::sync::mpsc;

use crate::{protocol::VoteMessage, recovery, shard::Shard};

const MAX_QUEUED_VOTES: usize = 4096;

/// Payments that admission has released.
struct Submission {
    term: u64,
    submitted_at_ms: u64,
    payments: Vec<SignedPayment>,
}

/// The sending side of the owner's mailbox.
pub(crate) struct Address {
    /// Admission bounds this queue, through its budget for each tick.
    payments: mpsc::UnboundedSender<Submission>,
    votes: mpsc::Sender<(u16, VoteMessage)>,
}

pub(crate) struct Mailbox {
    payments: mpsc::UnboundedReceiver<Submission>,
    votes: mpsc::Receiver<(u16, VoteMessage)>,
}

pub(crate) fn create_mailbox() -> (Address, Mailbox) {
    let (payment_sender, payments) = mpsc::unbounded_channel();
    let (vote_sender, votes) = mpsc::channel(MAX_QUEUED_VOTES);
    (
        Address {
            payments: payment_sender,
            votes: vote_sender,
        },
        Mailbox { payments, votes },
    )
}

impl Address {
    pub fn submit_payments(&self, term: u64, submitted_at_ms: u64, payments: Vec<SignedPayment>) {
        let _ = self.payments.send(Submission {
            term,
            submitted_at_ms,
            payments,
        });
    }

    /// A vote that does not fit is dropped; the owner asks for it again.
    pub fn submit_vote(&self, validator: u16, message: VoteMessage) {
        let _ = self.votes.try_send((validator, message));
    }
}

pub(crate) async fn run(shard: &Arc<Shard>, index: u16, key: &SecretKey, mut mailbox: Mailbox) {
    shard.wait_for_status(|status| status.is_synced).await;
    if let Err(reason) = recovery::check_last_plan(shard).await {
        shard.process.failure.send_replace(Some(reason));
        return;
    }
    loop {
        let term = tokio::select! {
            biased;
            term = wait_for_term(shard, index) => term,
            term = attest_readiness(shard, index, key) => match term {},
        };
        // Over two ticks means a timeout. Otherwise this collator asked for the shard.
        let last_block_age_ms = (shard.process.runtime.now_ms())
            .saturating_sub(shard.read_master_entry(|entry| entry.header.chain_time_ms));
        tracing::info!(shard = shard.id.0, term, last_block_age_ms, "term started");
        shard
            .status
            .send_modify(|status| status.owner_term = Some(term));
        term::run(shard, term, &mut mailbox).await;
        shard.status.send_modify(|status| {
            (status.owner_term, status.pool_work, status.certification_ms) = (None, 0, 0)
        });
        tracing::info!(shard = shard.id.0, term, "term ended");
    }
}

async fn wait_for_term(shard: &Shard, index: u16) -> u64 {
    let mut master_state = shard.process.master.watch_state();
    loop {
        shard.wait_for_status(|status| status.is_synced).await;
        master_state.mark_unchanged();
        if let Some(term) =
            shard.read_master_entry(|entry| (entry.owner == index).then_some(entry.term))
        {
            return term;
        }
        if master_state.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
    }
}

/// Tells the master chain, once per tick, when this standby should take the shard: because it is
/// the preferred owner and has caught up, or because it has inbound data that the owner lacks.
async fn attest_readiness(shard: &Shard, index: u16, key: &SecretKey) -> std::convert::Infallible {
    let process = &shard.process;
    loop {
        // Just before a tick, the last master block's slices have arrived.
        let next_tick_ms = (process.runtime.now_ms() / TICK_MS + 1) * TICK_MS;
        process
            .runtime
            .sleep_until_ms(next_tick_ms - TICK_MS / 8)
            .await;
        let state = process.master.watch_state().borrow().clone();
        let (height, complete_master_height) = (
            shard.final_height(),
            shard.inbound.get_view().complete_master_height,
        );
        // A late shard's `master_ref` is always old. Taking it over would bypass the timeouts'
        // back-off, and discard an attempt that only needs longer (`journal/shard-ownership.md`).
        let is_on_time =
            state.time_ms <= state.shards[shard.id.index()].header.chain_time_ms + TICK_MS;
        if is_on_time
            && shard.status.borrow().is_synced
            && state.accepts_readiness(index, shard.id, height, complete_master_height)
        {
            let term = state.shards[shard.id.index()].term;
            process.master.submit_readiness(Readiness::sign(
                &process.epoch.id,
                key,
                index,
                shard.id,
                term,
                height,
                complete_master_height,
            ));
        }
        process
            .runtime
            .sleep(Duration::from_millis(TICK_MS / 4))
            .await;
    }
}
