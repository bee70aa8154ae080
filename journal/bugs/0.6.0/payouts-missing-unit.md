# known-1: a file without a unit pays smallest units

**Found by** a model that reviewed the list of residual risks.

**How it showed.** On a chain with a currency, `1500` under the header `amount` paid 15.00.

**Cause.** Smallest units were the default unless something in the file hinted at a currency.

**Fix.** If the currency has decimals, a payout file must name its unit. A results file is exempt, because its format defines the unit.
The first version also required it of `genesis --balances`. That broke every script that creates a chain, although a genesis moves no money, so it was undone.

**Test.** `unit_is_required_exactly_if_the_chain_has_two` in crates/rubicon/src/spreadsheet/tests.rs, and `check_only_a_begun_batch_may_be_ambiguous` in crates/rubicon/tests/payment_records.rs.

**Cost.** Such files need a new header; the changelog has the step.
