# Catch-up isolation

**Subject:** Keeping a returning validator's cost away from live blocks

**Status:** Partly superseded: the hedge delays by [One fetcher](one-fetcher.md)

## Problem

In version 0.4.0, three of ten validators returning in `workloads/catch_up.toml` made the chain refuse 31% of its payments, with a worst
second of 21.7 s. The profile showed healthy validators decoding blocks. Reading the code gave five causes:

1. A returning replica asked for each of its outgoing slices separately, and the provider decoded the whole block for each.
2. That work shared the threads of the signature checks, and a slow answer made the requester ask a second provider.
3. All of a process's shards asked the same provider.
4. A replica that was behind dropped the multicast batches, and later fetched the same bytes.
5. Its current shards verified blocks at a higher priority than that at which its other shards caught up.

## Decisions

- **A service class** (`service.rs`, `Priority::Service`). Its share of the cores comes from the thread count and the nice value: by
  calculation from the scheduler's weights, 6% to 20% of four or more contended cores. A duty cycle was rejected without a trial, because it
  would also slow an idle provider. Sending happens on the async threads, so a byte rate limits that.
- **A replica that holds the source derives its outgoing slices** from one fetch of the block. Other destinations cannot, because batches
  name accounts by index. Verifiers therefore keep three more diffs in memory, and decode older blocks in the service class.
- **Catching up is a state of the process** (`backlog.rs`), because its shards share the cores. An overdue block is still verified, so
  the state cannot cost the chain its quorum.

## What failed

The first version did not converge. In simulation, a verifier at a quarter of the speed, under 70% load, was 10 blocks behind after 20 ticks
and still losing ground, although decoding needed only about 57% of its core. The 400 ms hedge delay included the wait for the local core, so
it could fetch and decode each block three times. With decoding outside the hedge (`fetch_and_decode`), it stays within 8 blocks.

The expectation that a returning verifier would request no slice at all was wrong too. Its first block reads the slices of the blocks that
its snapshots replaced. That takes at most two requests per shard in simulation.

Three more faults were fixed after the first version:

| Fault | Fix |
|---|---|
| Requests for the newest blocks and slices counted as live work and took no slot. One peer that repeated them took two cores of every verifier | A peer has 32 MiB/s of such reads, and the excess is service work (861f7c7) |
| With that allowance, a request could hold a read permit and wait for a slot, while another held a slot and waited for a permit | A request with a slot needs no permit, since the slots already bound it (c2117f3) |
| A verifier that lost its cores lowered its grant, and then demoted every shard for the batches already in flight. That cost it the rest of its CPU share | Batches are judged by the highest grant of the last 3.6 s (bb317cc) |

The gain of each change by itself has not been measured on real processes.
