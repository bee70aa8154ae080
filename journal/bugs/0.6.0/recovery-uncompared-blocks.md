# recovery-2: a recovery dropped a fork and reported no loss

- **Found by** an independent model that tested recovery.
- **Symptom.** Operators who held 64 settled payments of an abandoned branch approved a plan "which drops no known final block", and refused the correct plan.
- **Cause.** Where the kept branch's hash was unknown, the other branch's block counted as a common ancestor. A plan held only about 300 of those hashes.
- **Fix.** A comparison has three results: ancestor, dropped and unknown. The kept hashes come also from the validators' summary files, and a plan carries them.
  Without a hash, a conflict in time or outages shows a dropped block. Any other block is reported as not comparable, and needs `--drop-final-blocks`.
  Its payments are not listed, because most such blocks are ancestors, and a false line could make someone pay twice.
- **Cost.** A plan grows by 152 bytes per summary, about 40 MB for a validator's files, and `propose` reads up to 16,384 more archived master blocks. An approver whose
  backup is older than those needs the archive or the flag.
- **Test.** `approver_compares_blocks_that_are_older_than_those_of_the_plan`.
