# upgrade-12: `reconfigure` reports a false backlog

**Found by** an independent model that tested upgrades and changes of members.

**How it showed.** Through a collator that the change removed, the command failed after 60 s.

**Cause.** That collator exits at exactly the master state for which the command waited.

**Fix.** After 5 s the command also asks the new epoch's collators. Its timeout message no longer claims to know the cause.

**Test.** `change_completes_through_the_collator_that_it_removes` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.
