# Deep backlog

**Subject:** Time and memory with 3 million queued messages

**Status:** Current

Build time, restart time and memory should be within 20% of those with 30,000 queued. Only the build
time had been measured, in one process. The figures here come from
`cargo run --release -p rubicon-bench --example deep_backlog -- SHAPE COUNT`, on 12 shared cores.

## Getting 3 million into the queue

| Attempt | Queued |
|---|---|
| 255-recipient payments from 8 shards, in the two ticks before the throttle | 0.8 to 1.9 million, depending on spare cores |
| The same while the destination's slices are withheld, which allows six ticks | 1.7 to 2.0 million. Held deliveries are requested again, so a collator reached 1.3 GiB |
| Warming up admission's work budget first | 0.8 to 1.1 million. The budget was not the limit; I did not find what is |
| **A fault hook that ignores back-pressure, at 60,000 per tick** | 3.0 million every time |

## What grew

The bursts showed the cause. The cache kept six whole segments per read point whatever their size, and
a burst is only a few segments. A restart loaded them all, and each source kept its last two decoded
blocks forever. Resident memory of a restarted process, in MiB, single runs:

| Version | Burst | Collator | Verifier |
|---|---|---|---|
| 0.1.0 | 30,000 | 94 | 122 |
| 0.1.0 | 0.8, 1.3 and 1.9 million | 254, 307, 314 | 400, 425, 386 |
| Slices load one by one; decoded blocks expire | 0.8, 1.1 and 2.0 million | 145, 136, 195 | 134, 136, 124 |

The two changes were not measured apart. A byte limit on whole segments would not help, because one
segment can be the whole backlog. The planner's rules count a segment's messages and cannot change, so it
now asks for a length only when the answer decides something.

An unread backlog showed two more faults. With room in the cache, 32 whole segments loaded at once.
Without room none did, so `master_ref` aged and a restarted owner could not attest readiness:

| 3 million unread | Running collator, verifier | Restarted | Owner's first block |
|---|---|---|---|
| Before | 315, 497 MiB | 271, 325 MiB | 52 s |
| Loads bounded by size; trimming from half of the limit | 180, 257 MiB | 149, 181 MiB | 0.5 s |

## Result

Three runs each. `unread` ran with `--validators 1 --max-block-work 2500000` on busier cores, and before
blocks executed ahead of the tick; the throttle let its short backlog fall to 7,000. The short range
had drained to between 11,000 and 17,000 after the restarts.

| | `range 30000` | `range 3000000` | `unread 30000` | `unread 3000000` |
|---|---|---|---|---|
| Collator: CPU per block (`range`) or build (`unread`), ms | 83, 87, 80 | 74, 73, 83 | 137, 82, 127 | 72, 230, 138 |
| Verifier: the same | 91, 87, 89 | 94, 83, 81 | 84, 76, 124 | 139, 202, 62 |
| Collator: kill to ready, ms | 39, 49, 49 | 71, 74, 70 | 87, 94, 115 | 178, 158, 157 |
| Collator: kill to first block | 255, 261, 252 | 255, 252, 251 | 415, 312, 397 | 473, 296, 322 |
| Verifier: kill to ready | 55, 58, 65 | 94, 1,421, 107 | 88, 79, 105 | 169, 152, 189 |
| Verifier: kill to first vote | 243, 822, 822 | 809, 1,423, 820 | 300, 336, 551 | 428, 413, 313 |
| Collator: restarted, MiB | 91, 87, 91 | 117, 123, 121 | 107, 107, 103 | 149, 129, 135 |
| Verifier: restarted | 130, 124, 124 | 146, 142, 130 | 155, 163, 149 | 181, 179, 185 |
| Collator: running | 89, 80, 89 | 179, 187, 175 | 99, 95, 95 | 180, 177, 175 |
| Verifier: running | 116, 126, 116 | 235, 234, 238 | 149, 149, 149 | 257, 279, 273 |

First blocks and votes fall on ticks, so they move in steps of 600 ms.

## Trimming earlier, and what is live

Trimming from a quarter of the cache's size, which still holds an ordinary first burst, took the running
collator from 178 to 158 MiB and the verifier from 215 to 204, in one run each. With `MIMALLOC_PURGE_DELAY=1000`
they were 102 and 108 MiB. So the rest is not backlog: it is the allocator's peak from filling the queue at
60,000 messages per tick. Purging on a timer would put page faults into some ticks, so it stays off.

## Missed before that change

- **Running memory doubles.** It no longer follows the backlog on a collator: 167 MiB with 1 million and
  189 with 6 million (a verifier: 222 and 313). The cache fills its 48 MiB once, and the allocator never
  returns memory. Trimming a cache that is not full would reload an ordinary hot account's first burst.
- **A restarted collator has a third more memory, and readiness takes 25 to 90 ms longer.** The long runs
  also have 50 more blocks of payments to recover, which I did not separate from the backlog. The one
  verifier that took 1.4 s is unexplained.
- **A slice is the unit of verification**, so a full block's 28 MB slice is loaded whole. A new segment is
  also loaded whole once, however large.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

A backlog can be larger than memory, so a replica loads only what the plan needs: the messages of the slices that it reads, and the lengths of the other slices in the segments
that it counts. If something is missing, planning fails and names it, and the replica fetches it. The plan never depends on what else is in memory.

New segments are loaded whole. Once a replica's 48 MiB cache is full, it keeps of older segments only the
slices that lie within six blocks' messages (at least 49,152) after `read_to` or after a range's `from`. A dropped slice leaves a summary of its
destinations, up to 24 MiB in all, so a range passes the slices that have nothing for it without loading them.

After a restart, a range loads only those slices. If there are unread messages, the replica also loads the rest of the counted
segments once, because headers do not hold slice lengths.
