//! A payment's status, receipt and trace.

use std::{collections::BTreeSet, ops::RangeInclusive, rc::Rc};

use bytes::Bytes;
use rubicon_client::{
    ClientError, Code,
    proto::{self, PaymentLocator, PaymentResult, PaymentStatus, PaymentTrace, Reason},
};
use rubicon_types::{
    Address, DecodeError, Hash, Outcome, QueueKey, ShardId, SignedPayment, encode, merkle,
};

use crate::{
    error::Result,
    reader::{Reader, Source},
    schema::{BlockRow, Location, MAX_ORDINAL, Origin, SlotRow, StoredSource, get_payment_prefix},
};

/// The slots of a sender that one search for its payments reads. A payment that was superseded
/// further back reads as expired, once it is.
const MAX_SEARCHED_SLOTS: usize = 100_000;

/// The execution in which a payment consumed its sequence number.
pub(crate) struct Debit {
    block: Rc<BlockRow>,
    ordinal: u32,
    input_index: u32,
    outcome: u8,
    pub payment: SignedPayment,
}

/// The locations of every message in the blocks at `heights`.
fn cover_heights(heights: RangeInclusive<u64>) -> RangeInclusive<Location> {
    Location::new(*heights.start(), 0)..=Location::new(*heights.end(), MAX_ORDINAL)
}

