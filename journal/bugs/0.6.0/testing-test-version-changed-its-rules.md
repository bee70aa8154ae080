# version-1: the test version changed its rules with the program

**Found by** an independent model that tested the fixes.

**How it showed.** A test chain that 0.5.0 had raised to version 1000000 got the rules of version 4. An old block failed `replay`, and a shard stopped during the rolling restart.

**Cause.** Each new rule applied from version 4 upwards.

**Fix.** 1000000 keeps the rules of version 3, and the new test version is 1000004. A chain cannot go from the rules of version 4 back to those of 3.

**Test.** `test_version_of_release_0_5_0_keeps_the_rules_of_version_3`, which failed with the mapping removed.
