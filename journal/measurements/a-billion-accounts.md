# A billion accounts

**Subject:** The run on separate machines, the pacing of snapshots, cold addresses and the upgrade's memory

**Question.** Does `workloads/billion.toml` hold on separate machines: 1,024 million accounts, 1.2 million payments per second, a wiped validator and a restart of everything?
One machine has room for a sixteenth of it. [Test accounts on demand](../decisions/testing/test-accounts-on-demand.md) made the set-up possible.

## The first run

At 0c00480a, on Zen 4 virtual machines: 64 verifiers and 64 collators with 2 cores and 8 GiB each, and 16 generators with 4 cores. Seven sampled hosts built their states in 27 to 60 s.
The audit checked 498 million messages and was clean, in 3.5 GiB per generator of 64 million accounts.

| | Measured | Target |
|---|---|---|
| p99 while a validator is wiped and syncs | 1,345 ms | 1,500 |
| p99 in seconds 3 to 11 | **2.5 s** | |
| p99 in seconds 27 to 48 | **Up to 7.9 s, and 646,558 payments refused** | |
| Server CPU per payment, against 5 million accounts on the same machines | 55.6 against 38.5 µs: 1.44 times; verifiers alone 1.63 | 1.5 |
| Blocks resume after the restart | **7.3 s** | 5 |
| A verifier's anonymous memory | **39 bytes per account**: 2,450 MiB, of which the key cache has 264 | 32 |
| A wiped verifier with its opening states is synced; ready | 16 and 24 s; 31 to 51 s | |

| Symptom | Cause | Change |
|---|---|---|
| Seconds 27 to 48 | All 384 replicas began their first snapshot with their first change file. They wrote 9.5 GB/s for 12 s, and then the disks took only 5, with idle cores. The writer also made up for each delay with a burst | A large state writes it at the first start. The writer pauses after a slow chunk, and never catches up. The later thresholds vary by a factor of 2 instead of 1.5 |
| Seconds 3 to 11 | A guess: 3.6 GB of opening states, 2 GB of addresses and 2.4 GB of state fill 8 GiB, so some addresses were cold. A tenth of the verifiers were late, with 1.7 times the usual CPU time per payment overall | Opening states and older snapshots leave the page cache |
| The restart | Each shard replayed about 290 blocks. Verifiers with a fresh snapshot were ready in 2 to 4 s, and the others in up to 7.8 | Snapshots at 8% to 17% of the size, instead of 25% to 37% |

- **Treating the opening state as the first snapshot,** with the next at a random time, would save that write. But a quiet chain would depend for days on files that an operator may delete.
- **A faster replay** was the alternative to more snapshots. One shard restarts in 1.2 s here with 91 MB of changes, about half of it replay, and no function has over 14%.
- **The price** is about 225 bytes written per payment instead of 105, by calculation from the 25 bytes of changes that this workload has. Twice the log is 260.
- A process's shards used to capture their states together, and then wait for their turn to write. At the rate limit, the fourth then waits 19 s.

## The second run

At 26e50b4e, with those changes, but on Zen 3 machines without AVX-512, so the runs do not compare directly. The chain had idled for 8 minutes. The audit checked 470 million messages and was clean.

| | Measured |
|---|---|
| Snapshots | Spread over the run, with no burst |
| Blocks resume after the restart | 5.07 s, and nothing was refused. The sampled verifiers were ready in 3.4 to 5.3 s |
| Warm-up and steady phases | **15 million payments refused,** most in the first 25 s, with a p99 of 8 s and half of the cores idle. About 8,000 per second were still refused at 80 s; the cause of those was not found |
| The 100 s after the wipe | p99 of **1,576 ms**, up to 2.1 s in single seconds; 51,755 of 120 million refused |

These machines reclaim idle pages of the page cache, and each verifier counted about 200,000 major faults. So the guess above named the right data, and probably the wrong cause.

