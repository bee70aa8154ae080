# Batch payouts

**Subject:** Paying a file without paying anyone twice

**Status:** Current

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

## Files that paid something else than they said

Trials of 0.3.0 found four silent misreads, although the 61 variants above had found none. The variants re-save a correct file; these were
typed by hand. Each came from a tolerance:

| Input | Tolerance that caused it | Rule now |
|---|---|---|
| `A,1,700.00,` paid 1 | Extra empty cells were allowed if every row had them, which one row always does | No row has more cells than the header |
| `A,250,000` under `address,balance,note` gave 250 | None: the cell count is right | An amount and the next cell must not also read as one number |
| `#1042,A,200` was dropped | Comments | A line with an address is a row or an error |
| `A,100,"` swallowed the next row | The check for a line end ran on trimmed cells | The same rule, on the raw text |

The rule on addresses also replaced the guess whether a title row with an address was data.

The second rule alone refuses any file with amounts below 1,000 beside three-digit invoice numbers, and spreadsheets cannot be told to quote
a column. So it has one exception: the next column has a number in every row, and one of them cannot continue its amount. A row of such a file
that both omits its reference and has an unquoted `1,500` is still misread; a reader of that file could not tell either.

## Paying a copy

| Where to remember a paid batch | Verdict |
|---|---|
| Only the journal beside the file | A copy has none |
| Beside the key file | Secret mounts are read-only |
| On the chain, by searching the statement for the references | References are optional, and the absence of an entry has no proof |
| **In the user's state directory, under a hash of the sender and the sorted rows** | Chosen |

The history also counts each journal's signings. Without that, a copy of both file and journal could pay twice: the original replaces an
expired payment, and the copy later sees the same expiry and replaces it again.

`--repeat` only lets a file without a journal start. It never restarts a finished one, because "run the same command again" must stay safe.
Single payments use the same directory and file format for their idempotency keys.

## Columns that were ignored

A bank's layout calls the reference `Payment reference`. Up to 0.6.0 that column was ignored without a word, so the recipient could not match the payment.

| Option | Verdict |
|---|---|
| Refuse every unknown column | Rejected: real files have names, countries and notes |
| Read any column with `ref` in its name | Rejected: it would publish `Internal reference`, and read `Refund` and `Reference date` |
| Read a closed list of qualified names, and name every other column | Chosen |

Reading the column changes the rows' hash, which identifies the journal and the history. Without more, an interrupted batch of 0.6.0 could not be finished, and a copy
of a paid file would be paid again. So a journal selects the reading that it was written for, and the history is also searched for the rows without references.
