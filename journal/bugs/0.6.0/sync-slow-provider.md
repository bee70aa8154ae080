# review-3: a slow provider kept a collator behind

**Found by** an independent model that reviewed the code and ran a faulty validator.

**Symptom.** In 2 of 12 runs, a collator whose provider sent one block per 670 ms fell ever further behind, and lost its shard.

**Cause.** Once it had missed one block of the leader, it dropped all later ones, because none was its head's child.

**Fix.** It verifies any finalization of the leader above its head, and requests the gap from the leader. At first a collator that was behind at a change of the leader
still depended on its provider, because it accepted only the leaders that follow from its own head. Any other validator's finalization above the head now makes it poll a random validator.

**Cost.** One request per missed block, and at most one more per tick after an early change of the leader.

**Tests.** `collator_that_missed_a_block_requests_it_from_the_leader` and `collator_that_is_behind_catches_up_from_a_later_leader`.
