//! Decides which payments a lane sends next, and which refusals it resends. No I/O.
//!
//! A payment is *retained* once it may have been accepted: it was unanswered when a call ended, or
//! the stream [retains all](crate::StreamOptions::resends_under_load). A retained payment that is
//! refused for load is *held*, with its sender's later payments, until the next round.
//!
//! A payment is *chained* if it is retained, held, or sent behind a chained one. Each payment names
//! the chained one before it in `min_next_sequences`, so the owner refuses the successors that are
//! already in flight instead of letting them overtake it. A copy in another queue is sent with the
//! same bound, because the owner may not have seen the original.

use std::collections::{BTreeMap, HashMap, VecDeque};

use rubicon_ledger::{SignedPayment, verify_payments};
use rubicon_types::{Address, Hash};

use super::{
    Submission,
    predecessors::{OrderKey, Predecessors},
};
use crate::proto::{PaymentResult, PaymentStatus, Reason, SubmitRequest, WaitLevel};

const MAX_REQUEST_PAYLOAD_BYTES: usize = 256 << 10;
/// Each reduction divides the size of requests by four.
const MAX_SIZE_REDUCTIONS: u32 = 3;
/// A round resends at least this many of one sender's held payments.
const MIN_ROUND_PAYMENTS: usize = 64;

#[derive(Debug)]
struct Entry {
    submission: Submission,
    /// The order of submission.
    serial: u64,
    is_retained: bool,
    is_chained: bool,
    /// The sequence number of the chained payment that it was last sent behind.
    predecessor: Option<u64>,
}

impl Entry {
    /// The sequence number, then the serial.
    fn get_position(&self) -> (u64, u64) {
        let sequence = SignedPayment::peek_sequence(&self.submission.payment);
        (sequence.unwrap_or_default(), self.serial)
    }

    /// A key change has a sender of its own here, so that it waits for none of the account's payments.
    fn get_sender(&self) -> Address {
        SignedPayment::peek_sequence_owner(&self.submission.payment).unwrap_or_default()
    }
}

#[derive(Debug, Default)]
struct Sender {
    /// By [`Entry::get_position`]. A gateway's clients can submit a sender's payments out of order.
    held: BTreeMap<(u64, u64), Entry>,
    /// The payments of the last round that were not refused. The next resends twice as many, so
    /// that a long queue behind a congested recipient is not sent again and again.
    admitted_count: Option<usize>,
}

/// One shard's payments without a result, for a caller with its own transport.
///
/// After [`start_call`](Self::start_call), send each [`take_request`](Self::take_request) and pass
/// each result to [`apply_result`](Self::apply_result). While payments are held, call
/// [`start_round`](Self::start_round) once per tick.
#[derive(Debug, Default)]
pub struct SendQueue {
    id: u64,
    chain_id: Hash,
    predecessors: Predecessors,
    next_serial: u64,
    /// Sent before `unsent`, and never held on the way.
    resends: VecDeque<Entry>,
    unsent: VecDeque<Entry>,
    /// The current call's payments from its oldest unanswered one on; `None` if answered.
    sent: VecDeque<Option<Entry>>,
    /// The stream index of the front of `sent`.
    first_index: u64,
    /// The senders with a payment that is held or was resent in the last round.
    senders: HashMap<Address, Sender>,
    held_count: usize,
    size_reduction_count: u32,
}

impl SendQueue {
    /// An empty queue that keeps order with the other queues that share `predecessors`.
    pub fn new(chain_id: Hash, predecessors: Predecessors) -> Self {
        let mut queue = Self::default();
        (queue.chain_id, queue.predecessors) = (chain_id, predecessors);
        queue.id = rand::random_range(1..=u64::MAX);
        queue
    }

    /// Whether every payment has had its result.
    pub fn is_empty(&self) -> bool {
        self.sent.is_empty() && !self.has_unsent() && !self.has_held()
    }

    /// Whether a payment waits for [`take_request`](Self::take_request).
    pub fn has_unsent(&self) -> bool {
        !self.resends.is_empty() || !self.unsent.is_empty()
    }

