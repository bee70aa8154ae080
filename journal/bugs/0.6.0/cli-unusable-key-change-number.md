# wallets-2: `--prepare` advised a number that a key change cannot use

**Found by** an independent model that tested the clients.

**How it showed.** `set-keys --prepare` with the `--sequence` that `pay --prepare` had printed gave a file that was refused as `sequence_gap`.

**Cause.** Key changes have their own counter, and no message said so.

**Fix.** The advice and the help name the counter. `--prepare` also says how many payments or key changes must come first. It does not refuse, because a series may be prepared in advance.

**Test.** An assertion in crates/rubicon/tests/money.rs.
