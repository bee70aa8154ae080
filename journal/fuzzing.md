# Fuzzing

Random bytes rarely pass a length prefix or a hash, so the seeds come from a simulated chain. `commit_record` recomputes the hashes that a
faulty peer could, and `archive_object` also takes content without its checksum. Log checksums are not recomputed, so `store_file` tests
the scan for damage, and not a forged index. The indexer's rows and protobuf requests have no target.

Each target ran for 10 minutes on one core of a loaded machine, without a sanitizer:

| Target | Inputs, millions |
|---|---|
| `frame` | 33.8 |
| `payment` | 8.9 |
| `evidence` | 5.8 |
| `peer_message` | 5.1 |
| `master_data` | 4.2 |
| `archive_object` | 3.7 |
| `shard_data` | 2.2 |
| `commit_record` | 1.7 |
| `store_file` | 1.4 |

No decoder panicked, hung or ran out of memory. In their first runs, `master_data` and `peer_message` failed the check that a value has
only one encoding: Borsh accepted maps with unsorted keys. The workspace now enables `de_strict_order`, and the runs above include both inputs.
