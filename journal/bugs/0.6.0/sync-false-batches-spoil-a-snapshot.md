# known-22: one provider's false batches spoil a snapshot download

**Found by** the project's own [review](../../reviews/library-review.md).

**Cause.** During a download, a replica logs each new block, because its peers may prune it before the download ends. A header commits to the payments, and not to their batches.
Batches name accounts by index, so they can be checked only once the snapshot is installed. If they are false and the block is pruned by then, the download must be repeated.
No wrong state results, and the next download starts with another provider.

**No fix was tried in code.** These were rejected by reading:

| Option | Why not |
|---|---|
| Compare the number of payments with the header | Any other batch of that size passes |
| Fetch each block from two providers | It doubles the records on a link that is already busy, and two Byzantine providers pass. Excluding them needs over a third of the committee for each block |
| Compare with the owner's proposal | The owner may be Byzantine, and a joining member gets no proposals |
| Let the header commit to the batches | It would work, but changes the block format, and the archive keeps payments without their batches |

**Test,** expected to fail in 0.6.0: `false_batches_of_one_provider_do_not_spoil_a_download`.

**Fixed in 0.7.0** by [state sync](../../decisions/state/state-sync.md), which keeps only commit records during a download.
The test is now `download_outlasts_the_pruning_of_blocks_that_have_false_batches_and_new_accounts`.
