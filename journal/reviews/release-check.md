# The independent check of protocol version 3

**Subject:** The independent check of protocol version 3 and of changes of members

**Problem.** This release adds witnesses, protocol version 3, P10 and live changes of members. The [independent check](independent-check.md)
had no rule for P10, never changed the fee, and knew only epochs that begin with a stop. A model that wrote none of the product extended
it from the documents and the binary. It read the source only to diagnose findings, to map cases to tests, and to extend the fuzz targets.

## Not fixed

No run gave a wrong or changed answer, lost a final block, or forked. These remain:

- A payment that release 0.3.0 skipped reads `pruned` ([residual risks](../../docs/concepts/residual-risks.md)). The check exempts it.
- A host that waits for its admission has no admin port, so `/health` fails. That is documented.
- A copy of a payment on a second connection can supersede its predecessors, and `many_ranges.toml` opens no range ([measurements](../measurements/release-measurements.md#unexpected-results)).

## What the check gained

| Addition | Why |
|---|---|
| Revisions of the fee and of `max_open_ranges`, replayed by the documented rule | A stale fee after an upgrade, a recovery or a live epoch change would alter balances on every replica alike |
| 7,700 hostile connections from the clients' own address; the rules `cadence` and `memory` | P10 |
| Replacements, redraws, and added or removed validators; the rules `epoch_order` and `members` | Live epoch changes |
| `pause_at_epoch` | A change activates seconds after its approval, so a timed fault misses the boundary. Each host now freezes as its first process enters the epoch, and loses power later |

A replaced member's successor runs on the same machine, with new keys, ports and directories. The check does not cover hostile peers with valid keys, retired keys that sign, a recovery that drops final blocks, or a raise of the
protocol version on a running chain. The simulation, `peer_floods` and the process tests cover those.

## Runs

Every run from 9601 on had 8 shards, 7 validators at its start and two gateways, and all but 9623 a lost quorum and a recovery. Payments are the
recorded ones, beside 500 or 600 per second in the background. Gaps are outside fault rounds.

On 11 virtual machines with real power loss: validators of 1 core, collator and gateway hosts of 2, and a recorder of 3 to 5. Committees had 4 members.
A step took up to 9 s, so the last round came up to 23 s late. A round's end is marked 0.6 to 1.3 s after its last step, and 1 s was subtracted.
The machines of the first row are not known.

| Commit | Seed | Epochs | Payments | Longest block, settlement gap | Result |
|---|---|---|---|---|---|
| 0.4.0, then one before 9610ada | 9521 | | | | Clean. Its commit and figures were not recorded |
| 0.4.0, then 94296d5 | 9622 | 7 | 29,643 | 1,400, 1,767 ms | Clean; finding 11. Three of seven validators had entered an epoch when all lost power |
| 0.3.0, then 7272396 | 9631 | 5 | 30,747 | 2,011, 2,572 ms | Clean. Under floods, every checked tick had every block, and no process exceeded 428 MiB |
| 0.4.0, then 7272396 | 9632 | 7 | 27,958 | 2,823, 3,033 ms | Clean |
| 0.3.0, then 5e0e03b, the last fix | 9641 | 7 | 24,219 | 2,083, 2,841 ms | Clean. Half of the collators missed four epochs |
| 0.4.0, then 5e0e03b | 9642 | 5 | 21,730 | 613, 1,755 ms | Clean, under floods. A quorum restarted at a round trip of 440 ms |

On one shared 32-core machine, at load averages of up to 116. Kills keep the page cache, so these do not test `fdatasync`.

| Commit | Seed | Options | Epochs | Faults | Payments | Longest block, settlement gap | Result |
|---|---|---|---|---|---|---|---|
| ada5827 | 9601 | | 2 | 48 | 15,685 | 1,207, 1,460 ms | **Finding 6** |
| ada5827 | 9602 | Floods, revisions | 2 | 39 | 18,588 | 614, 1,184 ms | Clean; mistake 1 |
| ada5827 | 9603 | The same, a burst, committees of 7 | 2 | 69 | 23,776 | 628, 1,174 ms | Clean |
| 0.3.0, then ada5827 | 9621 | Its schedule | 4 | 5 rounds | 29,159 | 1,188, 1,718 ms | Clean. Backups of 0.3.0, which forked the chain in 9513, no longer do |
| 87cfe2d | 9604 | Floods, revisions | 2 | 66 | 16,315 | 811, 1,181 ms | Clean |
| 87cfe2d | 9605 | Member changes | 2 | 12 | 33,283 | 840, 1,214 ms | **Finding 9**, which ended its faults before the recovery |
| 0.4.0, then 87cfe2d | 9622 | Its schedule | 7 | 7 rounds | 31,263 | 918, 1,749 ms | Mistakes 3 and 4 |
| 87cfe2d | 9606, 9607 | Member changes | 4 | | | | **Finding 10**; stopped there |
| 4a8004e | 9606 | Member changes | 9 | 73 | 24,524 | 1,177, 1,718 ms | Clean |
| 4a8004e | 9607 | The same, committees of 7 | 9 | 90 | 24,798 | 727, 1,213 ms | Clean |
| 94296d5 | 9605 | Member changes | 9 | 99 | 27,315 | 616, 995 ms | Clean |
| 94296d5 | 9608 | The same, floods, bursts | 12 | 130 | 35,159 | 642, 1,202 ms | Clean |
| 0.4.0, then 94296d5 | 9622 | Its schedule | 7 | 7 rounds | 32,010 | 720, 1,757 ms | Clean |
| 94296d5 | 9623 | Its schedule | 8 | 1 round | 28,999 | 606, 1,253 ms | Clean; finding 11 |
| aabbd9c | 9609 | Member changes, committees of 5 | 11 | 106 | 39,150 | 712, 1,265 ms | Clean |
| aabbd9c | 9610 | Member changes, floods, committees of 7 | 12 | 158 | 38,249 | 716, 1,289 ms | Clean |
| 0.4.0, then aabbd9c | 9632 | Its schedule | 7 | 4 rounds | 33,558 | 963, 1,335 ms | Clean |
| 0.3.0, then aabbd9c | 9631 | Its schedule | 4 | 5 rounds | 34,684 | 1,548, 1,688 ms | **Finding 12**; mistake 5 |
| 0.3.0, then 7272396 | 9631 | Its schedule | 5 | 5 rounds | 34,762 | 643, 1,188 ms | Clean |
| 0.3.0, then efb1e97 | 9641 | Its schedule | 7 | 4 rounds | 34,233 | 1,721, 1,867 ms | Clean |
| 0.4.0, then efb1e97 | 9642 | Its schedule | 5 | 4 rounds | 29,610 | 1,326, 1,418 ms | Clean |
| efb1e97 | 9643 | Member changes, floods, bursts | 10 | 93 | 33,115 | 669, 1,206 ms | Clean |
| efb1e97 | 9644 | Member changes, committees of 7 | 11 | 82 | 33,303 | 835, 1,429 ms | Clean |

Four rehearsals of those, with seeds 9651 to 9653 on e3fd27d and cc79c04, were clean too, at load averages of up to 290.

## The release candidate

A second model that wrote none of the product made the runs from 9641 on, and these checks.

| Check | Commit | Result |
|---|---|---|
| Simulation seeds 60000-61999, which were new | efb1e97 | 1,999 pass. Seed 61555 is **finding 13** |
| Seeds 40000-41999, most of which had run on earlier commits | efb1e97 | All pass |
| Every single-machine workload, and the comparison with three releases | efb1e97 | Clean audits; see [Release measurements](../measurements/release-measurements.md) |
| The explorer's 13 tests, in Chromium 156 | e3fd27d | All pass |
| The manual's examples for keys, statements, revisions, a change of members, checkpoints, exports, a deployment and its recovery | e3fd27d | One failed: a statement's period was still open. Corrected |
| `cargo install --locked --git` from a local URL, with an empty target directory | efb1e97 | Every code block of the quick start succeeds. `smoke.toml` has a clean audit, and a p99 of about 1,220 ms |
| The archive of `scripts/release.sh`, of 20 MB, with its own manual, client and workloads | efb1e97 and 442f10c | The same |

Reading the last changes to epochs and to the window gave six findings:

| Finding | Fix |
|---|---|
| A probe that timed out gave no sample, so after a restart validators never measured a round trip above 400 ms | 3ab81b9 |
| A dialer without any key could raise the alert `DuplicateKey`, have its unsolicited responses read at full speed, and cause error logs | f75fb5e |
| For 16 blocks after an outage, an idle shard kept its decayed window, and two restarting shards of 64 got a 64th of the grant each | 2e125b1 |

## Findings

The first five come from the work around seed 9521. Its records were lost, so they are described from their commits.

| # | Finding | Fix |
|---|---|---|
| 1 | An indexer on a migrated chain never became ready: requests to an archiver were limited to 64 KiB, so it could not hand over its 0.3.0 history | cdb243d |
| 2 | An indexer learns of a checkpoint that failed on a full disk up to 30 s later, and exited if space had returned by then | e83a10f |
| 3 | A flood of unfinished bodies overflowed the accept queue, because each eviction compared 256 connections under one lock | 24dcee1 |
| 4 | One payment of 255 transfers throttled a recipient for up to 153 s, although the allowed rate had risen | 112edfa |
| 5 | A decoded master entry of the archive could have a header count that differed from its headers ([fuzzing](../decisions/testing/fuzzing.md)) | 9610ada |
| 6 | An indexer that lost its tree's `current` file became ready, and exited at its next checkpoint with `File exists`. The damage test never took a checkpoint afterwards | 949fcf2 |
| 7 | A trace whose header has huge counts aborted its reader, with an allocation of 412 GB. Retired keys can sign such a header | a44d307 |
| 8 | The same kind: a leading count above the external count panicked. The first fix had covered one field | 94296d5 |
| 9 | A replaced validator that restarted at the epoch's start stopped getting blocks, and never learned that it had left | da0f8dc |
| 10 | `rubicon recover resume` failed in a directory that still held a retired validator's key. Its author had fixed that meanwhile | 4453086 |
| 11 | A read of a record that was appended after the store had failed or closed was logged and counted as damage | 4051d6e |
| 12 | **No validator could join a chain that began under 0.3.0.** With an empty log it starts in epoch 0, tried to take part in the migration, and panicked at every start. The change stayed pending, and the chain ran on | 7272396 |
| 13 | **The master chain could stall for good within the fault model.** Three of four validators crashed before they logged a notarized block, and its leader was wiped. One of them had learned of the next view, so it refused to nullify the lost block's. The simulation found it | 5e0e03b |

## The checker's mistakes

1. `cadence` rounded each period's ticks down, and reported 109%. It now counts whole ticks on both sides.
2. A rehearsal's power loss left the watcher of `pause_at_epoch` running, which froze two restarted validators. A local redraw passed no seed shares
   to `propose`, as the manual then suggested. Those first attempts of 9622 and 9605 were abandoned.
3. Schedule 9622 revised the fee after the recorder's keys had ceased to be a quorum. That revision now comes earlier; the faults are unchanged.
4. It took a joining host's report of an unreachable API for a `server_log` violation. Such lines are now expected.
5. **A replaced rule.** A result was due within 60 s, including injected outages. In 9631 a payment to the hot account waited through 34 s without a quorum,
   documented refusals before and after, and another power loss. It was executed once. The limit is now 75 blocks, which is 45 s of a running chain, or 120 s.
   A second model agreed, and noted that this is looser while blocks are slow, which `cadence` covers outside faults. The longest wait in three records was 56 blocks.

It detects all 62 alterations of a clean record.

## Each disaster and its test

| Case | Test |
|---|---|
| A restored or wiped quorum; two processes with one key | `rubicon`: `restores.rs`. `rubicon-consensus`: `witnesses.rs`, `forks.rs`. `rubicon-store`: `completeness.rs` |
| The double vote of a rolled-back validator | `rubicon-consensus`: `recovery.rs`, and the `stateright` model. Its two large tests, which CI skips, passed in 554 s |
| The runbook; a shard without replicas | `rubicon`: `recovery/` |
| Lost history, a flood of exports, archivers split by shard | `rubicon`: `archive.rs`, `operations.rs`. The S3 variant, which CI skips, passed against MinIO |
| A damaged, new, paused or idle indexer; retention; a changed `superseded` | `rubicon-indexer`: `damage.rs`, `rebuild.rs`, `faults.rs`, `evidence.rs` |
| Clock steps; a long stop | `clocks.rs` in `rubicon` and `rubicon-simulation` |
| Unfinished requests, idle connections, reserved capacity, resends to a stalled shard, 65,536 payments per request | `rubicon-listener`: `port.rs`. `rubicon-gateway`: `resends.rs`, `main.rs` |
| Free block space; cheap accounts | `rubicon-simulation`: `admission.rs`. `rubicon-ledger`: `payments.rs` |
| A failed `fdatasync` | `rubicon-store`: `completeness.rs` |
| SIGTERM, SIGHUP, a full disk, alerts | `rubicon`: `operations.rs`, `tls.rs`, `alerts.rs`. `promtool test rules`, which CI skips, passed |

The `floods` example ran ten floods for 10 s each on ada5827. All 310 ordinary payments of each settled, with a p99 of 1,214 to 1,284 ms, and no
process exceeded 585 MiB. That is a measured peak; no memory cap was set.
