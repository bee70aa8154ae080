# storage-5: syncs of 2 s on one needed validator stopped the master chain

**Found by** an independent model that tested storage.

**How it showed.** With one validator of four down, and syncs of 2 s on another, every term was nullified for as long as the disk was slow.

**Cause.** Votes wait for a sync, but the timeouts grew at most fourfold, and their extension measured only the network. A slow leader's proposal was also too old when it arrived.

**Fix.** A validator measures the time from its nullify vote to the nullification, which includes the sync of the slowest needed voter, and which a minority cannot lengthen.
After three slow ones in a row, the timeouts and the allowed age of a proposal grow by six times the shortest. The extension lasts while finalizations are slow. Removing only
the fourfold limit was rejected, because each finalization resets that factor.

Payments still took 59 to 114 s: the owner gave up each attempt after 1.8 s, before the slow verifier had synced it. It now waits at least as long as the last master block took to become final.
A timeout learned from late votes was rejected, because it would outlast the fault.

If only a shard's committee needs the slow validator, the master chain is fast, and the shard changes its owner every 3 s, so no timeout of the owner helps. The slow verifier dropped each
block when the next attempt arrived. It now votes for it after the sync, and the leader [still has the other votes](consensus-replaced-tick-votes.md). That works for the last four attempts,
which is about 6 s from a tick to the vote.
`shard_advances_with_syncs_of_eight_seconds_in_its_committee` is expected to fail.

**Cost.** While the extension lasts, a leader that answers probes but does not propose is replaced later.

**Tests.** `chain_advances_with_slow_syncs_on_needed_validators`, `shard_advances_with_slow_syncs_on_a_needed_validator` and `shard_advances_with_slow_syncs_in_its_committee`.
