# suspected-6: a forged copy erased a final status at a gateway

**Found by** an independent model that reproduced suspected wrong answers.

**Symptom.** Anyone who posted a payment's fields with any signature turned its `superseded` or later `expired` into `unknown`.

**Cause.** An id does not cover signatures. The copy replaced the gateway's entry for that id, and its refusal then removed the entry.

**Fix.** An entry counts its copies, and is removed only once every one has been refused for its signature. Comparing bytes, as first proposed,
would still lose the entry if the forged copy arrived first.

**Cost.** None.

**Test.** `forged_copy_does_not_remove_the_payment`.
