# Live epochs

**Subject:** How consensus ends an epoch without a stop

**Status:** Partly superseded: raising the protocol version by [Version boundary](version-boundary.md)

## Problem

Only stopped validators could end an epoch, and every process then executed itself again, reloaded its snapshots and lost its mempool.
A change of members must refuse no payment and keep block intervals within 1.2 s. [The manual](../../../docs/internals/epochs.md#ending-an-epoch-on-a-running-chain) has the result.

## Options

They were rejected by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Collators | An ordinary revision. It is a second mechanism, and the new owner would not be synced | The same epoch change as for validators |
| What follows the last block | Empty descendants until one is final. They would be final blocks that the next epoch drops | The same block again |
| What proves the start | A second round of approvals, while the chain waits | The last block's finalization. Its evidence hash commits to the configuration, so the proof needs no block body |
| When the state switches | With the new epoch's first block, as after a recovery. Until then, shards would build blocks that cannot become final | With the last block. One published state changes the epoch, the members and the owners |
| Who states readiness | Only newcomers | Every process of the next epoch. The same rule then shows that a quorum supports a new protocol version |
| Where statements accumulate | In the master state, which needs an expiry and changes in every block | In the leader's mempool. Only the last block has them |
| Voting in the new epoch | A recovery query: it waits for the witnesses and for slow peers, up to 500 ms. Voting at once: a validator with a lost log could replay the boundary and vote twice. Comparing the block's time with the start of the run: safety would depend on clocks | At once if the last block has the run's random id |
| Fee and limits | In the new configuration, which old revisions would override | Only revisions change them |
| Replacing the machine | An epoch tag on each event. One missed tag would sign an old engine's vote under the new epoch id | A mailbox and a task scope per epoch |
| The leader order | From the new epoch's id. The last leader could search for an order, and nobody could connect in advance | From the previous epoch's id |
| An unknown protocol version | Refusing it at the preparation. A final block would be valid for some programs only | Any version can be prepared. A program that lacks it sends no statement |

## Results

In the simulation, replacing all four validators and three collators in four epochs misses no tick, refuses no payment, nullifies no term and needs
no recovery query. Neither do additions, removals and reassignments miss a tick.

Three runs had 2,000 new random seeds each, and none violated a safety check. The first two each signed about 3,800 changes of members.

| Seeds | Passed | The failure |
|---|---|---|
| 10000-11999 | 1,999 | An archiver never found the new validators. Fixed |
| 20000-21999 | 1,999 | A collator was down through three epochs, and returned just as the only member that it still knew, its shard's other collator, was stopped. The shard stood still for those 15 s. [Fixed later](#a-member-that-knows-no-running-member) |
| 30000-31999, at f2451a2 | 2,000 | |

After the fixes below, seeds 40000-40799 and 21730 passed at cc79c04, and 41000-42199 at 2e125b1.

## Failures and wrong guesses

- **Retired keys could finalize anything.** A proof took its keys from the epoch of the last descendant, and nothing kept that from being an earlier one. A review of the design found it.
- **Retired keys could halt the chain,** with a forged old block as the evidence of a fork. Evidence no longer counts once the validators that have left an
  epoch, together with the faulty ones that today's set tolerates, are a quorum of it. The first rule counted only those that had left, and missed a set that had grown.
- **That whoever knows the start has the last block.** Only the leader assembles the finalization, and can pass on the start alone. Validators now commit the block
  from their journals. A random seed then stopped a chain of one validator, whose successor had no such journal; it now asks the former validator.
- **That a log is complete again once its validator votes.** It may have lost votes of the next epoch, and rejoined peers that missed the end of this one.
- **That validators are enough to ask for epoch starts.** In a random seed, a validator was paused through five epochs, and the only current validator that it knew was down.
  Any collator or verifier now serves the starts and the members. A later seed found the same assumption in the archiver.
- **That every consensus process belongs to the genesis's epoch.** On a chain of 0.3.0, a joining validator started in epoch 0 and panicked in the migration.
  The random seeds all begin in version 3, so only the independent check on real processes found it.

## A member that knows no running member

In seed 21730, the current members knew the returning collator and dialed it five times a second. It refused each handshake, because it did not know them.
A directed scenario stalls the same way.

| Option | Verdict |
|---|---|
| Ask a gateway, as real processes do after 5 s | Too late for P4, and it needs a running gateway. It stays, for a process that has left and that nobody dials |
| Keep leaving members until every member has seen the new epoch | One stopped process would block every removal |
| Dial an address that the unknown dialer names | Anyone could make the process connect anywhere |
| Accept the dialer under the id that it claims | Once the topology listed that id, a connection with another key would pass for it |
| **Accept it under one reserved id, and take only responses** | Chosen. The scenario's shard has two new final blocks within 5 s of the start |

Starts and states prove themselves. Whoever could forge them holds validator keys of the process's epoch, and so could already connect. That is not true
after the loss of the log, when the process knows only the genesis, so it then accepts no such dialer. A stranger can occupy the one slot, which leaves the gateways.

## Three findings of a review

A review raised them from the code alone. A test confirmed each before its fix.

| Finding | What the test showed | Fix |
|---|---|---|
| Retired signers were tested by the block's epoch, but a proof is signed by its last descendant's | Epoch 5 had the validators of epoch 1 again, so only epoch 3 was retired. Its keys signed a child of a forged block of epoch 1, and the evidence of a fork verified | An epoch is retired if a later one is. Testing the signer's epoch in the fork evidence alone would have left the same mistake in the SDK's checks of results and states |
| An indexer that knew a conflicting start before it observed its tip rolled back | It deleted its index of 6 blocks and did not halt. The detector compared starts only with blocks that it already had | It compares in both orders. The evidence of a tip far above the epoch's end also verifies now: the two blocks alone need not conflict, so the halted indexer would have refused its own file at a restart |
| The timeouts' slack started from zero in each epoch | At a round trip of 420 ms, no term was nullified before the change and 3 in the 5 s after it. Probes time out after 400 ms plus the slack, so none measured the delay again | The new machine inherits the slack. No term is nullified |

Inheriting the slack fixed one case of a wider fault: a restart, or a sudden step in the delay, also left every probe unanswered. After a simulated step to a round trip of
800 ms and 6 s of adaptation, 15 s had 12 nullified terms and 4 master blocks. The probes' timeout now doubles while most of them reach it, which gives 0 terms and 19 blocks.
Raising the slack itself on a timeout would have let silent validators lengthen every failover.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

A member is *synced* if its statements cover all its shards and, for a validator, its consensus process. A statement counts until a block above its
`master_height` is 1.8 s old. The last block is valid only if these are synced:

- every member that is new or gains a shard;
- a quorum of the next validator set, and of each next committee;
- a collator of each shard.

The leader waits one more tick for the other statements. Shard blocks that are not final when the epoch ends must be built again, so it then waits
up to 4.8 s for a master block that completes its tick. An owner that still serves its shard keeps its term. Otherwise the shard's first synced collator starts one.

```text
EpochEnd      = EpochConfig list(SyncStatement)                       // ascending member_key
SyncStatement = member_key:32 revision:u32 master_height:u64 shards:u64 Option<run_id:u128> ed25519:64
Handover      = JoinedProcesses pending:Option<EpochConfig> previous:Option<(MemberSet, last_height:u64)>
finality      = bytes(BlockSummary signatures_hash:32 finalization)   // follows a reconfiguration's empty list of approvals
```

| Process | Its checkpoint |
|---|---|
| Gateway | It reads `checkpoint.json` beside `topology.json` at its start, and rewrites it when the members change. Copy it to a new gateway. After a recovery it also keeps the epochs in `known_epochs.json` beside its `config.toml` |
| Collator, verifier | The starts in its log. It writes `checkpoint.json` too, without the recoveries after the last change of members, and takes the starts that its log lacks from it before it asks a peer. No process replaces a file that conflicts with its own epochs. Copy it to a new host |

A collator or verifier starts in the latest epoch that its log shows. It enters a reconfiguration's epoch when it commits the last block, or learns
the start from a peer. It asks a random validator for later starts once a second, or ten times a second while it is not synced or an epoch is prepared.
Without a recent block it also asks the other collators and verifiers, and the new members that dial it. So it needs
a current `members.json` only if it has lost its data and knows no running member.

Entering replaces only the consensus machine and its tasks. `run_id` is a random number per run of a consensus process.
A validator whose own is in the last block votes at once, because no earlier run can have seen the new epoch. Any other begins with a
recovery query. A validator that learns the start without the last block commits it from its log, if it has notarized it.

A process that learns of an upgrade or a recovery from a peer logs the start and executes its own command again, with the
same process id. It first moves its files to a `retired-TIME` subdirectory, because they may hold dropped
blocks, and then syncs like a process with an empty disk. While its latest epoch has an earlier protocol version, it only asks for later starts.

Gateways, indexers, archivers and SDK clients follow an epoch change without any action by their operator, if they support its protocol version.
