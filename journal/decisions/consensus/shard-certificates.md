# Shard certificates

**Subject:** Ed25519 lists or BLS aggregates

**Status:** Superseded by [Tick votes](tick-votes.md) and [Cumulative votes](cumulative-votes.md). The two schemes now sign only failover votes

These certificates now serve only blocks that are late to become final. [Tick votes](tick-votes.md) certify the others.

## Problem

Every validator verifies every shard's certificate in every tick, between the proposal of a master block and its
vote. Every process then receives that block. Both costs are inside the 300 ms from tick to finality.

## Measurements

`cargo run --release -p rubicon-master --example certificate_cost`, one core of a busy 32-core EPYC (Zen 5),
fastest of nine. Each certificate has exactly a quorum of signers, a different set per shard.

| Scheme | Committee | Sign (ms) | Collect (ms) | Verify 64, batched (ms) | Verify 64, singly (ms) | Bytes of 64 |
|---|---|---|---|---|---|---|
| Ed25519 | 4 | 0.009 | 0.09 | 0.7 | 5.7 | 12,928 |
| BLS | 4 | 0.162 | 1.23 | 25.5 | 59.5 | 3,456 |
| Ed25519 | 23 | 0.009 | 0.13 | 2.5 | 6.9 | 66,304 |
| BLS | 23 | 0.133 | 0.90 | 24.9 | 57.7 | 3,584 |
| Ed25519 | 32 | 0.008 | 0.14 | 2.7 | 9.1 | 90,944 |
| BLS | 32 | 0.133 | 0.93 | 26.0 | 58.2 | 3,648 |
| Ed25519 | 64 | 0.008 | 0.23 | 4.8 | 15.2 | 177,216 |
| BLS | 64 | 0.133 | 0.94 | 26.2 | 59.7 | 3,904 |
| Ed25519 | 150 | 0.008 | 0.51 | 10.9 | 34.4 | 415,488 |
| BLS | 150 | 0.131 | 1.00 | 28.4 | 62.0 | 4,608 |

- Batching alone gains 2.2x for BLS (one final exponentiation) and 3.2x for Ed25519 at 150 members.
- The signers' key is the committee's cached sum minus the absent third. With it, 150 members cost 3 ms more than 4,
  so about 25 of the 28 ms are pairings, hashing to the curve and weights. Summing the present keys was not measured.
- The collector verifies a quorum once, not each vote: 1.0 ms, where one BLS check takes 0.9 ms. BLS votes travel
  uncompressed, so it computes no square roots. Invalid votes are found by bisection.

**Wrong guess:** I expected BLS to need less CPU from about 32 members on. Ed25519 needs less at every size
measured. BLS wins only in bytes.

## Decision

Both schemes, as a genesis parameter (`--vote-scheme`). The default is Ed25519 up to 32 members and BLS above.
That threshold is an estimate: at 100 MB/s, sending a 415 KB block to 12 peers takes 50 ms per relay level, more
than the 17 ms that Ed25519 saves, while 91 KB takes 11 ms against a saving of 23 ms. It has not been compared on separate machines.

Batch weights for BLS are 128-bit hashes of the batch, so the crate needs no randomness. `blst` is built with
`no-threads`, because it otherwise starts one thread per core in each process.

Not built: one pairing for all certificates with the same signers. Certificates hold the first quorum to arrive, so
signer sets rarely repeat in large committees, and waiting for all votes would add the slowest validator's latency.

## Job size

The leader's intake split certificates into jobs of at least 4, and a voter into jobs of at least 16. One function now
serves both, with 4. By the table above, a BLS job costs about 0.55 ms plus 0.4 ms per certificate. So a voter with 16
idle threads needs 2.2 ms instead of 7 ms for 64 certificates, and spends 34 ms of CPU instead of 28. With at most 4
threads, a full block splits as before. These figures are calculated, not measured.
