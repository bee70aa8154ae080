# Review of the mechanisms that are new in 0.7.0

**Subject:** Each new mechanism and change, read against its promise

A model that wrote none of this code read it, one promise at a time. It ran only the tests that it names.

## Findings

| # | Promise | Finding | State |
|---|---|---|---|
| 1 | P6 | A proposal's id, its term and tick, can repeat after a step back of the chain clock. If the first proposal's signature check or build was still running, its result counted for the second. A Byzantine owner could so get a vote for unchecked signatures. Only the log's sync had a guard | Fixed. `signature_check_from_before_a_step_back_of_the_clock_passes_no_new_block` and `build_from_before_a_step_back_of_the_clock_counts_for_no_new_proposal` failed before |

## What holds

| Mechanism | Checked |
|---|---|
| Tick votes and failover votes | Each header has its own quorum, a validator counts once per shard, and a vote follows the build, the signature check and the sync. Every change of owner but a failback needs a certificate for the current term |
| Early `master_ref` | `load_step` gives a build no queue above the final master height, and `execute_job` asserts that again |
| Holds, grants and controls | No id of a hold or grant can return, and a missing record reads as "every number used", so a proof of expiry cannot follow an execution. Derived counter addresses have preimages of distinct lengths. A failed delegated action takes no more than its limit |
| Checkpoints and sync | A chunk's name covers its account count, so equal names mean equal bytes. The address file is synced before a snapshot, the log before a change file, and an address that is read must have its index key. A download and a replay both end in a check of the state root |
| Upgrade | A commitment needs the local pending approval and the lock, and `abandon` removes the approval before the lock. So no order of crashes leaves an unlocked validator that can commit |
| Feed and relay | A trace's messages, outcomes, order and fees all follow from the final header. Headers chain by hash, and a round ends at a verified master state. A reference with a control character becomes hexadecimal, so it cannot stop PostgreSQL |
| Python and TypeScript payers | A payment is stored before it is sent, and replaced only in a transaction that finds the same id void. Only void results return a call to the queue |
| Archiver | Shard blocks precede master blocks, and those the marker. The scrubber retracts the acknowledgement until a refill is written |
| FMA products | Derived again. Doubles in [2^103, 2^104) are 2^51 apart, so the remainder is within ±2^50, and the low part stays in one binade. A high part that rounds up to 2^104 still has linear bits. Only column 9 can be negative, and it folds into a limb with five low parts |

Also read, without a finding: 513e2d49, aa1220be, 8b1b7904, 8a8df024, 02a09bcb, bd0bbee7 and 0c9e6fc6.

## Changed assertions

| Verdict | Commits and tests |
|---|---|
| As strict, on new bytes, types or constants | 2ecb9c5a, 4e712c6d, ffc947e2, 8b1b7904, 8685247f, 03d6e750, 20a1ae0b, cce4ec93, 8e98a0f1, 99709533, 5dfb4b2c, 789ce924, 580e3325, ac43a88e; `leader_with_a_slow_link_delays_one_block`; the audit's and the Python checker's rules for delegated failures |
| The test went with its mechanism | 5f2b5434's tests of standalone certificates and the inclusion duty; the regrowth of an idle uplink limit (4f42f880), so a limit below one external now lasts up to 20 s |
| Follows a rule that changed on purpose | `shard_without_certificates_changes_owner_only_at_the_longest_timeout`: 4.2 s in place of 3 s. Two slow-link tests turn indexed batches off, because they take live traffic as the size of stored blocks |
| Weaker, and restored | The slow download's test compared two different providers, which always differ (715b7873). No test bounded a webhook's whole body, and the feed's test accepted any failure of a payment (fa430bc0) |
| Weaker, and left | 5f2b5434 made `shard_advances_with_syncs_of_eight_seconds_in_its_committee` an expected failure, with 12 seeds for one (storage-5). 7ddc240d raised a limit from 5 to 8 s, with four seeds for one. The simulated client accepts `bad_signature` for any delegated payment, because that is also the answer once its hold has ended |

