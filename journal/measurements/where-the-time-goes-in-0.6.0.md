# Where the time goes in 0.6.0

**Subject:** 150 validators in one site and in five regions, against the hardware's limits

Two runs of 2aac5fe7, each once, on the same 222 virtual machines (AMD Zen 5; MTU 60,000; traffic passes through tunnels on their own cores):
150 four-core validators that each re-execute everything, 64 two-core collators and 8 generators. There were 5 million accounts, with the traffic of
`workloads/rated_triple.toml`, default settings, and no archiver or indexer. Both audits were clean (174 and 107 million messages; one signature in 16).

The first run had one site, with round trips of 2 ms. The second had the five regions of `workloads/world_full.toml`, 65 to 260 ms apart. Clients had no added delay.
In it, Virginia was cut off silently for 38 s, with 30 validators and 13 collators. That began 8 s into the column "Virginia lost", and ended 6 s into the next.

A script read each machine's counters once per tick, and another made the figures.

## The table

| | One site | One site | One site | One site | Five regions | Virginia lost | Virginia back |
|---|---|---|---|---|---|---|---|
| Offered payments/s | 150,000 | 450,000 | 650,000 | 1,000,000 | 450,000 | 450,000 | 450,000 |
| Length, s | 20 | 60 | 20 | 15 | 34 | 40 | 40 |
| Refused or expired | 0 | 0 | 0 | 3.7%; 670,000/s settle | 0 | **22%** | **7.8%** |
| Payment p50, ms | 1,063 | 1,073 | 1,147 | 5,423 | 2,269 | 8,391 | 3,217 |
| Payment p99, ms | 1,394 | 1,394 | 3,091¹ | 7,331² | **3,179**³ | 24,351² | 7,899² |
| Limit of the p99, ms | 1,210 | 1,210 | 1,210 | 1,210 | 1,480 | 1,560 | 1,480 |
| **Ms after the tick: half / 90% / last machine**⁴ | | | | | | | |
| Owner has sealed and synced | 5/12/45 | 7/17/54 | 7/16/58 | 12/28/138 | 7/13/48 | 9/28/184 | 8/16/111 |
| Verifier has the sealed block | 10/16/82 | 19/31/153 | 33/58/507 | 35/81/841 | 115/146/298 | 150/259/1,407 | 140/227/882 |
| Has executed it | 14/22/165 | 47/77/270 | 86/133/915 | 103/236/1,473 | 133/174/454 | 161/351/1,834 | 159/280/968 |
| Has checked and synced it | 22/34/149 | 57/89/153 | 97/135/277 | 118/208/850 | 141/185/443 | 168/344/1,479 | 168/285/883 |
| Has sent its tick vote | 40/61/117 | 82/112/136 | 128/163/216 | 215/345/712 | 209/298/495 | 310/420/916 | 260/380/887 |
| Has the master proposal | 89/97/122 | 107/113/158 | 157/164/225 | 337/344/486 | 422/484/571 | 828/1,009/1,104 | 739/843/936 |
| Has the notarization | 111/116/134 | 121/126/138 | 169/175/193 | 370/385/525 | 632/679/759 | 1,194/1,247/1,275 | 951/1,023/1,106 |
| Knows that it is final | 138/145/173 | 138/143/214 | 185/194/325 | 430/447/583 | **846**/892/923 | 1,384/1,629/1,661 | 1,235/1,281/1,356 |
| Limit of that | 20 | 20 | 20 | 20 | 255 | 345 | 255 |
| Share of that time spent waiting for other validators⁵ | 84% | 59% | 48% | 73% | **83%** | 88% | 86% |
| **The median validator's four cores, over whole ticks** | | | | | | | |
| Signatures and execution | 11% | 30% | 41% | 46% | 30% | 24% | 31% |
| Sending and receiving⁶ | 10% | 18% | 23% | 28% | 22% | 20% | 25% |
| Disk | 1% | 3% | 3% | 3% | 3% | 3% | 5% |
| Taken by its host | 2% | 3% | 3% | 5% | 3% | 3% | 4% |
| Idle | 76% | 47% | 28% | 17% | 39% | **50%** | 34% |
| MB/s sent: median; most | 14; 28 | 42; 98 | 61; 133 | 67; 131 | 35; 103 | 25; 63 | 44; 111 |
| Signed acknowledgements/s | 0 | 0 | 0 | 64 | 107 | 79 | 109 |

¹ Its last 2 s ran into the following overload. Of the first 18 seconds, 17 had a p99 of 1,419 to 1,527 ms. At 550,000/s, p99 was 1,477 ms for 20 s.
² Of the settled payments. ³ 2,647 ms at 150,000/s.
⁴ A machine's time is its mean over the tick's 64 blocks, and each cell is the median over ticks. A verifier that is far behind does not vote, so "last" can fall from one row to the next.
⁵ From "checked and synced" to "final", for half of the machines. ⁶ The async threads, which also decode batches, and the kernel and tunnel outside the process.

Collators were at least 64% idle in every column, at the median. A validator's sync took 3 to 5 ms.

**Why the last were last.** In one site, a few machines whose hosts took 15% to 60% of their cores, and one that needed a third more CPU time than the median. A quorum does not wait for them, and owners
stop choosing them as relays. Across regions the same machines are last, but that hardly matters: all wait for seven one-way trips through one leader.

## How the limits are counted

- **Latency.** A payment waits up to a tick for its debit, and one more for its credit: 1,194 ms at p99. Finality with under a third faulty needs three one-way trips to a quorum.
  Those take 235 ms on average across the five regions (263 from the furthest), and 326 (345) without Virginia. The last batch and two syncs add about 20 ms.
- **Rate: about 2.4 million payments/s, against 550,000 to 650,000 now.** This is derived, not run. A validator took 0.32 cores, plus 3.0 µs per payment in its process and 0.68 outside.
  The leanest prototype of a validator's loop that still checks every signature takes 0.41 of today's time and 0.54 of its bytes. That makes 1.6 µs, or 2.5 million/s on four cores.
  Its 53 bytes allow 2.4 million/s at 130 MB/s, the most that a machine sent. Today's 99 bytes allow 1.3 million.

## What follows

1. **Across regions, machines wait.** Finality takes longer than a tick, so every credit misses a block, and every block takes the costly path for late ones. Change the coordination.
2. **A lost region is the hard case.** Every shard finalized nothing for over 5 s, and some for 11 s. Five terms were nullified in 19 s. Then owners throttled themselves beside half-idle validators:
   1,324 of 1,653 limited blocks named `decay`. In the run's last 10 s, which began 24 s after the region's return, 1.6% were still refused and p99 was 4 to 8 s. Why finality stayed slow is not established.
3. **In one site, machines are busy, and unevenly.** Give each less to do. They saturate while 17% idle, and the busiest relay sends twice the median, so its link will bind first.
4. **Relays ignore sites.** By calculation, a batch crosses between regions about 120 times, where 4 would do.