    /// Whether a payment of the current call has no result.
    pub(super) fn has_unanswered(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Whether a payment waits for [`start_round`](Self::start_round).
    pub fn has_held(&self) -> bool {
        self.held_count > 0
    }

    /// Appends `submission`. With `is_retained`, it is resent whenever it is refused for load.
    pub fn push_submission(&mut self, submission: Submission, is_retained: bool) {
        if self.size_reduction_count > 0 && self.is_empty() {
            self.size_reduction_count = 0;
        }
        let mut entry = Entry {
            submission,
            serial: self.next_serial,
            is_retained,
            is_chained: false,
            predecessor: None,
        };
        self.next_serial += 1;
        if is_retained {
            self.chain_entry(&mut entry);
        }
        if entry.submission.min_next_sequence > 0 {
            self.share_bound(&entry);
        }
        self.unsent.push_back(entry);
    }

    /// Starts a new call, on which the unanswered payments are resent first, in order.
    pub fn start_call(&mut self) {
        self.first_index = 0;
        // These may wait for an owner, and another stream may reach it first.
        if !self.sent.is_empty() {
            let mut unsent = std::mem::take(&mut self.unsent);
            unsent.iter_mut().for_each(|entry| self.chain_entry(entry));
            self.unsent = unsent;
        }
        for mut entry in std::mem::take(&mut self.sent).into_iter().flatten() {
            entry.is_retained = true;
            self.chain_entry(&mut entry);
            self.resends.push_back(entry);
        }
        self.resends
            .make_contiguous()
            .sort_by_key(|entry| entry.serial);
    }

    /// Makes requests smaller until every payment has had its result. Call it after a server has ended
    /// a call because a request arrived too slowly.
    pub fn reduce_request_size(&mut self) {
        self.size_reduction_count = MAX_SIZE_REDUCTIONS.min(self.size_reduction_count + 1);
    }

    /// Queues held payments for resending.
    pub fn start_round(&mut self) {
        self.senders.retain(|_, sender| !sender.held.is_empty());
        for sender in self.senders.values_mut() {
            let limit = sender
                .admitted_count
                .map_or(usize::MAX, |count| MIN_ROUND_PAYMENTS.max(2 * count));
            let count = sender.held.len().min(limit);
            self.resends
                .extend(std::iter::from_fn(|| Some(sender.held.pop_first()?.1)).take(count));
            sender.admitted_count = Some(count);
            self.held_count -= count;
        }
        self.resends
            .make_contiguous()
            .sort_by_key(|entry| entry.serial);
    }

    /// Takes the next payments to send. There are none if all unsent ones had to be held.
    pub fn take_request(&mut self) -> SubmitRequest {
        self.take_request_within(usize::MAX)
    }

    /// Like [`take_request`](Self::take_request). Only the last payment can exceed `max_bytes`.
    pub(super) fn take_request_within(&mut self, max_bytes: usize) -> SubmitRequest {
        let max_bytes = max_bytes.min(MAX_REQUEST_PAYLOAD_BYTES >> (2 * self.size_reduction_count));
        let mut request = SubmitRequest {
            wait_level: WaitLevel::Debited.into(),
            ..SubmitRequest::default()
        };
        let mut byte_count = 0;
        while byte_count < max_bytes
            && let Some(mut entry) = self.take_sendable()
        {
            let index = self.predecessors.lock_index();
            let predecessor = index.find_sequence(self.get_key(&entry));
            let shared_bound = index.find_shared_bound(&entry.submission.payment);
            drop(index);
            entry.predecessor = predecessor;
            if predecessor.is_some() {
                self.chain_entry(&mut entry);
            }
            let Submission {
                payment,
                min_next_sequence,
                client,
                ..
            } = &entry.submission;
            // Truncated bytes are still malformed, and cannot make the whole request oversized.
            request
                .payments
                .push(payment.slice(..payment.len().min(MAX_REQUEST_PAYLOAD_BYTES)));
            request.min_next_sequences.push(
                predecessor
                    .map_or(0, |sequence| sequence + 1)
                    .max(*min_next_sequence)
                    .max(shared_bound),
            );
            request.clients.push(*client);
            byte_count += entry.submission.count_bytes();
            self.sent.push_back(Some(entry));
        }
        for values in [&mut request.min_next_sequences, &mut request.clients] {
            if values.iter().all(|value| *value == 0) {
                values.clear();
            }
        }
        request
    }

    /// Returns the submission that `result` answers, unless it will be resent or `result` is stray.
    pub fn apply_result(&mut self, result: &PaymentResult) -> Option<Submission> {
        let offset = usize::try_from(result.index.checked_sub(self.first_index)?).ok()?;
        let entry = self.sent.get_mut(offset)?.take()?;
        while self.sent.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_index += 1;
        }
        if result.status() == PaymentStatus::Refused && self.should_resend(&entry, result.reason())
        {
            let sender = self.hold_entry(entry);
            // The next round must reach past the payments that wait for the proof of their expiry.
            if result.reason() != Reason::Expiring {
                sender.admitted_count = sender.admitted_count.map(|count| count.saturating_sub(1));
            }
            return None;
        }
        if entry.is_chained || entry.submission.min_next_sequence > 0 {
            (self.predecessors.lock_index())
                .remove_submission(self.get_key(&entry), &entry.submission.payment);
        }
        Some(entry.submission)
    }

