# Code reading before the release of 0.7.0

**Subject:** The index, refunds, idempotency, the relay, tokens, the upgrade's lock and optimistic proposals, read for losses

A model that wrote none of this code read the parts that the [review](review-before-0.7.0.md) and the [independent check](independent-check-of-0.7.0.md) had covered least.
It looked for losses and wrong answers. Everything under "What holds" was read, not run.

## Findings

| # | Effect | State |
|---|---|---|
| 1 | **Loss.** `rubicon refund` returned 3,000 for a payment of 2,000, because the trace omitted refunds without saying so | [Fixed](../bugs/0.7.0/clients-refund-beyond-the-trace.md) |
| 2 | **Stall,** found by a stress run. A sender's held payments kept out their predecessor | [Fixed](../bugs/0.7.0/admission-successors-fill-the-quota.md) |

## What holds

| Mechanism | Checked |
|---|---|
| The compact index (b3b498f6) | Each field of a page is read in the order in which it is written. Relative locations keep their order, and no range starts below its partition. A truncated payment key is compared with the whole id. A link names a stored block of its own partition |
| Skipped partitions (b3b498f6, 0c9e6fc6) | A skipped partition fails every read until its rebuild has reached the predicted boundary without a new gap. A balance across it is omitted, and an unknown reference is reported as a gap. A crash leaves it interrupted or damaged, never complete |
| The address file and its cache (69f699dd) | Probes, read-ahead and refills change no content. A wrong address passes its 32-bit key with a probability of about 2^-32, and the scrub compares hashes. Unchecked reads end in a batch's hash or a query's fingerprint |
| Saved states and sync | A manifest, a collected record and a chain of records each end at a final header. Chunks are kept across manifests only if their hashes are equal. Pruning waits for a saved state |
| The Python and TypeScript payers | A payment is replaced only on the void result of the id that is still stored. A draft is never sent before its commit. An execution updates only the row with its id |
| The command line's journal and batch payer | A new sequence number needs a proof from this process for the last one. A replacement keeps the number |
| The feed and the relay | A page of a dropped epoch is discarded. A retraction's `retry_cursor` precedes it, and any other page's covers its entries. PostgreSQL changes the cursor, the retraction and the rows in one transaction, only if the cursor is the expected one |
| Read tokens | Each call that returns accounts, payments or blocks authenticates within its handler, on gateways, collators and indexers. Every API port has its topology, and a change of members keeps `read_token_keys` |
| The upgrade's lock | A commitment needs this plan's local approval and the lock, under the directory's `flock`. Copies of abandoned approvals can start a commitment, but give no quorum of commitments. `abandon` refuses after a local one |
| The conversion | An old state is used only after its root has matched. Every slice from a destination's oldest open master height on is required, and runs before the last block |
| Optimistic proposals (02d71a8c) | A validator accepts a proposal only once it has stored each optimistic header's hash. Receipts decide only what a leader proposes |

## Changes by others

| Change | Checked |
|---|---|
| The leaders' stride | The order is still a permutation that only the epoch id and the count decide, and no safety rule reads it. A small set has few strides, so validators with chosen indexes can lead consecutive views in each epoch. With 4 or 8 sites, a statement's distant recipients share a site; its four near ones do not |
| A saved clock lead (seeds-2) | The new rule only discards a lead in more cases, and then uses a wall clock to which the running clock is nearer |
| The simulation's check of `pruned` | It excuses a denial only if a replica's data was corrupted during the query, and no honest replica has the blocks |
| The checker's clock corrections | Stricter for clocks that are ahead. The new correction of wiped validators that are behind has an expected failure. **Weaker, and accepted:** if a quorum's clocks are ahead, it corrects them before the recovery, because chain time would resume ahead, as documented. Adding that offset to the rule for early answers would have kept the case |
| The gateway's parsers and direct calls | The table parser accepts only addresses that the library accepts, and falls back to it. The caller is current in both parts of a handler, so tokens still apply. HTTP/1 still queues its charged chunks without a copy |

## Two large files

`history/mod.rs` of the archive had two jobs, and its search of the replicas is now `search.rs`. The audit's `ledger.rs` is now its state, `payments.rs` and `transfers.rs`. Neither move changes behaviour.

## Not covered

The decoders of old formats, the upgrade's writes to the archive, the TypeScript payer's outer class, the indexer's migration, and the admin port.
No relay ran against PostgreSQL for this review.
