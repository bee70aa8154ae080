# State sync

**Subject:** Verified chunks from several peers, and catching up by commit records

**Status:** Current

## Problem

A provider encoded the whole state into one buffer. The receiver fetched 2 MiB per round trip from that one peer, and verified it at the end. Meanwhile it logged every new block with unverified batches, so one false batch spoiled the download.
At 16 million accounts that took 39 s, and over 2 GiB on the provider. Behind 1.5 Mbit/s it did not finish.

## Where the chunks come from

| Option | For | Against |
|---|---|---|
| Stored snapshots | No memory | Each process has other heights, and they can be hours old |
| A snapshot written on request | No memory, and current | A peer causes disk writes, and small shards wait for syncs |
| Chunks of the live state at any height, repaired by the records since | No capture at all | Each chunk needs its own proof and header, and the archive needs one height anyway |
| A capture in memory (chosen) | Current, and free while nothing changes | 18 bytes per changed account, so it needs a limit |

Providers do not agree on a height. They capture at the same moment, which usually gives the same one, and a chunk is requested by its hash. A provider at another height still has the addresses.

## Finishing while the chain moves

The receiver used to log whole blocks. It now keeps only their commit records, about 19 of 122 bytes per payment, and each verifies against its header. On a link that can just carry a shard's blocks,
the records take a sixth of it. So they stay below a fifth of the 25 bytes per account that a new manifest would discard: 80 MB at 16 million accounts. The provider's capture then holds about twice that.

Downloads start one after another. With 64 at once on a slow link, each capture would be idle for minutes between two requests.

## Measurements

One shard of 4 million accounts without load, four validators as processes on a shared machine with a load average of 50 to 70, and the dev profile. A verifier is wiped and has no opening state. Three runs each, not alternated.
The link is shaped with `tc`. The 228 MB need 1.82 s at 1 Gbit/s.

| | 05e63484 | Chunks (bbbd9153) |
|---|---|---|
| From the master chain's sync to the installation, unshaped | 3.8, 8.4, 5.8 s | 1.05, 0.42, 0.43 s |
| At 1 Gbit/s | 6.2, 4.8, 6.2 s | 2.02, 2.07, 2.20 s: 83% to 90% of the link |
| A provider's extra anonymous memory | Up to 420 MiB | Up to 24 MiB |
| Two shards of 100,000 accounts at 1.5 Mbit/s, until ready | Not run; 0.6.0 did not finish in 150 s | 69 s, of which the link needs 61 |

Behind 250 kB/s, one download in about 25 used to take over 40 s. Now 60 of 60 downloads of 3.4 MB took 14.6 to 15.3 s, of which the link needs 13.7.

The second column also has the new state layout, so the gain is that of both. In the simulation, a needed verifier resumes past two silent providers in 2.4 s; it took 3.2 to 4.0, with a probe before each download.

## Short outages of large shards

A site that is down for 40 s is 66 blocks behind, and at 1.2 million payments/s its peers' logs hold 19 s. With a billion accounts, each of its validators would download 25 GB, although the missed records have 0.9.
Change files hold those records for at least one snapshot's worth of bytes, which is where a download becomes cheaper. Their master blocks may be pruned, so they are fetched downward from the final header.

They are applied one by one with a root check, not by the faster replay, which loses the state on an error. The result is then saved as a snapshot, because a change file needs each block's master height, and the parent hashes do not prove those.
That delays readiness, but not voting.

In one run with two shards of 2 million accounts at 8,000 payments/s, on the same busy machine, a verifier that had been paused for 47 s was synced 0.7 and 2.7 s after it resumed.

## The old state during a download

A replica kept its old state until the new one was complete: 29 bytes per account, so over 256 MiB from 9 million accounts in a shard. A large state is now saved and freed once a manifest has arrived.

| If the download then fails | Verdict |
|---|---|
| Tell the state machine that there is no state | A second way for the final height to fall, in every user of it |
| Hold the state's lock throughout | A pruning would wait for the download |
| **Read the disk again, as at a restart.** If that does not reach the same height, repeat the download | The state machine sees only a failed request |

The address index stays, about 11 bytes per account by calculation, because the stored batches that the replica serves name their senders by index. So the limit is now met up to about 24 million accounts in a shard.

## What remains

- A needed verifier behind three times its steady traffic now catches up 27 s of blocks in 29 s, without a duplicate response, while the owners' repeated proposals take half of its link. Those proposals then keep the shard stalled, so that known issue stays.
- The effect of a download on others' latency has not been measured on real links.

## A record far above its estimate

`snapshot_is_downloaded_although_a_chunk_takes_over_five_seconds` failed once another change had moved its schedule. The newest block was idle, so the request for records reserved a few kilobytes,
but one missed record had 3.5 MB. At 330 kB/s it was overdue at once, every provider was asked for a copy, and those kept the link full for over 90 s.
A request now names the largest record that it accepts, and the replica otherwise downloads the state, which comes in pieces. Records in pieces would be better, and are not built.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

A replica that is over 64 blocks behind, or whose next block is pruned, needs no new state if the missed blocks' commit records are smaller. Its peers keep those in their change files.
It fetches them from the final header downward, checks each against its child's `parent_hash`, and applies them. This applies from about 84,000 accounts, and to at most 128 MiB of records per shard.
A record is not sent in pieces, so the replica downloads the state instead if one is over three times both its download window and the newest block's record.

From 84,000 accounts, a replica first frees its own state, except for the address index. If the download fails, it reads that state from its disk again.
A process runs only as many downloads as keep its window full, so large shards sync one after another.

A download takes a new manifest from another provider in the cases below. It keeps every chunk that has not changed, and so all addresses.

| Case | Limit |
|---|---|
| No provider has a chunk any longer | |
| A chunk is late | Twice the time after which a request is overdue, plus a quarter of the download's age |
| The only provider with that height slows down | To a sixteenth of the best rate. Each new manifest halves that rate |
| The collected records are too large | 8 bytes per account, and at least 32 MiB |

A capture costs its provider 18 bytes for each account that changes, until the download ends or has been idle for 30 s. Above 192 MiB in one process, the peer that holds the most loses its least recently used capture,
unless no other capture exists. The provider then logs `freed a peer's snapshot to bound the memory`.
