# known-22: a Byzantine leader can delay blocks during its term

**Found by** the project's own review.

**Cause.** A validator can only prove an omission with a standalone certificate, which exists 400 ms after the tick, and it gives the leader a tick to include that. Until then, a leader that ignores
a block looks the same as one from which the owner has withheld the header.

**Considered, not implemented.** A shorter duty would let any owner end the term of an honest leader that is busy. Validators could also apply the leader's own rule of resignation to it. That would pass
`leader_that_delays_every_block_is_replaced`, but a Byzantine leader would split its blocks or omit shards instead, for the same delay. Validators that disagree on the median would also nullify one at a time, which stalls an honest term.

**Fix.** Each view has a new leader, so the next block includes what one has omitted.

**Tests.** `leader_that_delays_every_block_is_replaced` and `leader_that_omits_a_shard_delays_it_by_under_a_tick`.

In seed 611703, three Byzantine processes that flood and withhold messages pause blocks for 6.1 s. Its cause was not examined. `blocks_continue_while_members_flood_and_withhold` is expected to fail.
