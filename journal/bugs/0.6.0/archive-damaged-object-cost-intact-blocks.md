# recovery-5: one damaged archive object cost intact blocks

- **Found by** an independent model that tested recovery.
- **Symptom.** With one flipped bit and `--skip-damaged-objects`, `recover` dropped 15 final blocks that every data directory held. Without data directories it
  restored nothing, and a damaged epoch start failed the command.
- **Cause.** Below the height at which a branch joins the archive, blocks were read only from the archive. The option skipped a whole search, not one object, and
  did not apply to epoch starts.
- **Fix.** The reader skips each damaged object. A branch follows parent hashes through the data directories also below that height, and their blocks fill the
  archive's gaps. Blocks that only a progress marker shows count as dropped.
- **Cost.** None.
- **Test.** `damaged_archive_object_costs_only_what_no_other_source_holds`.
