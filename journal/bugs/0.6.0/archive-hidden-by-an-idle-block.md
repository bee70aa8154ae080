# storms-3: one idle tick hid the archive from the collators

**Found by** an independent model that tested the core under faults.

**How it showed.** With an archiver, no indexer and a small disk budget, a settled payment read `pruned` 40 s later, after the collators had restarted. An export stopped at the first idle block.

**Cause.** The archive reduces a master block with only idle headers. The archiver answered that it lacked their shard blocks, which ended the backfill of the outcome window.
A trace of a later block, and a header's proof, also needed the whole master block. We had known the limit, and wrongly thought that it affected only the idle block itself.

**Fix.** The archiver sends the reduced block: its summary, headers and proof. A replica verifies them, and uses them for the idle block, for its empty segment, and for the header's proof.

**Cost.** The log cannot store that form, so each use is a request to the archiver. Such a block is exported with a `certified_at_ms` and `signer_count` of 0, as an indexer exports it.

**Test.** `idle_blocks_are_read_and_traced_from_the_archive`.
