# known-25: a host that awaited admission failed `/health`

**Found by** the project's own review.

**How it showed.** A joining host had no admin port until a change admitted it, so a liveness probe restarted it.

**Cause.** The port was opened with the process's role, which needs the members.

**Fix.** While it waits, the host serves `/health`, `/ready` and `/status` for each of its processes.

**Cost.** None.

**Open.** After a crash, `chown -R` leaves the same timestamps as a restore in place, so treating it as harmless would allow a fork.

**Test.** `host_that_awaits_admission_is_healthy`.
