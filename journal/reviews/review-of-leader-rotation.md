# Review of the leader rotation

**Subject:** The safety argument, checked against the code

A second model read the commits "Change the master leader in every view" and "Leave absent and late validators out of the leader schedule", and checked the safety argument against
the code. It read the code only, and did not run the model check. A later reading of "Validate the shard machine's timeouts with those of consensus" compared only the values, which are unchanged.

## Safety: no fault found

| Claim | Where it holds |
|---|---|
| No validator signs both finalize and nullify in one view | `excludes` in `guard.rs` has both orders. Both votes are logged and synced before they are sent, and a restart restores them |
| A notarize vote after a nullify vote is harmless | A view still has at most one notarized block, and it is not finalized without finalize votes |
| No validator notarizes twice in a view | The guard within a run. After a restart, the floor is the last entered view, whose certificate `send_vote` has synced first |
| A forgotten vote is at most one view above the highest reported | Entering a view needs the previous one's certificate, whose signers had logged their own entry. `resume_after_stall` sets its floors there |
| No rule depends on who leads | `excludes_notarization` uses each peer's own record of its vote's recipient, and an entry of `collectors` never changes. Two processes that both take themselves for the leader only split the notarize votes |
| An exclusion needs an honest report | `3 * count > n - 1` exceeds the number of faulty validators for every `n`, and a validator's own bit is not counted |
| Two thirds of the validators keep leading | `take(validator_count / 3)` |
| An update cannot be replayed or applied early | Reports sign the epoch id and the window, windows ascend, and a voter checks the window against the view |

## Findings

| # | Finding | Effect |
|---|---|---|
| 1 | Across sites, some honest validator finds nearly any other one distant. A faulty third and one such report therefore exclude any honest validator, and their names put it first in the ranking | With 49 of 150 faulty, they can lead 49 of 100 views. That is below the two thirds of failed views that raise the pacemaker's margins. Three in a row then have a probability of 12% per position, not 3.5% |
| 2 | A sole collector that lies in a recovery query turns each honest voter's report into a denial | The count of `2f` denials adds nothing against that collector. The earlier rule trusted the leader likewise, and the model check has no lying peer |
| 3 | A substitute depends only on the view and the epoch's order | Runs of faulty leaders are known an epoch ahead, as they were without exclusions |
| 4 | In one site, votes went only to the current leader, and collators followed only finalizations | A leader of a late chain proposed before it had either. Fixed with [cumulative votes](../decisions/consensus/cumulative-votes.md#wrong-guesses) |
