# storage-5: syncs of 2 s on one needed validator stopped the master chain

**Found by** an independent model that tested storage.

**How it showed.** With one validator of four down, and syncs of 2 s on another, every term was nullified for as long as the disk was slow.

**Cause.** Votes wait for a sync, but the timeouts grew at most fourfold, and their extension measured only the network. A slow leader's proposal was also too old when it arrived.

**Fix.** A validator measures the time from its nullify vote to the nullification, which includes the sync of the slowest needed voter, and which a minority cannot lengthen.
After three slow ones in a row, the timeouts and the allowed age of a proposal grow by six times the shortest. The extension lasts while finalizations are slow. Removing only
the fourfold limit was rejected, because each finalization resets that factor.

**Cost.** While the extension lasts, a leader that answers probes but does not propose is replaced later.

**Test.** `chain_advances_with_slow_syncs_on_needed_validators`.
