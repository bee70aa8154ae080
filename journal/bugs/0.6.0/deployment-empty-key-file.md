# operator2-2: a failed write left an empty key file

**Found by** an independent model that tested the operator's tools.

**How it showed.** After one full disk, every `add-archiver` failed, because its key existed.

**Cause.** Key files are never overwritten, and a failed write left one.

**Fix.** The file is removed if its write or sync fails. A power loss at that moment can still leave one.

**Test.** `key_that_could_not_be_written_does_not_block_a_retry`.
