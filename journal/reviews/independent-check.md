# Independent check

**Subject:** A checker written from the documents alone

**Problem.** The audit and the simulator were written beside the product and use its types, so they can share its mistakes.
`checks/` was written from the documents by someone who had written none of the product. One rule came from the source, because
no document had it: an address's shard. [checks/README.md](../../checks/README.md) maps each rule to a violation.

## Promises

| Source | Promise | Checked from outside |
|---|---|---|
| P1 | Order per account; nothing skipped or run twice | Yes |
| P2 | No shard sees an abandoned block; final blocks are durable | Yes |
| P3 | Byte-identical blocks; a restart rebuilds the groups | Five of each header's hashes are recomputed, the state root included; a second export is equal; no process exits |
| P4 | Missing data is never filled in; blocks resume within 5 s | Yes, from the end of a round's last fault. Logs are not checked |
| P5 | Expired payments never run; no reordering | Yes, also under overload. The order on a gRPC stream, outside faults and bursts |
| P6 | Validators re-execute and store before they sign | Only that every payment in a block is signed |
| P7 | Conservation; final answers never change | Yes. `debited` after `settled` would be accepted |
| api.md | A resend returns the original result and never pays twice; `failed` stays failed; `expired` and `superseded` are true; a refusal is not final; `settled` follows the last credit; `pruned` only if no indexer knows; status codes; reads reflect returned results; proofs verify offline | Yes |
| protocol.md | Outcomes, fees, closing, bounces, forwarding, open ranges | Yes |
| overload.md | Refusals are typed and have a retry hint; blocks go on; a throttle lifts by itself | Yes, but not the latency of others |
| indexer.md | Statements, subscriptions and traces are complete; a gap never causes a wrong answer | Yes |
| architecture.md, storage.md | An old, empty or damaged disk catches up | Yes: ready within 49 s of a round, and no conflicting master votes |
| deployment.md, operations.md | Failover timers, disk budgets, metrics, alerts, request limits, TLS | No |

## Runs

One busy 32-core machine, 8 shards, 7 validators, 500 background payments per second. Kills keep the page cache, so none of these tests `fdatasync`.

| Seed | Traffic | Faults | Recorded payments | Result |
|---|---|---|---|---|
| 9101 | 110 s | 38 | 7,650 | Finding 1. No backlog formed, so the limits were lowered |
| 9102 | 120 s | 52 | 7,976 | Finding 1 |
| 9103, 9104 | 170 s | 94, 96 | 9,527, 10,395 | Clean, after fix 1 |
| 9201 | 62 s | 3 rounds: all processes killed; disks of 2 validators and 4 collators lost; all collators wiped | 4,258 | Clean |
| 9105, 9106 | 150 s | 59, 51, now also the indexer's disk | 9,735, 9,657 | Finding 2 |
| 9105, 9106 | 150 s | 65, 51 | 9,444, 9,806 | Clean, after fix 2 |

No run had a wrong or changed final answer, a lost, repeated or reordered message, or a wrong balance. Without an active fault, the
longest gap between blocks was 807 ms, and between settled payments 3,051 ms. The checker detects all 21 alterations of a clean record.

## Findings of the runs

1. **A resend after 90 s got `pruned`** although the indexer had the result: 4,141 of 7,650 payments in the first run. Only status
   reads asked the indexer. Single and streamed submissions now do too.
2. **An indexer that was behind stopped forever.** A block can outlive the slices that it read, which are in other shards' logs. Export
   called that `unavailable`, and the indexer retried without logging. It is now `pruned` if no reachable replica has a slice while new
   slices do arrive; without that condition an outage could cause a permanent gap.
3. The documents did not say that a JSON `reference` is text. The checker's first version took it for hexadecimal, and every payment was refused.

## Review of `rubicon-replica`

Each of the first five failed as a test in `scenarios/providers.rs` without its fix.