## Switches that are off by default

`RUBICON_KERNEL` had its explanation. `min_resident_mib`, `retention_hours`, `committee_size` and `read_token_keys` now have theirs.

## Later changes

| Commit | Checked |
|---|---|
| ff4cdfa5 | The joint binary searches keep their invariant for every length |
| fac434a6 | The audit's root covers the same fields as before. The point sums derive only test addresses |
| 1d25c8f7 | No digit exceeds its window's buckets, the top window's included. Every bucket is written in each round. The interval proof covers the new formulas |
| d0fef6af | A retried refund is checked again before a new signature |
| 4886f58b | A chunk's updates and creations apply in the records' order across chunk boundaries. The converted state is used only after the old root has matched |
| a3cf6f5b | No reader of the released state assumes one, and the state is saved up to its final height before the release |
| bb54ddd5 | For an isolated owner, a defect of the kernel can only reject a block |
| 6775a832 | One thread and several give the same edge counts and creations. A trusted sender index is one whose address the directory returned for that payment |
| 88ab4e9e | An express batch has no sender of a running check, and passes no ready payment of its counter, nor a restored one |
| c5dd1a40 | With stepped clocks, the checker lets the unsigned `certified_at_ms` follow an answer by 100 ms more. The comparison of master heights is unchanged, so an early `settled` is still found |
| Optimistic proposals | `Verification` waits until each optimistic block is stored, and a leader selects from the same event. Only a committee of all validators qualifies. Ancestors and repeated proposals are notarized, and no rule reads the unverified `signers` |
| 90658af4 | A mapped view's count is at most its mapping's length. The batch's hash still covers the unchecked addresses, and `decode_block` checks every root |
| 3d4843cb | A block counts as lost only after denials, also from the peers that were unreachable |
| a6488a94 | The locks are taken in one order, and the early first snapshot needs a synced node |
| b3b498f6 | A credit links only to a payment in its own partition, which has the same format. Only immutable rows are written without a sequence number |
| fcd94c1a | A sync and a stop wake the writer directly, so pacing delays no acknowledgement |
| 76135a18 | The short path reads at most the 57 bits that it loaded |
| 31ad9bbd | Each reused point is overwritten or fails the check. A hash buffer is reused only for equal lengths |
| The batch codec (8e98a0f1) | Each row consumes at least 64 bytes, its counts are at most 255, and the expanded size is checked after it |
| 01a55423 | A batch of addresses passes only if all 64 products are squares other than zero, and a failure only repeats the single tests. An extension's position follows from its group's mask |
| 97954f69, 807a8be9 | They change only the size of a block or a batch |
| 36195da7 | An old state is verified to its last chunk before any balance is written |
| a7d629fb | The cache's key is the header's hash, and a failed load is not cached |
| 6ab11d00, ae75076c | The frames keep their order, and a record its size limit |
| 4fa05ed2 | A built slice is used only if the final header has the same diff root and destinations |
| e17d10ab | The other readers of an absent account return a proof that its reader verifies, or use a state that was just loaded |
| d840ebff | The search only sorts signatures: each is then checked alone or in a batch |
| 9368f354 | It changes only when an owner names a height. One test has a block with an eighth of the shards, and one with a quarter |
| 69f699dd | A refill changes no content, and its last read may be short |
| 5c7cbeca, 979686e2, c22fc7b8 | The rule for a recheck, the rule for a loss and an address's text are the same as before |
| 4a555275 | A bucket's entries have 32 bits, so the larger job's terms fit |
| Bounds that rose | a6488a94 lets the later snapshots have 12 times the bytes of the change files, not 4 times, which follows its policy. Two withholding owners may cost the others 197 ms, one 111 ms; the measured costs are 141 and 21 ms |
| 19f785c7 | Weaker, and left: the checker corrects any three clocks that are ahead at a recovery, also if at most a third of the validators have them, which clocks-4 does not need |
