# Master state machine

**Subject:** The vote and follower paths without I/O

**Status:** Current

## Problem

The vote and follower paths of `rubicon-consensus` were tasks around a shared `Chain` and a shared `Validator`. Any of them could move the
head, and each waited on one `Notify` for a condition over several locks. The voter, certifier, submitter and intakes had no unit tests, because a
test needed a network, a store and a runtime. Nine files imported each other.

## Design

[The manual](../../../docs/internals/consensus.md#the-state-machine) has the result, and [Live epochs](../epochs/live-epochs.md) how a process replaces its machine.
Options were rejected by reasoning unless they have a number.

| Question | Rejected | Chosen |
|---|---|---|
| How many machines | One per role, which keeps them parallel. But the follower and the validator both commit, so the head and the fork detector would stay behind locks | One per process. Most processes have one or two async threads anyway |
| Simplex | Moving it into the machine: that is a rewrite of a library that works | It keeps its tasks. Its requests are events, and a dropped receiver cancels one |
| A crate or a module | A crate, whose manifest would prove that it has no I/O. Every message and event would become public | A module. A CI test follows its imports |
| Signature checks | An action and an event type for each | One action with a closure that returns an event. Tests run it at once, or hold it to check what waits for it |
| Tick votes | A job: two thread switches on every payment's path | In the machine, at most 64 at a time, or about 1.4 ms |
| Batching tick votes with over 32 validators | A 1 ms delay after the first message, as before | A 1 ms pause after each batch, so the first message is not delayed |
| Floods | Queues in the machine, which would need their own limits and fairness | `is_reading`: the driver leaves a channel's messages in the network's queues, which have both |
| Reachability | A callback into the network | The driver samples it, at most every 5 ms |
| Serving blocks, ancestors, clocks and witness reports | In the machine | In their own tasks, since they only read |
| The requests of a recovery query and of the witness gate | In the machine. They run once per start, and their decisions were already pure | In tasks, which send one event |

## What changed besides the structure

- A collator verifies late votes in a job. Bisecting for invalid BLS votes would otherwise keep it from following the chain.
- A validator verifies a readiness statement in a job, since it can hold a certificate.
- The checks of a proposal's bundle and of its certificates run in parallel, and an invalid proposal from the future is refused at once.
- A vote that needs no sync leaves without passing through another task.
- At most 8 blocks of an update are verified. A faulty provider could send a thousand valid old ones.
- Only the last 16 blocks are recognized without a verification, and not the last 256.

## Numbers

| In `rubicon-consensus`, without tests | Before | After |
|---|---|---|
| Lines | 8,450 | 10,250 |
| Calls of `spawn` | 42 | 24 |
| Fields behind a mutex | 16 | 9 |
| Calls of `lock` | 81 | 42 |
| Unit tests of these paths, besides the guard's and the resignation's | 0 | 66 |

The simulated tests that count the hops from a stored block to finality pass unchanged. `wide.toml` at scale 0.4 is a tie, in three
alternated pairs of runs on one idle AVX2 machine.

| | 9704880: validator and follower as tasks | 099955b: one machine |
|---|---|---|
| Tick to final, p50, ms | 92, 82, 82 | 87, 82, 79 |
| Tick to final, p99, ms | 107, 94, 89 | 101, 95, 94 |
| Payment p99, ms | 1,299, 1,287, 1,283 | 1,290, 1,285, 1,285 |
| Verifier cores | 9.27, 8.70, 8.62 | 8.93, 8.64, 8.67 |

### Four workloads, before and after

5694a46 is the last commit before the state machine. aabbd9c is 99 commits later and also has live epochs and member changes, so no difference
below can be attributed to the machine alone. Each ran `rubicon bench workloads/NAME.toml --duration-scale SCALE` three times, alternately,
on 32 idle EPYC cores without AVX-512 IFMA. Values are in run order. All 24 audits were clean, and no payment failed.

Without faults, latency and CPU are a tie, and no payment was refused or expired. A verifier's median peak memory grew by 1 to 6%.
The measured phase lasts 9 or 10 s.

| Workload, scale | Metric | 5694a46 | aabbd9c |
|---|---|---|---|
| `standard`, 0.25 | Payment p99, ms | 1,311, 1,331, 1,314 | 1,316, 1,323, 1,316 |
| | Tick to final, p50, ms | 70, 84, 79 | 74, 76, 75 |
| | Tick to final, p99, ms | 98, 138, 92 | 106, 94, 88 |
| | Server cores | 14.09, 14.61, 13.64 | 13.84, 14.72, 14.38 |
| | Verifier memory, MiB | 1,635, 1,629, 1,636 | 1,658, 1,661, 1,659 |
| `wide`, 0.3 | Payment p99, ms | 1,285, 1,287, 1,298 | 1,290, 1,285, 1,297 |
| | Tick to final, p50, ms | 81, 84, 90 | 82, 76, 87 |
| | Tick to final, p99, ms | 94, 98, 101 | 98, 87, 110 |
| | Server cores | 8.84, 9.11, 9.28 | 9.10, 8.70, 9.19 |
| | Verifier memory, MiB | 115, 113, 113 | 120, 116, 122 |
| `wide_area`, 0.3 | Payment p99, ms | 1,503, 1,502, 1,507 | 1,502, 1,501, 1,502 |
| | Tick to final, p50, ms | 297, 298, 300 | 296, 298, 300 |
| | Tick to final, p99, ms | 302, 304, 305 | 305, 302, 305 |
| | Server cores | 7.99, 8.11, 8.57 | 8.02, 7.78, 8.15 |
| | Verifier memory, MiB | 137, 135, 135 | 138, 140, 140 |

`faults.toml` at scale 0.4, where some faults overlap, is mixed. More payments settle and two faults resume clearly sooner, but the three in bold resume later
in every pair. Resume times are in ms.

| Metric | 5694a46 | aabbd9c |
|---|---|---|
| Refused, of 1,267,451; nearly all `destination_congested` | 460,890, 460,011, 459,054 | 290,397, 295,547, 293,218 |
| Expired | 14,621, 14,515, 14,624 | 14,765, 14,734, 14,765 |
| Phase `faults`: settled/s | 9,634, 9,632, 9,625 | 11,934, 11,867, 11,857 |
| Phase `faults`: p99 of settled payments, s | 14.2, 14.4, 14.5 | 12.3, 12.6, 12.6 |
| Phase `faults`: tick to final, p50, ms | 28, 30, 31 | 34, 33, 33 |
| Phase `faults`: tick to final, p99, ms | 1,262, 1,003, 1,276 | 1,356, 944, 1,522 |
| Phase `faults`: server cores | 6.94, 6.98, 7.16 | 8.08, 7.90, 8.09 |
| Phase `faults`: server CPU per payment, µs | 721, 724, 743 | 677, 666, 682 |
| Phase `after`: payment p99, ms | 1,247, 1,246, 1,247 | 1,245, 1,245, 1,247 |
| Collator killed for 0.5 s, from the start | 989, 991, 962 | 994, 987, 990 |
| Collator killed for 8 s, from the start | 2,387, 2,389, 2,366 | 1,263, 1,192, 1,255 |
| Collator paused, from the start | 888, 885, 863 | 796, 800, 794 |
| Collator partitioned, from the start | 994, 994, 965 | 999, 1,003, 997 |
| **Collator wiped**, from the start | 791, 790, 769 | 862, 856, 862 |
| Master leader killed, from the start | 378, 377, 358 | 394, 376, 379 |
| Validator wiped, from the start | 386, 380, 364 | 393, 392, 396 |
| Validator rolled back, from the start | 194, 199, 163 | 196, 195, 196 |
| Slices delayed, from the end | 587, 586, 557 | 590, 580, 585 |
| Slices dropped, from the end | 188, 193, 157 | 200, 198, 195 |
| **3 of 7 validators partitioned**, from the end | 394, 463, 548 | 431, 811, 580 |
| **Every process killed**, from the restart | 2,295, 1,917, 2,407 | 2,436, 2,404, 2,990 |

## Wrong guesses

- **That the code would get shorter.** An `async` function keeps its progress in local variables. A machine needs a field or an event for each
  suspension point, and a type for each input and output. The review that asked for this had expected no savings.
- **That a job's result could be matched to a block by its hash.** If the same header was submitted again during the job, the result replaced the
  new collector, and the votes in between were lost. A review found it. The repeated header now only goes to the leader again.
- **That a limit of 64 messages bounded a channel's turn.** Their decoding now shares the task that sends votes, and a submission may have 1 MiB.
  A review noticed that. A turn also ends after 512 KiB.
- **That CI could forbid import cycles everywhere.** 18 of the 25 crates have one, often between a type and the modules that extend it. The check
  covers the state machines and their drivers. In the few minutes between its first run and its first commit, it found a new cycle in `rubicon-shard`.

## Not done

- The three slower resume times were not traced to a cause or a commit. aabbd9c settles 23% more payments during the faults, so it may have more
  to replay and verify. A comparison at a rate that neither commit refuses would test that.
- The workloads were not compared at full duration.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

The driver reads each channel in turn, up to 64 messages or 512 KiB, and then lets the machine decide. A channel is not read while a job
verifies its earlier messages, so those behind them stay in the network's queues. Decoding and the checks of tick votes run in the
machine's task, within each origin's budget. The other signatures are checked on the compute threads or by the engine.

### Followers

A follower subscribes to one provider: its own validator's consensus process, or a validator of its site chosen
by hash. It verifies each block's proof and applies the transition. After 700 ms without a block, it polls other validators.
It subscribes to another if that one has a newer block or if the connection fails, and returns when it can.
A collator also gets each block from the leader, and its finalization from the leader and its site's collector, so it needs only one of the sources. If it lacks the block of a finalization, it polls a validator.

A process that is up to 8 blocks behind fetches them, 2 MiB at a time. One that is further behind takes the latest
block, proof and state, checks the state against the block's `state_hash` and against its own last block, and fetches older blocks only on demand.
It asks another peer after 300 ms plus the last round trip without a response, but still uses one that arrives within 3 s.