| Bug | Fix |
|---|---|
| Three connected but silent providers took all hedging slots for 5 s per block, and their suspicion lasted only 3 s | A request timeout makes a peer a suspect for 60 s |
| A peer that kept requesting a chunk pinned an outdated snapshot on every provider, so a wiped replica never caught up | A snapshot is served for at most 10 s per chunk |
| A provider could serve one valid, outdated snapshot after another | The next download starts at the next provider |
| A standby could fill the verifiers' batch cache | Only the owner's batches are accepted |
| Pruning relied on a snapshot that recovery had found damaged | Recovery deletes it |
| One peer could hold 256 reads of 24 MiB in memory (no test) | 8 batch reads per peer; requests have at most 64 KiB |

**A wrong judgement.** The review considered a finality record that is pruned before its block, and dismissed it as unrealistic. The
simulator then found that data loss ([simulation.md](../decisions/testing/simulation.md)).

## Left as it is

- A peer can hold 256 slice responses of 8 MiB. A lower limit would queue current slices behind a backlog's. Fixed later ([replica-design.md](../decisions/replication/replica-design.md)).
- A Byzantine owner's batches delay a verifier's signature checks for all of its shards, which can pause their admission. Read, not measured.
- A replica that cannot sync one shard does not prune its log. Fixed later, as above.
- An indexer with a damaged database may exit until an operator deletes it. The injector does that.
- After an indexer has lost its disk, the check requires only the history after its last gap.

## On separate machines, with real power loss

Commit abc2530, on 11 machines: 7 validators, 8 collators on two, a gateway with the indexer, and the recorder. Six rounds of
overlapping faults in 160 s: power loss of every server, twice in a row during recovery too; wiped and rolled-back validators;
a partition without a quorum; all collators losing their disks.

The first run had no safety violation, but 14 settlement gaps of up to 13 s while blocks came every 610 ms. The recorder was
at fault: 80-87 of its requests were waiting out a 25 s timeout on connections to a gateway that had lost power, so it sent
almost nothing. The SDK's background load, which has keepalives, settled at its full rate meanwhile. The recorder now uses TCP
keepalive; limits, faults and seed are unchanged. A second model reviewed the record and agreed on all 14, noting that the dead
sockets are inferred from timing. `docs/reference/api.md` now tells HTTP clients the same.

The second run had no violation: 8,601 payments, 20,790 balance reads, 468 proofs, and outside faults a longest block gap of
610 ms and a longest settlement gap of 1,256 ms.

## Speculative execution and overload, on separate machines

Replicas now execute costly messages before their tick. A stale result could leave every balance right and only an account's
digest wrong, on all validators alike, and the checker would have passed it. So it now recomputes each block's state root, digests
included, and four more hashes. They matched on the first try, from `docs/internals/protocol.md` alone. It also checks refusals, resumed
subscriptions and that throttles lift, and detects all 29 alterations. New traffic: a debit that races with the credit that funds it,
forwarding into a backlog while the rule changes, and 20 s bursts of 20,000 payments per second over 600.

The same 11 machines, with 2 cores per server. Every round was confirmed from the admin ports, polled each second, and from block times.
Packet loss always overlapped another fault, and was not measured by itself.

| Commit | Seed | Execution rounds | Traffic | Fault rounds | Recorded payments | Blocks | Messages | Longest block, settlement gap | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 0ee88fd | 9311 | 200 | 300 s | 7 | 20,868 | 5,394 | 741,460 | 2,520, 2,546 ms | 0 |
| 0ee88fd | 9312 | 0 | 300 s | 7 | 16,704 | 4,147 | 642,457 | 641, 1,908 ms | 0 |
| 0ee88fd | 9313 | 400 | 160 s | 4 | 10,738 | 2,858 | 687,033 | 3,129, 1,296 ms | 0 |
| 7b01958 | 9321 | 400 | 160 s | 4 | 10,568 | 2,682 | 598,219 | **6,290**, 1,428 ms | **1** |
| 7b01958 | 9322 | 25 | 300 s | 7 | 21,566 | 4,991 | 738,601 | 1,808, 2,440 ms | 0 |
| 7b01958 | 9323 | 0 | 300 s | 7 | 19,790 | 4,598 | 728,486 | 1,323, 2,242 ms | 0 |

