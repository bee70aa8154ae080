//! A collator's second source of final blocks. The leader sends each proposal, and later only its
//! finalization, which arrives a hop before the provider's copy of both.

use std::{collections::VecDeque, sync::Arc};

use rubicon_master::{FinalMasterBlock, Finality, MasterBlock, QuorumCertificate, VoteSubject};
use rubicon_network::{Channel, Inbox};
use rubicon_types::{Hash, decode};

use crate::{chain::Chain, follower::append_block, message::LeaderMessage};

/// A leader is rarely more than two proposals ahead of its finalizations.
const MAX_HELD_PROPOSALS: usize = 4;

pub(crate) async fn receive_leader_messages(chain: Arc<Chain>, mut inbox: Inbox) {
    let mut proposals = VecDeque::new();
    while let Some((origin, payload)) = inbox.recv().await {
        let sender = chain.node.members.find_validator(origin);
        if !sender.is_some_and(|sender| chain.list_leaders().contains(&sender)) {
            continue;
        }
        match decode(&payload) {
            Ok(LeaderMessage::Proposal(block)) => {
                proposals.truncate(MAX_HELD_PROPOSALS - 1);
                proposals.push_front((block.hash(), block));
            }
            Ok(LeaderMessage::Finalization(finalization)) => {
                if let Some(block) = attach_finalization(&mut proposals, finalization)
                    && block.block.height == chain.get_height() + 1
                    && !append_block(&chain, Arc::new(block)).await
                {
                    (chain.node.network).mute(origin, Channel::Leader, "invalid finalization");
                }
            }
            Err(error) => (chain.node.network).mute(origin, Channel::Leader, &error.to_string()),
        }
    }
}

/// Removes the proposal that the unverified `finalization` names, and returns the two together.
fn attach_finalization(
    proposals: &mut VecDeque<(Hash, Arc<MasterBlock>)>,
    finalization: QuorumCertificate,
) -> Option<FinalMasterBlock> {
    let VoteSubject::Finalize(proposal) = finalization.subject else {
        return None;
    };
    let index = (proposals.iter()).position(|(hash, _)| *hash == proposal.block_hash)?;
    let finality = Finality {
        descendants: Vec::new(),
        finalization,
    };
    Some(FinalMasterBlock {
        block: Arc::unwrap_or_clone(proposals.remove(index)?.1),
        proof: finality.encode(),
    })
}
