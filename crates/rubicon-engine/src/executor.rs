//! The interface between the engine and the application that gives messages their meaning.

use std::fmt::Debug;

use rubicon_types::{
    AccountState, Address, Charge, Hash, MAX_PAYLOAD_BYTES, Message, ShardId, SizeBounds,
};

use crate::diff::Buckets;

/// The outcome of a message that exceeded its declared [`Cost`] or [`MAX_PAYLOAD_BYTES`]. Such a
/// message has no effect: its account is restored, and its fee and emissions are dropped. An
/// executor can also return this code to undo a message.
pub const DECLARATION_EXCEEDED: u8 = 254;

/// What a message may cost, declared from the message alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// The execution time in the units of [`Limits`](rubicon_types::Limits).
    pub work: u64,
    /// The largest number of messages that it can emit.
    pub max_emitted: u8,
}

/// The bounds of an executor whose [account changes](AccountState::write_change) and payloads have at most
/// `max_change_bytes` and `max_payload_bytes`. `external` and `internal` each hold the least `work`
/// and the largest `max_emitted` that such a message declares.
pub fn derive_size_bounds(
    max_change_bytes: u64,
    max_payload_bytes: u8,
    external: Cost,
    internal: Cost,
) -> SizeBounds {
    /// A new account's address, and the longest outcome with its charge or bounce.
    const RESULT_BYTES: u64 = 64;
    let message_bytes = Message::FRAMING_BYTES as u64 + u64::from(max_payload_bytes);
    let compute_record_bytes =
        |cost: Cost| RESULT_BYTES + max_change_bytes + u64::from(cost.max_emitted) * message_bytes;
    SizeBounds {
        min_external_work: external.work,
        min_emission_work: external
            .work
            .checked_div(external.max_emitted.into())
            .unwrap_or(u64::MAX),
        min_internal_work: internal.work,
        max_internal_emission_count: internal.max_emitted,
        max_payload_bytes,
        max_external_record_bytes: compute_record_bytes(external),
        max_internal_record_bytes: compute_record_bytes(internal),
    }
}

/// Applies messages to accounts. Every method must be a pure function of its arguments, because
/// every replica must get the same result, and must not panic.
pub trait Executor: Send + Sync + 'static {
    /// A client's message. `as_ref` returns its self-delimiting encoding, below 64 KiB.
    type External: AsRef<[u8]> + Clone + Debug + Send + Sync;
    /// The application's view of one account. The engine stores only its [parts](crate::AccountParts::as_parts).
    type Account: AccountState;

    /// The account on which `external` runs. For a delegated external, that is not the signer's.
    fn get_sender(external: &Self::External) -> Address;

    /// The id under which the header commits to the outcome of `external`.
    fn get_id(external: &Self::External) -> Hash;

    /// The bytes of `external` that its id does not determine, such as its signature. The header commits
    /// to these and to the id, so together they must determine the whole encoding.
    fn get_witness(external: &Self::External) -> &[u8] {
        external.as_ref()
    }

    /// The sequence number of `_external`, if the application has them.
    fn get_sequence(_external: &Self::External) -> u64 {
        0
    }

    /// Names the counter to which the sequence number of `external` belongs, in its outcome leaf and in
    /// the mempool. An account's further counters need addresses in its shard from which nobody can send.
    #[inline]
    fn get_sequence_owner(external: &Self::External) -> Address {
        Self::get_sender(external)
    }

    /// [`get_sequence_owner`](Self::get_sequence_owner) of each of `_externals`, if that is faster together.
    fn derive_sequence_owners(_externals: &[Self::External]) -> Option<Vec<Address>> {
        None
    }

    /// Whether an internal message with `_outcome` was returned to its sender. The header commits
    /// to the list of these messages.
    fn is_bounce(_outcome: u8) -> bool {
        false
    }

    /// Declares the cost of `external`.
    fn declare_external(&self, external: &Self::External) -> Cost;

    /// Declares the cost of the internal message with `payload`.
    fn declare_internal(&self, payload: &[u8]) -> Cost;

    /// The further work of a message whose account does not exist. A plan reads no state, and so cannot count
    /// it. The owner takes it out of the next block's inbound budget, and it changes no block's validity.
    fn declare_opening_work(&self) -> u64 {
        0
    }

    /// Tests at once the `_addresses` that a block's internal messages name and that have no account. Each
    /// message then reads the result in [`SlotContext::has_checked_address`]. It may only save time.
    fn check_new_addresses(&self, _addresses: &[&Address]) -> bool {
        false
    }

    /// The most that messages add to a block for their declared work; see [`derive_size_bounds`]. The engine
    /// tightens the configured limits until every slice and commit record can be sent.
    fn get_size_bounds(&self) -> SizeBounds;

    /// Applies `external` to its sender's account, and returns an outcome code. The commit record
    /// stores the messages sent to `outbox`, so they may depend on the account.
    fn execute_external(
        &self,
        slot: &mut SlotContext<'_, Self::Account>,
        external: &Self::External,
        outbox: &mut Outbox,
    ) -> u8;

    /// Emits the messages that follow from `_external` and its `_outcome` alone. The commit record
    /// does not store them, which saves space. An external that emits both here and in
    /// [`execute_external`](Self::execute_external) gets the outcome [`DECLARATION_EXCEEDED`].
    fn emit_external(&self, _external: &Self::External, _outcome: u8, _outbox: &mut Outbox) {}

    /// Applies an internal message to its destination's account, and returns an outcome code.
    fn execute_internal(
        &self,
        slot: &mut SlotContext<'_, Self::Account>,
        payload: &[u8],
        outbox: &mut Outbox,
    ) -> u8;
}