Gaps are outside fault rounds. Seeds 9313 and 9321 had the default `max_external_work`, so that their bursts met the CPU limit instead.

- **9311:** power loss of a collator host, and again while it recovered; of all servers during a one-way partition and a burst, then of
  all validators 2 s into recovery; 8% packet loss with slow disks and a pause; a partition without a quorum, with a wiped collator host;
  a destroyed validator beside a rolled-back one; the gateway's power loss in a burst; power loss of all servers 3 s after the
  replacement validator started.
- **9312:** all validators paused; power loss of all collators on slow disks, then of all validators, in a burst; a silent power loss of
  all servers, after which two validators and a collator host had old or empty disks; 20% packet loss with power losses; partitions
  that moved between the collator hosts; an isolated gateway; collators cut off for 20 s.
- **9313:** alternating one-way partitions; power losses, a wipe and a pause in the burst; collators losing power while the master
  chain had no quorum.
- **9321 to 9323:** the same kinds in other orders and on other machines, and 1 s of added delay in a burst. In 9322 all servers lost power
  just as a replacement validator started, and again 2 s into recovery.

**The violation: ownership flaps under CPU overload (`block_resume`, seed 9321).** The burst overlapped added delay, two power losses and
a paused collator host. After that host resumed, shard 3 had no block for 6,290 ms, while the other shards went on and certificates
took up to 1.5 s. Its owner changed three times:

| After the last fault | Term | What happened |
|---|---|---|
| 1.0 s | 6 | The owner built its own height 113 and 114, and lost the race to term 5's height 113 |
| 3.8 s | 7 | No certificate within 1.8 s |
| 5.6 s | 8 | Height 114 was certified 0.7 s later |

Term 7 lasted 1.83 s, although repeated failures should have given it 3 s. The reason for a change is not logged, so this is inferred
from `ownership.rs`: a shard that finalizes nothing for 1.8 s always has a stale `master_ref`, and a standby's claim is due after 1.35 s
at every back-off level. It was not fixed in 7b01958, and the run was not repeated. Nothing was lost or answered wrongly.

Two other results looked wrong, and break no promise:

1. **Up to 3,600 good background payments per run were `superseded`,** although each sender's go in order on one stream. The bench also
   resends 2% of one class on another connection, and after a failure such a copy can overtake the stream's replay. On one machine, with
   paused and killed collators, 300 were superseded with those copies and none without. With the copies but no fault, none were.
   On 7b01958 it was at most 59 per run.
2. **After a stall in a burst, blocks carry expired payments:** 72,235 of the 343,204 externals of seed 9311. The burst's payments
   live for 6 s, and admission may queue a burst for 7 s. None was executed.

**Mistake.** Seed 9311's rollback restored the validator's `genesis.json` without syncing it, so the next power loss emptied that
file. That validator stayed down for the last 40 s, and the other six carried on.

**A changed oracle.** 7b01958 stamps the bench's answers with the wall clock instead of its start time plus a monotonic offset. The stamp is
taken at the same point, with the same rounding and skew allowance, and the audit's comparisons are unchanged, so it is as strict.

## After the claim fix: `block_resume` still fails under CPU overload

Commit 6536bcc, on 11 machines of 2 cores. Each seed ran once, with 400 execution rounds, 160 s of traffic, 4 fault rounds and a
CPU-limited burst. Gaps are outside fault rounds; the limit for blocks is 5,000 ms.

| Seed | Recorded payments | Blocks | Messages | Longest block, settlement gap | Violations |
|---|---|---|---|---|---|
| 9321 | 10,330 | 2,661 | 591,386 | 4,293, 1,781 ms | 0 |
| 9331 | 10,756 | 2,773 | 521,895 | **5,622**, 1,269 ms | **1** |

- **9321** had the earlier run's inputs. Its faults were reconstructed from that run's logs and admin-port polls, to about 1 s: a partition
  with a collator host's power loss; in the burst, 1 s of added delay, two power losses, a wiped validator and a paused collator host;
  power loss of all servers without a quorum; paused validators and a wiped collator host. The partitions' sides were guessed, and the
  first differs: collators lost the master chain, which they had not before. In its longest gap, shard 0 still changed owner twice.
