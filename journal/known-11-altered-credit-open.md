# known-11: a Byzantine collator can alter a credit in an export of protocol version 1 or 2

**Found by** an independent model that read the residual risks. It is open.

**Cause.** Those headers commit only to the keys of received messages. No check of one block can find the change, and final blocks cannot get another commitment.

**Considered.** Only the source blocks prove a credit, so the SDK would have to export every other shard beside the requested one. An indexer does that already, but an
export from it would only move the trust to that server. Version 3 commits to the contents.

**Test.** `altered_credit_in_a_version_2_export_is_refused`, expected to fail.
