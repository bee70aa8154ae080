# Building a block as its inputs arrive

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

## Wrong guesses

- I expected most of the burst to go. A verifier still had a sealed proposal only 55 ms after the tick, and its block
  after 95 ms. The last batch holds a tenth of the payments, and at this utilization the previous flush is not finished either.
- One draft per replica seemed enough. The next tick's draft can overtake a seal, and replaced the draft whose batches that seal needed.
- Keeping both drafts then let an owner evict and restart one without limit. A replica now remembers the ids.
