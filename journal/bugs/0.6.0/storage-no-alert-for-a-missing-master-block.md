# storage-1, in part: no alert fired for a missing master block

**Found by** the developer who fixed [storage-1](storage-ready-without-master-blocks.md).

**How it showed.** A shard that waited for a master block received no credits, but `RubiconSliceMissing` stayed silent.

**Cause.** Its gauge names the slice's source shard, which is unknown without that master block.

**Fix.** The gauge `rubicon_missing_master_height`, and the alert `RubiconMasterBlockMissing`.

**Cost.** One series per replica.

**Test.** The rule's case in `ops/alerts_test.yml`. No test reads the gauge from a running process.
