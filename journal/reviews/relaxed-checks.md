# check-2, check-3, check-4, check-6: checks that were relaxed or missing

**Subject:** Each relaxed test, undone and run again

**Found by** an independent model that read the project's history. Each relaxation was undone and run, with about 550 random seeds in all.

| Relaxation | Result of the strict form | Now |
|---|---|---|
| 10 s or 15 s to resume | After the last fault, every seed resumed within 5 s | 5 s |
| 15 s with a validator and a collator down | 8 seeds took 5.2 s to over 9.8 s: [checks-2](../bugs/0.6.0/sync-silent-validator-and-owner.md) | Unchanged, with two expected failures |
| A double vote after a device rollback | A script shows it. No surviving process knows the first vote, so only a counter outside the device could prevent it | Unchanged, with an expected failure |
| 8 false `pruned` answers | 5 seeds had one: [checks-3](../bugs/0.6.0/export-pruned-while-a-holder-is-down.md) | Unchanged, with an expected failure |
| Settlements proved from the simulation's history | Not run: the simulation has no indexer, which answers these on a real chain | Unchanged |
| 120 s after a flood | The longest wait was 7.3 s. The flooder's own messages queue behind its flood, so requiring its prompt failback was wrong | Blocks within 5 s of the flood's end, and 30 s for the rest |
| No protocol version 2 | Passes | A tenth of the seeds use version 2, and a fifth version 3 |
| `settled` may turn into `debited` | Failed in both runs, just after a recovery: checks-4 | A violation on one gateway, except in `short` |
| Clocks corrected before a recovery | Passes | Not corrected |
| 120 s for a result | Passes | 60 s, plus a schedule's longest outage |
| Any host log line that starts with a URL | The program no longer prints one | Only its message about `join_api_urls` |
| Results of version 1 | Not run, because that needs release 0.3.0. This is known-13 | Unchanged |
| `restart_all` with 100,000 accounts | With 1,000,000, blocks resumed 3.9 s after the restart, and the audit was clean | 1,000,000 |
| No total bound on retirement | 0.1 s and 5.5 s | 10 s, or the time that the backlog needs |
| 11 late master blocks until a failover | Version 3 deliberately waits longer for an owner against which the verifiers have not voted | A second test requires 5 blocks with their votes |

## Added faults

- Restarts at round trips of up to 499 ms never halt the chain. At 350 ms and above they took up to 9.9 s (history-3).
- Slow syncs showed [checks-1](../bugs/0.6.0/storage-slow-syncs-delay-a-restart.md).
- Upgrades from versions 2 and 3 with full blocks pass.
- `paused_readers.rs` stops reading 60 `Submit` streams on a real collator. It did not freeze 0.5.0, so it is no proof of the fix for api-1.
- A rolling upgrade from 0.5.0 under load and faults, with 19,110 payments, showed only checks-4. After that fix, a second one had no violation.
