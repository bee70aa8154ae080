# seconds-2: the README promised a protection that a later fix had removed

**Found by** an independent model that tested the fix of [gales-1](clock-pause-after-a-reboot.md).

**How it showed.** Every host rebooted with a clock 40 s behind. The collators started before a payment's expiry, and it still settled, against the README's row for suspected-3.

**Cause.** That fix limits a waiting collator's expected time to its wall clock, and the row was not updated.

**Fix.** The row now requires a right clock. The behaviour is part of [suspected-3](clock-set-by-half-of-the-clocks.md), and stays open.

**Test.** None of its own; `expired_payment_stays_void_after_a_reboot_with_slow_clocks` is the expected failure of suspected-3.
