# suspected-5: a void payment executed beside its replacement after a recovery

- **Found by** an independent model that tested suspected wrong answers.
- **Symptom.** A recovery dropped a `failed` or `superseded` payment's block, and its replacement's. The sender resent both, and the recipient got the amount twice.
- **Cause.** The epoch start carried nothing about the dropped payments.
- **Fix.** The start lists a rule for each dropped payment that failed or can be a replacement, and the owner's admission applies it. A failed payment never
  runs again. Any other runs only after the payment that preceded it before, so once a superseded payment has taken that number, the replacement is refused.
  Blocks stay valid under the same rules, so this protects chains of every protocol version.
- **Cost.** 32 bytes per rule in each later receipt, up to 125 KB. A refused payment must expire before a batch signs it again, which takes up to 5 minutes.
  Beyond about 3,800 payments, `propose` only told the operator to wait, and `resume`, `approve` and `apply` went on. The start now lists ranges of the other payments' expiry times, which owners refuse.
  That also refuses a new payment with such an expiry (`every_failure_is_restricted_although_the_rules_do_not_fit`).
- **Later finds.** An independent model broke the first version twice. A replacement whose predecessor's block was lost counted as its sender's first (resends-1), so the first
  must now have the restored account's next number. That also lets a batch be resent. A proposer's fast wall clock omitted every rule (resends-3), so only the parent's time decides (`proposer_with_a_fast_wall_clock_keeps_a_failed_payment_void`).
  That check first read the wrong counter for a key change, and refused its resend (latest-3; `dropped_key_change_is_resent_with_its_own_counter`). That test first passed without the fix, because both counters were equal.
- **Still open.** A superseded payment can execute *in place of* the one that superseded it. A Byzantine owner can ignore the rules (`verifiers_refuse_a_payment_that_a_recovery_made_void` is expected to fail).
- **Test.** `superseded_payment_stays_void_after_a_recovery` and `resend_repeats_the_dropped_payments_up_to_the_first_failure`.

| Option | Why it was rejected on reading |
|---|---|
| Reserve each dropped sequence number for its id | Nothing tells a superseded payment from one signed after the recovery, so the sender could not pay for up to 24 hours |
| Raise the senders' sequence numbers in the starting state | No leaf would have used the skipped numbers, so no client could prove its payment void, and a batch could never finish |
| Start chain time a day ahead | It stays ahead, and payments with an expiry from a wall clock then expire at once |

## Why a superseded payment cannot be kept void

A recovery drops payment Y with sequence number n. In one run, the sender had signed X with that number before, and read `superseded`. In another, it signs X only after the recovery, as its next payment.
Signatures are deterministic, and no block of either run holds X, so both runs have the same sources, the same start and the same bytes of X. Any rule therefore gives X one result in both.
Refusing it in the first run means refusing each affected sender's next payment for as long as X can live, which is 24 hours: the first row above. Nor does a signing format that names the
epoch help, since an offline signer does not know it, and every recovery would void every signed payment. Only one of X and Y executes, and Y's successors are then refused.
