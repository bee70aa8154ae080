# recovery-4: an indexer deleted the only record of an abandoned branch

- **Found by** an independent model that tested recovery.
- **Symptom.** It saved 16 of 144 undone payments, and then rebuilt its index.
- **Cause.** It saved only the blocks that the epoch start lists, and nothing if it noticed the conflict in another way.
- **Fix.** Before any rebuild that follows a recovery, it compares its master blocks with the recovered chain's, down to a common one. Payments of blocks that
  cannot be compared go to a second file. A repeated save only adds lines. Reading the code showed another case: an unlisted tip just below the recovery's parent
  was never noticed, so the index kept the abandoned branch. The follower now checks each block's `parent_hash`.
- **Cost.** The rebuild waits until the replicas or the archive answer for those blocks.
- **Test.** `unlisted_abandoned_blocks_are_saved_and_replaced`.
