# Review of the cumulative tick votes

**Subject:** The second reading of their safety argument

A model that did not write the change read it against the safety argument. It ran no test of its own.

## The argument, and where the code keeps it

| Claim | Code | Verdict |
|---|---|---|
| A final header has its own committee quorum | `verify_bundle` checks each header against the votes that list its hash. No support passes from a child to an ancestor | Holds |
| A vote lists only re-executed, checked and synced blocks | Only `request_vote` produces `SendVote`, from `Stage::Durable` with passed signatures. A second process's report carries the validator's own signature | Holds |
| A validator counts once per block | `restore_votes` refuses two votes of a validator that share a shard, and the signers are a bitmap | Holds |
| A vote cannot move to another epoch or shard | It signs the epoch id and (shard, hash) pairs, and every shard must be in the signer's committees | Holds |
| An unsigned report finalizes nothing | It sets only the owner's `certified_at_ms`. `produced` is logged in `record_finality` | Holds |
| A shard moves only with a quorum's failover votes | `update_owner` needs a claim, and every effect but a failback needs a certificate | Holds |

## Findings of the first reading

None affects safety.

| # | Finding |
|---|---|
| 1 | A verifier voted against an owner 900 ms of live time after it was overdue, although it held that owner's block. Leaders can advance live time by 1 s, and the wait on the local clock was deleted. About three Byzantine leaders in a row could move a healthy shard |
| 2 | An owner kept the unsigned `certified_at_ms` of a report even after finality, so one Byzantine collector set the window's latency sample |
| 3 | One false report ended the periodic resends. Only one resend to all verifiers remained |
| 4 | The limit on a master block's size still counted standalone certificates, and not the bundle |

## Second reading

| # | State |
|---|---|
| 1 | Fixed. With a stored block, a verifier also waits 3.9 s on its own monotonic clock |
| 2 | Fixed. Finality takes the earlier of the two times. A false early time only leaves the grants as the window's limit |
| 3 | Changed to a resend to all verifiers once per tick. [The cost of more](../decisions/consensus/cumulative-votes.md) is recorded |
| 4 | Read before it landed: the leader halves a block that exceeds 5 MiB. It drops the latest ticks, and a shard's ticks ascend, so each shard keeps a prefix of its chain |

The later changes to the window and the throttle affect only admission and pacing. Their split of the window's controller into files was not read.
