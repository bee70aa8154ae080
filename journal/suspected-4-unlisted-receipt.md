# suspected-4: an abandoned branch's receipt verified after the recovery

- **Found by** an independent model that tested suspected wrong answers.
- **Symptom.** `verify --checkpoint` accepted a dropped payment that only an indexer had recorded.
- **Cause.** Below its parent, an epoch start drops only the blocks that it lists, and `recover` knew two of them.
- **Fix.** Partial. Indexes are now [sources](recovery-15-indexer-as-source.md), so the start lists every indexed block. A block that no source shows, or one beyond
  4,095, still verifies. That needs [protocol version 4](recovery-13-reused-epoch.md#design-for-protocol-version-4).
- **Cost.** None.
- **Test.** `unlisted_abandoned_block_fails_verification` shows the rest, as an expected failure.
