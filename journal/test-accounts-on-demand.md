# Test accounts on demand

## Problem

Each generator held every account's address and index, which is 36 GB for a billion. Genesis built all of its shards at once. And an equal share of 2^62 among a billion accounts
covers about 9,000 payments, where the busiest sender of `workloads/billion.toml` makes about 11,000.

## Options

An address decides its shard, so a shard's accounts can be found only by deriving all addresses, at [0.82 µs each](load-generator.md).

| Option | Verdict |
|---|---|
| Draw any account until one is in the sender's shard | 64 derivations per payment. Not built |
| A scalar multiplication for each drawn account | 10 µs, three times the rest of a payment. Not built |
| **Scan once for the own shards' 4-byte indexes, and derive a drawn address as a row's point plus a column's** | Chosen: about 0.7 µs in batches of 64, from a table of 10 MB |
| Smaller amounts from busy senders | The workload format fixes the amounts |
| Fund busy senders by payments during set-up | Empties hundreds of other accounts for each |
| **Busy senders share a further 2^61 in the genesis** | Chosen |

Chains of up to 16.7 million accounts still keep every address, so that the generator costs no more beside the servers of one machine. A test shows that both ways give the same load.
A seed now selects other accounts for its ranks and hot sets than in release 0.6.0, from the same distributions.

## Measurements

Once each, with optimized development builds, on a machine that was busy with other work.

| Genesis of 4 shards with 40 million accounts, on 8 threads | Peak memory | CPU time | Wall time |
|---|---|---|---|
| Before | 8.4 GB | 68 s | 11 s |
| At most 16 million accounts at a time | 1.8 GB | 95 s | 29 s |
| **At most 32 million** | 4.9 GB | 97 s | 25 s |

The state roots are the same. Each built address is now derived twice.

| 18 million accounts in 2 shards; a third of 3,000 payments/s has 100 recipients and a Zipf sender | Before | After |
|---|---|---|
| Refused or failed for insufficient funds | 438 | 0 |
| Peak memory of the bench, with genesis and audit | 5.9 GB | 4.9 GB |
| Generator's CPU time per payment, with 34 transfers on average | 138 µs | 159 µs |
| Set-up | 29 s | 56 s |

## Open

The audit's ledger of the own shards is now most of a generator's memory. Every generator and every host's genesis still scans all addresses, about 14 minutes of CPU time for a billion, by calculation.
A billion accounts have not been run.
