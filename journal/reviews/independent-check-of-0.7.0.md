# Independent check of 0.7.0

**Subject:** Sites, delegated actions, saved states, the upgrade and the feed, checked from outside

**Problem.** Version 5 adds sites, rotating leaders, delegated actions, change files, an upgrade and the feed. Only their authors had tested them.
This check recorded what clients sent and received while processes failed, and compared that with the [promises](../../docs/concepts/promises.md), using [`checks/`](../../checks/README.md).
It ran on one machine of 32 cores with a load average of 50 to 170, on several commits before the release. It did not run on the released commit.

## Promises

| Promise | Checked by |
|---|---|
| P1 to P3, P5 to P8: order, exactly once, determinism, expiry, conservation, stable and true answers | The replay of every `local`, `short` and schedule run |
| P4, P10: blocks resume within 5 s, and keep their cadence | The same runs, except `short` |
| P9: no false fork, and a restored quorum waits | One quorum restore per `local` run |
| The chain outlives any one site | New: `local --sites` |
| Rotating leaders and cumulative votes finalize one chain | Those runs' `conflicting_votes` and `block_changed`, and the seeds |
| Holds, grants and controls run once, within their limits, also across failovers, recoveries and fee changes | The replay; a script of edge cases through the Python client |
| A wiped, restored, truncated or damaged saved state is repaired, and gives no wrong answer | New: `local --large-state`; a run of storage faults alone |
| An interrupted or abandoned upgrade from 0.6.0 loses nothing | New: `upgrade` |
| The feed and the relay deliver every entry in order, and `complete_before_ms` is true | New: the rules `feed` and `relay`, in every run |
| An idempotency key pays at most once | The Python and TypeScript clients on one store, killed at random during a `--sites` run |

## Runs

| Run | Count | Result |
|---|---|---|
| `checks/schedules/9*.toml`, rehearsed | 20 | 18 clean. 9521 and 9622 failed from [errors of the checker](#errors-of-the-checker), and did not run again |
| `local --sites` | 3 | Two showed findings 3 and 4. After the fixes: no violation in 159,000 transfers and 7 site faults. The longest block gap was 2.3 s |
| `local --large-state` | 3 | One failed from an error of the checker, and one showed finding 6. The same seed then had no violation in 147,000 transfers |
| Storage faults alone: 260,000 accounts, 2,500 payments/s | 134 faults | 68 snapshot installs, 46 catch-ups by records, 128 address repairs. The audit was clean. 9 of 600,491 payments showed finding 2. The longest block gap was 3.2 s |
| `upgrade` | 24 seeds, 8 with `--large-state` | Clean. One more seed failed on a stale connection of the checker |
| Both clients on one idempotency store, with 50 kills | 5,108 keys | 3,926 paid, 411 signed again, none paid twice or reported wrongly |
| Captures after expiry, frozen and revoked accounts, a raised fee, a replaced hold, 12 concurrent seizures | Once each | Every answer was true |
| Reproductions of earlier releases' bugs | 117 | 110 pass, 21 of them after their set-up was adapted to version 5. Seven did not run: they need release 0.4.0, its upgrade, or a modified member |
| Reproductions of earlier deployment failures | 10 | All pass |
| New simulation seeds, 7200000 to 7201299 | 1,300 | Two failed: findings 2 and 5. There was no time for 2,000 |
| `alter`, with four new alterations of the feed and the relay | 65 | All detected |
| Fuzz targets, 90 s each, without a sanitizer | 13 | No crash in 49 million inputs |
| The two large consensus models | 2 | Neither finished in an hour, on one core each. Neither had failed by then |

## Findings

| # | Effect | Cause | Fix and test |
|---|---|---|---|
| 1 | **Loss.** A refund that was retried with the idempotency key of a failed attempt returned 600 for a payment of 300. A retried authorization kept the payee's replaced keys | The retry signed the stored action again, without its command's checks | It creates the action again. `retry_after_a_failure_repeats_the_checks_of_its_command` |
| 2 | **Wrong answer.** A collator with a damaged address reported a settled payment as `expired`, or refused a new one as `unknown_sender`. The first has no valid proof, so gateways and clients discard it. Seed 7200366 | It read the sender as absent | It decides nothing from such a read. `damaged_address_of_a_sender_makes_no_settled_payment_expired` |
| 3 | With one of five sites paused, the feed ran at half the chain's speed, and was 15.8 s behind | It makes one export per block, and each waited 1.5 s for the silent standby | An export starts at the server of the last one: 0.2 s behind. `next_export_starts_at_the_server_that_served_the_last` |
| 4 | A relay that had fallen behind the collators' logs got 2,500 entries/s | The indexer loaded each block once per shard, asked the replicas first, and bisected the archive twice | Exports share loaded blocks: 34,000 to 41,000 entries/s. `single_blocks_in_any_order_equal_those_of_one_export` checks the content, and the rule `relay` the speed |
| 5 | **Open, seed-7200589.** A wiped standby stayed unready for over 37 s. No answer was wrong | It waited in `download_final_blocks` for the last provider, which was connected and never answered. Why it did not is unknown | None. The seed passes since the messages changed, which proves no fix |
| 6 | **Open, clocks-4.** With the wall clocks of three validators of seven a day ahead, the chain did not resume after a recovery | A recovery [resumes at the later clock](../bugs/0.6.0/clock-stale-after-a-recovery.md), so no five validators agreed on the time | None. The guide already requires right clocks, and the chain resumes once they are corrected. `recovery_resumes_although_two_wall_clocks_are_ahead` is expected to fail |
| 7 | `cancel` cannot decide a payment under an unknown or replaced hold | The account no longer stores that hold, or never did | [Documented](../../docs/integration/idempotency.md) |

The tests of findings 1 and 2 failed before their fixes. That of finding 3 did not run without its fix.

For finding 5, the code suggests a cause that no run confirmed. Each timeout divides the link's estimated rate by 8, down to 16 bytes/ms, and a bulk request's timeout grows with the inverse of that rate, to a minute or more.
A cap would also cut off transfers on slow links, so it needs a test that shows the stall first. [One now does](../bugs/0.7.0/sync-timeout-grows-after-timeouts.md).

## Errors of the checker

| Error | Change |
|---|---|
| In 9622, a certificate's time was 2 ms after its answer. A restarted voter had estimated chain time 21 ms ahead | Runs with clock steps allow 100 ms |
| In 9521, a killed process still held its port, through a thread other than the first | The kill waits for every thread |
| It failed a site's gateway, to which gRPC clients were pinned | Gateways keep running |
| It damaged the only archive copy of pruned blocks | Those objects are excluded |
| It required a recovery to resume in the case of finding 6 | It corrects the clocks after such a recovery, and then requires that |

## Not checked

Byzantine processes, real power loss, several machines, the relay to PostgreSQL, retractions after a recovery that drops blocks, and an upgrade by several operators.
By its code, the check against earlier refunds reads at most 1,000 related entries; no run went beyond that.
