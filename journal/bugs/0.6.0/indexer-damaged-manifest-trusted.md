# api-8, api-9, public-2: a damaged index manifest was trusted

**Found by** two independent models: one tested the API, and one tested assumptions about libraries.

**Symptoms.** After one flipped bit in `index/N/index/vM`, a statement marked complete had 20 of 30 entries and a wrong balance (api-8).
Other bits made the indexer abort at every start (api-9).

**Cause.** We assumed that lsm-tree detects damage to any of its files. Version 3.1.14 writes the manifest's checksum to `current`, but never
reads it. It asserts on some fields, and deletes the tables that a damaged manifest omits. Our damage test flipped only each file's middle bit.

**Fix.** `verify_manifest` compares the checksum before a tree is opened. A mismatch rebuilds the index. The database of 0.3.0 uses the same
library and can hold the only copy of its blocks, so its migration now stops before it opens a damaged tree.

**Cost.** Reading one small file per tree at the start.

**Tests.** `flipped_bit_in_any_byte_of_a_manifest_is_damage` and `database_with_a_damaged_manifest_is_refused_unchanged`.
