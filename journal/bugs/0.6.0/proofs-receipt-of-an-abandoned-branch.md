# suspected-4: an abandoned branch's receipt verified after the recovery

- **Found by** an independent model that tested suspected wrong answers.
- **Symptom.** `verify --checkpoint` accepted a dropped payment that only an indexer had recorded.
- **Cause.** Below its parent, an epoch start drops only the blocks that it lists, and `recover` knew two of them.
- **Fix.** Indexes are [sources](recovery-local-indexer-ignored.md), so the start lists every indexed block. It also lists the times of up to 192 kept blocks: those next to each
  outage, and evenly spaced ones. Time rises strictly with height, so a verifier refuses an earlier block that is out of order with one of them, even if no source showed it.
  The entries are in `dropped_blocks`, so this needs no protocol version.
- **Cost.** Up to 6 KB per recovery in each receipt's evidence, and typically 2 KB. A verifier of release 0.5.0 ignores the times.
- **Test.** `unlisted_abandoned_block_fails_verification`.

## Branch tags (also plans-4)

- **Symptom.** A fork that ran beside the kept branch fitted between the sampled times. So did one that ran during an outage whose previous block no source held, as an independent model that tested plans showed on real processes.
- **Cause.** A block's summary did not say which branch it is on.
- **Fix.** Honest validators fork only by resuming from old data, which records an outage. In protocol version 4 a `state_hash` ends with 32 bits of the time of the last outage, much as a
  Raft entry has its term. The start lists the parent's outages, and drops each block with another tag. That needs no history, and no receipt changes its layout.
  `approve` compares the list with the parent's state, and refuses a plan of this release without its nonce, payments hash or outage times.
- **Cost.** The state hash has 224 bits. A start grows by 32 bytes per outage, up to 2 KB. The times stay, for version 3.
- **Rejected.** A Merkle mountain range is exact, but needs an inclusion proof that no stored receipt has, so each recovery would invalidate every true receipt.
- **Still open.** A block below the last 64 outages (`fork_before_the_listed_outages_fails_verification`, expected to fail), a block of version 3, and a fork by a Byzantine quorum.
  The last two cannot be closed for stored receipts. Such a block differs from the kept one in nothing but its hash, so a start that accepts n kept blocks and refuses
  the others is a membership filter, which takes bits in proportion to n. Every receipt carries the start.
- **Tests.** `concurrent_fork_between_the_listed_times_fails_verification` and `fork_during_an_outage_below_the_known_ancestors_fails_verification`.
