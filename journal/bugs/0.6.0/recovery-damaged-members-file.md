# epochs-3: one flipped bit in `members.json` lets `recover` undo a change of members and later payments

**Found by** an independent model that tested the fixes.

- **Promise.** docs/operations/recovery.md, "Limits": "`propose` fails if `members.json` shows one". A loss.
- **Trigger.** A validator is removed after a backup. The replicas and the archive are restored, and one bit of `members.json` flips.
- **Result.** `recover resume` exits with 0, says "drops no known final block", and never names the file. It prints only the usual UNKNOWN line. The plan it applies precedes 64 settled payments, and includes the removed validator.
- **Cause.** Since 1acad56, `read_membership` returns `None` for a damaged file, so the check in `Plan::create` sees epoch 0. The command does not print the `tracing` warning.
- **Fix.** `propose` and `approve` refuse a damaged file. `approve` now also refuses one that shows a later epoch.
- **Cost.** The operator replaces or deletes the file.
- **Test.** `damaged_members_file_stops_a_recovery`.
- **Runs.** 2 of 2 on d3e87ea. **A regression:** 0.5.0 refuses with "members.json is invalid". `--control` passes.
