# api-12: an export stopped early with exit code 0

**Found by** an independent model that tested the API.

**Symptom.** Through a gateway that had been cut off for 35 s, `export --to 11` printed 5 blocks and succeeded. All 11 were final.

**Cause.** The SDK and the gateway lowered the end to the height in a cached master state of any age. An indexer's port did the same with its tip.

**Fix.** `resolve_export_end` lowers the end only by a state that is at most 5 s old, by the wall clock or since the chain was seen to advance.
A lagging indexer refuses too. The 30 s that a balance may be old would have left the symptom for that long.

**Cost.** On a stopped chain, an export needs `--to`. The error names the height.

**Open.** A collator's own port still ends at its newest known block. The SDK does not rely on that.

**Test.** `old_master_state_does_not_shorten_an_export`.
