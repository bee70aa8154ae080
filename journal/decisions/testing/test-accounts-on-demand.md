# Test accounts on demand

**Subject:** Genesis and generators for a billion accounts

**Status:** Current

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

## A billion accounts on small hosts

The above left three obstacles. Every host and generator scanned a billion addresses, which is 14 minutes of CPU time. Genesis took about 100 bytes per account of a shard, to sort it.
And the audit took 22 GB for 64 million accounts: 57 bytes per slot of a hash table, and up to 190 more per account while it computed a root.

| Finding a shard's accounts | Verdict |
|---|---|
| Ship each account's shard | 6 bits each, 768 MB to every host |
| Add points of small order, which gives up to 8 shards per scalar | Keys of mixed order, unlike any real account. Not built |
| **Add affine points in the signature kernel's vectors, with one inversion per 1,024** | 8 multiplications for a shard, and 13 for an address. The same addresses as before |

- **No sort.** Derived accounts follow the listed ones in the order of their indexes, so they stream into the state. Their address store derives them again at each read. That changes a test chain's state roots.
- **The generator's cache of addresses is deleted,** since deriving one now costs about as much as its cache miss did, by calculation.
- **A Zipf sender** took an alias table of 12 bytes per account. It now takes the sorted ranks, 4 bytes, in groups with a rejection step that keeps the probabilities exact.
- **The audit** keeps 16 bytes of values and a table of 4-byte indexes, and reads an address from a temporary file to confirm each lookup. A 64-bit fingerprint would need no file,
  but would give a false verdict in about one run of a thousand, and the root needs the addresses anyway. It checks the same things.

Once each, with the dev profile, at a load average of 55 to 85 on 32 cores:

| | CPU time | Wall time | Peak memory |
|---|---|---|---|
| One shard of 16 million on 4 threads, before | 29.5 s | 12.1 s | 1.9 GB |
| The same, after | 7.7 s | 8.8 s | 0.76 GB |
| All roots of 1,024 million, 16 threads | 389 s | 35 s | 14 GB |
| Four of those 64 shards with their files, 2 threads | 56 s | 35 s | 1.5 GB |
| Two, with the AVX2 kernel | 79 s | 46 s | 1.3 GB |

The scan is still most of a host's time. Sharing the products of `P + Q` and `P - Q` would save a quarter of it, and is not built.
