# storage-6: ENOSPC ended the process while the disk showed free space

**Found by** an independent model that tested storage.

**Symptom.** On a file system without free inodes, the process exited instead of starting again.

**Cause.** `is_storage_full` searched the error's sources for an `io::Error`, and `StoreError::Io` does not expose its cause as one.

**Fix.** It inspects `StoreError::Io`, and also accepts an exceeded quota. A failed snapshot write now deletes its partial file: the next start waited
for free space before it opened the store, and so could wait for its own file.

**Cost.** None.

**Test.** `full_disk_is_recognized_in_a_store_error` and `snapshot_that_fills_the_disk_frees_its_space`.