- **9331:** 10% packet loss with power loss of all collators and a wiped validator; in the burst, a delayed collator host, power loss of
  all servers and a pause of the other collator host; a one-way partition with power loss of all servers, a wiped collator host, and
  power loss of all validators 2 s into recovery; a paused collator host with the gateway's power loss and a wiped validator.

**The violation is the product's.** Shard 3 had no block for 5,622 ms, starting 6.9 s after the last fault and 0.8 s after the burst,
while its backlog drained. The owners' logs agree with the certificates' times, and the master chain advanced 29 heights meanwhile.
Shards 1, 5 and 7 had gaps of 4.4 to 4.9 s at about the same time.

| After height 111 | Term | What happened |
|---|---|---|
| 1.5 s | 7 | Term 6 ended with heights 112 and 113 not final. The new owner's height 112 got no certificate |
| 3.5 s | 8 | The first attempt got no certificate; the second was certified at 5.6 s, with 5,018 internal messages |

The two intervals, 1.52 and 1.94 s, match the progress timeouts of back-off levels 0 and 1 (1.35 and 1.95 s). So timeouts, not claims,
probably moved a shard whose owners were alive but slow. This is inferred, because the reason for a change is not logged. It is not
fixed in 6536bcc. Neither run had a safety violation.

## Reproducible runs, and the gaps that were closed

The scripts of the runs above were not kept, so no seed could be repeated exactly. Schedules are now data in `checks/schedules/`.
Those of 9321 and 9331 give the same chain ids and background workloads as before. Their faults come from the old runs' start times,
admin-port polls and logs, to about 0.5 s. Inferred: the sides of 9321's second partition, the direction of 9331's one-way partition,
and that its packet loss applied to every server. Their traffic is unchanged, because the new shapes need `extended_traffic`.

| Not checked before | Now |
|---|---|
| Answers on a `Submit` stream, except by the bench's audit | An own gRPC client, typed by reflection: ordered, strict and mixed streams with copies, forgeries and malformed bytes |
| `GetStatus` with `from_indexer`, on which a replacement payment relies | Checked like any other result |
| On several machines: that processes catch up, do not crash and do not vote twice | `/ready` and the conflict counter are polled each second, and the logs are scanned |
| A hot account that moves, spends and closes; forwarding into closed accounts; payouts in the background load; totals over 64 bits | New shapes |

Still not checked: that an aborted attempt is logged (P4), what a validator does before it votes (P6), several gateways, committees
smaller than the whole set, clock skew, and a full disk.

The checker detected all 35 alterations that it then had, 6 of them new. The one for `conflicting_votes` came later, and was not run.
Three results of the first rehearsals were the checker's mistakes:

1. **Payments on an ordered stream were superseded.** Other simulated clients resent them over HTTP before the stream did. They now learn
   of them only afterwards.
2. **A subscription had entries inside a reported gap** (seed 9402). It had received them before the indexer lost its disk. Such entries may
   now be present, and must still be true, unique and in order. Runs without a gap are checked as before.
3. **A failed debit of 2^64 in total had the amount 2^64 - 1 in its trace.** The field has 64 bits, so the replay now saturates it too.

## After the capacity limit

On the same 11 machines, with 4 or 6 cores for the recorder. Each schedule ran once per commit, with real power loss. A round's marks are written
about 0.5 s after its last step, and that time was subtracted. Gaps are outside fault rounds.

