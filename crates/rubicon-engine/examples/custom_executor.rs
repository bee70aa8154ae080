//! Plugs a custom executor into the engine: a poll whose votes cross shards.
//!
//! `cargo run -p rubicon-engine --example custom_executor`

use std::{error::Error, sync::Arc};

use rubicon_engine::{
    BlockInputs, Cost, Engine, Executor, InboundQueue, InboundSlice, Outbox, PlainAccount, Segment,
    ShardState, SizeBounds, SlotContext, derive_size_bounds,
};
use rubicon_types::{Address, EpochConfig, Hash, ShardId, TICK_MS};

const SHARD_COUNT: u8 = 2;
const ACCEPTED: u8 = 0;
const REJECTED: u8 = 1;
const VOTE_COST: Cost = Cost {
    work: 20,
    max_emitted: 1,
};
const COUNT_COST: Cost = Cost {
    work: 4,
    max_emitted: 0,
};
/// The flags and two differences.
const MAX_CHANGE_BYTES: u64 = 21;

/// Its `balance` is the number of votes received, and its `next_sequence` that of the votes cast.
type Member = PlainAccount;

/// The voter's address, then the candidate's.
#[derive(Clone, Debug)]
struct Vote([[u8; 32]; 2]);

impl AsRef<[u8]> for Vote {
    fn as_ref(&self) -> &[u8] {
        self.0.as_flattened()
    }
}

struct Poll;

impl Executor for Poll {
    type External = Vote;
    type Account = Member;

    fn get_sender(vote: &Vote) -> Address {
        Address(vote.0[0])
    }

    fn get_id(vote: &Vote) -> Hash {
        Hash::of(vote.as_ref())
    }

    fn declare_external(&self, _vote: &Vote) -> Cost {
        VOTE_COST
    }

    fn declare_internal(&self, _payload: &[u8]) -> Cost {
        COUNT_COST
    }

    fn get_size_bounds(&self) -> SizeBounds {
        derive_size_bounds(MAX_CHANGE_BYTES, 0, VOTE_COST, COUNT_COST)
    }

    fn execute_external(
        &self,
        slot: &mut SlotContext<'_, Member>,
        vote: &Vote,
        outbox: &mut Outbox,
    ) -> u8 {
        let had_ballot = slot
            .get_account()
            .is_some_and(|member| std::mem::replace(&mut member.next_sequence, 1) == 0);
        if !had_ballot {
            return REJECTED;
        }
        outbox.send(Address(vote.0[1]), &[]);
        ACCEPTED
    }

    fn execute_internal(
        &self,
        slot: &mut SlotContext<'_, Member>,
        _payload: &[u8],
        _outbox: &mut Outbox,
    ) -> u8 {
        slot.get_or_create_account().balance += 1;
        ACCEPTED
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    // An address's first bytes select its shard: the voters are on shard 0, the candidate on shard 1.
    let (voters, candidate) = ([0, 2, 4].map(|byte| Address([byte; 32])), Address([1; 32]));
    let create_engine = |shard| Engine::new(Poll, ShardId(shard), &EpochConfig::new(SHARD_COUNT));

    let members = voters.map(|voter| (voter, Member::default()));
    let mut voter_state = ShardState::from_genesis_accounts(ShardId(0), members);
    let externals = [0, 1, 2, 0]
        .map(|index| Vote([voters[index].0, candidate.0]))
        .to_vec();
    let inputs = BlockInputs::new(TICK_MS, 0, externals);
    let block =
        create_engine(0).build_block(&mut voter_state, &inputs, &InboundQueue::new(), None)?;
    assert_eq!(block.outcomes, [ACCEPTED, ACCEPTED, ACCEPTED, REJECTED]);

    // Once master block 1 finalizes that block, its slice joins the queue of shard 1.
    let slice = block
        .diff
        .get_slice(ShardId(1))
        .ok_or("the block sent nothing to shard 1")?
        .clone();
    let slices = vec![InboundSlice::new(ShardId(0), block.header.height, slice)];
    let mut queue = InboundQueue::new();
    queue.insert(1, Arc::new(Segment { slices }));

    let mut candidate_state = ShardState::from_genesis_accounts(ShardId(1), []);
    let inputs = BlockInputs::new(2 * TICK_MS, 1, Vec::new());
    create_engine(1).build_block(&mut candidate_state, &inputs, &queue, None)?;
    let vote_count = candidate_state
        .get_account(&candidate)
        .map_or(0, |member| member.balance);
    assert_eq!(vote_count, 3);
    println!("the candidate has {vote_count} votes");
    Ok(())
}
