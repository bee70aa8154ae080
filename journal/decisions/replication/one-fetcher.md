# One fetcher

**Subject:** One hedging rule and one download window; the pace of the archive's check

**Status:** Current

## Problem

A replica had six hedge delays: 150 ms for batches and slices, 400 for blocks, 550 for a probe, 700 for master blocks, 2,000 for archivers, and 1.1 s plus 2.5 ms per account for snapshots, which is 11 hours at 16 million.
None depended on the distance to the peer. Catch-up had a window of its own, and snapshots had permits and a time factor, so the two overloaded a slow link together.

## Decision

`rubicon-fetch` has one table of peers, one estimate of the link and one search, all without I/O. [Fetching](../../../docs/internals/fetching.md) has the rules.

| Question | Options | Choice |
|---|---|---|
| Use commonware's `resolver`? | It needs its own p2p traits, and we need "every holder has denied it" as a result | Our own, about 450 lines without tests |
| When is a response overdue? | A fixed delay; an estimate; or no bytes from that peer for a while | The estimate. Records have 128 KiB, so on a link of 80 kB/s progress is visible only every 1.6 s |
| How large is the window? | 2 s of the link's rate, as before; or 500 ms and three round trips | The second. Both are 2 s at the longest round trip, and nearby the live data on the same connection waits a quarter as long |
| Where does a returning site get old data? | The nearest site; or all alike | All alike. While the site does not vote, a quorum needs every other one, so none may be slowed. Not measured |
| One keeper task for the whole process? | It would read each master block once instead of once per shard | No. A slice that no peer sends would delay the repairs of all shards. One loop now runs once per collection |

The scrub of unarchived blocks keeps its own triggers, because they depend on peers' reports. Consensus fetches by itself too.

## The archive's search

Archivers and indexers had their own order of peers, a doubling timeout and no hedging, so a paused replica cost 5 s. They now use the fetcher, and so does the scrubber's repair, which calls the same search.

| Their need | What the fetcher gained |
|---|---|
| A loss needs each replica's denial | An exhaustive search, which asks every unreachable peer, and four more after each denial. With one fewer, an archiver at 480 ms missed its minute |
| A replica holds a request for the next master block | `Demand::Upcoming`, whose wait is neither overdue nor a latency |
| With every replica silent, 64 searches must fail together | A reservation that exceeds the window after 1 s |

A header does not give its block's size, so each shard's estimate doubles after a search without an answer. The scrubber's passes stay in the archive: they walk objects of a store that a replica does not have.
Objects from another archiver keep a fixed timeout of 20 s.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Whole chunks of 512 KiB from the first request | At 80 kB/s the first one was overdue before the rate was known. Three copies delayed consensus messages by 8 s, and the sync never finished | The first piece has 64 KiB, and later ones one window |
| Only downloads allow for the bytes in flight | Master blocks queued behind a download and arrived three times | Every request for stored data allows for them |

## The archive's check

It read 8 MiB/s, one object at a time. A rate in bytes that follows a measured growth would need state, so a pass is paced in chain time instead: a master block may cost half a tick at most, or a quarter while replicas hold it.
The reads' own time counts, and 16 shards are read at once. In the pacer's unit test, 600 s of a chain of 170 MB/s take 300 s, where 8 MiB/s would need 12,160. On a local disk, one run of a chain that grew by 20 MB/s was checked at 105 MB/s, in the pass over blocks that the replicas hold. The pass over older blocks, and an object store, are unmeasured.
A pass over a year of history still takes half a year. More archivers, each with some shards, share that work but do not shorten it.

A refill asked the replicas for each lost block one by one. Asking four more after each denial lets an archiver at 480 ms refill within the minute that its test allows.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

### Whom it asks

A replica's providers are a verifier of its own validator, then up to eight of its own site, then the rest of the committee, each in an order derived from its identity, and then the collators.
The fetcher changes that order as follows, the first rule first:

| Rule | Why |
|---|---|
| Unreachable peers come last, and at most three of them are asked | Just after a partition, all count as unreachable |
| A peer comes after the healthy ones for 3 s after an overdue or invalid response, and for 60 s after a timeout | |
| After one overdue request or four denials in a site, the search moves to another site | The peers of one site often lack the same data |
| The own site comes first. Data for the next block then comes from the nearest site, and old data from all sites alike | A returning site must not overload its neighbor |

For slices, it keeps its first provider while that answers within 30 ms, and otherwise takes the quickest of four.

### When it asks another

A request is overdue after the sum of these times. It then stays in flight, and the next provider is asked too, up to three at once. `rubicon_fetch_hedges_total` counts such requests.

| Time | Value |
|---|---|
| The provider's queue | 150 ms for data that the next block needs, else 350 ms |
| The provider's measured latency, or else that of its site | Up to 500 ms |
| Unless the next block needs the data, twice the time that the link needs for the downloads in flight | At most 1.5 s until the link's rate is measured. Up to four times as long after responses that arrived late |

A request times out after 5 s, plus twice the last of these.

An archiver or indexer needs each replica's denial before it counts a block as lost. So it also asks every unreachable replica, and four more at once after each denial, up to 16.
Its request for the next master block is overdue 900 ms later, because a replica holds it until the block is final.

### The download window

All downloads of a process share one window: what its link has delivered in 500 ms plus three round trips. It starts at 250 kB, stays between 64 KiB and 48 MiB, and grows up to eightfold with each response.
One request may exceed an empty window. An archiver or indexer also exceeds it after waiting 1 s for a block's share, so that searches of silent replicas run together.
