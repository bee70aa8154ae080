//! What a node needs from an application, besides its [`Executor`].

use bytes::Bytes;
use rubicon_types::{
    AccountParts, Address, BaseConfig, ByteReader, DecodeError, EpochConfig, Hash, ReplacedFee,
    Revisions, ShardId, Slice,
};

use crate::{Block, Engine, Executor};

/// The client messages of the application `A`.
pub type ExternalOf<A> = <<A as Application>::Executor as Executor>::External;
/// The externals of a batch, and the untrusted hints that came with it.
pub type HintedExternals<'a, A> = (&'a [ExternalOf<A>], &'a [u8]);
/// The accounts of the application `A`.
pub type AccountOf<A> = <<A as Application>::Executor as Executor>::Account;

/// The formats, signatures and admission rules of a chain's messages.
///
/// Every method must be a pure function of its arguments, and must not panic on any input.
/// Decoding and signatures decide whether a block is valid. The other methods only guide an honest
/// owner's mempool, so the executor must enforce expiry, sequence numbers, authorization and fees
/// itself.
pub trait Application: Clone + Send + Sync + 'static {
    /// Applies this application's messages to its accounts.
    type Executor: Executor;

    /// An upper bound on the encoding of an account. It limits the size of a snapshot download.
    const MAX_ACCOUNT_BYTES: u64;

    /// Creates the executor of the blocks under `config`. A revision can change `fee`, `limits` and
    /// `money` while externals wait, and commit records are decoded without it. So only execution may read
    /// those three, and not declared costs or the messages that an external emits.
    fn create_executor(&self, config: &EpochConfig) -> Self::Executor;

    /// Like [`create_executor`](Self::create_executor), for rules that depend on the chain's earlier
    /// fees, oldest first. Every executor that runs externals comes from here.
    fn create_revised_executor(
        &self,
        config: &EpochConfig,
        _replaced_fees: &[ReplacedFee],
    ) -> Self::Executor {
        self.create_executor(config)
    }

    /// Decodes the external at the start of `bytes`, and advances past it. Its `as_ref` must return
    /// exactly the bytes that were read, and its id must cover `chain_id`.
    fn decode_prefix(chain_id: &Hash, bytes: &mut Bytes) -> Result<ExternalOf<Self>, DecodeError>;

    /// Decodes exactly one external.
    fn decode_external(chain_id: &Hash, mut bytes: Bytes) -> Result<ExternalOf<Self>, DecodeError> {
        let external = Self::decode_prefix(chain_id, &mut bytes)?;
        ByteReader::new(&bytes).expect_end()?;
        Ok(external)
    }

    /// Decodes exactly one external from each of `encodings`. An override can hash them together.
    fn decode_many(
        chain_id: &Hash,
        encodings: Vec<Bytes>,
    ) -> Vec<Result<ExternalOf<Self>, DecodeError>> {
        let decode_external = |bytes| Self::decode_external(chain_id, bytes);
        encodings.into_iter().map(decode_external).collect()
    }

    /// Decodes a concatenation of externals.
    fn decode_externals(
        chain_id: &Hash,
        mut bytes: Bytes,
    ) -> Result<Vec<ExternalOf<Self>>, DecodeError> {
        std::iter::from_fn(|| {
            (!bytes.is_empty()).then(|| Self::decode_prefix(chain_id, &mut bytes))
        })
        .collect()
    }

    /// Returns `external` as a view of `_copy`, which equals its encoding, so that the buffer from
    /// which it was decoded can be freed.
    fn move_external(external: &ExternalOf<Self>, _copy: Bytes) -> ExternalOf<Self> {
        external.clone()
    }

    /// Encodes `externals` as a batch, for the network and the log. It may name a sender by its entry
    /// in `_sender_indexes`, which is an account index that every replica of the shard can resolve.
    /// The batch must not be longer than the concatenated externals.
    ///
    /// Implement it together with the next two methods, which must go on reading every logged form.
    fn compress_batch(externals: &[ExternalOf<Self>], _sender_indexes: &[Option<u32>]) -> Bytes {
        let encodings: Vec<&[u8]> = externals.iter().map(AsRef::as_ref).collect();
        encodings.concat().into()
    }

    /// The account indexes that the untrusted `_batch` names.
    fn list_batch_accounts(_batch: &[u8]) -> Result<Vec<u32>, DecodeError> {
        Ok(Vec::new())
    }

    /// Restores the concatenated externals of the untrusted `batch`, given the `_addresses` of the
    /// accounts that it names. It must fail, and not go on, once it has written over `_max_bytes`.
    fn expand_batch(
        batch: &Bytes,
        _addresses: &[Address],
        _max_bytes: usize,
    ) -> Result<Bytes, DecodeError> {
        Ok(batch.clone())
    }

    /// The number of account addresses with which the result of [`compress_batch`](Self::compress_batch)
    /// ends. They may be in any shard. The network sends their indexes instead, where it can.
    fn count_batch_addresses(_batch: &[u8]) -> usize {
        0
    }

    /// Encodes `slice`, which is part of the diff of `_block`, for the network. Returns `None` only
    /// for a message that the executor never emits.
    fn compress_slice(_block: &Block<Self::Executor>, slice: &Slice) -> Option<Bytes> {
        Some(slice.as_bytes().clone())
    }

    /// Restores a slice's encoding from the untrusted `bytes`. It must fail, and not go on, once it
    /// has written over `_max_bytes`. The caller checks the result against the source header.
    fn expand_slice(
        _chain_id: &Hash,
        bytes: &Bytes,
        _max_bytes: usize,
    ) -> Result<Bytes, DecodeError> {
        Ok(bytes.clone())
    }

    /// Whether each of `externals` is signed by the keys that it names. It runs ahead of the block
    /// and without state; [`is_authorized`](Self::is_authorized) and the executor decide whether those
    /// keys may act for the sender.
    fn verify_signatures<'a>(externals: impl Iterator<Item = &'a ExternalOf<Self>>) -> bool;

    /// Returns data that speeds up the check of `_externals`, at most an eighth of their batch's size.
    /// It is sent with the batch, but neither stored nor part of the block.
    fn compute_signature_hints(_externals: &[ExternalOf<Self>]) -> Bytes {
        Bytes::new()
    }

    /// A verifier's check of several batches. Their hints may be missing or false, and must not
    /// affect the verdict.
    fn verify_hinted_signatures(lists: &[HintedExternals<'_, Self>]) -> bool {
        Self::verify_signatures(lists.iter().flat_map(|(externals, _)| *externals))
    }

    /// Returns the ascending indexes of the `externals` that may have an invalid signature. The owner
    /// checks those alone and the others together, so a mistake only costs time.
    fn find_forgeries(externals: &[&ExternalOf<Self>]) -> Vec<usize> {
        (0..externals.len()).collect()
    }

    /// The owner's check of the same signatures, and a verifier's second check of a rejected batch.
    /// If it uses another library, a defect in one of the two cannot admit a forgery.
    fn verify_signatures_at_admission<'a>(
        externals: impl Iterator<Item = &'a ExternalOf<Self>>,
    ) -> bool {
        Self::verify_signatures(externals)
    }

    /// The last chain time at which `external` may execute.
    fn get_expiry_ms(external: &ExternalOf<Self>) -> u64;

    /// Whether `_external` may skip sequence numbers.
    fn allows_gaps(_external: &ExternalOf<Self>) -> bool {
        false
    }

    /// The accounts to which `_external` is known to send messages, for back-pressure.
    fn list_destinations(_external: &ExternalOf<Self>) -> impl Iterator<Item = Address> {
        std::iter::empty()
    }

    /// Fails if `_external` cannot execute in any state.
    fn check_rules(_external: &ExternalOf<Self>) -> Result<(), RuleViolation> {
        Ok(())
    }

    /// What `external` takes from its sender's balance.
    fn compute_debit(executor: &Self::Executor, external: &ExternalOf<Self>) -> Debit;

    /// Whether the fee of `_external` exceeds the maximum that its sender has signed.
    fn exceeds_max_fee(_executor: &Self::Executor, _external: &ExternalOf<Self>) -> bool {
        false
    }

    /// Reads the fields of `account` that admission and the API use.
    fn summarize_account(account: &AccountOf<Self>) -> AccountSummary {
        let (plain, _) = account.as_parts();
        AccountSummary {
            next_sequence: plain.next_sequence,
            balance: plain.balance,
            is_closed: false,
        }
    }

    /// Whether the keys that signed `_external` may act for `_account`, its sender. The default
    /// suits an application in which the address is the key.
    fn is_authorized(_account: &AccountOf<Self>, _external: &ExternalOf<Self>) -> bool {
        true
    }

    /// Whether `_external` can change which keys may act for its sender; see
    /// [`list_affected_counters`](Self::list_affected_counters).
    fn changes_keys(_external: &ExternalOf<Self>) -> bool {
        false
    }

    /// The [counters](Executor::get_sequence_owner) of `_account` whose signers `external`, which
    /// [changes keys](Self::changes_keys), may deauthorize. The mempool holds the later externals of its
    /// own counter, and has them checked again if it succeeds. It overtakes the waiting externals of another
    /// counter, and new ones are refused until it is final.
    fn list_affected_counters(
        _account: &AccountOf<Self>,
        external: &ExternalOf<Self>,
    ) -> Vec<Address> {
        vec![Self::Executor::get_sender(external)]
    }

    /// The lowest unused number of the [counter](Executor::get_sequence_owner) of `_external`, which runs on `account`.
    #[inline]
    fn get_next_sequence(account: &AccountOf<Self>, _external: &ExternalOf<Self>) -> u64 {
        Self::summarize_account(account).next_sequence
    }

    /// Reads what admission needs from `account`, on which `external` runs, for the counter of `external`.
    /// `None` if the sender does not exist, and `external` does not create it. `_executor` has the latest
    /// configuration, which may name keys that act on other parties' accounts.
    #[inline]
    fn read_sender(
        _executor: &Self::Executor,
        account: Option<&AccountOf<Self>>,
        external: &ExternalOf<Self>,
        _chain_time_ms: u64,
    ) -> Option<SenderStatus> {
        account.map(|account| SenderStatus {
            next_sequence: Self::get_next_sequence(account, external),
            balance: Self::summarize_account(account).balance,
            denial: (!Self::is_authorized(account, external)).then_some(SenderDenial::WrongSigners),
            shared_balance: None,
        })
    }

    /// What the outcome code of an external means. It is also called with the engine's own codes.
    fn classify_outcome(outcome: u8) -> OutcomeClass;

    /// The work of a typical internal message.
    fn estimate_internal_work(executor: &Self::Executor) -> u64 {
        executor.declare_internal(&[]).work
    }

    /// The part of the declared work of `_external` that does not run in its sender's slot, but in parallel
    /// with it or after it. One sender's externals in a block have `max_account_work` besides that.
    fn estimate_parallel_work(_external: &ExternalOf<Self>) -> u64 {
        0
    }

    /// The work of `external` and of the messages that it may emit.
    #[inline]
    fn estimate_total_work(executor: &Self::Executor, external: &ExternalOf<Self>) -> u64 {
        let cost = executor.declare_external(external);
        cost.work + u64::from(cost.max_emitted) * Self::estimate_internal_work(executor)
    }
}

