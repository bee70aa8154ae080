# Incremental builds

**Subject:** Executing a block as its inputs arrive

**Status:** Partly superseded: the times of the flushes by [The order of a verifier's jobs](../signatures/job-order.md)

## Problem

A validator built all 64 blocks in a burst after the tick. Latency failed at 60% CPU, and `peak.toml` had a tick to
final of 230 ms at p99. Speculation covered only costly messages, was switched by a benchmark parameter, and guessed
the order of the batches. This entry is about the messages and the schedule; the engine's part has its own.

## Messages

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How are inputs ordered? | Each proposal lists all inputs so far, at 32 bytes per batch | Numbered start, batch, queue and seal messages: a lost start would block all early work, and each kind needs its own repair |
| How does a proposal travel? | With its batch, and directly if a flush has none | Always directly as well: 600 more sends per tick for a one-core owner with 150 validators, and a seal is of no use before its last batch |
| When is the queue announced? | At the first flush after every running shard is final and its slices are here; else at the tick | At the first master block: each straggler would make all 64 shards execute twice. At a fixed offset: credits on a wide area would wait another tick |
| Credits after the announcement | Announce again, and rebuild | Several queue reads per block: a list in the header, for a rare case |
| What bounds a Byzantine owner? | Two starts per draft, one block's bytes per draft, one draft per tick | Checking that each draft extends the last: more rules for the same bound |
| What does a standby do? | Applies the commit record | Executing: it needs the queue in time, and costly blocks at low priority delayed a takeover. The price is one fetch per block |

## Result

`peak.toml --duration-scale 0.3` on one 32-core machine without AVX-512, in three alternated runs. The servers and
the generator used 27 to 31 cores, and the first pair also waited for the host. Both commits still sent BLS votes through
the owner. The later one had no window yet, and also has a faster engine.

| | Before (cb0c31f) | After (121ab9e) |
|---|---|---|
| Tick to certificate, p99 (ms) | 772, 415, 311 | 656, 196, 200 |
| Tick to final, p50 (ms) | 546, 354, 300 | 334, 223, 215 |
| Tick to final, p99 (ms) | 1,159, 593, 440 | 1,587, 352, 332 |
| Settlement, p99 (ms) | 3,459, 2,063, 1,781 | 2,733, 1,531, 1,533 |
| Server CPU per payment (µs) | 90, 83, 83 | 84, 72, 70 |

## Against version 0.3.0

de83316 against 811a1ec, which has the whole redesign. Alternated at `--duration-scale 0.3` on 32 cores without AVX-512. The host
withheld CPU time in the first two of three rounds.

| Workload | p99 (ms) | Tick to final, p99 (ms) | CPU per payment: all; verifiers (µs) |
|---|---|---|---|
| `standard`, 3 runs | 1,349-1,591 → 1,312-1,334 | 127-353 → 105-125 | 124; 84 → 98-105; 54-59 |
| `peak`, third round | 8,271 → 2,523 | 1,215 → 940 | 113; 79 → 90; 50 |
| `peak`, the others | Both settle 184,000-198,000/s | 1,422-1,643 → 2,169-2,245 | 133-136; 93-96 → 126-135; 68-76 |
| `standard_hot` | 1,350 → 1,311 | 125 → 111 | 126; 85 → 99; 54 |
| `hot_account` | 1,295 → 1,261 | 91 → 61 | 155; 99 → 107; 53 |
| `hot_account_costly`, unrelated payments | 1,299 → 1,253 | 179 → 124 | 561; 351 → 430; 258 |
| `single_shard` | 1,321 → 1,284 | 91 → 49 | 96; 71 → 85; 51 |
| `single_shard_costly`, 2 runs | 1,270 → 15% refused; see below | 45-52 → 19-20 | 509-560; 402-442 → 577; 428 |
| `wide` | 1,348 → 1,287 | 124 → 96 | 6,994; 6,860 → 4,515; 4,408 |

The target of 100 ms for `peak` is not shown: neither version holds that rate on this processor. Three things got worse: the
collators' CPU (40 → 45 µs in `standard`), a verifier's memory (1.04 → 1.31 GiB), and the restart of all processes (1.9 → 2.9 s, one run).

More flushes gave no clear gain in `peak`. In the quiet round, the median tick to final was 349 ms with flushes at 220, 400 and
545 ms, 365 with 220, 390, 500 and 570, and 331 with 170, 320, 440, 525 and 578. In the other rounds the longer schedules had 183
to 530 against 906 and 1,387, but they always ran after the default. Each flush costs a multicast per shard, so three stay.

## Wrong guesses

- An early queue gets half of `max_block_work`, so that later externals fit. The reader also left the open ranges a fixed
  quarter of it, so `single_shard_costly` drained only 6,700 credits per block and refused 15%. The reserve now scales with the
  budget (c4cc8c5), and one run on another machine settled everything with a p99 of 1,233 ms.
- Speculation ran without the state's lock, and early jobs hold it. Admission reads senders under that lock, so on busy cores
  costly payments appear to miss their block: p99 was 2.3 s in three such runs. Reading final accounts without the lock is not done.
- I expected most of the burst to go. A verifier still had a sealed proposal only 55 ms after the tick, and its block
  after 95 ms. The last batch holds a tenth of the payments, and at this utilization the previous flush is not finished either.
- One draft per replica seemed enough. The next tick's draft can overtake a seal, and replaced the draft whose batches that seal needed.
- Keeping both drafts then let an owner evict and restart one without limit. A replica now remembers the ids.