    /// Removes every payment.
    pub(super) fn take_submissions(&mut self) -> Vec<Submission> {
        let empty = Self::new(self.chain_id, self.predecessors.clone());
        let mut queue = std::mem::replace(self, empty);
        let held = (queue.senders.drain()).flat_map(|(_, sender)| sender.held.into_values());
        let entries = (queue.sent.drain(..).flatten())
            .chain(queue.resends.drain(..))
            .chain(queue.unsent.drain(..))
            .chain(held);
        entries.map(|entry| entry.submission).collect()
    }

    fn should_resend(&self, entry: &Entry, reason: Reason) -> bool {
        let decode_payment =
            || SignedPayment::decode(&self.chain_id, entry.submission.payment.clone());
        let is_transient = match reason {
            // The pending payment soon supersedes this one, or frees its number.
            Reason::SequencePending => true,
            // Once its predecessors have their results, only a payment with `allow_gaps` can pass,
            // and only if the caller's own bound is lower than the one that it was sent with.
            Reason::SequenceGap => entry.predecessor.is_some_and(|sequence| {
                (self
                    .predecessors
                    .lock_index()
                    .find_sequence(self.get_key(entry)))
                .is_some()
                    || (entry.submission.min_next_sequence <= sequence
                        && decode_payment().is_ok_and(|payment| payment.allow_gaps()))
            }),
            Reason::DestinationCongested | Reason::Overloaded | Reason::Expiring => {
                entry.is_retained
            }
            _ => false,
        };
        // A gateway's clients share streams, and one's forgery must not hold another's payments.
        let is_authentic = || decode_payment().is_ok_and(|payment| verify_payments([&payment]));
        is_transient
            && (entry.submission.client == 0 || self.is_behind_held(entry) || is_authentic())
    }

    fn is_behind_held(&self, entry: &Entry) -> bool {
        let sender = self.senders.get(&entry.get_sender());
        sender.is_some_and(|sender| sender.held.range(..entry.get_position()).next().is_some())
    }

    fn get_key(&self, entry: &Entry) -> OrderKey {
        OrderKey {
            // A gateway's streams belong to different clients, which must not delay each other.
            scope: if entry.submission.client == 0 {
                0
            } else {
                self.id
            },
            sender: entry.get_sender(),
            sequence: entry.get_position().0,
            queue_id: self.id,
            serial: entry.serial,
        }
    }

    fn chain_entry(&self, entry: &mut Entry) {
        entry.is_chained = true;
        let key = self.get_key(entry);
        self.predecessors.lock_index().keys.insert(key);
        if key.scope != 0 {
            self.share_bound(entry);
        }
    }

    fn share_bound(&self, entry: &Entry) {
        let Submission {
            payment,
            min_next_sequence,
            ..
        } = &entry.submission;
        (self.predecessors.lock_index()).insert_original(
            self.get_key(entry),
            payment,
            *min_next_sequence,
        );
    }

    fn hold_entry(&mut self, mut entry: Entry) -> &mut Sender {
        self.chain_entry(&mut entry);
        self.held_count += 1;
        let sender = self.senders.entry(entry.get_sender()).or_default();
        sender.held.insert(entry.get_position(), entry);
        sender
    }

    fn take_sendable(&mut self) -> Option<Entry> {
        if let Some(entry) = self.resends.pop_front() {
            return Some(entry);
        }
        loop {
            let entry = self.unsent.pop_front()?;
            if !self.is_behind_held(&entry) {
                return Some(entry);
            }
            self.hold_entry(entry);
        }
    }
}

