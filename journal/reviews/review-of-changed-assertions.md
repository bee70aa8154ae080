# Review of the assertions that version 5's groundwork changed

**Subject:** Which tests of the groundwork became weaker

A model that wrote none of these 18 commits read each hunk that removes an assertion. For long hunks it compared only the assertions and the names of the tests.

| Verdict | Commits |
|---|---|
| The same condition, on new bytes, types or arguments | 5b467952, 2d783c2b, 4efa9a54, a61b25fa, 60172fdc, b818c18e, 7bf1c507, 2b299eba |
| The test went with its mechanism: an old rule, the claims of expiries, or a fallback for old processes | caa0f9c8, b599b200, d51e4843, 790ea367, d5907f8e |
| A unit test of a rule that the commit changes on purpose | cc0d88ce, 6478b8a4, 04f6564b |
| Weaker | 15733ee5, 52ace96b |

- **04f6564b** raises two expected timeouts from 400 to 1,000 ms. Both tests still show that the timeout does not grow. Its expected failure of a slow leader now passes.
- **15733ee5** lets the search for forgeries err with a probability of 2^-11 in place of 2^-15, and gives it four tries in place of three.
- **52ace96b** lets an export differ in `certified_at_ms` of an idle block, which the archive does not keep. Old blocks no longer replay, as the design says.
  `apply_does_not_validate_a_log_that_missed_a_recovery` has no successor: `apply` now writes a new store, but no test shows an *approver* whose log missed a recovery.

580e3325 and ac43a88e are the reviewer's own, and are not covered.
