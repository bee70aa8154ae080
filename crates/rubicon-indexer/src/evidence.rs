//! The evidence for a payment's result. The caller verifies it, and need not trust the indexer.

use bytes::Bytes;
use rubicon_api::{
    Code,
    evidence::{Evidence, HeaderEvidence, OutcomeEvidence, SettlementEvidence},
    proto::{PaymentResult, PaymentStatus, Reason},
};
use rubicon_ledger::{SignedPayment, Verdict, decide_displaced, decide_payment};
use rubicon_types::{
    BounceList, CreditSet, Hash, SearchStep, SettlementProof, SettlementSearch, ShardId,
    SourceBlock, encode, merkle,
};

use crate::{
    IndexerError,
    error::Result,
    keys::{AccountIndex, BlockPart, Location, encode_block_prefix},
    legacy::build_outcome_tree,
    reader::{Execution, Order, Reader},
    rows::{BlockEntry, BlockHead, BlockRow, PAGE_LENGTH, SlotRow},
};

/// A request for the status of a payment.
pub(crate) struct StatusQuery {
    pub id: Hash,
    pub payment: Option<SignedPayment>,
    /// The sender's shard, if it is known.
    pub shard: Option<ShardId>,
    pub include_evidence: bool,
}

impl Reader<'_> {
    /// What the sender's shard has decided. `UNKNOWN` means that no block up to the tip has.
    pub fn get_status(&mut self, query: &StatusQuery) -> Result<PaymentResult> {
        let has_gaps = self.has_gaps(query.shard)?;
        let mut result = PaymentResult {
            id: Bytes::copy_from_slice(&query.id.0),
            shard: query.shard.map_or(0, |shard| shard.0.into()),
            master_height: self.tip.get_master_height(),
            ..PaymentResult::default()
        };
        let execution = match (self.find_debit(&query.id)?, &query.payment) {
            (None, Some(payment)) => self.find_sequence_user(payment)?,
            (debit, _) => debit,
        };
        match execution {
            Some(execution) => self.describe_execution(query, &execution, &mut result)?,
            None if has_gaps && !self.is_sequence_unused(query.payment.as_ref())? => {
                result.set_status(PaymentStatus::Pruned);
            }
            None => {}
        }
        Ok(result)
    }

    /// Whether history is missing in `shard`, or without one, in any indexed shard.
    pub fn has_gaps(&self, shard: Option<ShardId>) -> Result<bool> {
        Ok(match shard {
            Some(shard) => !self.tip.get_shard(shard)?.gaps.is_empty(),
            None => self.tip.shards.values().any(|tip| !tip.gaps.is_empty()),
        })
    }

    /// Given that no stored payment reached the sequence number of `payment`: whether its sender has
    /// one after the last gap. Sequence numbers rise, so no payment in a gap reached it either.
    fn is_sequence_unused(&self, payment: Option<&SignedPayment>) -> Result<bool> {
        let Some(payment) = payment else {
            return Ok(false);
        };
        let sender = payment.sender();
        let locations = self
            .tip
            .get_shard(self.get_shard(&sender))?
            .get_complete_locations();
        let prefix = self.encode_prefix(AccountIndex::Counter(payment.counter()), &sender);
        let mut slots = self.list_rows::<SlotRow>(&prefix, locations, Order::OldestFirst);
        Ok(slots.next().transpose()?.is_some())
    }

    /// The sender's first stored payment that used the sequence number of `payment` or a higher one.
    fn find_sequence_user(&self, payment: &SignedPayment) -> Result<Option<Execution>> {
        let (sender, sequence) = (payment.sender(), payment.sequence());
        let shard = self.get_shard(&sender);
        let prefix = self.encode_prefix(AccountIndex::Counter(payment.counter()), &sender);
        let locations = self.tip.get_shard(shard)?.get_locations();
        let find_user = |start: Location, slot: &SlotRow, order: Order| {
            let mut reader = Reader::new(self.database, self.tip, self.partitions.clone());
            for location in order.arrange(start.0..start.0 + u64::from(slot.message_count)) {
                if let Some(execution) = reader.read_execution(shard, Location(location))?
                    && execution.row.outcome.consumes_sequence()
                    && execution.payment.counter() == payment.counter()
                {
                    if execution.payment.sequence() >= sequence {
                        return Ok(Some(execution));
                    } else if order == Order::NewestFirst {
                        break;
                    }
                }
            }
            Ok::<_, IndexerError>(None)
        };
        let is_reached =
            |start, slot: &SlotRow| Ok(find_user(start, slot, Order::NewestFirst)?.is_some());
        match self.search_rows(&prefix, locations, is_reached)? {
            Some((start, slot)) => find_user(start, &slot, Order::OldestFirst),
            None => Ok(None),
        }
    }

    /// Fills `result` from the payment's own execution, or from the one that may have displaced it.
    fn describe_execution(
        &mut self,
        query: &StatusQuery,
        execution: &Execution,
        result: &mut PaymentResult,
    ) -> Result<()> {
        let payment = query.payment.as_ref().unwrap_or(&execution.payment);
        let outcome = self.prove_outcome(execution)?;
        let (leaf, chain_time_ms) = (outcome.leaves[0].1, execution.block.chain_time_ms);
        let leaf_verdict = decide_payment(&leaf, payment, chain_time_ms);
        // A leaf of protocol version 1 names no sequence number, but the payment with its id does.
        let has_same_sequence = execution.payment.sequence() == payment.sequence();
        let verdict =
            leaf_verdict.or(has_same_sequence.then(|| decide_displaced(payment, chain_time_ms)));
        result.set_status(match verdict {
            Some(Verdict::Executed) => PaymentStatus::Debited,
            Some(Verdict::Failed) => PaymentStatus::Failed,
            Some(Verdict::Superseded) => PaymentStatus::Superseded,
            Some(Verdict::Expired) => PaymentStatus::Expired,
            None => PaymentStatus::Pruned,
        });
        if verdict == Some(Verdict::Failed) {
            result.set_reason(Reason::from_failure(leaf.outcome));
        }
        if leaf.id == query.id {
            (result.fee, result.logical_time) = (execution.row.charge.fee, leaf.lt);
        }
        let block = execution.block.id;
        (result.shard, result.height, result.master_height) =
            (block.shard.0.into(), block.height, block.master_height);
        if query.include_evidence && verdict.is_some() {
            let mut evidence = Evidence {
                outcomes: vec![outcome],
                ..Evidence::default()
            };
            if query.payment.is_none() || leaf_verdict.is_none() {
                evidence.payment = execution.row.bytes.to_vec();
            }
            result.evidence = encode(&evidence).into();
        }
        Ok(())
    }

    /// Joins the path within the payment's page and the path from that page to the root.
    fn prove_outcome(&mut self, execution: &Execution) -> Result<OutcomeEvidence> {
        let (block_id, input_index) = (execution.block.id, execution.input_index);
        let block = self.prove_header(block_id)?;
        let index_in_page = input_index % PAGE_LENGTH;
        let page = self.read_payment_page(block_id, input_index)?;
        let leaves = page
            .iter()
            .map(|row| Ok(row.to_leaf(&self.decode_payment(row)?)));
        let mut leaves = leaves.collect::<Result<Vec<_>>>()?;
        let mut nodes =
            build_outcome_tree(&block.header, &mut leaves).prove_leaves(&[index_in_page]);
        let leaf = leaves[index_in_page as usize];
        if block.header.external_count > PAGE_LENGTH {
            let upper_tree = merkle::Tree::new(self.read_part(block_id, BlockPart::PageRoots)?);
            nodes.extend(upper_tree.prove_leaves(&[input_index / PAGE_LENGTH]));
        }
        Ok(OutcomeEvidence {
            block,
            leaves: vec![(input_index, leaf)],
            nodes,
        })
    }

    fn prove_header(&self, block: SourceBlock) -> Result<HeaderEvidence> {
        let row: BlockRow = self.read_part(block, BlockPart::Header)?;
        Ok(HeaderEvidence {
            header: row.head.header,
            inclusion: row.inclusion,
            finality: self.read_finality(block.master_height)?,
        })
    }

    /// Proves which of `credits`, whose recipients are in `shard`, bounced. `None` if some are not
    /// executed. Fails with `OUT_OF_RANGE` if a block that the proof needs is not stored.
    pub fn prove_settlement(
        &mut self,
        shard: ShardId,
        credits: CreditSet,
        now_ms: u64,
    ) -> Result<Option<SettlementEvidence>> {
        let message =
            format!("the blocks of shard {shard} that executed the credits are unavailable");
        let unavailable = Err(IndexerError::new_request(Code::OutOfRange, message));
        let tip = self.tip.get_shard(shard)?;
        let Some(last) = self.find_complete_block(shard, &credits)? else {
            // The newest stored block has not executed them, so no earlier one has.
            let prefix = encode_block_prefix(shard);
            let mut rows =
                self.list_rows::<BlockEntry>(&prefix, tip.get_locations(), Order::NewestFirst);
            let stored_height = rows
                .next()
                .transpose()?
                .map_or(0, |(_, entry)| entry.master_height);
            let min_height = stored_height.max(credits.source.master_height + 1);
            if tip
                .gaps
                .last()
                .is_none_or(|gap| gap.last_height < min_height)
            {
                return Ok(None);
            }
            self.tip.check_lag(now_ms)?;
            return unavailable;
        };
        let mut run_end = last;
        loop {
            let run_start_height =
                (self.read_part::<BlockRow>(run_end, BlockPart::Header)?).run_start_height;
            let first_height = run_start_height.max(tip.expired_height + 1);
            if let Some(proof) = self.search_settlement(&credits, first_height, last)? {
                let block = self.prove_header(last)?;
                return Ok(Some(SettlementEvidence { block, proof }));
            }
            // A partition that was built before its predecessor starts a run of its own.
            let previous = Location::new(first_height - 1, 0);
            let locations = previous.max(tip.get_locations().start)..previous.next();
            let mut rows = self.list_rows::<BlockEntry>(
                &encode_block_prefix(shard),
                locations,
                Order::OldestFirst,
            );
            if rows.next().transpose()?.is_none() {
                return unavailable;
            }
            run_end = self.get_block(shard, previous.height())?.id;
        }
    }

    /// The proof of `credits` that ends with `last`, if the stored blocks from `first_height` on suffice.
    fn search_settlement(
        &mut self,
        credits: &CreditSet,
        first_height: u64,
        last: SourceBlock,
    ) -> Result<Option<SettlementProof>> {
        let mut search = SettlementSearch::new(credits.clone(), first_height - 1, last.height);
        while let Some((head, bounces)) =
            self.read_search_block(last.shard, search.next_height(), first_height)?
        {
            match search.add_block(&head.header, &head.position, &bounces) {
                SearchStep::Continue => {}
                SearchStep::Found(proof) => {
                    let end_height = proof.blocks.last().map(|end| end.header.height);
                    return Ok((end_height == Some(last.height)).then_some(proof));
                }
                _ => break,
            }
        }
        Ok(None)
    }

    /// The newest stored block if it alone proves `credits`, or else the first that has executed them.
    fn find_complete_block(
        &self,
        shard: ShardId,
        credits: &CreditSet,
    ) -> Result<Option<SourceBlock>> {
        let identify = |location: Location, entry: &BlockEntry| SourceBlock {
            master_height: entry.master_height,
            shard,
            height: location.height(),
        };
        let probe = |block: SourceBlock| -> Result<SearchStep> {
            let head = self.read_part::<BlockRow>(block, BlockPart::Header)?.head;
            let mut search = SettlementSearch::new(credits.clone(), block.height, block.height);
            Ok(search.add_block(&head.header, &head.position, &BounceList::default()))
        };
        let (prefix, locations) = (
            encode_block_prefix(shard),
            self.tip.get_shard(shard)?.get_locations(),
        );
        let newest = self
            .list_rows(&prefix, locations.clone(), Order::NewestFirst)
            .next()
            .transpose()?;
        let newest = newest.map(|(location, entry)| identify(location, &entry));
        match newest.map(probe).transpose()? {
            None | Some(SearchStep::Incomplete) => return Ok(None),
            Some(SearchStep::Found(_)) => return Ok(newest),
            Some(_) => {}
        }
        let first = self.search_rows(&prefix, locations, |location, entry: &BlockEntry| {
            Ok(entry.master_height > credits.source.master_height
                && probe(identify(location, entry))? != SearchStep::Incomplete)
        })?;
        Ok(first.map(|(location, entry)| identify(location, &entry)))
    }

    /// Reads a stored block from `first_height` on, or the parent of the first, if that is known.
    fn read_search_block(
        &mut self,
        shard: ShardId,
        height: u64,
        first_height: u64,
    ) -> Result<Option<(BlockHead, BounceList)>> {
        let block = self.get_block(shard, height.max(first_height))?.id;
        let row: BlockRow = self.read_part(block, BlockPart::Header)?;
        if height < first_height {
            return Ok(row.parent.map(|parent| (parent, BounceList::default())));
        }
        let bounces = match row.head.header.bounce_count {
            0 => Vec::new(),
            _ => self.read_part(block, BlockPart::Bounces)?,
        };
        Ok(Some((row.head, BounceList::new(bounces))))
    }
}
