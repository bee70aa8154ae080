# clocks-3: one missed poll made rebooted validators forget the collators' lead

**Found by** an independent model that tested the fix of [core-3](clock-running-clocks-ignored.md).

**How it showed.** Validators that had rebooted 25 s behind waited for the correction, until one of two collators paused. They then started at their wrong time, and an expired payment settled.

**Cause.** Each poll replaced all earlier answers.

**Fix.** A validator keeps each peer's last running clock until its own is set.

**Cost.** None.

**Test.** `rebooted_validators_remember_the_lead_of_collators_that_stop_answering`.