impl Reader<'_> {
    pub fn find_debit(&mut self, id: &Hash) -> Result<Option<Debit>> {
        for row in self.store.payments.prefix(get_payment_prefix(id)) {
            let key = row.key()?;
            let location = Location::from_key(&key)?;
            let shard = self
                .client
                .parse_shard(key.get(8).map_or(u32::MAX, |&shard| shard.into()))?;
            if location.height() > self.get_tip_height(shard) {
                continue;
            }
            let block = self.get_block(shard, location.height())?;
            let message = self.read_message(block.id(), location.ordinal())?;
            if let Source::External {
                input_index,
                payment,
            } = message.source
                && payment.id() == id
            {
                return Ok(Some(Debit {
                    block,
                    ordinal: location.ordinal(),
                    input_index,
                    outcome: message.outcome,
                    payment,
                }));
            }
        }
        Ok(None)
    }

    fn require_debit(&mut self, id: &Hash) -> Result<Debit> {
        let (code, scope) = match self.tip.gaps.is_empty() {
            true => (Code::NotFound, ""),
            false => (Code::OutOfRange, ", but it may be in a gap of the history"),
        };
        let message = format!(
            "no block up to master height {} executed payment {id}{scope}",
            self.tip.master_height
        );
        Ok(self
            .find_debit(id)?
            .ok_or_else(|| ClientError::new(code, message))?)
    }

    pub fn get_status(&mut self, locator: Option<PaymentLocator>) -> Result<PaymentResult> {
        let (id, payment) = locator.unwrap_or_default().parse(self.client.chain_id())?;
        if let Some(debit) = self.find_debit(&id)? {
            return self.describe_debit(&debit);
        }
        let mut result = PaymentResult {
            id: Bytes::copy_from_slice(&id.0),
            master_height: self.tip.master_height,
            ..Default::default()
        };
        if self.may_be_in_gap(payment.as_ref())? {
            result.set_status(PaymentStatus::Pruned);
        } else if let Some(payment) = payment
            && let Some(block) = self.get_newest_block(self.get_shard(&payment.sender()))?
        {
            result.set_status(self.classify_unexecuted(&payment, &block)?);
            (result.shard, result.height, result.master_height) = (
                block.header.shard.0.into(),
                block.header.height,
                block.master_height,
            );
        }
        Ok(result)
    }

    /// Whether a gap may hide the execution of a payment that is not stored. Sequence numbers rise,
    /// so it does not if the sender used this or a lower one after the last gap.
    fn may_be_in_gap(&mut self, payment: Option<&SignedPayment>) -> Result<bool> {
        let Some(&(_, gap_end)) = self.tip.gaps.last() else {
            return Ok(false);
        };
        let Some(payment) = payment else {
            return Ok(true);
        };
        let (sender, shard) = (payment.sender(), self.get_shard(&payment.sender()));
        let Some(first) = self.find_first_block(shard, |block| block.master_height > gap_end)?
        else {
            return Ok(true);
        };
        let heights = first.header.height..=self.get_tip_height(shard);
        let slots = self.list_slots(&sender, cover_heights(heights));
        let sequences = self.find_used_sequences(&sender, slots)?;
        Ok(sequences
            .first()
            .is_none_or(|&first| first > payment.sequence()))
    }

    /// The ascending sequence numbers that `sender` used in the first of `slots` that has any.
    fn find_used_sequences(
        &mut self,
        sender: &Address,
        slots: impl Iterator<Item = Result<(Location, SlotRow)>>,
    ) -> Result<Vec<u64>> {
        let mut sequences = Vec::new();
        for slot in slots.take(MAX_SEARCHED_SLOTS) {
            let (start, slot) = slot?;
            if !slot.has_debit {
                continue;
            }
            let block = self.get_block(self.get_shard(sender), start.height())?.id();
            let ordinals = start.ordinal()..start.ordinal() + slot.length;
            self.visit_messages(block, ordinals, |reader, _, message| {
                if let StoredSource::External { payment, .. } = message.source
                    && Outcome::try_from(message.outcome)?.consumes_sequence()
                {
                    let payment = reader.decode_payment(payment)?;
                    sequences.extend((payment.sender() == *sender).then(|| payment.sequence()));
                }
                Ok(())
            })?;
            if !sequences.is_empty() {
                break;
            }
        }
        Ok(sequences)
    }

    /// The status of a payment that no block up to `newest` executed: whichever of "superseded"
    /// and "expired" became true first.
    fn classify_unexecuted(
        &mut self,
        payment: &SignedPayment,
        newest: &BlockRow,
    ) -> Result<PaymentStatus> {
        let (shard, sender) = (newest.header.shard, payment.sender());
        let expired_in = self.find_first_block(shard, |block| {
            block.header.chain_time_ms > payment.expires_at_ms()
        })?;
        let last_height = expired_in
            .as_ref()
            .map_or(newest.header.height, |block| block.header.height - 1);
        let slots = self.list_slots(&sender, cover_heights(0..=last_height));
        let last_sequence = self.find_used_sequences(&sender, slots.rev())?.pop();
        Ok(match expired_in {
            _ if last_sequence >= Some(payment.sequence()) => PaymentStatus::Superseded,
            Some(_) => PaymentStatus::Expired,
            None => PaymentStatus::Unknown,
        })
    }

    fn describe_debit(&mut self, debit: &Debit) -> Result<PaymentResult> {
        let mut result = PaymentResult {
            id: Bytes::copy_from_slice(&debit.payment.id().0),
            shard: debit.block.header.shard.0.into(),
            height: debit.block.header.height,
            master_height: debit.block.master_height,
            ..Default::default()
        };
        if debit.outcome != u8::from(Outcome::Executed) {
            result.set_status(PaymentStatus::Failed);
            result.set_reason(Reason::InsufficientFunds);
            return Ok(result);
        }
        // This is the condition that a receipt proves.
        let last_key = debit.block.id().get_queue_key(u32::MAX);
        let mut settled_master_height = self.tip.master_height.max(debit.block.master_height);
        for recipient in debit.payment.recipients() {
            let newest = self.get_newest_block(self.get_shard(&recipient.address))?;
            let Some(block) = newest.filter(|block| {
                block
                    .header
                    .progress
                    .is_executed(&recipient.address, &last_key)
            }) else {
                result.set_status(PaymentStatus::Debited);
                return Ok(result);
            };
            settled_master_height = settled_master_height.max(block.master_height);
        }
        result.set_status(PaymentStatus::Settled);
        result.settled_master_height = settled_master_height;
        Ok(result)
    }

    pub fn build_receipt(&mut self, locator: Option<PaymentLocator>) -> Result<proto::Receipt> {
        let (id, _) = locator.unwrap_or_default().parse(self.client.chain_id())?;
        let debit = self.require_debit(&id)?;
        let result = self.describe_debit(&debit)?;
        let mut destinations = Vec::new();
        if result.status() == PaymentStatus::Settled {
            let shards: BTreeSet<ShardId> = debit
                .payment
                .recipients()
                .map(|recipient| self.get_shard(&recipient.address))
                .collect();
            for shard in shards {
                let newest = self.get_block(shard, self.get_tip_height(shard))?;
                destinations.push(self.prove_header(&newest)?);
            }
        }
        let siblings = self
            .build_outcome_tree(&debit.block)?
            .prove_leaf(debit.input_index as usize);
        Ok(proto::Receipt {
            evidence: Default::default(),
            result: Some(result),
            payment: debit.payment.as_bytes().clone(),
            outcome_proof: encode(&(debit.input_index, debit.outcome, siblings)).into(),
            source: Some(self.prove_header(&debit.block)?),
            destinations,
        })
    }

    fn build_outcome_tree(&mut self, block: &BlockRow) -> Result<merkle::Tree> {
        let mut leaves = Vec::new();
        self.visit_messages(
            block.id(),
            0..block.count_messages(),
            |reader, _, message| {
                if let StoredSource::External {
                    input_index,
                    payment,
                } = message.source
                {
                    let id = *reader.decode_payment(payment)?.id();
                    leaves.push((input_index, (id, message.outcome)));
                }
                Ok(())
            },
        )?;
        leaves.sort_unstable_by_key(|&(input_index, _)| input_index);
        Ok(merkle::build_outcome_tree(
            leaves.into_iter().map(|(_, leaf)| leaf),
        ))
    }

    fn prove_header(&self, block: &BlockRow) -> Result<proto::FinalHeader> {
        let (master, index) = self.get_master_block(block)?;
        let evidence = rubicon_client::evidence::HeaderEvidence::prove(
            &master,
            &master.block.headers[index].header,
        );
        Ok((&evidence.expect("the index is that of a header")).into())
    }

    /// Follows the payment `id`. It causes at most 255 chains of 10 messages.
    pub fn trace_payment(&mut self, id: &Hash) -> Result<PaymentTrace> {
        let debit = self.require_debit(id)?;
        let mut trace = PaymentTrace {
            result: Some(self.describe_debit(&debit)?),
            entries: Vec::new(),
            is_complete: true,
            pending: Vec::new(),
        };
        let mut pending = vec![(debit.block, debit.ordinal)];
        while let Some((block, ordinal)) = pending.pop() {
            let message = self.read_message(block.id(), ordinal)?;
            trace.entries.push(self.describe_message(&block, &message)?);
            for (emission, emission_index) in message.emitted.iter().zip(0..=u8::MAX) {
                let shard = self.get_shard(&emission.destination);
                let key = self.find_queue_key(
                    block.id(),
                    Origin {
                        ordinal,
                        emission_index,
                    },
                    shard,
                )?;
                match self.find_execution(&emission.destination, &key)? {
                    Some(execution) => pending.push(execution),
                    None => trace.is_complete = false,
                }
            }
        }
        trace
            .entries
            .sort_by_key(|entry| (entry.logical_time, entry.shard));
        Ok(trace)
    }

    /// The block and ordinal at which the message to `account` at `key` ran, unless it has not run
    /// yet or ran in a gap.
    fn find_execution(
        &mut self,
        account: &Address,
        key: &QueueKey,
    ) -> Result<Option<(Rc<BlockRow>, u32)>> {
        let has_run = |block: &BlockRow| {
            let range = block
                .position
                .open_ranges
                .iter()
                .find(|range| range.account == *account);
            *key < range.map_or(block.position.read_to, |range| {
                range.from.min(block.position.read_to)
            })
        };
        let Some(block) = self.find_first_block(self.get_shard(account), has_run)? else {
            return Ok(None);
        };
        let (height, mut found) = (block.header.height, None);
        for slot in self.list_slots(account, cover_heights(height..=height)) {
            let (start, slot) = slot?;
            self.visit_messages(block.id(), start.ordinal()..start.ordinal() + slot.length, |_, ordinal, message| {
                if matches!(message.source, StoredSource::Internal { key: executed, .. } if executed == *key) {
                    found = Some(ordinal);
                }
                Ok(())
            })?;
        }
        if found.is_none() && self.tip.gaps.is_empty() {
            return Err(DecodeError(format!("{key:?} is not in {:?}", block.id())).into());
        }
        Ok(found.map(|ordinal| (Rc::new(block), ordinal)))
    }
}
