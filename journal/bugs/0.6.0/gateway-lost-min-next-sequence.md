# submit-1: a payment silently lost its entry in `min_next_sequences`

**Found by** an independent model that read the gateway's code.

**How it showed.** A `Submit` request with two payments and one or three entries was accepted. A payment without an entry had no bound, so it could supersede its predecessors.

**Cause.** Gateways and collators took 0 for a missing entry.

**Fix.** The API's codec, which both use, fails the stream with `INVALID_ARGUMENT` unless the list is empty or has one entry per payment. The SDK of every release sends it so.

**Test.** The last cases of `request_has_at_most_65536_payments`.
