# suspected-4: an abandoned branch's receipt verified after the recovery

- **Found by** an independent model that tested suspected wrong answers.
- **Symptom.** `verify --checkpoint` accepted a dropped payment that only an indexer had recorded.
- **Cause.** Below its parent, an epoch start drops only the blocks that it lists, and `recover` knew two of them.
- **Fix.** Indexes are [sources](recovery-15-indexer-as-source.md), so the start lists every indexed block. It also lists the times of up to 192 kept blocks: those next to each
  outage, and evenly spaced ones. Time rises strictly with height, so a verifier refuses an earlier block that is out of order with one of them, even if no source showed it.
  The entries are in `dropped_blocks`, so this needs no protocol version.
- **Cost.** Up to 6 KB per recovery in each receipt's evidence, and typically 2 KB. A verifier of release 0.5.0 ignores the times.
- **Still open.** A fork that ran at the same time as the kept branch, and lagged by less than the spacing of the samples, can fit between them. So can one that precedes
  the last 64 outages, or that ran during an outage whose previous block the plan's sources no longer link to (plans-4, shown on real processes): a state has only the time after
  an outage. An exact answer needs an inclusion proof in each receipt, which no stored receipt has. Refusing those would break every true receipt at each recovery.
- **Test.** `unlisted_abandoned_block_fails_verification`. `concurrent_fork_between_the_listed_times_fails_verification` shows the rest, as an expected failure.
