# readers-3: an export omits its last block

**Found by** an independent model that tested the fixes of the API and the indexer.

**How it showed.** Just after a gateway was cut off, `export --to 6` printed five blocks and exited with 0.

**Cause.** Any master state of the last 5 s could lower an explicit last height.

**Fix.** Only a state that arrives after the request can.

**Test.** `state_from_before_the_request_does_not_lower_its_last_height` in crates/rubicon-client/tests/failover/exports.rs.

**Cost.** An export with a last height above the tip waits for one master block.
