# operations-5: one flipped bit in `members.json` removed a validator

**Found by** an independent model that tested operations.

**Symptom.** Depending on the bit, the validator never learned later members, exited as retired, or failed to start.

**Cause.** The file had no checksum, and a higher epoch in it outranks the log.

**Fix.** The file has a checksum. A damaged one counts as absent, so the members come from the log, and the file is written again. A file of 0.5.0 has
no checksum until the members next change.

**Cost.** None. The checksum was first a field, which 0.5.0 refuses. It is now a last line of spaces and tabs, which every JSON parser skips.
A second file would not be replaced atomically, and 0.5.0 would leave it outdated.

**Test.** `flipped_bit_never_gives_other_members_or_an_error`.