| Commit | Seed | Execution rounds | Recorded payments | Stream results | Messages | Settled/s in the burst | Longest block, settlement gap | Violations |
|---|---|---|---|---|---|---|---|---|
| 006c0a8, before the fix | 9331 | 400 | | | 550,461 | 4,066 | 4,563, 2,307 ms | Timing only: 0 |
| abfe386 | 9331 | 400 | 10,730 | | 618,051 | 5,361 | 1,549, 1,209 ms | 0 |
| abfe386 | 9321 | 400 | 10,700 | | 630,326 | 5,875 | 1,215, 1,739 ms | 0 |
| abfe386 | 9341 | 500 | 24,529 | 12,815 | 740,608 | 6,206 in its first half | 2,055, 1,207 ms | 0 |
| 0ad7b8a | 9331 | 400 | 10,574 | | 594,371 | 4,634 | 1,590, 1,341 ms | 0 |
| 0ad7b8a | 9351 | 0 | 19,710 | 10,136 | 506,916 | 2,868, 382 | 1,834, 1,796 ms | 0 |
| 0ad7b8a | 9352 | 100 | 15,955 | 8,048 | 1,395,145 | 17,700, 20,364 | 1,109, 3,636 ms | 0 |
| 0ad7b8a | 9353 | 400 | 21,507 | 11,107 | 798,323 | 8,247, 9,512 | 935, 1,185 ms | 0 |

The first row is a control for the reconstruction and the hardware. It stayed under the limit, but had the old symptom: three shards with
gaps of 3.2 to 4.6 s as the burst ended. In abfe386's run of 9331 the marks delayed the steps, by 0.9 s in the burst and 2.4 s at the end.

Two rates are the burst's halves, faults included. No process panicked or exited by itself, and each was ready within 4.5 s of a round.
The only logged errors were the injected damage. Three results break no promise:

- **9351 settled little in its burst.** Its `max_external_work` is low, and blocks stopped for up to 8.9 s during its faults.
- **2,165 good background payments of 9352's burst failed,** against at most 275 in the other three runs. Those that were looked up were
  `superseded`. That fits refusals lost with a collator host, or overtaking copies; the cause was not established.
  That host had 400 ms of added delay, and 4,000 to 6,000 refusals were sent per second, so the count is about what was in flight. Four
  runs on one machine with killed collators, with and without overload and copies, had none.
- **9352's settlement gap of 3.6 s** is probably the recorder's. It made few requests then, with a median of under 1 s, while the background
  load settled at its usual rate.

## A statement omitted credits outside its gaps

Local seeds 9401 to 9408 had extended traffic. On 3db8f5a, seed 9405 damaged the indexer's disk four times. Afterwards one account's statement
and subscription lacked 55 credits at master height 229, although the last reported gap ended at 223; another lacked one. The indexer dropped
a credit if its source block fell into a gap later, and no page said so. It now lists that credit, unverified.

The same runs showed true entries inside gaps, which the API had ruled out. It now permits them, and the checker follows: they must be true,
unique and in order. With that change, the old record of 9405 still fails on the four incomplete answers. After the fix, the new
seeds 9407 and 9408 had gaps and no violation.

## Protocol version 2, disasters and the new replica

Someone who had written none of the product brought the check up to date from the documents, the `.proto` file and the binary.

| Promise | How it is now checked |
|---|---|
| P8 | `bounced_transfers` equals the replay's in every result and receipt. Leaves, failure fees, `bounces_root`, the bounce bound and `addresses_root` are recomputed. Lying servers are left to the simulation |
| P9 | A restored quorum must wait and report no fork, and a recovery must keep every answer. The halt at a real fork is not checked |
| P5, api.md | No accepted payment is overtaken on its stream. Faults and bursts are no longer exempt |
| indexer.md, archive.md | No gap is permitted any more, nor an exit of a damaged indexer. Running balances equal the replay's. Expired and superseded results are kept too |
| clocks.md | Clock steps are not counted as faults, so the limits on gaps apply during them |
| migration.md | One record spans release 0.3.0, the upgrade and a recovery. Each block is replayed under its own version |
| operations.md | A full disk, on separate machines |

Gaps are outside fault rounds. All runs had two gateways and one recovery, and all but 9504 had committees of 4.

