# Reconciliation exports

**Subject:** Exports for analysis, from the archive

**Status:** Current

## Parquet from the archive

The indexer's tracer read its inputs from `History`, which needs the peer network and retries without limit. An export must work
with the chain stopped, and must fail on a damaged object. The tracer now takes a `BlockSource`, which both `History` and the
archive reader implement. Converting the JSON Lines export was rejected, because it trusts the server's trace. The `parquet` crate is
used without Arrow, and with Snappy as its only codec, to keep builds short. A development build on a busy machine wrote
1,188,749 rows in 22 s, at 75 bytes per row.

## References in a spreadsheet

The first CSV form hid references that start like a formula, but left `007`, `1E5` and `Mar-7`, which spreadsheets convert to numbers
and dates. `="007"` displays well, but puts a formula in every row. An apostrophe on every reference breaks look-ups of ordinary
invoice numbers. So only references that could be converted get one. Month names in other languages are not covered.
The first rule also escaped `May salary`, the quick start's own example. A month that a word follows is no date, and now stays as it is.

## Rates in the HTML report

A second holds one or two blocks of 600 ms, so a steady 1,000 payments/s was drawn as 600 or 1,200. Three seconds hold exactly five
blocks, so the plot shows a moving average of 3 s. The JSON report keeps its counts per second.
