# output-1: `node-key` and `address` panicked on a full disk

**Found by** an independent model that followed the runbooks.

**How it showed.** `rubicon node-key > /dev/full` ended with a panic.

**Cause.** They printed with a macro that panics on every error but a closed pipe.

**Fix.** They print like the other commands whose output is their result, and report the error.

**Test.** `key_commands_report_a_full_disk`.
