# recovery-16: two wiped validators of four stalled the chain if the others restarted

**Found by** an independent model that tested recovery.

**How it showed.** The wiped validators reported that the chain was stalled in a view in which they might have lost a vote. Only `recover resume` ended the stall.

**Cause.** They could nullify the highest view `H` only if the others denied having voted to notarize in it. Notarize votes are not logged, so a restarted validator cannot deny that.

**Fix.** If more than `f` logs are incomplete, a validator nullifies `H` once more than `f` validators with complete logs have.

**Why that cannot fork.** A finalization of `H` needs a quorum, and so one of those validators. An honest one with a complete log never casts both votes. A Byzantine one could, but
with `f + 1` lost disks it could already fork the chain, by reporting a lower view. An earlier analysis rejected the rule because it overlooked that. Within the fault model, at most `f` validators
report an incomplete log, even if the Byzantine ones lie, so the rule never applies.

**Cost.** If the processes stopped between a wiped validator's finalize vote and the others' logging of the notarization, its nullify vote contradicts that vote, which can never count.
No rule avoids this with the present records: the intact logs are the same whether or not it voted, and the view cannot be left without it. Logging each notarize vote with its block would
let the others rebuild the notarization, for a second sync in every block. The model check now permits this one pair of votes, after faults of two validators and nullify votes of two.
It also checks that no view is both finalized and nullified.

**Tests.** `two_wiped_validators_rejoin_while_the_others_restart`, `lost_vote_is_void_once_two_complete_logs_nullify_and_need_an_incomplete_one` and the model's `two_lost_disks_contradict_only_a_void_vote`.
`two_wiped_validators_cast_no_conflicting_vote` shows the cost, and is expected to fail. Of 240 simulated stops within 40 ms of a tick, 239 resumed without that vote, and one had it.
