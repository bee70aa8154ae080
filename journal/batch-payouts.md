# Batch payouts that pay nobody twice

A payout can be killed at any moment and rerun days later, when the collators have forgotten its ids.

| Option | Verdict |
|---|---|
| Record each row after it settles | A kill between the debit and the record pays twice |
| Keep the state in the result file | People open and save that file in a spreadsheet |
| Pack 255 rows into one payment | Fewer signatures, but rows lose their own reference and receipt, and one congested recipient blocks 254 others |
| **Sync each row's sequence number and expiry to a journal before sending** | Chosen |

Only the last was built. The two numbers determine the payment, so the journal needs a few bytes per row, and a rerun resends
identical bytes. A row gets a new payment only after a final `expired`, `superseded` or `failed`. Rows use `allow_gaps`, so a refused row
blocks no other. An outcome older than the collators' window comes from the indexer; without one, that row stays `unknown`.

100,000 rows on a busy 32-core machine:

| Case | Result |
|---|---|
| Release build, 16 shards | 3.16, 3.55, 3.02 s; 78 MB |
| SIGINT after 5,120 rows, then a rerun | The exact total was debited |
| SIGKILL after 20,338 debits, another payment from the key, a rerun 100 s later (dev build) | The exact total, in 11.4 s |

Of 61 re-saved variants of a sample file, none was misread. 16 were refused with the cause named: totals, currency
signs, and amounts such as `48,000` or `4.8E+04` that could be a fraction or rounded. An unclosed quote in an ignored column would have
swallowed the rows after it silently; no variant had one, and it is now refused.

Two concurrent `rubicon pay` commands with equal arguments could sign the same id, and both report success for one payment. A lock on
the key file would cover one machine only. A random default reference and a random expiry make the ids differ instead. Twelve such
commands paid twelve times, in 11 s.
