# Admission fairness

**Subject:** Turns for clients, connections and senders; reserving funds

**Status:** Current

## Problem

Connections took turns, so 100 connections raised the others' median from 1.2 to 4.3 s. Admission counted only work, so
when `max_external_bytes` bound, a flood queued in the replica's pool, and the median was 7.8 s. Empty accounts filled
blocks for free.

## Options

| Option | Result |
|---|---|
| Turns by address | Not built. It does nothing for a client at the flood's address |
| A queue per sender | Not built. One connection with many senders would take everything |
| A payment joins the queue that already has its sender | Not built. The sender is not yet verified, so a forgery would put a victim behind the flood |
| Start-time fair queueing by address, then by the later of the connection's and the sender's virtual time | Chosen. The ordinary p99 is 1,302 to 1,343 ms beside 10 to 12 times a block's capacity |

## Failures

- With turns of 256 payments, four senders filled a block of 100 with their first turns, and an ordinary payment missed
  its tick in simulation. A turn is now at most 1/128 of a block.
- Setting aside the connections whose sender had used its turn let one of them take all of that sender's turns.
- A flood on 100 connections that starts in the first second of a term gave a p99 of 2,334 to 2,948 ms, against 1,312 ms
  when it starts 2 s later. The likely cause: the pool holds the successors of replayed payments, and they count against
  the block when admitted, not when released. This is not fixed.

## Funds

A payment that covers only its fee reserves only that. Reserving the rest of the balance would refuse the sender's next
good payments. The price: if a credit makes such a payment succeed and empty the account, the sender's payments that are
already pooled behind it fail without a fee.

## The rules in 0.7.0

[The manual](../../../docs/operations/overload.md#fairness) has what its reader acts on. These are the details behind it.

A *client* is an IPv4 address or an IPv6 /64 prefix. When payments queue, the owner serves clients equally. Within a
client, each payment counts against both its connection and its sender. So a few senders on many connections get only a
few shares, and many senders on one connection get one. A gateway tells the owner each payment's client and connection.

A tick admits no more than one block holds, by work and by bytes. From 2% to 11% of the block, by shard, stays free until just before the
tick, so a payment that arrives after a flood still enters the next block.

Beside a backlog, short queues are served in an *express batch* before each flush. It has at most 512 payments and a sixteenth of the window, and overtakes other senders'
signature checks and admitted payments. A queue is short if it fits in that batch, and is under a quarter of the mean connection's backlog.
