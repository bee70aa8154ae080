# known-11: an offline signature allowed any fee

**Found by** a model that reviewed the list of residual risks.

**How it showed.** `rubicon sign --chain-id` printed a payment without `max_fee`, and only warned.

**Cause.** Offline, the fee in force is unknown, so there was no default.

**Fix.** It requires `--max-fee`. `unlimited` gives the earlier payment with its id, which a chain in protocol version 2 needs. A default such as the amount would have been a guess.

**Test.** `offline_signature_limits_the_fee` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.

**Cost.** Scripts that sign offline need the flag.
