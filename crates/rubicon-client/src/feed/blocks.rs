//! Turns verified blocks into statement entries.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rubicon_api::{
    entry_id::BlockIdentity,
    executed_entry::{ExecutedTransfer, get_charge},
};
use rubicon_ledger::{Outcome, SignedPayment, Transfer, get_fee_pool};
use rubicon_types::{
    Address, BlockTrace, DecodeError, Hash, QueueKey, ShardId, TraceEvent, TracedMessage,
    TracedSource,
};
use tokio::time::timeout;

use super::{
    AccountSet,
    cache::Cache,
    headers::{describe_other_branch, export_range, receive_block},
};
use crate::{
    Client, ClientError, Code,
    evidence::HeaderEvidence,
    proto::{EntryKind, LedgerEntry, PaymentLocator, payment_locator::Hint},
    status::Lookup,
};

const MAX_BLOCK_CACHE_BYTES: usize = 256 << 20;
const MAX_ORIGIN_CACHE_BYTES: usize = 256 << 20;
/// The source blocks that are loaded at the same time for one block.
const MAX_CONCURRENT_SOURCES: usize = 4;
/// Up to this many payments are looked up by id, which costs less than their source block.
const MAX_LOOKUPS_PER_SOURCE: usize = 16;
/// After this time, the source block is loaded instead.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// A block's shard and height.
type BlockName = (ShardId, u64);
/// The restart epoch, because a recovery reuses heights, and the block.
type CacheKey = (u32, BlockName);

/// Where the reference is of the payment that caused a message.
#[derive(Debug)]
enum Origin {
    /// The block executed the payment.
    Reference(Bytes),
    /// The block forwarded or bounced a message of this block.
    Source(BlockName),
}

/// The origins of a block's emitted messages, by payment id. A payment without a reference is omitted.
type Origins = HashMap<Hash, Origin>;

#[derive(Debug)]
struct Block {
    trace: BlockTrace,
    /// In execution order.
    payments: Vec<SignedPayment>,
    origins: Arc<Origins>,
}

/// An entry, and the ordinal of its message.
pub(super) type OrderedEntry = (u32, LedgerEntry);

/// The index of an entry that lacks its reference, and the entry's payment id.
type MissingReference = (usize, Hash);
/// The entries that lack their references, by the block to look in next.
type MissingReferences = BTreeMap<BlockName, Vec<MissingReference>>;

/// The blocks that a client's feeds share.
#[derive(Debug)]
pub(crate) struct BlockStore {
    blocks: Cache<CacheKey, Block>,
    /// They are far smaller than their blocks, and are needed later.
    origins: Cache<CacheKey, Origins>,
}

impl Default for BlockStore {
    fn default() -> Self {
        Self {
            blocks: Cache::new(MAX_BLOCK_CACHE_BYTES),
            origins: Cache::new(MAX_ORIGIN_CACHE_BYTES),
        }
    }
}

fn get_source(key: QueueKey) -> BlockName {
    (key.source_shard, key.source_height)
}

fn estimate_origin_bytes(origins: &Origins) -> usize {
    origins.len() * 192
}

async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, DecodeError> + Send + 'static,
) -> Result<T, ClientError> {
    (tokio::task::spawn_blocking(job).await)
        .map_err(|error| ClientError::new(Code::Internal, error.to_string()))?
        .map_err(ClientError::from_response)
}

/// Returns `None` unless every payment of `group` is found in `shard`. Its id proves its reference.
async fn look_up_origins(
    client: &Client,
    shard: ShardId,
    group: &[MissingReference],
) -> Option<Origins> {
    let look_up = |&(_, id): &MissingReference| async move {
        let locator = PaymentLocator {
            hint: Some(Hint::Shard(shard.0.into())),
            ..PaymentLocator::from_id(&id, None)
        };
        let Ok(Lookup::Decided(decision)) = client.look_up_payment(&locator).await else {
            return Err(());
        };
        let reference = Bytes::copy_from_slice(decision.payment.reference());
        Ok((id, Origin::Reference(reference)))
    };
    let lookups = timeout(LOOKUP_TIMEOUT, try_join_all(group.iter().map(look_up)));
    Some(lookups.await.ok()?.ok()?.into_iter().collect())
}

