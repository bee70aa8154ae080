# finals-1: blocks resume late when a partition moves to another verifier (open)

**Found by** an independent model that tested the last fixes. It is a regression since release 0.5.0, and the commit that caused it is not known.

**How it shows.** With `disk_budget_mib = 1` and 1,200 payments/s, one verifier of four is cut off for 17 s, and returns as another is cut off. Blocks resumed after 4.6 to 11.1 s, where 0.5.0 took at most 4.9 s.
Without pruning they took at most 3 s. Nothing is lost.

**Cause,** from the source and a log, and not confirmed by a patch. A request waits on the stale connection to the silent peer for 4.2 s. `fetch_blocks` takes that failure for a refusal by 0.5.0, and asks the
same peer for single blocks, before the replica turns to a snapshot.

**Fix.** Not tried, because it was found after the last change of the code. One would bound `download_final_blocks` once a provider has answered that it lacks the block.

**Test.** None. The simulation ran that fault with 3 seeds, 3 durations, 8 pairs of verifiers and with or without an overlap, and always resumed within 3.1 s. On real processes it needs network namespaces, and misses the bound in most rounds but not all.

**Since then.** A download now ends once a quorum lacks the blocks and no other provider is connected, and nothing asks for single blocks. On real processes in three network namespaces, with that budget, 12 such moves at 1,200 and 6,000 payments/s
resumed within 4.3 s. But each returning verifier still got its blocks from a peer and needed no snapshot, so those runs lack the trigger, and the issue stays listed.
