# Block build

**Subject:** The cost of one build, against its roofline

**Status:** Partly superseded: the execution loop by [A flatter engine](flat-engine.md), and the tree by [State layout](../state/state-layout.md)

The roofline is about 1 µs per payment, debit and credit together, on one thread. Every replica pays it
between the tick and its vote, so it is on the p99.

The figures come from `cargo run --release -p rubicon-ledger --example build_benchmark -- blocks threads`,
which evicts the caches before each block and reports medians. The machine was shared, and the same
binary varied by up to 2 times between runs; ranges show that.

| Block | Accounts | Quietest run | Per two messages | Record bytes per two messages | Apply without executing |
|---|---|---|---|---|---|
| 2,400 payments + 2,400 credits, uniform | 78,000 | 2.2 ms | 0.93 µs | 14.8 | 1.0 ms |
| The same, Zipf | 78,000 | 2.3 ms | 0.94 µs | 12.0 | 0.9 ms |
| Uniform, plus 40,000 credits to one account | 78,000 | 5.8 ms | 0.26 µs | 1.6 | 1.4 ms |
| Uniform, plus 150,000 | 78,000 | 9.2 ms | 0.12 µs | 0.5 | 1.1 ms |
| 20,000 + 20,000, Zipf | 780,000 | 17.9 ms | 0.89 µs | 11.9 | 7.6 ms |
| 60,000 + 60,000, Zipf | 1,000,000 | 53.4 ms | 0.89 µs | 11.7 | 20.2 ms |

The first version already had flat lists instead of per-account buffers, no allocation per message,
batched hashing ([state tree](../state/state-tree.md)), and records that leave out a payment's credits. Those were not
measured one by one.

## Prefetching (926ec35)

The first version overlapped cache misses by loading a batch's first bytes in a tight loop, in safe
code. That waits for the batch, and later passes over a large block missed again. Prefetch instructions
one batch ahead, in every pass, overlap the misses with hashing. Three alternating runs, in ms:

| Block | Before | After |
|---|---|---|
| 2,400 + 2,400 | 4.3, 4.8, 3.0 | 3.5, 3.3, 2.9 |
| 20,000 + 20,000 | 36.1, 42.1, 35.8 | 25.1, 25.4, 17.7 |
| 60,000 + 60,000 | 115.8, 80.8, 75.4 | 63.9, 66.9, 72.1 |

The profile is now flat; the largest item is BLAKE3, at about a fifth.

## Threads

Slots run in parallel from 2 ms of declared work. With 18,000 messages of 400 rounds and Zipf receivers:

| Threads | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Quietest run | 931 ms | 482 ms | 260 ms (3.6 times) | 139 ms (6.7 times) |
| Two runs with every core busy | 981, 948 | 539, 466 | 306, 263 | 251, 213 |

The calling thread takes tasks too, so a slow wake-up of the pool does not delay the start.

For large plain blocks I first split account loading and each tree level into chunks, besides running
the diff and the hashes beside the state update (926ec35). Chunks gained nothing, presumably because
they move the accounts between cores' caches and add a barrier per level, so I removed them. Four
alternating runs on 4 threads, in ms:

| Block | 1 thread | With chunks | Without |
|---|---|---|---|
| 60,000 + 60,000 | 48-72 | 50, 54, 50, 49 | 51, 53, 43, 40 |
| 20,000 + 20,000 | 17-31 | 21, 19, 19, 22 | 17, 18, 15, 13 |

Planning and the state update stay serial, so plain blocks gain only about a quarter from threads. Below
24,000 accounts plus externals the pool is not touched. That threshold first counted messages, which sent
a hot account's cheap credits to the pool: 8.1 ms on one thread, 11.5 ms on eight of a busy machine.

## Plain blocks of every size

`build_benchmark -- plain_threads` builds each block on 1, 2, 4 and 8 threads in rotating order, and gives the
median ratio to one thread. It found one loss: a transfer declares work that is spent in the diff, so five
plain payouts woke the pool for slots that only add amounts (1.19, 1.20, 1.28). A full block of payouts had
few accounts and externals, and sorted its diff alone (1.00, 0.97, 0.99). Both thresholds now count the
messages that externals emit. On 12 idle cores:

