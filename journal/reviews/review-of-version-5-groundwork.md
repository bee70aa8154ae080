# Review of version 5 groundwork

**Subject:** A second reading of the signature kernel, the upgrade, archive copies and drills

**Questions.** In the commits from release 0.6.0 to cea29c6b: can a forged payment pass, or a verdict differ between machines? Can the upgrade lose or change a final block, a message
or history? Can untrusted input cause a panic or an unbounded cost? Is each changed fault test as strict as before?

A model that wrote none of the code read it. It found no forgery that passes, no differing verdict, and no payment that is lost or runs twice within the fault model.
Unless a row names a test or a run, its fault was found by reading and not reproduced.

## Faults

| Fault | State |
|---|---|
| A recovery needs no answer from validators that the recovered chain has replaced. That was read from unverified starts, so one peer could append an unsigned one, and make a process that reached no validator enter a drill's epoch | Fixed. `unsigned_change_of_validators_does_not_confirm_a_drill` failed first |
| The upgrade dropped each process's clock record, because it read the old store as a new one. With a wrong wall clock, an expired payment could run | Fixed |
| `upgrade apply` retired a store, and marked an archive, that had final blocks above the plan's parent. Validators that are restored from backups cause that | Fixed |
| `apply` skipped missing old blocks silently. The manual said to delete the old files once a gauge was 0, but the scrubber reaches the last old blocks only after hours | Fixed: each run names the heights |
| `apply` could start from a later checkpoint than the plan's, which gives other joined processes and so another epoch start, after the commitment | Fixed |
| The start of an upgrade that was rehearsed with the real keys conflicts with the real one | Open: `rehearsal-1` in the README |
| A proof file of an old format bypassed the client's check for the start of a drill | Fixed, with a test |
| A multicast envelope had lost its size limit. One frame of 64 MiB made each recipient allocate 384 MB, and as a stale forward it cost its sender nothing | Fixed, with a test |
| An empty settler kept its pending probe across a recovery, so the dropped branch's position could settle the next debit early. Release 0.6.0 has this too | Fixed, with a test |
| With several archivers per copy, a copy counted as current while one of them was down, so the pruning by one copy started only by chance | Fixed. `one_copy_suffices_while_one_archiver_of_the_other_is_down` failed first |
| The rule for a deleted counter left its waiting payments without a proof of any result. No live counter is deleted yet | Fixed in [the rule](../../docs/internals/actions.md#delegated-actions) |

## Smaller weaknesses, left as they are

| Where | Weakness |
|---|---|
| `History::read_copies` | If one copy is unreachable and the other is being refilled, an indexer takes a pruned block for lost, and fills the gap later. Waiting instead would stop it during the loss of a site |
| `recover`, `select_copy` | Of two copies on one machine it reads only the more complete one, even if the other has later blocks |
| `SignerKnowledge::proposed_at_ms` | It is the proposer's wall clock, and is compared with chain time. If that clock is behind by more than the outage, a process or gateway with a block that the signers lacked refuses a real recovery until it is emptied or restarted |
| `shared/settlements.rs` | A debit gets its restart epoch when it is queued, a moment after it was proved |
| `replace_store` | A kill between the retirement and the last sync still loses the clock record |
| `StartReason::Migration` | It is still valid between two epochs of version 5, and no drill check applies to it. Only tests make such a start |

## What held

| Part | Why |
|---|---|
| Weights | Each check draws them from the thread's generator, which the system seeds; nothing replaces it, even in the simulation. 2^64 consecutive integers times a power of two are distinct modulo the prime order |
| Merged keys, small orders | Terms merge only on equal bytes, modulo the order, and the sum is multiplied by 8. The padding terms have the digit 0, whose bucket is never summed |
| Hints and the key cache | Every lane of every root passes the curve equation, also the padding lanes. A failed lane takes a square root |
| Limbs; AVX2 and AVX-512 | Decompression and hints use only `Element`, whose operations the interval test covers. The two instruction sets differ only in their limbs and lane count |
| Jobs across shards | A failed job gives no verdict. Each batch is checked alone, and the library decides a rejection |
| The search for forgeries | It only orders the library's checks |
| The Jacobi symbol | The denominator, both sign rules and the cases of a zero limb and a multiple of the modulus are right |
| The last old block | An honest approver has the finalize vote of each final block, and refuses a lower view |
| Locks and abandoned approvals | A commitment needs the local pending approval and the lock, under the directory's `flock`. Release 0.6.0's `verifier` and `recover resume` refused a locked directory, and left its files unchanged |
| Interruptions | `rubicon upgrade` was killed before each of its 468 syncs, renames, links, removals and directory creations on the 0.6.0 fixture, and run again. Each time it reached the same start, files and retired logs, apart from leftover temporary files, length markers and a fourth approval. The last 18 reruns found nothing to upgrade. That run preceded the fixes above, simulated no power loss, and did not start the chains |
| Proofs across the boundary | A version 5 header starts with a tag that no old epoch has. The conversion header keeps the position and the bound on bounces. Old starts cannot carry an unsigned field |
| Accounts | The encoding is canonical, and the conversion names every old field |
| The gateway | Shared streams and batched reads verify the same proofs as single calls, against a state that is read after each caller began |
| A stop during a disk stall | It equals a crash |
| Batches that 0.6.0 paid without references | The journal selects the old reading, and the history refuses a copy |

## Changed tests

| Change | Verdict |
|---|---|
| Four expected failures pinned to seeds now pass by chance: `seeds-1`, `seeds-2`, `checks-3`, and the floods of `known-22` | **Weaker.** Those bugs have README rows, but no failing test |
| The tests of the live migration are gone | The notarized last block, a late validator and interruptions have new tests. **Not covered:** an approver of 0.3.0 that lost its votes (`has_lost_v1_votes`), and one whose log missed a recovery |
| `retired_keys.rs` forges a migration instead of a recovery | As strict: the drill check would otherwise refuse it before the checkpoint does |
| `keys.rs` and `reconfiguration.rs` lower `max_account_work` | As strict: the same payments per block, since only a slot's work counts |
| The consensus machine's timeouts | They assert the new values exactly. The simulation's limits are unchanged |
| The simulated client waits 4 s for a settlement proof, not 0.5 s | It is the SDK's timeout. No scenario's limit changed |
| Expected failures of old versions, and catch-up from peers of 0.5.0 | Their mechanisms are gone. The same scenarios of version 5 stay |

## A third reader

Another model that wrote none of them read these, and found no fault: site collectors and their recovery rule, the anchored timeouts, the failover after a stall, the disk allowance, both changes of the clock,
the committee draws, the two fixes above by the second reader, the settler's change of epoch, the repeated `apply`, and the listener's waker. One weakness: a validator that claims a site of its own is drawn into more committees.

## Not read by the second reader

- The consensus changes (site collectors, anchored timeouts) and the early `master_ref`, which their authors read for each other. The later changes of failover and of the disk allowance were only skimmed.
- In `rubicon-legacy`: traces, the planner, and the decoders of payments and batches. The indexer's readers of old blocks.
- The Python and TypeScript SDKs, the benchmark, the placement of sites, hedged fetches, the listener's budgets and trusted proxies, and the Python checker.
- The SIMD wrappers apart from their changes. Neither the fuzzer nor the kernel's tests were run again.
