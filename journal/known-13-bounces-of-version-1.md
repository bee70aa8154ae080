# known-13: a bounced payment of protocol version 1 read `settled`

**Found by** an independent model that read the residual risks.

**How it showed.** The status and the verified receipt said `settled`, with a flag, although the amount had returned.

**Cause.** A version 1 leaf has no logical time and its header no list of bounces, so the SDK assumed that no credit had bounced.

**Fix.** The SDK takes the outcome from an indexer's trace. `rubicon verify` reports such a receipt as `debited`, which is all that it proves.

**Cost.** That outcome is as trusted as a statement, and the result keeps `is_credit_unproved`. Without an indexer it is `pruned`.

**Open.** A payment that version 1 skipped is still `pruned`. An indexer knows that it never ran, but `superseded` invites a second payment, so it must not rest on one server's word.
An account at sequence number 2^64 - 1 still cannot pay.

**Tests.** `bounced_payment_of_version_1_is_not_settled`, and the payment `in_flight_bounce` in `crates/rubicon/tests/migration.rs`, which used to require `settled`.
