# Key cache

**Subject:** Cached square roots, and three searches removed

**Status:** Current for the cache of square roots. The filter per undo log is gone

## Problem

A profile of 0.4.0 under `peak_500k.toml` on a 32-core Zen 4, which settled 343,000/s, was flat apart from signatures:

| Share of the samples | Verifiers | Collators |
|---|---|---|
| Signatures | 38% | About 16%, in the library |
| `compress_slice`, and an iterator that I took for its search | 6% | 4% |
| BLAKE3 | 5% | 4% |
| Clearing new pages | 2% | 5% |
| Reading a commit record's account changes | | 2.5% |

## Changes

| Change | Instead of | Gain alone |
|---|---|---|
| A table of each public key's square root | A table of decompressed points with keys and locks. Here an entry is checked against the curve equation at each use, so a wrong one costs only time, and the soundness argument is unchanged | Per signature at 1,024, every key cached, three alternated runs: 2.17-2.19 to 1.81-1.83 µs with AVX-512, and 5.79-5.83 to 4.83-4.85 µs with AVX2 |
| A Bloom filter per undo log, built at its first read | A stamp per account, which verifiers would write and store but never read | Not measured alone |
| The diff records each message's emitter | A binary search per message for each served slice | Not measured alone |
| Decoding a commit record prefetches its accounts | One cache miss at a time | Not measured alone |

The table is sized at start-up, from the number of accounts. Growing it on demand would make every validator touch up to 256 MiB of new memory in the same tick.

## Together: no visible gain on one machine

`peak.toml --duration-scale 0.4`, one run each on that machine, with the other changes of that day:

| µs per payment | 0.4.0 | With all four |
|---|---|---|
| Four verifiers | 23.9 | 23.4 |
| Collators | 20.8 | 21.2 |

I expected 10% on each. The run has 5.7 million payments from 5 million accounts, so the table is still cold at its end. And a block has
only 2,800 payments, in about five undo logs; the search that the filter removes grows with the square of a shard's rate. The verifiers' memory
rose from 1,516 to 1,776 MiB.
