# clients-1: a batch and its copy both pay

**Found by** an independent model that tested the paying clients.

**How it showed.** A run ended after it had signed, and before it had written the history. A copy of the file paid everyone, and so did the rerun of the original.

**Cause.** A journal with signings was compared only with history lines of its own id, so one that the history had never seen passed. A copied journal
had the same window at a later signing, because only the number of signings was compared.

**Fix.** A journal that the history lacks counts as new. Each history line also has the expiry of its signing, which tells diverged copies apart.
A rerun records its journal even if it signs nothing, which covers journals of 0.3.0. Writing the history first was rejected: a kill between the writes
would then refuse the only journal.

**Test.** `check_journal_without_history_is_refused_after_its_copy` and `check_diverged_journal_is_refused` in crates/rubicon/tests/payment_records.rs. Both failed before the fix.
