# core-5: a start deleted intact snapshots that it could not open

**Found by** an independent model that tested the core.

**Symptom.** After one start with wrong file permissions, no replica had a snapshot, and no shard made a block.

**Cause.** A failed `read` failed the store, but a failed `open` or `stat` did not. The replica took every error for damage, and deleted the file.

**Fix.** Every I/O error of a read fails the store, which then deletes nothing, and the process exits. The replica no longer calls that damage.

**Cost.** One unreadable snapshot stops the process until an operator repairs or removes it.

**Test.** `file_that_cannot_be_opened_fails_the_store`.
