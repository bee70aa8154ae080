# connectors-5: `verify` and a dry run accept another chain

**Found by** an independent model that tested the clients and connectors.

**How it showed.** Both exited with 0 although `RUBICON_CHAIN_ID` named another chain.

**Cause.** `verify` had no such argument, and the dry run took every error for an unreachable API.

**Fix.** `verify` checks the id. The dry run goes on only after a retryable error.

**Test.** `verification_and_dry_run_refuse_another_chain` in crates/rubicon/tests/unworkable_input.rs.
