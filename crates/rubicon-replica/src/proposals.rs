//! Which proposals a replica accepts, and in which order it builds them.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rubicon_types::{MAX_UNFINALIZED_BLOCKS, NodeId, TICK_MS};

use crate::protocol::{MAX_BLOCK_BATCHES, Proposal};

/// The maximum difference between a proposal's chain time and the local clock on arrival.
pub(crate) const MAX_CLOCK_DIFFERENCE_MS: u64 = 2_000;

/// Why a proposal is refused on arrival.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error(
        "chain_time_ms {chain_time_ms} is not a tick within {MAX_CLOCK_DIFFERENCE_MS} ms of the local clock, {now_ms}"
    )]
    ChainTime { chain_time_ms: u64, now_ms: u64 },
    #[error("the proposal has {0} batches; the limit is {MAX_BLOCK_BATCHES}")]
    TooManyBatches(usize),
    #[error("the owner sent different inputs for the same term and tick")]
    Equivocation,
}

/// A proposal with the owner that sent it.
pub(crate) type QueuedProposal = (Arc<Proposal>, NodeId);

/// The accepted proposals that have not been built yet, by height.
#[derive(Default)]
pub(crate) struct Proposals {
    queue: BTreeMap<u64, QueuedProposal>,
    latest: Option<Arc<Proposal>>,
    /// The encoded vote for `latest`, once it has been sent.
    latest_vote: Option<Bytes>,
}

impl Proposals {
    /// Accepts at most one proposal per (term, tick), in rising order. It replaces queued proposals
    /// at its height and above. A repeat of the latest proposal returns the vote to send again.
    pub fn insert(
        &mut self,
        proposal: Proposal,
        owner: NodeId,
        now_ms: u64,
    ) -> Result<Option<Bytes>, Refusal> {
        let get_order = |proposal: &Proposal| (proposal.term, proposal.chain_time_ms);
        match &self.latest {
            Some(latest) if **latest == proposal => return Ok(self.latest_vote.clone()),
            Some(latest) if get_order(latest) == get_order(&proposal) => {
                return Err(Refusal::Equivocation);
            }
            Some(latest) if get_order(latest) > get_order(&proposal) => return Ok(None),
            _ => {}
        }
        let chain_time_ms = proposal.chain_time_ms;
        if !chain_time_ms.is_multiple_of(TICK_MS)
            || chain_time_ms.abs_diff(now_ms) > MAX_CLOCK_DIFFERENCE_MS
        {
            return Err(Refusal::ChainTime {
                chain_time_ms,
                now_ms,
            });
        }
        if proposal.batch_hashes.len() > MAX_BLOCK_BATCHES {
            return Err(Refusal::TooManyBatches(proposal.batch_hashes.len()));
        }
        let proposal = Arc::new(proposal);
        self.queue.split_off(&proposal.height);
        if self.queue.len() >= MAX_UNFINALIZED_BLOCKS {
            self.queue.pop_first();
        }
        self.queue
            .insert(proposal.height, (proposal.clone(), owner));
        (self.latest, self.latest_vote) = (Some(proposal), None);
        Ok(None)
    }

    /// The proposal to build next.
    pub fn get_first(&self) -> Option<QueuedProposal> {
        self.queue.values().next().cloned()
    }

    pub fn contains(&self, proposal: &Arc<Proposal>) -> bool {
        self.queue
            .get(&proposal.height)
            .is_some_and(|(queued, _)| Arc::ptr_eq(queued, proposal))
    }

    pub fn contains_height(&self, height: u64) -> bool {
        self.queue.contains_key(&height)
    }

    /// Removes `proposal` from the queue, and remembers its vote, if any.
    pub fn finish(&mut self, proposal: &Arc<Proposal>, vote: Option<Bytes>) {
        if self.contains(proposal) {
            self.queue.remove(&proposal.height);
        }
        if self.latest.as_ref() == Some(proposal) {
            self.latest_vote = vote;
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::{Hash, ShardId};

    use super::*;

    const OWNER: NodeId = NodeId(0);
    const NOW_MS: u64 = 1_000 * TICK_MS;

    fn create_proposal(height: u64, chain_time_ms: u64) -> Proposal {
        Proposal {
            shard: ShardId(0),
            term: 1,
            height,
            parent_hash: Hash::ZERO,
            chain_time_ms,
            master_ref: 3,
            batch_hashes: vec![],
        }
    }

    #[test]
    fn second_input_set_for_one_tick_is_refused() {
        let mut proposals = Proposals::default();
        assert_eq!(
            proposals.insert(create_proposal(5, NOW_MS), OWNER, NOW_MS),
            Ok(None)
        );
        let other = Proposal {
            master_ref: 2,
            ..create_proposal(5, NOW_MS)
        };
        assert_eq!(
            proposals.insert(other, OWNER, NOW_MS),
            Err(Refusal::Equivocation)
        );
        assert_eq!(proposals.get_first().unwrap().0.master_ref, 3);
    }

    #[test]
    fn repeated_proposal_returns_the_vote_without_a_second_build() {
        let mut proposals = Proposals::default();
        proposals
            .insert(create_proposal(5, NOW_MS), OWNER, NOW_MS)
            .unwrap();
        let (proposal, _) = proposals.get_first().unwrap();
        proposals.finish(&proposal, Some(Bytes::from_static(b"vote")));
        assert_eq!(
            proposals.insert(create_proposal(5, NOW_MS), OWNER, NOW_MS),
            Ok(Some(Bytes::from_static(b"vote")))
        );
        assert!(proposals.get_first().is_none());
    }

    #[test]
    fn backdated_future_and_unaligned_times_are_refused() {
        for chain_time_ms in [NOW_MS - 4 * TICK_MS, NOW_MS + 4 * TICK_MS, NOW_MS + 1] {
            let result =
                Proposals::default().insert(create_proposal(5, chain_time_ms), OWNER, NOW_MS);
            assert_eq!(
                result,
                Err(Refusal::ChainTime {
                    chain_time_ms,
                    now_ms: NOW_MS
                })
            );
        }
    }

    #[test]
    fn later_tick_replaces_proposals_at_its_height_and_above() {
        let mut proposals = Proposals::default();
        for (height, tick) in [(5, 0), (6, 1), (5, 2)] {
            proposals
                .insert(
                    create_proposal(height, NOW_MS + tick * TICK_MS),
                    OWNER,
                    NOW_MS,
                )
                .unwrap();
        }
        assert_eq!(
            proposals.get_first().unwrap().0.chain_time_ms,
            NOW_MS + 2 * TICK_MS
        );
        assert!(!proposals.contains_height(6));
    }
}
