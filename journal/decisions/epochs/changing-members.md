# Changing members

**Subject:** Identity and addresses of joining processes, and replacing every member under load

**Status:** Current

## Problem

A process's id was its index in `topology.json`. The handshake, the gate, the replicas' peer tables and the SDK's collator list all read that file
once. A newcomer must sync *beside* the member that it replaces, so both need an identity at once, and after a full replacement the file names no
running member at all. This entry covers the network, the replicas and the commands; how consensus ends an epoch is in [the manual](../../../docs/internals/epochs.md).

## Identity and addresses

Only the last option was built, so the others have no numbers.

| Option | Why not, or why |
|---|---|
| The id is the slot; a newcomer has a temporary id and swaps with the leaver | The smallest change for a replacement, since no table above the network changes. But during the switch two peers disagree on what an id means, and adding a member or changing a committee needs changing tables anyway |
| Each change carries the whole topology | Every client gets the master state at every tick, and it would hold all addresses from the first change on. It also conflicts with local edits, such as `add-archiver` |
| Self-signed address records, spread by gossip | Addresses could change without a quorum. It needs gossip, storage and still an agreement on ids, which multicast envelopes list |
| **An id for life; the master state lists only the joined processes; roles follow from keys** | One pure function of the file and a master state gives every role, status and shard set. Replacement, addition, removal with renumbering, and committee changes are then the same code |

Deriving a newcomer's id from 15 bits of its key would have let it start before its admission. With 64 newcomers, two collide in 6% of the cases,
so the chain assigns the ids and the host waits.

The costs: joined addresses are public, and change only by a replacement.

## The replicas at the boundary

- **Rebuild, do not abandon.** A proposal holds only inputs, which stay valid in the next epoch. An unfinalized block is built again in place, and
  keeps its tick and its signature check. The trap was the log sync: that of the old build would have marked the new build durable, so a sync now
  names its epoch.
- **Start and stop replicas in the process.** Restarting a process that gains a shard would have reused existing code, but a redraw gives shards to most
  validators at once.
- **Hold the next epoch's messages for 1 s.** Processes enter an epoch milliseconds apart, and the first proposals of the faster ones would be dropped.

## The seed of a redraw

An epoch id or a block hash can be ground by the leader, through the block's time. BLS signatures of a quorum let whoever combines them choose among
the subsets. Commit and reveal takes two rounds among people. Signatures of *all* validators leave one possible seed in one round. A lost key
blocks a redraw until that validator is replaced.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| A verifier that had left a committee still voted for its rebuilt block, which would invalidate its whole tick vote | A second model's reading | Only committee members build and vote |
| After a power loss, `members.json` can be ahead of every log, and the gate then refused the leaver's votes | The same | Leaving validators may use the consensus channels |
| One peer could evict everyone's held messages | The same | The origin with the most bytes loses its own |
| A leaver that was down during the 5 s of its release could no longer connect, and never exited | The independent check | A process without master blocks asks an API server, and verifies the answer from its own epoch |
| Replacing two paused collators took 23 s, because the newcomer asked each of them in turn for its admission | A manual run | It asks four servers at once, gateways first |

## Measurements

`scripts/replace_members.py`, one run each, with 4 validators. Each of four changes replaces one validator and a quarter of the collators. Every payment
settled, and every audit was clean. The local machine has 32 cores, and other work kept its load average above 40.

| Where | Shards; accounts | Payments/s | Seconds per change | p99 before; during (ms) | Longest block interval (ms) |
|---|---|---|---|---|---|
| One machine | 16; 1 million | 30,000 | 6.6-12.6 | 1,252; 1,264 | 640 |
| One machine | 16; 1 million | 100,000 | 5.4-13.0 | 1,242; 1,298 | 630 |
| One machine | 64; 5 million | 15,000 | 9.6-17.9 | 1,330; 1,323 | 658 |
| 18 machines | 16; 1 million | 150,000 | 14.4-20.4 | 1,311; 1,317 | 639 |

