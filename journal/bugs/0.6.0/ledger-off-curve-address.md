# suspected-8: a payment to no public key is stranded

**Found by** an independent model that tested suspicions from the source.

**How it showed.** A payment to a hash that was encoded as an address settled.

**Cause.** Only points of small order were refused.

**Fix.** The command line, the SDK's `execute_action` and Python's `Client` check every recipient, forwarding target and new key before they sign. So do
`genesis` and `reconfigure` for their accounts. The project's own tests used hashes as recipients, and now derive points from them.

**Test.** `address_that_is_no_public_key_is_refused` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix. Python has a test of the same name.

**Second fix.** From protocol version 4 on, a credit that would open an account for such an address bounces, whoever signed it.
`credit_to_an_address_that_is_no_public_key_bounces_from_version_4` failed before that. It costs one decompression per credit to a new address.

**What remains.** A chain in version 3 keeps its rule. Half of all hashes are points, which no check can tell from keys.