/// The engine of the application `A`.
pub type EngineOf<A> = Engine<<A as Application>::Executor>;

/// The engine that executes the blocks of `shard`, in the epoch with `config`, whose parent has `parent_master_ref`.
pub fn create_revised_engine<A: Application>(
    application: &A,
    shard: ShardId,
    config: &BaseConfig,
    revisions: &Revisions,
    parent_master_ref: u64,
) -> EngineOf<A> {
    let replaced_fees = revisions.list_replaced_fees(config, parent_master_ref);
    let config = revisions.revise_config(config, parent_master_ref);
    Engine::new(
        application.create_revised_executor(&config, &replaced_fees),
        shard,
        &config,
    )
}

/// The fields of an external by which a mempool orders and expires it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExternalSummary {
    /// See [`Executor::get_id`].
    pub id: Hash,
    /// See [`Executor::get_sequence_owner`]. It is not always an account.
    pub sender: Address,
    /// See [`Executor::get_sequence`].
    pub sequence: u64,
    /// See [`Application::allows_gaps`].
    pub allows_gaps: bool,
    /// See [`Application::get_expiry_ms`].
    pub expires_at_ms: u64,
}

impl ExternalSummary {
    /// Reads the fields of `external`.
    #[inline]
    pub fn new<A: Application>(external: &ExternalOf<A>) -> Self {
        Self {
            id: A::Executor::get_id(external),
            sender: A::Executor::get_sequence_owner(external),
            sequence: A::Executor::get_sequence(external),
            allows_gaps: A::allows_gaps(external),
            expires_at_ms: A::get_expiry_ms(external),
        }
    }
}

