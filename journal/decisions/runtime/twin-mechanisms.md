# Twin mechanisms

**Subject:** Time types, the configuration in force, and which duplicates were merged

**Status:** Partly superseded: the five restore loops by [Saving a large state](../state/saved-states.md), and rules by version by [Version boundary](../epochs/version-boundary.md)

A review of 0.4.0 listed duplicated mechanisms, and two kinds of mistake that compiled: mixing the clocks, and reading a stale fee.

## Time types

| Option | Change |
|---|---|
| A type for chain time too | Every header, the SDK and the `Executor` trait, which are released |
| `Instant` and `Duration` | Every expression with a timeout, and the rounding of simulated runs |
| `MonotonicMs` and `MonotonicUs`, with `u64` durations (chosen) | Only declarations, in about 70 files |

Chain time stays a `u64`. Comparing, subtracting or assigning across the clocks no longer compiles, nor does mixing the two monotonic units. Adding a chain time to a monotonic
time *as a duration* still does. The conversion found no mixed expression. Reading the callers found three timeouts on the chain clock, which can step: peer suspicion, slice
latencies and the slice server's wait.

Peer ranking, grant timing and the retained heights moved into `PeerHealth`, `GrantAnnouncer` and `retention_rules`, with 13 unit tests.

## The configuration in force

`Epoch` and `MasterState` hold a `BaseConfig`: the bytes of an `EpochConfig`, with the five revisable fields private. `Revisions::revise_config` is the lookup.
Splitting `EpochConfig` itself would have broken every application's `create_executor`. The change exposed one stale read: the load generator derived `max_fee` from the epoch's first fee.
`to_unrevised_config` remains for epoch starts and for engines that only decode, and the genesis still shows its own fee.

Where a configuration is at hand, rules are selected by `protocol_version`. Headers and master blocks have no version field, and their formats are frozen, so
`epoch == v1::EPOCH` stays there as the format tag. Validation makes epoch 0 and version 1 equivalent, and no other epoch number selects a rule.

## The review's list

| Duplicate | Outcome |
|---|---|
| Approvals of starts and of changes | One `ApprovalSubject` signs and verifies both. The two containers stay, because their JSON and Borsh forms are released |
| Pay-once journals; channel ids | Merged earlier |
| Durable writes | Merged earlier into `AtomicFile`. The list of dropped payments now uses it too. Key files and pins must never replace a file, so they stay apart |
| Five restore loops | Left. They share two calls, apply and finalize. They differ in the source, the thread pool, and whether a missing block ends the loop, is an error, or selects an older state. A common loop would need a parameter for each |
| Window inputs as machine events | Left. The window is already free of I/O, inside the mempool, which admission also drives. Through the shard machine each input would become an event and an action, and no decision would move |
| Two multi-lane BLAKE3s | Left; see below |
| Expired or superseded | Left. The common part is one `<`. Admission is generic over the application and only chooses the evidence; the client decides, and the simulation compares the two on every result |

The library's `hash_many` takes only whole blocks, so it cannot hash payments. Our kernel can hash tree nodes, but more slowly. Nanoseconds per input on AVX-512, in batches of 256; the range
of three alternated runs, each the best of 20, on a busy machine:

| Input bytes | Library | Kernel |
|---|---|---|
| 64 | 7.3-7.4 | 16.9-17.3 |
| 128 | 14.2 | 25.9-26.7 |
| 1,024 | 111-112 | 156-169 |
