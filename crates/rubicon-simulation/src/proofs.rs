//! The clients' use of evidence: they derive each result from it, and follow debits to settlement.
//!
//! They check Merkle paths only. The history checks the finality of every master block.

use std::{collections::BTreeMap, time::Duration};

use rubicon_admission::EvidenceError;
use rubicon_client::{
    evidence::{AccountEntry, Evidence},
    proto::{PaymentResult, PaymentStatus},
};
use rubicon_ledger::{Account, SignedPayment, Verdict, decide_payment, is_expired_unused};
use rubicon_types::{
    Address, CreditSet, SearchStep, SettlementProof, SettlementSearch, ShardId, SourceBlock,
    verify_outcomes,
};

use crate::Cluster;

/// Panics unless every Merkle proof of `evidence` is valid.
pub(crate) fn assert_valid(evidence: &Evidence) {
    for proof in &evidence.outcomes {
        assert!(proof.block.inclusion.verify(&proof.block.header));
        assert!(verify_outcomes(
            &proof.block.header,
            &proof.leaves,
            &proof.nodes
        ));
    }
    for proof in &evidence.accounts {
        let block = proof.block.as_ref().expect("nothing expires at height 0");
        assert!(block.inclusion.verify(&block.header));
        assert!(proof.accounts.iter().all(|(address, entry)| match entry {
            AccountEntry::Present(bytes, path) => path.verify(&block.header, address, bytes),
            AccountEntry::Absent(path) => path.verify(&block.header, address),
        }));
    }
}

/// The status of `payment` that `evidence` proves, with the logical time of the deciding leaf.
pub(crate) fn derive_status(
    evidence: &Evidence,
    payment: &SignedPayment,
) -> Option<(PaymentStatus, u64)> {
    for proof in &evidence.outcomes {
        for (_, leaf) in &proof.leaves {
            let status = match decide_payment(leaf, payment, proof.block.header.chain_time_ms) {
                Some(Verdict::Executed) => PaymentStatus::Debited,
                Some(Verdict::Failed) => PaymentStatus::Failed,
                Some(Verdict::Superseded) => PaymentStatus::Superseded,
                Some(Verdict::Expired) => PaymentStatus::Expired,
                None => continue,
            };
            return Some((status, leaf.lt));
        }
    }
    let proof = evidence.accounts.first()?;
    let next_sequence = match proof
        .accounts
        .iter()
        .find(|(address, _)| *address == payment.sender())?
    {
        (_, AccountEntry::Present(bytes, _)) => Account::from_bytes(bytes).ok()?.next_sequence,
        (_, AccountEntry::Absent(_)) => 0,
    };
    is_expired_unused(
        payment,
        proof.block.as_ref()?.header.chain_time_ms,
        next_sequence,
    )
    .then_some((PaymentStatus::Expired, 0))
}

impl Cluster {
    /// Returns `Settled` or `Bounced` for `payment`, which has the result `debit`, if that can be
    /// proved now, with each call to a collator limited to `timeout`.
    pub(crate) async fn prove_credits(
        &self,
        payment: &SignedPayment,
        debit: &PaymentResult,
        timeout: Duration,
    ) -> Option<PaymentStatus> {
        let source = SourceBlock {
            master_height: debit.master_height,
            shard: ShardId(debit.shard as u8),
            height: debit.height,
        };
        let (state, mut unproved) = (self.get_master_state(), BTreeMap::<_, Vec<Address>>::new());
        for address in payment.recipients().map(|recipient| recipient.address) {
            let shard = address.shard(self.chain.parameters.shard_count);
            let header = &state.shards[shard.index()].header;
            if !header
                .progress
                .is_executed(&address, &source.get_key(u32::MAX))
            {
                return None;
            }
            if !header.has_accepted(&address, &source) {
                unproved.entry(shard).or_default().push(address);
            }
        }
        let first_lt = debit.logical_time + 1;
        for (shard, recipients) in unproved {
            let credits = CreditSet {
                source,
                recipients,
                lts: first_lt..first_lt + payment.recipients().len() as u64,
            };
            let proof = self.fetch_settlement(shard, &credits, timeout).await?;
            if !proof
                .verify(&credits)
                .expect("the server is honest")
                .is_empty()
            {
                return Some(PaymentStatus::Bounced);
            }
        }
        Some(PaymentStatus::Settled)
    }

    async fn fetch_settlement(
        &self,
        shard: ShardId,
        credits: &CreditSet,
        timeout: Duration,
    ) -> Option<SettlementProof> {
        let admission = self.choose_admission(shard)?;
        match self
            .runtime
            .timeout(timeout, admission.prove_settlement(credits.clone()))
            .await?
        {
            Ok(evidence) => {
                assert!(
                    evidence
                        .block
                        .inclusion
                        .verify(&evidence.proof.blocks.last()?.header)
                );
                Some(evidence.proof)
            }
            Err(EvidenceError::Pruned(_)) => self.search_history(shard, credits),
            Err(_) => None,
        }
    }

    /// Does the work of an indexer, which the simulation does not run.
    fn search_history(&self, shard: ShardId, credits: &CreditSet) -> Option<SettlementProof> {
        let blocks = self.history.list_blocks(shard);
        let mut search =
            SettlementSearch::new(credits.clone(), 1, blocks.last()?.block.header.height);
        loop {
            let index = blocks
                .binary_search_by_key(&search.next_height(), |entry| entry.block.header.height);
            let block = &blocks[index.ok()?].block;
            match search.add_block(&block.header, &block.position, &block.bounces) {
                SearchStep::Continue => {}
                SearchStep::Found(proof) => return Some(proof),
                SearchStep::Incomplete | SearchStep::Pruned => return None,
            }
        }
    }
}
