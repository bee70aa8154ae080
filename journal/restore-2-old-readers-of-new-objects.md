# restore-2: an indexer of 0.5.0 does not see a new archiver's objects

**Found by** an independent model that tested the fix of [recovery-6](recovery-6-archive-backup.md), which caused it.

**How it showed.** A 0.5.0 indexer that was down until the replicas had pruned reported a gap. The gap closed after its upgrade.

**Cause.** 0.5.0 ignores the names `FIRST-LAST-HASH`.

**Not fixed, and without a test.** `docs/archive.md` says to upgrade indexers first. The old names lost history for good, so the new ones stay. A fix would keep
writing a copy under the old name until a protocol version shows that no process of 0.5.0 remains, at twice the storage.
