# clients-2: a retry with a listed key pays again

**Found by** an independent model that tested the paying clients.

**How it showed.** `sent` listed the random key of a running `pay`. The command completed, and a retry with that key paid again.

**Cause.** A successful command deleted the record of a random key, assuming that nobody knew the key.

**Fix.** The record stays. An empty marker file omits it from `sent`, so that command lists what it did before, and 0.5.0 can still read the directory.

**Test.** `check_random_key_pays_once` in crates/rubicon/tests/payment_records.rs, which failed before the fix.

**Cost.** About 4 KiB of the state directory per command.
