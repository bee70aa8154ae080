# check-7: the documents contradicted each other, and promised less than the requirements

**Subject:** The pages against each other, and against the requirements

**Found by** an independent model that listed the promises of release 0.5.0.

**Cause.** A change updated the page of its own subject, and missed the others.

**Check.** Another model compared each item with the manual and `rubicon.proto`. It ran the first example of `payouts.md` on a real chain in USD, which paid both rows.
A joining host had only its two admin ports open until its admission, with `/health` 200 and `/ready` 503, as `reconfiguration.md` says. The other items were only read, and no test checks the prose.
The README says that no expert has reviewed the curve arithmetic.

## Contradictions

| # | Subject | Verdict |
|---|---|---|
| 1 | The payout example | Resolved: its header names the unit |
| 2 | `bad_signature` | `api.md` and `keys.md` agreed. Corrected `checking.md` and `rubicon.proto`, which still said that no resend helps |
| 3 | Exceptions to P4 | It named the waits for the archive and the clock. Added the wait after a restore |
| 4 | `confirm-start` on old disks | Resolved: all three pages make it depend on a witness |
| 5 | The clock for a state's age | Resolved: the local wall clock on both pages |
| 6 | Steps of the wall clock | Resolved: ignored above 5 s, and slewed below |
| 7 | P10 and a Byzantine leader | The stronger promise stays, and known-22 lists the breach. The promises now point to the known issues |
| 8 | Falsified exports | Resolved: `api.md` and `residual-risks.md` name the same exceptions, and the latter claims no completeness |
| 9 | The indexer as a cache | Resolved: its first paragraph names what cannot be rebuilt |
| 10 | Pruning of unarchived blocks | `archive.md` and `storage.md` named the full disk. Added it to `architecture.md` |
| 11 | A standby's execution | Resolved: a collator executes two shards only after a failover |
| 12 | The order of a migration | Resolved: the archiver is step 3 of 4 |
| 13 | Bounces and failures in `rubicon.proto` | The statuses and reasons agreed. Corrected `ENTRY_KIND_BOUNCE` and `indexer.md`, which named only closed accounts |
| 14 | Statements in `rubicon.proto` | Resolved: it has `is_period_complete`, and all causes of a gap |
| 15 | Other comments in `rubicon.proto` | Resolved: the voters' clocks, and any change of the configuration |

## Weaker promises

All 15 still hold, except as noted. The README states each in its limits or in [its table](../../docs/known-issues.md#where-rubicon-promises-less-than-its-requirements).

| # | Subject | Verdict |
|---|---|---|
| 1 | The fault model | Stated |
| 2 | Waits for an operator | Stated |
| 3 | Evidence for the 5 s | The simulation now requires 5 s. Added that no other check in CI does, and the 13 s after a real power loss |
| 4 | Durability and exactly-once | Stated, with suspected-5 |
| 5 | A lost diff | Stated |
| 6 | Rebuilding groups | Stated |
| 7 | Produced or abandoned | `undecided` was stated. Added that `produced` is not final |
| 8 | An older `master_ref` in place of an abort | Stated |
| 9 | The owner's choices as inputs | Stated |
| 10 | Refusals and order | Stated, with known-2 |
| 11 | The hot account | Added a row for the throttle's delay. Over 128 congested accounts throttle a shard only in version 3 (known-19) |
| 12 | A lowered range limit | Stated |
| 13 | A block every 600 ms | Stated |
| 14 | Every validator re-executes | Added the lagging verifier |
| 15 | 1,000 machines | Added that the required rate was not tried there |
