# operations-3: `--cancel-pending` succeeds after the change took effect

**Found by** an independent model that tested the operator's tools.

**How it showed.** The new epoch had started meanwhile. The command applied an empty revision, and exited with 0.

**Cause.** The flag was read only if a change was pending.

**Fix.** The flag is refused if none is. The change must also be built on the same epoch and revision that this check saw.

**Test.** `cancellation_without_a_pending_change_is_refused` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.
