# CPU per payment

**Subject:** Profiles of validators and collators, and what each change gained

## Problem

A four-core validator that re-executes everything saturated at about 650,000 payments/s, at 4.9 µs each. Collators took about
14 µs. The targets were 750,000 payments/s at 80% CPU, and 0.55 of the collators' cost.

| µs per payment | Validator on its own Zen 5 machine, 630,000/s | 64 collators on a shared Zen 5, overloaded at 500,000/s |
|---|---|---|
| Signatures | 2.3, of which 1.2 fill buckets and 0.5 are square roots | 5.0, in the library |
| Builds | 1.1 | 1.0 |
| Admission and answers | | 3.3, and 1.1 for gRPC |
| Slices | Under 0.1 | 1.5; the standby loads them too |
| The standby's decoding and applying | | 0.9 |
| Export | | 0.9 |
| Log and snapshots | 0.5 | 0.6 |
| Network, wake-ups and the rest | 0.9, with the tunnel | 5.0 |

Apart from signatures, no function took over 3%. Most samples were first touches of cold cache lines. A collator also spends about 11 ms
per tick at any load, which is 2.3 µs at 500,000/s; a third of that is the 30 requests that one client sends it per tick.

## Changes

Most changes gain about 1%, which is below the noise of a whole run. So the last column is mostly the change's own functions in two
profiles of 8 shards at 62,500/s, one run each, on a machine with every core busy. There, unchanged code varied by about 10%.

| Change | Gain alone |
|---|---|
| The kernel selects the buckets of 64 terms ahead, and prefetches them | 0.965 of the time at 1,024 and 4,096 signatures, in alternated passes with AVX-512. None with AVX2 |
| The key cache has eight ways and a byte tag per slot | Misses at its rated size fall from 27% (computed) to under 6% (a test). That is about 0.08 µs (estimated) |
| A payment whose gap has already waited 60 ms in the queue is not held | Accepting and releasing: 0.96 to about 0.40 µs |
| Final outcomes prefetch their mempool entries, and look a sender up once | 0.43 to 0.26 µs |
| A full batch waits up to 50 ms for 2,048 payments | Not apart from the two rows above; see below |
| Senders are read one undo log at a time | 0.19 to under 0.13 µs |
| Addresses hash as two integers | Encoding a batch: 0.37 to 0.30 µs |
| Varints are read without a loop | Decoding batches and slices: 0.74 to 0.61 µs |
| Traces and gRPC responses are sized before they are written | Each was copied once more as it grew: 0.3 µs in the overloaded run above, and nothing visible in this one |
| The log's writeback waits up to 10 ms for 1 MiB | Not measured. It applies above 13 MB/s, and a validator at 630,000/s sent about 600 requests per second (computed) |
| Four stalls in builds: the fee pool's address, slice offsets, the sort of a slice, a leaf's encoding | They were 0.06 µs of a verifier's profile. The gain was not measurable |

The three mempool changes together, on 32 idle AVX2-only cores, in three alternated pairs. The verifiers' CPU serves as the reference:

| Collators' CPU over the verifiers' | Before | After | p99 before; after (ms) |
|---|---|---|---|
| 16 shards, 125,000/s | 0.854, 0.851, 0.853 | 0.813, 0.818, 0.809 | 1,274-1,279; 1,273-1,277 |
| 3 shards, 150,000/s | 0.809, 0.804, 0.793 | 0.793, 0.783, 0.791 | 1,290-1,298; **1,345-1,354** |

A check of 2,048 takes 40 ms on that processor, so one that started just before the tick made payments miss their block. Large batches
now end with a tick's third flush.

## What did not help, or was not built

| Option | Result |
|---|---|
| Separate accumulators for the low and high products | 1.07 and 1.00 of the time at 1,024 and 4,096 signatures |
| Prefetching the next points; buckets aligned to 64 bytes; eight interleaved square roots | 0.99 to 1.00 |
| One code generation unit, and `target-cpu=x86-64-v3`, for builds | Lost in a noise of 30% |
| Verifier jobs of at least 4,096 signatures | Dropped. All shards flush together, so a backlog already fills the jobs, and summing buckets is only 7% of filling them |
| Batches of 2,048 at any rate | Not built. At 750,000/s the verifiers would idle until the first flush, and vote about 65 ms later (computed) |
| Windows of 11 bits, for five additions instead of six | Not built. At 8,192 signatures the larger bucket sums leave 6%, and the buckets exceed the second-level cache |
| A hint for each `R` | Not built. It would save 0.4 µs and cost 0.16 in the network, but raise a validator's 76 MB/s to 100, on links of 60 to 140 |
| `O_DIRECT` for the log | Not built. It would save about 0.2 µs of page-cache work. Peers read the newest records, so reads would have to bypass the cache too, and the tail would need padding |
| A standby that loads no slices | Not built. It would save 0.7 µs, but every claim to a shard attests that the standby has them |

I expected the collator to hold a few large structural costs. It has about thirty small ones, and the library's check alone is over
half of the target.