| Commit | Seed | Machines | Faults | Recorded payments | Longest block, settlement gap | Result |
|---|---|---|---|---|---|---|
| a589809 | 9501 | 1 | 39 | 16,019 | 1,020, 1,572 ms | Finding 2; mistake 1 |
| a589809 | 9511 | 11 | 6 rounds | 28,077 | 1,365, 1,630 ms | Clean |
| 0.3.0, then a589809 | 9512 | 11 | 4 rounds | 19,948 | 1,525, 2,284 ms | No violation; finding 3 |
| 186c6ee, the new replica | 9502 | 1 | 44 | 14,545 | 1,166, 1,330 ms | Clean |
| 95ca3cd | 9503 | 1 | 75 | 23,370 | 649, 1,208 ms | Mistake 2 |
| 95ca3cd | 9504 | 1 | 57 | 16,450 | 775, 1,184 ms | Clean |
| 3c322ad | 9505 | 1 | 51 | 21,104 | 1,624, 1,775 ms | Clean |
| 5625daa, now with mints, burns, fee collection and key changes | 9506 | 1 | 67 | 18,981 | 1,836, 1,893 ms | Clean, after mistake 4 |
| 0.3.0, then 5006142 | 9513 | 1, with kills only | 4 rounds | 16,068 | | **A fork:** finding 5 |
| 0.3.0, then a578167 | 9514 | 11 | 6 rounds | 18,807 | 1,541, 2,208 ms | **2 violations:** finding 6 |
| 0.3.0, then 238800c | 9514 | 11 | 6 rounds | 19,000 | 1,759, 2,151 ms | A clean record, and **1 violation in the logs:** finding 7 |

**Findings.**

1. **A recovery took chain time from the wall clocks.** In the first `short` run all clocks were 30 minutes ahead during the recovery, and chain
   time stayed that far ahead. `docs/operations/clocks.md` had stated this only for reboots, but `recover apply` also discards the stored clock. A wiped
   quorum has none, so the product is unchanged: the runbook now says to correct the clocks first. **The test was changed** to follow that step,
   with a reviewer's agreement.
2. **An indexer exited if it started during an archive outage.** Fixed in ff44888.
3. **One payment that 0.3.0 had reported as `superseded` was later `pruned`.** It allowed gaps, and a version 1 leaf cannot prove that a number was
   skipped. That cause comes from reading the indexer; the record was not kept. The check had required only executed payments to keep their results.
   It now requires that of all, except for such skips.
4. **A fee pool's entry in a trace includes the collected fees in its `amount`.** No document said so; `docs/integration/money.md` and the replay now do.
5. **Backups from before the upgrade forked the chain.** Five of seven validators and all collators were restored from copies that only 0.3.0 had
   opened. They migrated again and finalized other blocks. `docs/operations/forks.md` listed that as undetectable. Both gateways halted within 4 s, and
   `recover approve` refused the plan, but nothing stopped the validators. The archiver halted over 80 s later, when the fork reached its height. After
   the indexer was wiped and the gateways restarted, clients followed the fork, and payments ran on both branches. **This is not fixed;** `docs/migration.md` now warns of it.
   Schedule 9514 takes its backups after the migration instead.
6. **A payment never got a final result.** 0.3.0 refused it, and skipped its number in one of its last blocks. After the upgrade it was `unknown`, and later
   `pruned`. It was never executed. The cause is that of finding 3, and is not fixed; the second run of 9514 only missed that timing.
7. **A collator panicked as it restarted in a new epoch:** `cannot start a thread for pool background: Resource temporarily unavailable`. It was running
   again 90 ms later. Probably the kernel refuses a new thread during `exec`; that is inferred from the log. Not fixed.

**The checker's mistakes.**

1. It joined a statement's first page with a second from an indexer that had just lost its disk, and took that page's height of 0. It now waits,
   and continues from the same cursor.
2. 470 results seemed to precede their certificates, by up to 25 ms. Wall clocks had been 3 s ahead, and chain clocks approach such a clock by 1 ms
   per second. The comparison now allows exactly that drift. The rule on `settled_master_height`, which needs no clock, is unchanged.
3. In a rehearsal of 9512, it expected `bounced` for payments that 0.3.0 had debited.
4. It stopped if a gateway was killed before it had loaded the gRPC types. It now retries.

It detects all 48 alterations. Resends of old settled payments, which need the indexer's evidence, ran at about 190 per second with the indexer on 2 cores.
