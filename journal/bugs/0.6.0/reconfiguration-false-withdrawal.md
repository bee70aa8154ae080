# upgrade-4: a withdrawal reports success although the change won

**Found by** an independent model that tested upgrades and changes of members.

**How it showed.** A change of members and its withdrawal were both reported as included.

**Cause.** The client compared the `Revision`, which has neither the members nor the protocol version.

**Fix.** It compares the whole change in the verified master block. A change whose epoch has ended fails at once, instead of "may still become final".

**Test.** `only_one_of_a_change_and_its_withdrawal_is_reported_as_included` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.
