# tills-1: `rubicon sent` omitted the newest payments

**Found by** an independent model that tested the paying commands.

**How it showed.** After ten `pay` commands were killed, it listed 20 older payments and only some of those ten, without a warning. The others looked unsent.

**Cause.** It sorted by expiry, which is partly random and grows with `--timeout-s`.

**Fix.** It sorts by the time at which a command last used the record, and warns if `--limit` omits any.

**Test.** `check_newest_payment_is_listed_first` in `crates/rubicon/tests/payment_records.rs`.
