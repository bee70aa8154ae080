# Relays and sites

**Subject:** Groups within sites, even relay load, and fetching from nearby peers

**Status:** Current

## Problem

The [relay tree](multicast.md) grouped recipients by id, so in five regions nearly every copy crossed between two of them. On 150 real machines the busiest
validator sent two to three times the median, so its link would bind first.

The uneven load had two causes. The origin rotated a group by a random offset and took the first suitable member, so the successor of each slow or dead member
inherited its whole share. And in a group that spans regions, every distant member counts as slow.

## Options

| Choice | Verdict |
|---|---|
| One group per site | Fewest crossings, but in two sites a relay sends 74 copies of each batch |
| Three groups per site | With 30 validators per site, the owner sends 15 copies instead of 12 |
| **Groups of about √n, and at most three in another site** | Chosen: two groups of 15, and 10 copies |
| Each relay derives its group from its own topology | Labels differ during a rolling edit, and members would be left out. The signed envelope lists the groups |
| A relay at random among the suitable members | Even only over many ticks. Not built |
| **In turn, by the origin's id and a hash of the time** | Chosen. Owners send at the same points of a tick and have consecutive ids |

## The tree alone

`cargo test -p rubicon-network --test sites -- --nocapture`: 30 owners each send 20 KB per tick for 16 ticks, with the round trips of `workloads/world.toml`.

| Recipients | Copies into each site: before | After | Busiest against the median: before | After |
|---|---|---|---|---|
| 150 in 5 sites | 32 to 35 | 2.0 | 1.84 | 1.03 |
| 40 in 5 sites | 9 | 1.0 | 2.30 | 1.05 |
| 150 in 2 sites | 80 | 3.1 | 1.53 | 1.30 |
| 10 in 2 sites | 5 | 1.0 | 1.00 | 1.00 |
| 150 in one site, 10 dead and 10 slow | | | 3.51 | 1.32 |
| 150 in 5 sites, just after one is lost | 27 to 34 | 2.0; 4.3 into the lost one | 2.72 | 1.03 |

The row for one site shows the choice of relay alone, since its groups hardly changed. The copies include envelopes and acknowledgements.

With groups inside sites, a lost site fails *whole* groups. Trying every member would queue 15 copies per group, and deliver the last seconds' worth when the site returns.
So only one member that is known to have failed is tried. Giving up after a fixed number of attempts [loses messages](multicast.md#wrong-guesses).

The timeouts of an outage first stayed in the relays' latencies, so that the busiest sent 1.63 times the median for 30 s after a return. A failure now clears them (1.00).
During the return itself, the first members to reconnect send 2.6 times the median.

The timeout was 60 ms plus twice the median latency, which is 580 ms for a group at 260 ms. Only the delay beyond the round trip is now doubled, which gives 320 ms.
That is calculated. With 49 of 150 recipients silent in one site, p99 stayed at 0.21 s.

## The whole chain

The simulation, once each: five shards in the five regions, 500 payments/s with up to 20 recipients, 12 s.

| Validators | Between sites: before | After | A validator sends, before: median; second busiest; busiest | After |
|---|---|---|---|---|
| 40 | 109 of 129 MB | 19 of 128 MB | 2.2; 7.4; 9.3 MB | 2.6; 3.6; 9.5 MB |
| 150 | 440 of 527 MB | 35 of 517 MB | 2.9; 8.0; 9.6 MB | 3.1; 4.9; 8.4 MB |

At this low load the busiest still exceeds 1.5 times the median. In a later run with 40 validators, the two busiest were the two master leaders of those 12 s,
and the next sent 1.28 times the median. A leader's excess, about 0.9 MB/s there, is consensus traffic and not batches.

## Fetching from the own site

A replica asks up to eight verifiers of its own site first. In the runs above, 56% to 58% of the slices' bytes had crossed sites, and now none does.

| A site of eight validators returns after 15 s | Caught up after | Fetched from other sites |
|---|---|---|
| Providers in a random order | 0.7 s | 22 of 32 MB |
| The own site first | 3.4 s | 27 of 29 MB |
| **And no waiting in a replica that is behind** | 1.9 s | 13 of 32 MB |

**Wrong guess:** a peer that lacks a block says so within a round trip. It holds the request for 400 ms if that block is its next one, and in a returning site every peer
has the same next block. A replica now answers at once if it knows of a later final block. The site still takes longer than with distant providers only; the cause of the rest was not found.

## A site that lacks a block as a whole

On 48 real machines at 450,000 payments/s, the collators of two sites lacked single slices for over 2.5 s after a failback. The returned owner's connections had closed during the partition,
so its first large batches probably reached whole sites late. There, each request for a slice or block waited at one nearby peer after another, all of which were waiting for the same block.

| Change | The simulation: 30 validators, of which one site gets no batch of one shard for 10 s |
|---|---|
| Before | 4 attempts aborted for a missing slice; verifiers lack up to 3 final blocks |
| A hedge for a nearby peer also goes to another site | None aborted; 3 blocks |
| And a replica that has not stored a final block does not hold requests for it | None aborted; 2 blocks |

A collator also redials its verifiers once a shard has caught up. The simulation does not run that code, and its gain is not measured.

**Found by a review:** listing the groups in the envelope had removed the bound on its size, so that one frame of empty groups cost a recipient 384 MB. It is now 24 KiB.

## Open

A collator calls a block pruned only after every holder has said that it lacks it, and asks them one after another. Across regions that takes seconds. In the random seed 1017 at commit b818c18e,
settlement queries for old credits therefore never finished within the simulated client's timeout of 500 ms, which is now the SDK's. That cause is from the source; a trace showed only the timeouts.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

On a relayed channel, the recipients form fixed groups of about √n within their sites, and the origin sends one copy to a relay of each.
Another site has at most three groups, unless a group would exceed 48 members, so a message crosses to it at most three times. Up to 12 recipients get
a message directly, if no other site has more than three of them.

The origin measures how long each relay takes to acknowledge. The members within 20 ms of their group's median take turns, and a slower one is measured again after 30 s.
A relay is bypassed if it does not acknowledge within the round trip, plus 60 ms, the transmission time, and twice the median's excess over the round trip.
Of the members that have failed and stayed silent since, only one is tried, so a lost site gets no more copies than a healthy one.