/// What an executor can read about the running block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BlockContext {
    pub epoch: u32,
    pub chain_time_ms: u64,
    pub parent_account_count: u64,
    pub parent_total_fees: u64,
    pub shard: ShardId,
    pub has_checked_addresses: bool,
}

/// An executor's access to the account of the running slot.
#[derive(Debug)]
pub struct SlotContext<'a, A> {
    address: &'a Address,
    pub(crate) account: &'a mut Option<A>,
    block: &'a BlockContext,
    /// The declared work that the running message has left; `None` once it has exceeded it.
    pub(crate) remaining_work: Option<u64>,
    /// What the running message has been charged.
    pub(crate) charge: Charge,
    /// Whether the running message has called [`Self::end_forwarding`].
    pub(crate) has_ended_forwarding: bool,
    pub(crate) bounce_count: u64,
}

impl<'a, A: AccountState> SlotContext<'a, A> {
    #[inline]
    pub(crate) fn new(
        address: &'a Address,
        account: &'a mut Option<A>,
        block: &'a BlockContext,
        work: u64,
    ) -> Self {
        Self {
            address,
            account,
            block,
            remaining_work: Some(work),
            charge: Charge::default(),
            has_ended_forwarding: false,
            bounce_count: 0,
        }
    }

    /// The account's address.
    #[inline]
    pub fn address(&self) -> Address {
        *self.address
    }

    /// The account's address, without a copy.
    #[inline]
    pub fn get_address(&self) -> &'a Address {
        self.address
    }

    /// The block's chain time.
    #[inline]
    pub fn chain_time_ms(&self) -> u64 {
        self.block.chain_time_ms
    }

    /// The block's epoch.
    #[inline]
    pub fn epoch(&self) -> u32 {
        self.block.epoch
    }

    /// If the account does not exist: whether its address has passed [`Executor::check_new_addresses`].
    #[inline]
    pub fn has_checked_address(&self) -> bool {
        self.block.has_checked_addresses
    }

    /// The number of accounts in the shard before the block.
    #[inline]
    pub fn parent_account_count(&self) -> u64 {
        self.block.parent_account_count
    }

    /// The parent block's [`Header::total_fees`](rubicon_types::Header::total_fees).
    #[inline]
    pub fn parent_total_fees(&self) -> u64 {
        self.block.parent_total_fees
    }

    /// The block's shard.
    #[inline]
    pub fn shard(&self) -> ShardId {
        self.block.shard
    }

    /// The account, if it exists.
    #[inline]
    pub fn get_account(&mut self) -> Option<&mut A> {
        self.account.as_mut()
    }

    /// The account, which is created if it does not exist. Accounts are never deleted.
    #[inline]
    pub fn get_or_create_account(&mut self) -> &mut A {
        self.account.get_or_insert_default()
    }

    /// Counts `work` against the message's declared [`Cost::work`], for executors whose effort
    /// depends on the account. Once it returns false, stop: the message gets the outcome
    /// [`DECLARATION_EXCEEDED`] whatever the executor returns.
    #[inline]
    #[must_use]
    pub fn consume_work(&mut self, work: u64) -> bool {
        self.remaining_work =
            (self.remaining_work).and_then(|remaining| remaining.checked_sub(work));
        self.remaining_work.is_some()
    }

    /// Adds `amount` to [`Header::fees`](rubicon_types::Header::fees).
    #[inline]
    pub fn collect_fee(&mut self, amount: u64) {
        self.charge.fee = self.charge.fee.saturating_add(amount);
    }

    /// Reports that the account no longer [forwards](Outbox::forward) to its previous target, so that
    /// the back-pressure on that stops applying to it. It changes the header.
    pub fn end_forwarding(&mut self) {
        self.has_ended_forwarding = true;
    }

    /// Reports that the running internal message returns one that an external of this account emitted. While
    /// most of a congested account's messages do, its externals are throttled. It changes the header.
    pub fn record_bounce(&mut self) {
        self.bounce_count += 1;
    }

    /// Records in the running external's leaf that it used the `count` sequence numbers that end
    /// with its own.
    #[inline]
    pub fn use_sequences(&mut self, count: u64) {
        self.charge.sequence_count = count;
    }
}

