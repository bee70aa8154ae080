# Library review

**Subject:** The code against its libraries' documentation

Each use was read against the documentation and source of the version in `Cargo.lock`. This is a reading, not an audit:
only the rows that name a test were also run. [client-trust.md](../decisions/clients/client-trust.md) has the faults found in the SDK.

## Findings

| Finding | Action |
|---|---|
| `rubicon genesis --limits` accepted any values. Twice the default `max_block_work` allows a slice above the network's 64 MiB, which would stop its destination shard forever | Refused at genesis: `block_size.rs`, `limits_that_exceed_a_message_are_refused`. A genesis edited by hand is not checked |
| `merkle::hash_blocks` calls `blake3::platform`, "undocumented and unstable", under the requirement `1.8`. Only 64-byte inputs were compared with plain BLAKE3 | Version pinned. `batched_hashing_equals_plain_blake3` covers 64 to 1,024 bytes and every count up to 33 |
| Under ZIP-215, anyone can sign for a key of small order, the all-zero address included | Stated in `docs/reference/api.md` |

## commonware-consensus 2026.10.0

Against the module documentation of `simplex`, and `construct_notarize` and `construct_finalize` of the voter.

| Simplex needs | Here |
|---|---|
| A quorum of `n - (n - 1) / 3` | `compute_quorum`, `2n / 3 + 1`, is equal for every `n`. Certificates need strictly ascending signers |
| A vote only after the ancestry, verification and certification checks | The engine calls `Scheme::sign` only after them, and it has set its own "voted" flag by then, so returning `None` repeats nothing |
| One notarize per view | The guard. The vote is not logged, but it is sent only after a sync that covers the view's entry certificate, and a restart refuses every entered view |
| No nullify and finalize in one view | `excludes` in one order, `may_have_nullified_term` in the other. Both votes are synced before they are sent |
| After nullify(u), no finalize later in the term until a finalization at or above u | The engine's own gate does not see the pacemaker's nullify votes, so the guard is the only one. It has the same condition |
| The same terms on both sides | Both use `TERM_LENGTH`; the elector ignores its certificate input |
| Votes at most one view, or one term start, ahead | Optimistic views are 0, and a `Dynamic` elector never pipelines a handoff |
| `certify` is deterministic | It waits for the block and returns true |
| Blocking a peer | Certificates are delivered under the local index, so an invalid one "blocks" the validator itself. Harmless: the blocker does nothing, and the batcher keeps no list |

Two deliberate differences cost only liveness. The guard also withholds notarize votes in a nullified term, which the
library never does, and a full event queue drops a vote request.

One limit remains, as `docs/internals/consensus.md` says: a disk rolled back to exactly the peers' highest view looks current.
A nullify or finalize vote in that view, or a vote in the next, is then known only if a responding peer remembers it.

## Other libraries

| Library | Checked | Result |
|---|---|---|
| commonware SAKE | Version, timestamps, deadline | V1 binds both identities. With timestamps off, a `Syn` can be replayed, but the listener accepts nothing before the confirmation. The caller must set a deadline: 3 s. Chain id, lane and format version are in the transcript |
| aws-lc-rs AES-256-GCM | Keys, nonces, replay | Fresh keys per connection, one label per direction, crossed correctly. The nonce is an implicit 96-bit counter, so a replayed, dropped or reordered record fails its tag. No rekeying within a connection |
| commonware curve25519 | Single against batch | Both are cofactored, need `s < L` and accept non-canonical points. An empty batch is *false* there; `verify_signatures` never passes one. Weights come from `rand::rng()` |
| `rubicon-ed25519` (AVX2) | The same rules | Same equation, hash input, decoding and scalar check; random 128-bit weights. Scalars are reduced mod L, which the cofactor makes harmless. It and the library are each tested against `ed25519-zebra` on edge cases. See the next section. The library's NEON code was not run |
| blst 0.3.17 | Subgroups, infinity, batches | Keys pass `key_validate` and a proof of possession at start. Signatures are group-checked in both paths. An aggregate key at infinity is refused by blst. Weights have 128 bits and hash the whole batch |
| borsh 1.9.0 | Untrusted lengths | A vector reserves at most 4 KiB, or 1 MiB of bytes, before its data is read. Maps decode in any order, but `MasterState::hash` hashes the re-encoding |
| fjall 3.1.14 | Durability | Rows and tip are one checksummed journal batch, synced before the tip is published. A write or sync error poisons the database and is returned |
| tonic 0.14.11 | Message sizes | Sending is unlimited; clients accept 256 MiB. By calculation, a trace has at most about 115 MB with the default limits, and 200 MB with any that genesis accepts |
| hyper 1.13.1, h2 0.4.21 | Keep-alive, flood limits | The server does not limit pings, so the SDK's 2 s interval is safe. h2 closes a connection after over 20 resets of unaccepted streams, which cancelled reads can cause; the SDK retries. Its budget for small frames, 8 MiB here, exceeds a full stream window of single payments |

