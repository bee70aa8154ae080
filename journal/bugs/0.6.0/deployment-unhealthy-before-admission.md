# known-25: a host that awaited admission failed `/health`

**Found by** the project's own review.

**How it showed.** A joining host had no admin port until a change admitted it, so a liveness probe restarted it.

**Cause.** The port was opened with the process's role, which needs the members.

**Fix.** While it waits, the host serves `/health`, `/ready` and `/status` for each of its processes.

**Cost.** None.

**No fix for `chown -R` after a crash.** Take a restore in place of every file, as by `rsync --archive --inplace --delete`, followed by `chown -R`. Names, contents, modification times, inodes and birth times are
then those of a crash at the time of the backup, and `chown` has overwritten every change time in both cases. Only a file created after the backup differs, and creating one at each sync would make copies of a running node fail.
Accepting such a directory was tried: the wait ended, but so did the detection of `cp --archive` after a crash, which can fork the chain. The wait needs three of four validators at once, and `confirm-start` ends it.

**Test.** `host_that_awaits_admission_is_healthy`. `chown_after_a_crash_keeps_the_directory_complete` is expected to fail, after it has checked that the restore is detected.
