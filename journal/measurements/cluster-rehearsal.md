# Cluster rehearsal

**Subject:** The first run on ten machines

## Set-up

Four 4-core validators (3 signers per block), 64 collators on four 8-core machines, two 4-core
generators. The traffic is that of `rated.toml`: 150,000 payments/s, 5 million accounts. The machines
are VMs whose traffic passes through tunnels on their own cores; the CPU figures exclude those. Each
row is one run, and every audit was clean.

## Without faults

| Run | Settled/s | p99 | Tick to final, p99 | Cores per validator | All collators | RSS per validator |
|---|---|---|---|---|---|---|
| Rated, 60 s | 150,185 | 1,412 ms | 227 ms | 1.7 | 5.7 | 978 MiB |
| 50 million accounts, 27 s | 149,012 | 1,483 ms | 351 ms | 2.1 | 5.7 | 6,241 MiB |
| 250,000/s, 36 s | 250,444 | 2,645 ms | 1,124 ms | 2.7 | 7.4 | 1,370 MiB |

At 250,000/s the validators' machines were 77-98% busy. The p99 of single seconds was up to 3.2 s in the
first 9 s, after a ramp of only 1 s, and 1.5-1.7 s afterwards.

## Faults at the rated load

| Fault | Result |
|---|---|
| Rolling restart of all eight server machines | All 17.5 million payments settled; longest finality gap 1.5 s |
| A machine with 16 collators destroyed, then replaced empty | Resumed after 1.6 s; all settled; the new collators synced in about 1 s |
| A validator's machine destroyed, then replaced empty | Resumed after 0.6 s; 64 shards synced 6 s after its start |
| Power loss of a validator / of 16 collators | 0.9 s / 1.7 s |
| Partition of a validator / of 16 collators, 6 s | 0.4 s / 1.2 s |
| Disk at 20 IOPS on a validator / on 16 collators, 10 s | 0.4 s / 2.0 s |
| Two of four validators cut off, 5 s | 4.1 s after the heal; 2.1 s with the changes below |
| Power loss of every server | See below |

## Power loss of every server

The target is 10 s after the restart. The first two runs took 10.7 s and 21.5 s. The validators' logs
showed master terms timing out one after another. Consensus checks shared one FIFO pool with recovery
and signature checks, and every shard admitted its clients' whole backlog in its first tick.

| Build | Resume after the restart | Refused payments |
|---|---|---|
| Before | 10.7 s, 21.5 s | 4,328; 880,496 |
| `Priority::Consensus` has its own threads; a lagging verifier skips signatures of blocks that it cannot build | 7.8 s | 256,846 |
| Also a term's admission budget starts at `1 / shards` of the block limit; and verifier flow control ([overload](../decisions/admission/overload.md)), which arrived in the same build | 6.8 s | 59,392, with a quorum loss in the same run |

These are single runs with a large spread, and the changes within a row were not measured apart.

## Open: a validator that catches up slows everyone

After a 6 s partition of one validator heals, the p99 of single seconds rises to 3.5-3.9 s, and returns to
1.5 s after 8-11 s (in one run it stayed above 1.7 s for over 10 s, until the next fault). I guessed that
the lagging verifier wasted its cores on signatures. Skipping those changed nothing here. Server CPU
rises from 12 to 17-24 cores, more than one 4-core validator can add, so the others probably spend it
serving blocks, with hedged requests, on the lane that also carries batches and slices. A validator that
restarts or syncs from snapshots does not cause this.