impl BlockStore {
    /// The entries of `accounts` in the block of `evidence`, in execution order.
    pub(super) async fn list_entries(
        &self,
        client: &Client,
        evidence: &HeaderEvidence,
        accounts: AccountSet,
    ) -> Result<Vec<OrderedEntry>, ClientError> {
        let (header, epoch) = (&evidence.header, client.get_restart_epoch());
        let block = (self.load_block(client, (epoch, (header.shard, header.height)))).await?;
        let block_epoch = client.verifier().finality().get_epoch(header.epoch);
        let (Some(block_epoch), true) = (block_epoch, block.trace.header == *header) else {
            return Err(describe_other_branch());
        };
        let context = EntryContext {
            master_height: evidence.master_height(),
            protocol_version: block_epoch.config.protocol_version,
            genesis_fee: client.genesis().config.fee,
        };
        let (mut entries, mut missing) =
            run_blocking(move || block.select_entries(&accounts, &context)).await?;
        // Each pass follows one hop back, and a verified block names only earlier ones.
        while !missing.is_empty() {
            let load_origins = |(name, group): (BlockName, Vec<MissingReference>)| async move {
                let key = (epoch, name);
                if group.len() <= MAX_LOOKUPS_PER_SOURCE
                    && !self.origins.contains_key(&key)
                    && !self.blocks.contains_key(&key)
                    && let Some(origins) = look_up_origins(client, name.0, &group).await
                {
                    return Ok((Arc::new(origins), group));
                }
                Ok::<_, ClientError>((self.load_origins(client, key).await?, group))
            };
            let mut sources = (stream::iter(std::mem::take(&mut missing)).map(load_origins))
                .buffer_unordered(MAX_CONCURRENT_SOURCES);
            while let Some((origins, group)) = sources.try_next().await? {
                for (index, id) in group {
                    match origins.get(&id) {
                        Some(Origin::Reference(bytes)) => {
                            entries[index].1.reference = bytes.clone()
                        }
                        Some(Origin::Source(name)) => {
                            missing.entry(*name).or_default().push((index, id))
                        }
                        None => {}
                    }
                }
            }
        }
        Ok(entries)
    }

    async fn load_block(&self, client: &Client, key: CacheKey) -> Result<Arc<Block>, ClientError> {
        let load = async {
            let (shard, height) = key.1;
            let mut blocks = export_range(client, shard, (height, height), false);
            let (trace, chain_id) = (receive_block(&mut blocks).await?.trace, *client.chain_id());
            let block = run_blocking(move || Block::decode(&chain_id, trace)).await?;
            let origin_bytes = estimate_origin_bytes(&block.origins);
            (self.origins).insert(key, block.origins.clone(), origin_bytes);
            let byte_count = block.trace.bytes.len() + size_of_val(&block.payments[..]);
            Ok((Arc::new(block), byte_count + origin_bytes))
        };
        self.blocks.get_or_load(key, load).await
    }

    async fn load_origins(
        &self,
        client: &Client,
        key: CacheKey,
    ) -> Result<Arc<Origins>, ClientError> {
        let load = async {
            let origins = self.load_block(client, key).await?.origins.clone();
            let byte_count = estimate_origin_bytes(&origins);
            Ok((origins, byte_count))
        };
        self.origins.get_or_load(key, load).await
    }
}

/// What a block's entries depend on besides its trace.
struct EntryContext {
    master_height: u64,
    protocol_version: u32,
    genesis_fee: u64,
}

