# epochs-1: after a fork's recovery, an indexer takes its balances from the abandoned branch

**Found by** an independent model that tested the fixes. It is open, and has no test yet.

- **Promise.** H12. A wrong answer.
- **Trigger.** No archiver; the indexer's host has no opening state. Every replica is restored and forks, and `recover resume --no-archive` on the replicas' host keeps the fork.
- **Result.** 16 of 16 statements have `gaps: []` and the right payments, but wrong balances: for example `closing_balance` 999997662925 for an account with 999999707373. Every process is ready.
- **Cause, by reading.** The indexer's own archive keeps the unlisted abandoned blocks and their snapshots (recovery-3). `select_anchors` (rubicon-indexer/src/balances.rs) takes a header from the archive by height, and `write_anchor` never compares it with the indexed block.
- **Proposed fix.** Accept an anchor only if its master block is the one that the index followed.
- **Runs.** 4 of 4 on d3e87ea, with and without a restart of the indexer. 0.5.0 has it too. `--control` passes, as does a chain with an archiver whose archive was restored too.
