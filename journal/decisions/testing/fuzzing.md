# Fuzzing

**Subject:** Fuzzing the decoders

**Status:** Current

Random bytes rarely pass a length prefix or a hash, so the seeds come from a simulated chain. `commit_record` recomputes the hashes that a
faulty peer could, and `archive_object` also takes content without its checksum. Log checksums are not recomputed, so `store_file` tests
the scan for damage, and not a forged index.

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

## Protocol version 3

Three targets were added, and each of the twelve ran for 10 minutes on one core of a loaded machine, on ada5827. Once members could change, the seeds
gained a replacement, and `master_data` an epoch's last block, its start and sync statements. The targets that decode those ran again on 87cfe2d.

| Target | Inputs, millions | Second run |
|---|---|---|
| `frame` | 22.7 | 50.9 |
| `payment` | 12.1 | |
| `archive_object` | 9.1 | 9.3 |
| `api_request` | 8.1 | |
| `master_data` | 6.2 | 8.2 |
| `evidence` | 5.7 | 11.2 |
| `peer_message` | 5.7 | 6.7 |
| `shard_data` | 3.5 | |
| `store_file` | 2.0 | |
| `commit_record` | 1.5 | |
| `signatures` | 0.095 | |
| `exported_block` | **Failed** after 4,510 inputs | **Failed** after 47,750. On 94296d5, 26.9 million passed |

`exported_block` trusts the trace's own header, as a reader must if a quorum has signed it. The header's counts sized an allocation (a44d307) and
indexed a slice (94296d5). That matters now that retired keys exist. An earlier run of `archive_object` had found a stored header count that differed
from the headers (9610ada). The indexer's rows, `members.json` and checkpoint files have no target.
