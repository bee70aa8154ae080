# export-1: an export through a gateway failed after 60 s, not 10 s

**Found by** a developer who exported a pruned block while the indexer was down.

**How it showed.** `rubicon export` without `--follow` printed no error within 20 s.

**Cause.** The SDK resolved the last height, and then set `follow`, since a collator may not have that height yet. A gateway took the request for a follower's, and retried for 60 s.

**Fix.** The SDK sets `follow` only towards collators and indexers. A gateway has itself reported that height.

**Limit.** If blocks arrived before the failure, the SDK asks the gateway once more, so the error takes 20 s.

**Test.** `sdk_export_without_follow_fails_after_the_read_timeout`.
