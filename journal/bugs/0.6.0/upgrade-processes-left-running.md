# runbooks-4: the upgrade from 0.4.0 leaves some processes running

**Found by** an independent model that tested the operator's tools.

**How it showed.** The manual's steps stopped only collators and verifiers. Gateways of 0.4.0 then gave no payment a result, and such an archiver stayed ready without archiving.

**Cause.** Only the changelog said that every process must restart.

**Fix.** docs/operations/upgrade.md says so too.

**Test.** None, since only the manual changed. The tester's script follows the page.
