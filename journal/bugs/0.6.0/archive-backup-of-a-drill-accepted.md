# resends-4: `restore-archive` accepted a recovery drill's archive beside a running chain

**Found by** an independent model that tested the first fix of [exports-1](archive-order-of-backups.md), which caused it.

**How it showed.** The export lacked 80 of 128 settled payments, and the chain halted after the archiver's restart.

**Cause.** The command took the archive with the later stored time for the chain. An idle or stopped chain's archive can be the older one.

**Fix.** Times no longer count. Only the machine's record of applied recoveries lets a start drop blocks that the backup lacks.

**Cost.** On a machine without that record, the newer backup must be restored first, as the error says.

**Test.** `backup_of_a_recovered_chain_is_restored_after_an_older_one_with_dropped_blocks`.
