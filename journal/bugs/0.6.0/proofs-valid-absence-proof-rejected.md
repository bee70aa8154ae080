# clients-12: an honest absence proof is called invalid

**Found by** an independent model that tested the paying clients.

**How it showed.** Before a shard's first block, reading an absent account failed with `invalid proof`.

**Cause.** The header of the genesis has no `addresses_root`.

**Fix.** That case is `UNAVAILABLE`, which callers retry.

**Test.** `absence_before_the_first_block_is_unavailable_and_not_invalid` in crates/rubicon-client/tests/failover/unusable_servers.rs, which failed before the fix.
