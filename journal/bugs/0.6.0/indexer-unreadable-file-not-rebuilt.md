# public-4: an unreadable index file was never rebuilt

**Found by** an independent model that tested assumptions about libraries, with a file system that fails selected reads.

**Symptom.** With `EIO` on one table, the indexer exited with 1 at every start.

**Cause.** Nearly every error of the operating system counted as a refusal of the disk, like a full one, and not as damage.

**Fix.** `EIO` and `EBADMSG` are damage, except in a flush: a disk that cannot write keeps its last checkpoint. Also, damage that the last
checkpoint of a shutdown finds no longer makes the indexer poll its completed shutdown future. That was seen only in the source, and has no test.

**Cost.** A transient `EIO` in a read or a compaction causes a rebuild.

**Test.** `unreadable_file_is_damage_but_a_failed_write_or_a_full_disk_is_not`.
