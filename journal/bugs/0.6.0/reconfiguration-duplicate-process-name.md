# upgrade-10: a joined process takes the name of another

**Found by** an independent model that tested upgrades and changes of members.

**How it showed.** The process of the genesis failed at each start with a key mismatch.

**Cause.** A process found its entry by name, and the joined one won.

**Fix.** It prefers the entry with its own key. The change itself is still accepted, because the chain does not know the names in `topology.json`.

**Test.** `process_starts_although_a_joined_one_has_its_name` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.
