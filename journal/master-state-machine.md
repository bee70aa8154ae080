# Master state machine

## Problem

The vote and follower paths of `rubicon-consensus` were tasks around a shared `Chain` and a shared `Validator`. Any of them could move the
head, and each waited on one `Notify` for a condition over several locks. The voter, certifier, submitter and intakes had no unit tests, because a
test needed a network, a store and a runtime. Nine files imported each other.

## Design

[The manual](../docs/consensus.md#the-state-machine) has the result, and [Live epochs](live-epochs.md) how a process replaces its machine.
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
alternated pairs of runs on one idle AVX2 machine. The other workloads were not compared.

| | 9704880: validator and follower as tasks | 099955b: one machine |
|---|---|---|
| Tick to final, p50, ms | 92, 82, 82 | 87, 82, 79 |
| Tick to final, p99, ms | 107, 94, 89 | 101, 95, 94 |
| Payment p99, ms | 1,299, 1,287, 1,283 | 1,290, 1,285, 1,285 |
| Verifier cores | 9.27, 8.70, 8.62 | 8.93, 8.64, 8.67 |

## Wrong guesses

- **That the code would get shorter.** An `async` function keeps its progress in local variables. A machine needs a field or an event for each
  suspension point, and a type for each input and output. The review that asked for this had expected no savings.
- **That a job's result could be matched to a block by its hash.** If the same header was submitted again during the job, the result replaced the
  new collector, and the votes in between were lost. A review found it. The repeated header now only goes to the leader again.
- **That a limit of 64 messages bounded a channel's turn.** Their decoding now shares the task that sends votes, and a submission may have 1 MiB.
  A review noticed that. A turn also ends after 512 KiB.
- **That CI could forbid import cycles everywhere.** 18 of the 25 crates have one, often between a type and the modules that extend it. The check
  covers the state machines and their drivers. In the few minutes between its first run and its first commit, it found a new cycle in `rubicon-shard`.
