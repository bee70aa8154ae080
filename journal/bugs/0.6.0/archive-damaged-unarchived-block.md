# known-7: a verifier with a damaged unarchived block counted as holding it

**Found by** a model that read the source. The test below then showed a loss: after one flipped bit on each replica in turn, each of them ready in between, the archive lacked the block.

**Cause.** Coverage came from the index. A verifier reread its blocks only beyond half of its own budget, and counted as complete until that had failed.

**Fix.** After a start, and after any read has found damage, a verifier is neither ready nor complete until a scrub has succeeded or the blocks are archived. It also scrubs while a peer is full,
and reports that it is complete only after the first pass. Damage since the last pass stays unknown until the next one.

**Cost.** A restart during an archive outage reads all unarchived blocks before readiness. If a peer is full meanwhile, the shard may refuse payments for that time.

**Test.** `damaged_unarchived_block_is_repaired_before_its_verifier_is_ready`.
