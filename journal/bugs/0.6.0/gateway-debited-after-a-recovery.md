# checks-4: a gateway answered `settled` and then `debited` just after a recovery

**Found by** the outside check, once it no longer exempted that change.

**How it showed.** Once, 70 ms after the replicas had restarted in the recovered epoch.

**Cause.** The gateway knew the recovery, so it ignored its master state of the earlier epoch. It still counted that state as current, and concluded that the credit was in flight.

**Fix.** A status waits for a state of the newest restart epoch. Without one it is `unknown`, with the reason `unavailable`.

**Cost.** Up to 2 s for such a read, until the recovered epoch's first block.

**Test.** `settled_payment_is_not_debited_while_the_state_precedes_a_recovery`.
