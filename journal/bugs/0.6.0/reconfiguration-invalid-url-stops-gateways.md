# upgrade-5: one invalid URL stops every gateway

**Found by** an independent model that tested upgrades and changes of members.

**How it showed.** After `join --address HOST:PORT`, or with a path in `api_url`, gateways failed at each start.

**Cause.** The chain checks only the scheme, and the client failed as a whole on any invalid URL.

**Fix.** The client skips such a collator. `join` checks a host like `genesis` does, and `reconfigure` parses each new URL with the client's own parser.

**Test.** `collator_with_an_invalid_url_is_skipped` in crates/rubicon-client/tests/failover/unusable_servers.rs; `joining_address_with_a_port_is_refused` and
`joining_url_with_a_path_is_refused` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.