## The client-facing services

| Finding | Action |
|---|---|
| fjall recovers from a lost journal without an error | [indexer-storage.md](../decisions/history/indexer-storage.md#a-lost-journal) |
| `approximate_len` reads memtables and tables under two locks, so a flush between them is counted twice | The minimum of three reads |
| hyper times out HTTP/1 headers and pings HTTP/2 peers, but waits forever for an HTTP/1 body. A client that lost power there kept a connection and a request permit | TCP keepalive on API ports. No test |
| A collator answered `OUT_OF_RANGE` for a master block that it lacked while no validator was reachable. Five such answers start a permanent gap in the indexer | `UNAVAILABLE`, unless the master chain advanced during the fetch. No test |
| tonic reports an oversized message as `OUT_OF_RANGE`, which this API uses for "pruned" | Left: no response reaches the 256 MiB limit |

## The AVX2 arithmetic

A second reading re-derived the bounds, and found no fault. It is a model's reading, not an expert's audit.

| Claim | Derivation |
|---|---|
| A multiplier fits 32 bits | A factor's limb is below 3.01 x 2^26, and 19 x 3.01 = 57.2 < 64. Squaring scales an element's odd limb by 38: 38.4 x 2^25 |
| A sum of products fits 64 bits | Limb 0 is the largest: (1 + 4 x 19 + 5 x 19 / 2) x 3.01^2 x 2^52 = 2^62.14 |
| A reduced limb is below 1.01 times its radix | Only limbs 1 and 5 get a carry after their mask: at most 2^16.3 and 2^12, where 0.01 x 2^25 = 2^18.4 |
| A difference is not negative | Each limb of 2p exceeds 1.01 times its radix |
| Recoding drops no carry | A magnitude is below 2^252, and the digits cover at least 253 bits |
| Decoding follows ZIP-215 | y is read modulo p; v is never 0; x = 0 is accepted with either sign bit |

`all_verifiers_agree_on_unusual_points_and_scalars` gives the single, library batch and AVX2 verifiers the same 3,201
cases. Under `valgrind --tool=none`, which hides AVX-512, it and `tests/signatures.rs` also pass on the library's
portable code.

## Message limits and timeouts of the master chain

The first review compared shard data with the network's limits, but not master blocks. A congested shard's header has
up to 21 KB, so one tick of 64 has 1.3 MB. The first three rows were reproduced in simulation before their fixes.

| Finding | Fix | Rejected |
|---|---|---|
| An update of up to 8 blocks could exceed the 8 MiB of a control message, and was dropped. If the quorum needed the requester, it never fell far enough behind for a checkpoint, and the chain stopped for good | Updates end at 2 MiB | A checkpoint instead: it is larger than one block, and leaves a gap |
| Fetches timed out after a fixed 300 ms, and the late response was discarded. With a round trip of 440 ms, neither a validator nor a follower ever caught up | The retry still starts after 300 ms, but a response is used for 3 s | A timeout that doubles up to 3 s. Built first: it delays the retry after a stall, and a collator then lost its shard (`five_second_stall_with_a_status_flood_refuses_nothing`) |
| A proposal was held until the head reached its height, which only its view bounded. Every nullified term widens that gap, so a Byzantine leader could add 256 MiB per term for ever longer | The bound is the last finalized height plus the views since | |
| With Ed25519 certificates, 64 shards and over 215 members, 4 unfinalized blocks per shard can exceed a message | Refused at genesis | A smaller master block would change the inclusion duty |

## The bench, the audit and the command line

A second reading, and 35 small workloads that differ from `workloads/`, on a shared machine. The first seven rows were
reproduced with the installed 0.2.0.

| Finding | Fix | Test |
|---|---|---|
| A class with `bad_signatures` and `ttl_s <= 0` failed its audit with 1,408 false violations: a forged payment is answered `expired`, truly, and that counted as a changed answer | `Forged` is consistent with one of `Expired` and `Superseded`. An execution, or both answers, is still a violation | `forged_payment_may_expire_or_be_superseded_but_not_both` |
| A collator held one diff fault. Each collator is also a standby, so faults on neighbouring shards replaced each other silently | The hook takes a list | `overlapping_diff_faults_on_one_collator_both_withhold_their_slices` |
| A fault that outlasted the last answer had the resume time `null`, because the audit ended before the next block | A run with faults ends once every shard has a new block | `fault_that_outlasts_every_answer_has_a_resume_time` |
| A `master_leader` fault failed the run while every validator was down; `verifiers_per_validator` above `shards` was refused, although committees already leave processes without a shard | Validator 0 stands in, with a warning; the bound is gone | The same |
| `rollback_disk` failed if a `wipe_disk` was in force 10 s earlier | The copy is empty | `data_is_copied_restored_and_wiped_without_touching_the_key` |
| Each `fresh` sender derived 256 addresses and used one: 2 cores and 2.1 s of generator lag at 10,000/s on 8 shards | The shard uses all of its addresses in the batch. 0.39 cores and 19 ms, one run | `fresh_senders_are_distinct_and_sign_validly` |
| The quick start's `statement`, right after `pay`, was empty: the indexer was one block behind | The command waits up to 2 s for the account's final height | `integrator.rs` |
| By reading: `{ dist = "uniform", shard = 1 }` ignored `shard`, since serde's `deny_unknown_fields` skips unit variants | Refused | `errors_name_the_field_and_value` |
| By reading: one fault's end could restart a process that another had just killed, and simultaneous faults could choose the same validator | One lock around each choice, stop and start | None: it is a race |

The report's figures match their definitions, with two approximations. `settled_per_s` omits a refused payment that a
duplicate later settles. A diff fault counts as resumed when the withheld messages are read, even into an open range.

Wiping or rolling back every process, which is outside the fault model, loses final blocks. The audit reported 1,994 and
1,859 violations, so it detects a real loss end to end. `docs/reference/audit.md` now says what a record cannot show.

Not changed: after all collators are down for 6 s, 420 of 10,813 good payments were refused as `destination_congested`.
A shard whose only later payments are already expired has the resume time `null`, as the definition implies.

Payout, balance, host, limit, workload, configuration and key files were each read in 11 to 61 variants of encoding, layout and number
format. None was misread. A search for shared lines found only derive lists, test set-up and the audit's deliberate
second implementation of the payment rules. No dependency is unused, and no public item is without a caller,
though 11 are called only by tests.

## Second reading of the engine, the inbound cache and the master mempool

Read: `rubicon-collator`, `rubicon-payments`, `rubicon-node`, the log, pruning and snapshots of `rubicon-store`, `rubicon-master`
(without ownership, `bls.rs`, `vote.rs` and `readiness.rs`) and `rubicon-replica`. Each of the first four findings was reproduced before its fix.

| Finding | Fix |
|---|---|
| A shard could halt until its validators restarted. The mempool keeps a shard's 32 lowest (height, hash) certificates, and pruned only by height. An owner with 32 certified children of an abandoned block, with low hashes, kept out the block that extends the final one. Collecting them takes 32 ticks without an ownership change, as in a master outage | A certificate at the next height must have the final block as its parent. The transition is unchanged |
| A rayon thread that waits for a scope runs other jobs of its pool (`CountLatch::wait`). The diff's sort was a scope on a helper, so a large block could wait for a whole block of another shard, which `SlotPool` exists to prevent. With sleeps as tasks, a 20 ms build took over 80 ms in 33 of 40 trials; afterwards in none | The building thread derives the diff, and a helper updates the state. `Workers` is not `Send`, so a nested wait does not compile |
| Tracing a block whose inbound slices were pruned reported them as missing, which sets the alert's gauge and makes an owner log `aborted` | Only the inbound task reports missing slices |
| `fetch_hedged` spent a hedge delay on each unreachable provider. With 6 of 19 validators paused, a search for a pruned block took 1,719 ms in simulation | It asks three of them, together: 380 ms. The cost: for up to 2 s after a partition, a block that only a skipped peer has still reads as pruned |

The swap of the diff and the state update costs nothing that `build_benchmark -- plain_threads` can see. On a shared machine, in
two alternating pairs, 60,000 + 60,000 on 4 threads took 0.66 and 0.69 of one thread's time before, and 0.66 and 0.65 after. On 2 threads,
900 x 255 went from 0.91 and 1.00 to 0.67 and 0.70. An earlier pair on saturated cores was too noisy to use.

**A wrong guess.** The first `fetch_hedged` fix only limited the count, and its test assumed that paused peers stay marked
as unreachable. The mark expires after 2 s, and a request to an unmarked silent peer takes about 3 s, with or without the fix.
Giving up on a request once its peer is marked would shorten that, but would answer `pruned` whenever the only holder stalls for 0.7 s.

No way was found in which speculation, cache size or thread count changes a block. `any_cache_size_builds_the_blocks_of_the_whole_queue`
drives the real cache and planner with random limits, restarts and unfinalized blocks. It passed 1,000 seeds once, and keeps 24.

Left as it is:

- A build after a missed tick plans twice. A whole plain block costs under 1 µs per two messages, and this path has at least 25 hash
  rounds per message. Reusing the plan would need a second proof that the inputs are equal.
- Speculation covers a plan's first group. The default limits give one group; with lower `max_slot_work` or `max_group_slots`,
  a retry executes the later groups again.
- A slice response that its provider closes at 8 MiB makes that provider a suspect for 3 s. That also moves the requester away from one that sends a slice at a time.
- `build_benchmark` reads its own resident memory. The shared function is in `rubicon-deploy`, which depends on `rubicon-payments`.

## Second reading of protocol version 2: consensus, the shard and the store

| Crate | Read | Not read |
|---|---|---|
| `rubicon-master`, `rubicon-consensus`, `rubicon-replica` | Every source file but those at right | `validator/mod.rs` of consensus; unit tests |
| `rubicon-shard` | The machine, the owner, the window, and the mempool's `pool`, `funds`, `flush`, `candidate` and `queue/schedule` | `mempool/queue/mod.rs`, `mempool/senders/` |
| `rubicon-engine` | `builder/`, `state/`, `engine`, `execution`, `block`, `record`, `diff`, `hashing`, and the planner's `mod`, `groups` and `buffers` | The rest of the planner, `state/nodes`, `application`, `queue`, `trace`, `workers`, `v1`, most of `executor` |
| `rubicon-store` | The changes since 0.3.0 | `disk/memory.rs` |
| Others | The ledger's batch and slice codecs; `epoch.rs` and `header.rs` of `rubicon-types` | |

The reading is of commit 9b69c40, before minting and changes of the fee and limits. The libraries' sources were not read again.
The first three findings were reproduced by their tests before the fixes.

| Finding | Fix | Test |
|---|---|---|
| A Byzantine owner could stop its shard's credits forever. Statements had no effect while the last block was two ticks old, and the owner chooses its chain times, up to 2 s back. Its unread queue would also have kept every shard from dropping its slices | Lateness does not protect a block that has just become final with a `master_ref` that is 3.6 s old | `owner_with_old_chain_times_keeps_the_shard_only_if_it_reads_its_queue` |
| During a snapshot download, a replica logs new blocks because its peers may prune them. It decoded them with its old accounts, so any sender that was created later made it fetch the block from every peer and keep nothing. A download longer than the retention never caught up | It verifies the record, and logs the batches undecoded. They are verified when the block is applied, and replaced if false | `snapshot_catches_up_through_pruned_blocks_that_name_new_accounts`, `block_with_false_batches_is_replaced_in_the_log` |
| After losing a height to an earlier block, an owner starts a second draft in the same tick. Replicas ignore it, and so did the owner's own builder. No log then had its batches, and the attempt timed out | The sealed proposal gives the owner's builder and log all batches. Verifiers fetch those that they ignored | `draft_that_restarts_within_its_tick_is_built_without_a_fetch` |
| The state hash of epoch 0 does not cover the configuration. `StateProof` checked it, but a checkpoint from a provider was stored and used with any | Both call `has_epoch_config` | None for the checkpoint |

No way was found for a verifier to vote without execution, signatures and a synced log, for an unfinalized block to be read or
served, or for the division into pieces to change a block.

Left as it is, all by reading:

- A driver decodes every batch of the current owner on its async thread, even for a refused proposal. Only the network limits that work.
- A Byzantine provider can serve false batches during one download, which may then have to be repeated. The next one starts with another provider.
- An attempt that was never submitted is logged as `abandoned`. A Byzantine leader that has built its header can still finalize it with
  the tick votes. The owner then applies it like any other final block, so only the log line is wrong.
- `retire_files` moves one file at a time. After a crash, the remaining files may lack the epoch start that made them obsolete,
  until a peer supplies it again.
- A Byzantine owner can still keep its `master_ref` just under 3.6 s old, and give the queue only the minimum budget.
