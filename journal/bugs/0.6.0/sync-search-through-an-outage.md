# core-2: catching up searched every master block of a shard's earlier outage

**Found by** an independent model that tested the core.

**Symptom.** A collator that lacked three blocks needed 21 s after an outage of 180 s, at a round trip of 60 ms.

**Cause.** It looked for its next block by downloading the master blocks after its own last one, in sequence.

**Fix.** At the first master block that the log lacks, it asks a peer for the shard block, whose response names the master block.

**Cost.** None measured.

**Test.** `catch_up_does_not_search_the_master_blocks_of_an_earlier_outage`.