We expected a replaced owner to cost its waiting payments one tick. It did not: the slowest payment on 18 machines took 1,408 ms during the changes and
1,405 ms before. The epoch ends just after a tick, so clients resend in time for the next one.

## The rules in 0.7.0

[The manual](../../../docs/operations/reconfiguration.md#changing-members) has what its reader acts on. These are the details behind it.

1. The new host waits until a master block includes the change. It asks the topology's gateways and collators, or `--api URL`, and verifies the answer. Meanwhile its processes pass `/health` and fail `/ready`.
   Until then it opens only their admin ports.
2. Its processes connect to their peers and copy their shards, including the slices that are still needed and the blocks that are not archived yet.
   They do not vote. `rubicon status` shows the change as pending.
3. Once they have synced, a master block ends the epoch, and they take over. No other process restarts. SDK clients and gateways resend
   their unanswered payments to a new owner.
4. The old members serve their slices until every shard has consumed them. Their processes then exit with status 0, `rubicon host` prints
   `NAME has left the chain`, and `reconfigure` exits. About 5 s later their keys can no longer connect.

| Flag | Effect |
|---|---|
| `--add FILE` | The file's members take the indexes and shards of the removed ones, in order. Any others are appended. An appended validator joins the committees that have every validator |
| `--remove-validator N,...`, `--remove-collator N,...` | These leave. Without a replacement, later indexes decrease |
| `--collators SHARD=N,N` | A shard's preferred owner and standby, by their new indexes. Adding or removing a collator without a replacement needs it |
| `--committee SHARD=N,...` | A shard's committee, by the new indexes. Running processes copy the shards that they gain, and drop those that they lose |
| `--redraw-committees` | Redraws part of every committee |
| `--cancel-pending` | Cancels a pending change of members; its hosts then need a new `join`, under new names. The command refuses any other change while one is pending, and this flag while none is |
| `--sync-timeout-s N` | How long the command waits for step 3 (600). The change stays pending afterwards |

One change may add fewer than a third to the validator set or to a committee, and remove as many. It may always add one and remove one. Collators have no such limit.
A new validator's processes share its shards by shard number. At most 1,024 joined processes can be members at a time.

Every process saves the current members to `members.json` beside `topology.json`, so that directory should be writable. With the file it finds its peers after
a restart, even with an empty data directory. A collator or verifier learns of later members from those that dial it. After 5 s without a master block, it also asks the gateways and
collators, and verifies their answer from its own epoch and the validators in the file. It thus learns of new peers, or that it has left, even if it was down at the time.
A gateway without master blocks asks the indexers and the other gateways for new collators, and reads the file again.

`--redraw-committees` replaces as many random members of each committee as one change allows, with the validators that have the fewest shards.
It passes over those that would leave the committee without a quorum when their site is lost.
Repeat it to move more. The seed is the hash of *every* validator's BLS signature of the epoch's id. A key has only one such signature, so no party
can choose the seed; a validator can only withhold its share. With `--deployment`, the command computes the shares of that directory's keys.
For any other key, and for every key with `propose`, its operator runs:

If the validators are in several sites, add `--sites` with each one's, in the order of `reconfigure members`, such as `--sites a,b,c,d,a`. The share covers that list, so nobody can
choose the labels once the seed is known.

### Replacing every member under load

```sh
cargo build --release --locked
scripts/replace_members.py local replacement-data --rate 30000
```

This runs `workloads/replacement.toml`, with 4 validators, 16 shards and a million accounts, and meanwhile replaces every validator and collator in four
changes. It fails unless every payment settles, no block interval exceeds 1.2 s and the audit is clean. `--help` explains the form for separate machines. It creates all keys in one directory.

One run on 18 AMD EPYC virtual machines with 66 cores, 2 ms apart, with an archiver. Their traffic passes through tunnels on their own cores, and their speeds vary.

| Payments/s | Settled | p99 before; during the changes | Longest block interval | Each change | Audit |
|---|---|---|---|---|---|
| 150,000 | All 16,878,736 | 1,311; 1,317 ms | 639 ms | 14-20 s | Clean |