impl Drop for SendQueue {
    fn drop(&mut self) {
        self.predecessors.lock_index().remove_queue(self.id);
    }
}

#[cfg(test)]
mod tests {
    use rubicon_ledger::{Action, PaymentContent};
    use rubicon_types::SecretKey;

    use super::*;

    const STRICT_SENDER_SEED: u8 = 9;

    fn create_submission(sender_seed: u8, sequence: u64) -> Submission {
        let key = SecretKey::from_seed(&[sender_seed; 32]);
        let content = PaymentContent {
            sender: key.address(),
            sequence,
            allow_gaps: sender_seed != STRICT_SENDER_SEED,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: 1,
            reference: Vec::new(),
            action: Action::Close,
        };
        Submission::new(sequence, &content.sign(&Hash::ZERO, &key).unwrap())
    }

    /// Each payment's sequence number and `min_next_sequence`.
    fn take_sequences(queue: &mut SendQueue) -> Vec<(u64, u64)> {
        let mut request = queue.take_request();
        request.min_next_sequences.resize(request.payments.len(), 0);
        let sequences = request
            .payments
            .iter()
            .map(|bytes| SignedPayment::peek_sequence(bytes).unwrap());
        sequences.zip(request.min_next_sequences).collect()
    }

    /// Returns the tag of the submission if the refusal is its result.
    fn refuse_payment(queue: &mut SendQueue, index: u64, reason: Reason) -> Option<u64> {
        let result = PaymentResult {
            index,
            ..PaymentResult::from_refusal(reason)
        };
        queue.apply_result(&result).map(|submission| submission.tag)
    }

    #[test]
    fn first_refusal_is_the_result() {
        let mut queue = SendQueue::default();
        queue.push_submission(create_submission(1, 10), false);
        queue.push_submission(create_submission(1, 20), false);
        assert_eq!(take_sequences(&mut queue), [(10, 0), (20, 0)]);
        assert_eq!(
            refuse_payment(&mut queue, 0, Reason::DestinationCongested),
            Some(10)
        );
        assert_eq!(refuse_payment(&mut queue, 1, Reason::SequencePending), None);
        queue.start_round();
        assert_eq!(take_sequences(&mut queue), [(20, 0)]);
    }

    #[test]
    fn payment_is_held_only_behind_lower_sequence_numbers() {
        let mut queue = SendQueue::default();
        queue.push_submission(create_submission(1, 20), false);
        take_sequences(&mut queue);
        assert_eq!(refuse_payment(&mut queue, 0, Reason::SequencePending), None);
        queue.push_submission(create_submission(1, 30), false);
        queue.push_submission(create_submission(1, 10), false);
        assert_eq!(take_sequences(&mut queue), [(10, 0)]);
    }

    #[test]
    fn payment_refused_after_a_failover_holds_only_its_senders_successors() {
        let mut queue = SendQueue::default();
        queue.push_submission(create_submission(1, 10), false);
        queue.push_submission(create_submission(1, 20), false);
        take_sequences(&mut queue);
        queue.start_call();
        queue.push_submission(create_submission(1, 30), false);
        assert_eq!(take_sequences(&mut queue), [(10, 0), (20, 11), (30, 21)]);
        assert_eq!(
            refuse_payment(&mut queue, 0, Reason::DestinationCongested),
            None
        );
        assert_eq!(refuse_payment(&mut queue, 2, Reason::SequenceGap), None);
        assert_eq!(refuse_payment(&mut queue, 1, Reason::SequenceGap), None);
        queue.push_submission(create_submission(1, 40), false);
        queue.push_submission(create_submission(2, 50), false);
        assert_eq!(take_sequences(&mut queue), [(50, 0)]);

        queue.start_round();
        assert_eq!(
            take_sequences(&mut queue),
            [(10, 0), (20, 11), (30, 21), (40, 31)]
        );
        let tags = (3..8).map(|index| {
            queue
                .apply_result(&PaymentResult {
                    index,
                    ..PaymentResult::default()
                })
                .unwrap()
                .tag
        });
        assert_eq!(tags.collect::<Vec<_>>(), [50, 10, 20, 30, 40]);
        assert!(queue.is_empty() && queue.predecessors.lock_index().keys.is_empty());
    }

