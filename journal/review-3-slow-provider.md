# review-3: a slow provider kept a collator behind

**Found by** an independent model that reviewed the code and ran a faulty validator.

**Symptom.** In 2 of 12 runs, a collator whose provider sent one block per 670 ms fell ever further behind, and lost its shard.

**Cause.** Once it had missed one block of the leader, it dropped all later ones, because none was its head's child.

**Fix.** It verifies any finalization of the leader above its head, and requests the gap from the leader. Still open: it accepts only the leaders that
follow from its own head, so a collator that is behind at a change of the leader still depends on its provider.

**Cost.** One request per missed block.

**Test.** `collator_that_missed_a_block_requests_it_from_the_leader`.