impl Block {
    fn decode(chain_id: &Hash, bytes: Bytes) -> Result<Self, DecodeError> {
        let trace = BlockTrace::decode(bytes)?;
        let (mut encodings, mut origins) = (Vec::new(), Origins::new());
        for event in trace.events() {
            let TraceEvent::Message(message) = event? else {
                continue;
            };
            match message.source {
                TracedSource::External { bytes, .. } => {
                    encodings.push(trace.bytes.slice_ref(bytes))
                }
                TracedSource::Internal { key, payload, .. } => {
                    if message.emitted().next().is_some() {
                        let id = Transfer::decode(payload)?.payment_id;
                        origins.insert(id, Origin::Source(get_source(key)));
                    }
                }
            }
        }
        let payments: Vec<_> = Result::from_iter(SignedPayment::decode_many(chain_id, encodings))?;
        for payment in payments
            .iter()
            .filter(|payment| !payment.reference().is_empty())
        {
            let reference = Bytes::copy_from_slice(payment.reference());
            origins.insert(*payment.id(), Origin::Reference(reference));
        }
        Ok(Self {
            trace,
            payments,
            origins: Arc::new(origins),
        })
    }

    fn select_entries(
        &self,
        accounts: &AccountSet,
        context: &EntryContext,
    ) -> Result<(Vec<OrderedEntry>, MissingReferences), DecodeError> {
        let header = &self.trace.header;
        let identity = BlockIdentity::new(header, context.master_height);
        let fee_pool = get_fee_pool(header.shard);
        let (mut entries, mut missing) = (Vec::new(), MissingReferences::new());
        let (mut payments, mut ordinals, mut selected) = (self.payments.iter(), 0_u32.., None);
        for event in self.trace.events() {
            let message = match event? {
                TraceEvent::Group => continue,
                TraceEvent::Slot(account) => {
                    selected = Some(account).filter(|account| accounts.contains(account));
                    continue;
                }
                TraceEvent::Message(message) => message,
            };
            let is_external = matches!(message.source, TracedSource::External { .. });
            let payment = is_external.then(|| payments.next()).flatten();
            let Some((ordinal, account)) = ordinals.next().zip(selected) else {
                continue;
            };
            let outcome = Outcome::try_from(message.outcome)?;
            let entry = match (message.source, payment) {
                (TracedSource::Internal { key, payload, .. }, _) => {
                    let transfer = Transfer::decode(payload)?;
                    let group = missing.entry(get_source(key)).or_default();
                    group.push((entries.len(), transfer.payment_id));
                    describe_transfer(&transfer, &message, outcome, account == fee_pool)?
                }
                (_, Some(payment)) if outcome.consumes_sequence() => {
                    let fee = get_charge(context.genesis_fee, header, &message, payment).fee;
                    LedgerEntry::from_payment(payment, outcome, fee, message.lt)
                }
                _ => continue,
            };
            let entry = LedgerEntry {
                id: identity.encode_entry_id(ordinal, context.protocol_version),
                account: encode_address(&account),
                shard: header.shard.0.into(),
                height: header.height,
                master_height: context.master_height,
                chain_time_ms: header.chain_time_ms,
                ..entry
            };
            entries.push((ordinal, entry));
        }
        Ok((entries, missing))
    }
}

fn encode_address(address: &Address) -> Bytes {
    Bytes::copy_from_slice(&address.0)
}

fn describe_transfer(
    transfer: &Transfer,
    message: &TracedMessage<'_>,
    outcome: Outcome,
    is_on_fee_pool: bool,
) -> Result<LedgerEntry, DecodeError> {
    let emitted = (message.emitted().next()).map(|emitted| Transfer::decode(emitted.payload));
    Ok(LedgerEntry::from(ExecutedTransfer {
        kind: EntryKind::from(transfer).into(),
        payment_id: transfer.payment_id,
        sender: transfer.sender,
        amount: transfer.amount,
        emitted_amount: emitted.transpose()?.map_or(0, |emitted| emitted.amount),
        outcome,
        lt: message.lt,
        is_on_fee_pool,
    }))
}