| Payments x transfers + credits | 1 thread | 2 | 4 | 8 |
|---|---|---|---|---|
| 100 + 100 | 0.34 ms | 1.01 | 0.99 | 0.99 |
| 2,400 + 2,400 | 3.4 ms | 1.01 | 0.99 | 1.00 |
| 9,000 + 9,000 | 9.4 ms | 1.01 | 1.02 | 1.00 |
| 12,000 + 0 | 8.8 ms | 0.94 | 0.96 | 1.00 |
| 20,000 + 20,000 | 19 ms | 0.78 | 0.68 | 0.70 |
| 60,000 + 60,000 | 66 ms | 0.84 | 0.67 | 0.66 |
| 150,000 + 150,000 | 193 ms | 0.94 | 0.79 | 0.74 |
| 0 + 60,000 | 15 ms | 0.99 | 1.00 | 0.97 |
| 2,400 + 152,400, one hot account | 11 ms | 1.03 | 1.01 | 0.99 |
| 5 x 255 | 0.43 ms | 1.02 | 0.99 | 1.03 |
| 100 x 255 | 7.2 ms | 0.99 | 0.63 | 0.56 |
| 900 x 255 | 57 ms | 0.90 | 0.62 | 0.56 |
| 2,400 x 10 + 24,000 | 15 ms | 0.86 | 0.69 | 0.66 |

The rows above 1.00 never touch the pool, so 3% is the noise. With every core busy a helper can be preempted
while it holds a task: 100 x 255 then took 2.0 times as long on 2 threads.

## Cache misses and copies (8f306db)

`build_benchmark -- pieces` keeps 4 million accounts and visits their shards in turn, as a validator does.

The roofline, estimated for one payment among 78,000 accounts: about 16 BLAKE3 compressions at 12 ns (9 of them in the
state tree), 20 scattered cache lines at 5 ns with prefetching, and 1.5 KB of sequential cold memory at 10 GB/s. That
is about 0.45 µs.

The profile was flat, so there were many small changes. They were not timed one by one, because the machine varied by
more than any of them gains. These are their shares of the samples, of a total that also fell:

| Change | Functions | Before | After |
|---|---|---|---|
| Accounts and sibling groups aligned to cache lines; leaves encoded in place; parents hashed straight from their children | Tree update and `memmove` | 16.9% | 10.1% |
| Prefetching and unchecked framing for messages; no read-back of a message just written | Building the diff | 8.9% | 6.5% |
| The same for inbound messages; one byte rules out most unsafe addresses | Running slots, reading messages | 10.8% | 7.7% |
| Addresses hashed as two integers | `foldhash`, out of line | 1.1% | 0 |
| The chunks of all slices hashed together | BLAKE3 | 15.8% | 22.6% |

I expected the slices to gain most, and the profile cannot show that they gained anything: their last chunks still go one at a time. My first
guess for the unsafe-address check, a stalled store, was wrong too. It cost 2.5% until the one-byte test.

µs per payment in pieces, from three alternating runs while every core was busy. The newer binary also hashes only the
signatures for `externals_hash`, and writes shorter records.

| Block | Before (bc53ad5) | After (ae74ebd) |
|---|---|---|
| 2,400 + 2,400 of 78,000 accounts, uniform | 1.71, 1.55, 1.43 | 1.06, 0.86, 1.24 |
| The same, Zipf | 1.55, 1.13, 1.53 | 0.83, 0.86, 1.12 |
| 20,000 + 20,000 of 780,000, Zipf | 1.42, 1.57, 1.57 | 0.83, 0.72, 1.16 |

In one call after evicting every cache (`blocks`), against the engine without pieces (a39f86b), the Zipf block went from 1.54, 1.60 and
1.10 to 0.98, 1.17 and 1.05. In that third round, the other shapes were 4-38% slower than before; in the first two, 2-42% faster.

What remains is hashing (23%), waiting for accounts and nodes (15%), and a dozen passes of 2-4% each. Not tried: executing accounts in
place instead of on copies, and encoding the record's changes per piece. Each might save 3-5%.