    #[test]
    fn successors_and_copies_on_other_streams_name_the_payment_before_them() {
        let mut queue = SendQueue::default();
        queue.push_submission(create_submission(1, 10), true);
        [20, 30]
            .into_iter()
            .for_each(|sequence| queue.push_submission(create_submission(1, sequence), false));
        assert_eq!(take_sequences(&mut queue), [(10, 0), (20, 11), (30, 21)]);

        let mut other = SendQueue::new(Hash::ZERO, queue.predecessors.clone());
        for client in [0, 7] {
            other.push_submission(
                Submission {
                    client,
                    ..create_submission(1, 30)
                },
                false,
            );
        }
        assert_eq!(take_sequences(&mut other), [(30, 21), (30, 0)]);
        drop(queue);
        other.push_submission(create_submission(1, 25), false);
        assert_eq!(take_sequences(&mut other), [(25, 0)]);
    }

    #[test]
    fn strict_payments_behind_a_true_gap_are_refused_at_once() {
        let mut queue = SendQueue::default();
        for sequence in 5..8 {
            queue.push_submission(create_submission(STRICT_SENDER_SEED, sequence), true);
        }
        take_sequences(&mut queue);
        let tags = [0, 1, 2].map(|index| refuse_payment(&mut queue, index, Reason::SequenceGap));
        assert_eq!(tags, [5, 6, 7].map(Some));
    }

    #[test]
    fn payments_behind_the_callers_own_bound_are_refused_at_once() {
        let mut queue = SendQueue::default();
        for sequence in 5..8 {
            let submission = Submission {
                min_next_sequence: sequence,
                ..create_submission(1, sequence)
            };
            queue.push_submission(submission, true);
        }
        take_sequences(&mut queue);
        assert_eq!(
            refuse_payment(&mut queue, 0, Reason::LifetimeTooLong),
            Some(5)
        );
        let tags = [1, 2].map(|index| refuse_payment(&mut queue, index, Reason::SequenceGap));
        assert_eq!(tags, [6, 7].map(Some));
    }

    #[test]
    fn copy_of_another_client_of_a_gateway_gets_the_bound_of_its_original() {
        let predecessors = Predecessors::default();
        let [mut stream, mut copies] =
            [(); 2].map(|()| SendQueue::new(Hash::ZERO, predecessors.clone()));
        let create_copy = |client, sequence, min_next_sequence| Submission {
            client,
            min_next_sequence,
            ..create_submission(1, sequence)
        };
        // The owner has seen none of these. 5 is retained, and the caller has bound 8.
        stream.push_submission(create_copy(7, 5, 0), true);
        stream.push_submission(create_copy(7, 6, 0), true);
        stream.push_submission(create_copy(7, 8, 8), false);
        let mut send_copies = || {
            for sequence in [6, 8, 9] {
                copies.push_submission(create_copy(8, sequence, 0), false);
            }
            take_sequences(&mut copies)
        };
        assert_eq!(send_copies(), [(6, 6), (8, 8), (9, 0)]);
        drop(stream);
        assert_eq!(send_copies(), [(6, 0), (8, 0), (9, 0)]);
    }

    #[test]
    fn round_resends_twice_what_the_last_one_got_admitted() {
        let mut queue = SendQueue::default();
        (0..500).for_each(|sequence| queue.push_submission(create_submission(1, sequence), true));
        let mut first_index = 0;
        for (expected_count, admitted_count) in [(500, 0), (500, 0), (64, 50), (100, 100), (200, 0)]
        {
            assert_eq!(take_sequences(&mut queue).len() as u64, expected_count);
            for index in first_index + admitted_count..first_index + expected_count {
                assert_eq!(refuse_payment(&mut queue, index, Reason::Overloaded), None);
            }
            first_index += expected_count;
            queue.start_round();
        }
    }

    #[test]
    fn forgery_of_a_gateways_client_is_not_held() {
        let mut queue = SendQueue::new(Hash([1; 32]), Predecessors::default());
        queue.push_submission(
            Submission {
                client: 7,
                ..create_submission(1, 10)
            },
            true,
        );
        take_sequences(&mut queue);
        assert_eq!(
            refuse_payment(&mut queue, 0, Reason::DestinationCongested),
            Some(10)
        );
        assert!(queue.predecessors.lock_index().keys.is_empty());
    }
}