/// What an external takes from its sender's balance. Both amounts saturate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Debit {
    /// The amount that it pays even if it fails.
    pub fee: u64,
    /// The amount that it pays if it succeeds, including `fee`.
    pub total: u64,
}

/// The fields that the accounts of every application have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountSummary {
    /// The lowest unused sequence number.
    pub next_sequence: u64,
    /// The amount that covers [`Debit`]s.
    pub balance: u64,
    /// Whether the account refuses internal messages.
    pub is_closed: bool,
}

/// A sender's account, as admission sees it for one external.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SenderStatus {
    /// The lowest unused sequence number.
    pub next_sequence: u64,
    /// The amount that covers [`Debit`]s.
    pub balance: u64,
    /// Why the external may not run. Admission then refuses it, so that it cannot hold a sequence number.
    pub denial: Option<SenderDenial>,
    /// Present if other counters of the account spend the same money.
    pub shared_balance: Option<SharedBalance>,
}

/// Why an external may not run on its sender's account now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderDenial {
    /// The keys that signed it may not act for the account.
    WrongSigners,
    /// They may, but not in this way.
    OutOfScope,
    /// The account's debits are stopped.
    Frozen,
}

/// The money that several counters of one account spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedBalance {
    /// The amount that covers the [`Debit`]s of all those counters.
    pub balance: u64,
    /// The highest [`Debit::total`] that can ever succeed under the external's counter.
    pub max_debit: u64,
}

/// What an external's outcome means for its sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutcomeClass {
    /// It used its sequence number and took effect.
    Succeeded,
    /// It used its sequence number and paid its fee, without another effect.
    Failed,
    /// It changed nothing, and may run again.
    Skipped,
}

/// Why an external cannot execute in any state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RuleViolation {
    /// Its sequence number could use up the sender's.
    SequenceTooHigh,
    /// It names an address for which anyone can sign.
    UnsafeAddress,
}
