//! The interface between the engine and the application that gives messages their meaning.

use std::{cell::Cell, fmt::Debug};

use rubicon_types::{AccountState, Address, ByteReader, Charge, Hash, Message};

/// What a message may cost, declared from the message alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// The execution time in the units of [`Limits`](rubicon_types::Limits).
    pub work: u64,
    /// The largest number of messages that it can emit.
    pub max_emitted: u8,
}

/// Applies messages to accounts. Every method must be a pure function of its arguments, because a
/// message may also run [speculatively](crate::Speculation), and must not panic.
pub trait Executor: Send + Sync + 'static {
    /// A client's message. `as_ref` returns its self-delimiting encoding, below 64 KiB.
    type External: AsRef<[u8]> + Clone + Debug + Send + Sync;
    /// The state of one account.
    type Account: AccountState;

    /// The account on which `external` runs.
    fn get_sender(external: &Self::External) -> Address;

    /// The id under which the header commits to the outcome of `external`.
    fn get_id(external: &Self::External) -> Hash;

    /// The sequence number of `_external`, if the application has them.
    fn get_sequence(_external: &Self::External) -> u64 {
        0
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

    /// Applies `external` to its sender's account, and returns an outcome code.
    fn execute_external(
        &self,
        slot: &mut SlotContext<'_, Self::Account>,
        external: &Self::External,
    ) -> u8;

    /// Emits the messages of an `external` that had `outcome`. They cannot depend on account
    /// state, so a commit record need not store them.
    fn emit_external(&self, external: &Self::External, outcome: u8, outbox: &mut Outbox);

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
}

/// Which fields of the [`BlockContext`] an executor has read, so that its result depends on them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ContextReads {
    has_read_chain_time: bool,
    has_read_account_count: bool,
}

impl ContextReads {
    /// Whether these reads return the same values from `left` and `right`.
    pub fn are_equal_in(self, left: &BlockContext, right: &BlockContext) -> bool {
        left.epoch == right.epoch
            && (!self.has_read_chain_time || left.chain_time_ms == right.chain_time_ms)
            && (!self.has_read_account_count
                || left.parent_account_count == right.parent_account_count)
    }
}

/// An executor's access to the account of the running slot.
#[derive(Debug)]
pub struct SlotContext<'a, A> {
    address: &'a Address,
    pub(crate) account: &'a mut Option<A>,
    block: &'a BlockContext,
    pub(crate) reads: Cell<ContextReads>,
    /// What the running message has been charged.
    pub(crate) charge: Charge,
}

impl<'a, A: AccountState> SlotContext<'a, A> {
    #[inline]
    pub(crate) fn new(
        address: &'a Address,
        account: &'a mut Option<A>,
        block: &'a BlockContext,
    ) -> Self {
        Self {
            address,
            account,
            block,
            reads: Cell::default(),
            charge: Charge::default(),
        }
    }

    /// The account's address.
    #[inline]
    pub fn address(&self) -> Address {
        *self.address
    }

    /// The block's chain time.
    #[inline]
    pub fn chain_time_ms(&self) -> u64 {
        self.reads.update(|reads| ContextReads {
            has_read_chain_time: true,
            ..reads
        });
        self.block.chain_time_ms
    }

    /// The block's epoch, which selects the protocol version.
    #[inline]
    pub fn epoch(&self) -> u32 {
        self.block.epoch
    }

    /// The number of accounts in the shard before the block.
    #[inline]
    pub fn parent_account_count(&self) -> u64 {
        self.reads.update(|reads| ContextReads {
            has_read_account_count: true,
            ..reads
        });
        self.block.parent_account_count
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

    /// Adds `amount` to [`Header::fees`](rubicon_types::Header::fees).
    #[inline]
    pub fn collect_fee(&mut self, amount: u64) {
        self.charge.fee = self.charge.fee.saturating_add(amount);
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
    last_lt: u64,
    remaining_count: u8,
}

impl Outbox {
    /// Starts the emissions of the message that runs at `lt`.
    #[inline]
    pub(crate) fn start_message(&mut self, lt: u64, max_emitted: u8) {
        self.last_lt = lt;
        self.remaining_count = max_emitted;
    }

    /// Emits a message.
    ///
    /// # Panics
    ///
    /// Panics if the running message exceeds its declared [`Cost::max_emitted`], or if `payload`
    /// exceeds [`MAX_PAYLOAD_BYTES`](rubicon_types::MAX_PAYLOAD_BYTES).
    #[inline]
    pub fn send(&mut self, destination: Address, payload: &[u8]) {
        self.remaining_count = self
            .remaining_count
            .checked_sub(1)
            .expect("the executor emitted more than Cost::max_emitted");
        self.last_lt = self.last_lt.wrapping_add(1);
        Message {
            destination,
            lt: self.last_lt,
            payload,
        }
        .write_to(&mut self.bytes);
    }

    /// Like [`send`](Self::send), and reports a forwarding edge, so that back-pressure on
    /// `destination` extends to the running account.
    pub fn forward(&mut self, destination: Address, payload: &[u8]) {
        self.forwarded_offsets.push(self.bytes.len());
        self.send(destination, payload);
    }

    /// Emits the messages of `other` again, with the logical times of the running message.
    pub(crate) fn resend(&mut self, other: &Self) {
        for (offset, message) in iterate_messages(&other.bytes) {
            match other.forwarded_offsets.contains(&offset) {
                true => self.forward(message.destination, message.payload),
                false => self.send(message.destination, message.payload),
            }
        }
    }
}

/// The messages in `bytes`, a concatenation of encodings with valid framing, and their offsets.
pub(crate) fn iterate_messages(bytes: &[u8]) -> impl Iterator<Item = (usize, Message<'_>)> {
    let mut reader = ByteReader::new(bytes);
    std::iter::from_fn(move || {
        let offset = bytes.len() - reader.remaining().len();
        (offset < bytes.len()).then(|| (offset, read_message(&mut reader)))
    })
}

/// The message at `offset` of `bytes`, a concatenation of encodings with valid framing.
#[inline]
pub(crate) fn get_message(bytes: &[u8], offset: usize) -> Message<'_> {
    read_message(&mut ByteReader::new(&bytes[offset..]))
}

#[inline]
fn read_message<'a>(reader: &mut ByteReader<'a>) -> Message<'a> {
    Message::read_from(reader).expect("the framing was validated")
}