/// Collects emitted messages and assigns their logical times.
#[derive(Clone, Debug, Default)]
pub struct Outbox {
    /// The encoded messages, in order of emission.
    pub(crate) bytes: Vec<u8>,
    /// The offsets in `bytes` of the forwarded messages whose edges have not been counted.
    pub(crate) forwarded_offsets: Vec<usize>,
    /// Whether the running message has tried to emit more than it may.
    pub(crate) has_overflowed: bool,
    /// Whether messages are only checked against the declaration, and not kept.
    is_discarding: bool,
    /// If present, they take the messages in place of `bytes`.
    pub(crate) buckets: Option<Buckets>,
    last_lt: u64,
    /// The messages that the running one may still emit.
    pub(crate) remaining_count: u8,
}

impl Outbox {
    /// Calls `visit` with the destination and payload of each message of [`Executor::emit_external`].
    pub fn visit_emissions<E: Executor>(
        executor: &E,
        external: &E::External,
        outcome: u8,
        mut visit: impl FnMut(Address, &[u8]),
    ) {
        let mut outbox = Self::default();
        outbox.start_message(0, u8::MAX);
        executor.emit_external(external, outcome, &mut outbox);
        let mut reader = rubicon_types::ByteReader::new(&outbox.bytes);
        while let Ok(message) = Message::read_from(&mut reader) {
            visit(message.destination, message.payload);
        }
    }

    /// Starts the emissions of the message that runs at `lt`.
    #[inline]
    pub(crate) fn start_message(&mut self, lt: u64, max_emitted: u8) {
        self.last_lt = lt;
        self.remaining_count = max_emitted;
        self.has_overflowed = false;
    }

    /// Counts the messages that `emit` sends against the declaration, without keeping them. Returns
    /// whether there were any.
    #[inline(always)]
    pub(crate) fn count_messages(&mut self, emit: impl FnOnce(&mut Self)) -> bool {
        let remaining_count = self.remaining_count;
        self.is_discarding = true;
        emit(self);
        self.is_discarding = false;
        self.truncate(self.bytes.len());
        self.remaining_count < remaining_count
    }

    /// Drops the messages from byte `offset` on.
    #[inline]
    pub(crate) fn truncate(&mut self, offset: usize) {
        self.bytes.truncate(offset);
        while (self.forwarded_offsets.pop_if(|last| *last >= offset)).is_some() {}
    }

    /// Emits a message. If the running message exceeds its declared [`Cost::max_emitted`], or if
    /// `payload` exceeds [`MAX_PAYLOAD_BYTES`], it gets the outcome [`DECLARATION_EXCEEDED`].
    #[inline(always)]
    pub fn send(&mut self, destination: Address, payload: &[u8]) {
        if self.remaining_count == 0 || payload.len() > MAX_PAYLOAD_BYTES {
            self.has_overflowed = true;
            return;
        }
        self.remaining_count -= 1;
        if self.is_discarding {
            return;
        }
        self.last_lt = self.last_lt.wrapping_add(1);
        let message = Message {
            destination,
            lt: self.last_lt,
            payload,
        };
        match &mut self.buckets {
            Some(buckets) => buckets.push_message(message),
            None => message.write_to(&mut self.bytes),
        }
    }

    /// Like [`send`](Self::send), and reports a forwarding edge, so that back-pressure on
    /// `destination` extends to the running account. An edge to that account itself means [its own bounces](SlotContext::record_bounce).
    pub fn forward(&mut self, destination: Address, payload: &[u8]) {
        self.forwarded_offsets.push(self.bytes.len());
        self.send(destination, payload);
    }
}

/// Emits the messages of `external` that the commit record does not store.
#[inline(always)]
pub(crate) fn derive_messages<E: Executor>(
    executor: &E,
    external: &E::External,
    outcome: u8,
    outbox: &mut Outbox,
) {
    if outcome != DECLARATION_EXCEEDED {
        executor.emit_external(external, outcome, outbox);
    }
}

/// The messages in `bytes`, a concatenation of encodings with valid framing, and their offsets.
#[inline]
pub(crate) fn iterate_messages(bytes: &[u8]) -> impl Iterator<Item = (usize, Message<'_>)> {
    let mut next_offset = 0;
    std::iter::from_fn(move || {
        let offset = next_offset;
        let message = (offset < bytes.len()).then(|| get_message(bytes, offset))?;
        next_offset += Message::FRAMING_BYTES + message.payload.len();
        Some((offset, message))
    })
}

/// The message at `offset` of `bytes`, a concatenation of encodings with valid framing.
#[inline]
pub(crate) fn get_message(bytes: &[u8], offset: usize) -> Message<'_> {
    Message::from_validated(&bytes[offset..])
}