| Fault | Change |
|---|---|
| Batched reads were switched off by any fully cached batch, even one of a single lookup. Switching them on again takes a sampled miss, so most pages were faulted in one by one | They stay on until 2,048 lookups in a row are cached |
| Only random lookups refilled the cache, and only once the load had begun | Each block samples 32 pages. If two are missing, the file is read in order. If it does not stay for a minute, each refill waits twice as long |

Locking the file in memory was the alternative. It would double the memory that the kernel cannot reclaim.

One shard of 16 million on one machine, with the address files paged out once, and a step from 10 to 18,750 payments per second. The two changes were not measured apart, nor on separate machines.

| The first 10 s of the load | Refused | p99 |
|---|---|---|
| Before (release build), paged out at the step | 58%, 0% and 45% | 5.5 s without refusals |
| After (dev profile), the same | None, twice | 1,518 and 1,922 ms |
| After, paged out 5 s earlier | None | 1,228 ms |

## `large_state.toml`

One run of 739368cf on one machine with 32 cores, with a clean audit: at 75,000 payments per second, every payment settled. The p99 was 1,292 ms in the steady phase, 1,275 after the wipe and 1,284 after the restart.
Blocks resumed 2.5 s after the restart of every process, with a warm page cache.

## A page cache that is too small

One shard of 16 million, with one verifier and two collators on one disk, at a load average of about 140 on 32 cores. Before those two changes. Twice a second, a script paged the address files out, which left 3% to 6% cached. One run:

| Offered per second | Cached: p99, server CPU per payment | Paged out |
|---|---|---|
| 5,000 | 1,230 ms, 31 µs | 2,018 ms, 165 µs |
| 10,000 | | 3,075 settled per second |
| 18,750 | 1,235 ms, 22 µs | 2,798 settled per second, and the rest refused |

It recovered by itself once the script stopped, and the audit was clean. **No read-ahead per batch is built.** A batch's senders are read when it arrives, and credits when the draft takes their slices,
256 at a time, so the reads already precede the tick. An earlier read would not remove their CPU time or raise the disk's rate. So a host needs memory for its active addresses.

## The cold restart

The address scrub now waits until the process has loaded every shard and blocks have resumed. With 24 million accounts and eight processes, without changes to replay, all were ready after
1.7, 1.0 and 1.2 s, against 2.4, 1.7 and 1.3 s in alternated runs. Reading their 3.4 GB of snapshots took only 0.7 s, so the machine's host had cached them. The run that took 12.8 s (state-2) was not repeated, for lack of disk space.

## Absence proofs

Through one gateway, 32 connections of a Python client read 3,566 to 4,894 absence proofs per second from a shard of 16 million, and 3,628 to 4,467 account proofs, in three alternated runs.
The largest proof files had 8,446 and 6,791 bytes of JSON. The client may have been the limit.

## The upgrade

It held every shard's old snapshot and decoded accounts at once. A record's changes are sorted by account, so the reader now merges all records into the snapshot's stream, 8,192 accounts at a time, straight into the new state.
The old root is known only at the end, so the result is discarded unless it matches. An indexer reads an old opening state twice for that reason.

| Release builds, load average 100 to 145 | Peak anonymous memory, before | After | With the restart until all are ready, before | After |
|---|---|---|---|---|
| 5 million accounts, 21 processes; three runs each | 1,117 to 1,231 MiB | 531 to 561 | 15.3 to 16.0 s | 15.1 to 16.1 |
| 20 million, 5 processes; one run | 4,997 | 834 | 13.0 | 14.2 |

## What stands in the way

- **32 bytes per account.** The state has 30, and a verifier about 550 MiB besides, which exceeds the remaining 2 bytes below 290 million accounts per process.
- **state-1** needs a tree within an oversized bucket, and so another proof format. A keyed hash would only raise the attack to about 2^37 hashes, because a public chain has no secret key.
- An indexer that restores an old state from the archive still holds one shard's accounts. Those snapshots are single objects.
