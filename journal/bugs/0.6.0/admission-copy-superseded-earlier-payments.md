# known-2: a copy on a second connection superseded earlier payments

**Found by** an independent model that recorded clients' requests under network faults.

**Symptom.** A stream sent `allow_gaps` payments with `min_next_sequences`, and the client also posted copies over HTTP. In 7 of 12 runs a copy
executed first, and superseded 20 to 950 payments.

**Cause.** The bound belonged to one submission, not to the payment.

**Fix.** The owner records each bound by payment id when it arrives, also if the submission is refused or shed, and applies it to every copy.
A gateway does the same for its unanswered payments, which covers an owner that is new or unreachable. Only the session that stated a bound lowers it,
as the SDK does once a predecessor has expired. A stream that reconnects takes its bounds over by stating them again, once its old session has closed.
At first any session could, so a copy that had inherited the bound at the gateway removed it by its retry (ranges-4, found by an independent model).

That still lost 43 payments in one of two recorded runs: the stream's gateway was cut off, and the copies took the other one. So the owner also remembers
for 15 s that a sender's payments were ordered, and meanwhile holds a payment from another session that would skip a number without a bound.
It holds instead of refusing, because a deliberate skip looks the same. The first version remembered one session per sender,
which a copy with an inherited bound took over (latest-1, found by an independent model).

**Cost.** Such a deliberate skip waits for up to 15 s. Up to 8 MiB per shard, and a table entry per payment with a bound. A payment that is resent without its bound on a new connection, to give up
its predecessor, gets `sequence_gap` for up to 60 s. Whoever has a payment's content can make that one payment strict.

**What no server can fix.** If the owner is new, or the stream stays cut off for longer, the copy is byte for byte a deliberate skip, which its
signature allows. Only the signer can exclude that, with consecutive numbers and no `allow_gaps`. No client of this project both signs `allow_gaps` and
promises order: `pay` and batches sign a superseded payment again, and the SDK's streams take payments that are already signed.

**Tests.** `copy_on_a_second_connection_does_not_overtake_its_predecessor`, `copy_of_another_client_of_a_gateway_gets_the_bound_of_its_original`,
`copy_that_arrives_before_its_original_waits_for_the_ordered_stream`, and those of `mempool/bounds.rs`.
