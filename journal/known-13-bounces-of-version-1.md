# known-13: a bounced payment of protocol version 1 read `settled`

**Found by** an independent model that read the residual risks.

**How it showed.** The status and the verified receipt said `settled`, with a flag, although the amount had returned.

**Cause.** A version 1 leaf has no logical time and its header no list of bounces, so the SDK assumed that no credit had bounced.

**Fix.** The SDK takes the outcome from an indexer's trace. `rubicon verify` reports such a receipt as `debited`, which is all that it proves.

**Cost.** That outcome is as trusted as a statement, and the result keeps `is_credit_unproved`. Without an indexer it is `pruned`.

**Open.** A payment that version 1 skipped is still `pruned`, which is true: no server has a proof. Its leaves name only ids, and no past state is kept, so the only proof that it never ran is
every block of its lifetime, up to 144,000. One status call may not cost that (P10). An indexer knows the answer, but `superseded` invites a second payment, so it must not rest on one server's word (P8).
The sender's statement shows it. We wrote no code for this.

An account whose owner signed the sequence number 2^64 - 2 in version 1 still cannot pay. Restarting its counter would let a payment run that has been answered as `superseded`.
Letting it pay with the counter of key changes needs a new payment format in every client, and was not tried.

**Tests.** `bounced_payment_of_version_1_is_not_settled`, and the payment `in_flight_bounce` in `crates/rubicon/tests/migration.rs`, which used to require `settled`.
