# connectors-3: a power loss leaves a journal that does not open

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With one unsynced page zeroed and a later one kept, a partly paid batch failed with `line 3 is damaged`. The power loss was simulated.

**Cause.** Results were appended without a sync, but the reader assumed that only the last line can be torn, and only at its end.

**Fix.** Every append syncs, so the assumption holds, and a last line with zeros counts as torn. Cutting the file at the first damaged line was rejected:
it could drop a signing whose payments were sent.

**Test.** `only_the_last_line_may_have_lost_a_page` in crates/rubicon/src/journal/tests.rs, which failed before the fix. No test observes the syncs themselves.

**Cost.** One sync per group of results. A journal that a power loss damaged under an earlier release is still refused.
