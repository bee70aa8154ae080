# Single payments

**Subject:** What independent wallets cost a gateway

**Status:** Current

## Problem

A single payment cost a gateway 172 to 265 µs, against 10 on a stream. A default gateway refused payments from 8,000/s with idle cores, and a
balance read cost it and the collator about 350 µs. The target is 50,000 payments/s from 100,000 wallets over 18,000 connections, on 8 cores, with
a p99 of 1.5 s, 70 µs per payment and 120 µs per read.

| Cause | Change |
|---|---|
| Each payment had its own settlement tracker, which every master state woke | One tracker per client. A caller is woken once, with its last result |
| A request was charged over 40 KiB, and took the budget's lock about ten times, each with an update of a sorted set | 8 KiB, which covers a small body and response: two locks. The set exists only near a limit |
| tonic gave each call buffers of 8 KiB, and the payment kept one | 256 bytes, growing as needed |
| Two routers and their layers boxed a future each | Payments and balance reads skip them |
| A gateway had at most 4 async threads | One per core |
| Each HTTP/2 stream had a task, so each result was a write of its own | Up to 32 small streams run in the connection's task |
| Each read was a call with its own proof of finality | `GetAccounts`, for the reads of 20 ms |

HTTP/1.1 cannot reach the rate: a request stays open for about 1 s, so 18,000 connections carry 18,000/s. The benchmark therefore has JSON over HTTP/2 too.
Acknowledging at once and pushing results would need a second request or a subscription per wallet, and would change the API.

## Results

`scripts/bench-wallets.sh` on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, release builds, old (a606f9dc) and new alternately, three runs each. CPU
is that of the steady phase. Every payment settled and every audit was clean. In the third runs, the vCPUs waited 36 to 81 s for their host.

| Load | Old | New | p99, new |
|---|---|---|---|
| gRPC, 50,000/s: gateway µs | Not run | 71, 72, 84 | 1,403, 1,401, 1,439 ms |
| JSON over HTTP/2, 50,000/s: gateway µs | Not run | 95, 88, 95 | 1,450, 1,432, 1,443 ms |
| HTTP/1.1, 4,000/s on 8,000 connections: gateway µs | 130, 145, 185 | 88, 88, 103 | 1,236, 1,236, 1,243 ms |
| The same: collators' µs | 105, 110, 133 | 88, 88, 95 | |
| A read before each of those: added µs of gateway and collators | 405, 472, 500 | 90, 90, 142 | 1,249, 1,248, 1,269 ms |

**The rate, the p99 and the read are met; 70 µs is missed,** narrowly over gRPC and by a third with JSON. On another such machine, whose vCPUs waited 510 s in 77 s,
gRPC at 50,000/s collapsed (p50 7.3 s, 1.4% refused), and JSON had a p99 of 1,612 ms.

A later series, whose vCPUs waited under 9 s, gave 72.4 to 74.7 µs for gRPC, 81 to 87 for JSON with a faster encoding of addresses and ids, and 105 to 111 for a read.
A second profile was as flat as the first: the kernel 25%, the allocator 10%, and none of our functions over 2.1%. The port's one cancellation token, on which every waiting payment registers, is the next candidate, at under 2%.

A counting allocator gave 26 KB for an HTTP/1.1 connection and 36 KB for one of HTTP/2, which grows by 4 KB with its first request. 24 KB of that are h2's fixed
buffers. A gRPC payment that waits for its debit has 6.6 KB in 15 allocations, of 32 in all.

### Each change alone

Single runs. Those at 8,000/s are of the dev profile on a machine with a load average of 50 to 90, so they show only the direction.

| Change | Load | Gateway µs before | After |
|---|---|---|---|
| Shared streams and tracker | HTTP/2, 8,000/s | 375, and only 3,330/s settled | 174 |
| Port accounting and buffers | The same | 174 | 133 |
| Streams in the connection's task, and no second limit on requests | gRPC, 50,000/s, on two machines | 92; p99 1,481 ms | 71 to 84; p99 1,401 to 1,439 ms |
| The same | HTTP/2, 50,000/s, on two machines | 97; p99 1,491 ms | 88 to 95; p99 1,432 to 1,450 ms |
| Batches of 20 ms instead of 10, and reads past the routers | Reads at 4,000/s, on two machines | 143 per read | 90 to 142 |

Skipping the routers for payments and the thread count were not measured alone.

## The limit, and what stands in the way

A profile of gRPC before the inline streams was flat: no function had 5%.

| Part | Share | Of 92 µs |
|---|---|---|
| Kernel: a read, a write with its loopback delivery, switches | 26% | 24 |
| h2, hyper, http, bytes, tonic | 25% | 23 |
| Allocation and copying | 14% | 13 |
| Tokio | 10% | 9 |
| Our code, its tables, and the rest | 25% | 23 |

The kernel's 24 µs and a streamed payment's 10 give a limit of about 34 µs with one write per payment, and about 57 with these libraries. The benchmark's
own hyper client costs 90 to 110 µs. The likely cause is cache misses, since 18,000 connections have 700 MB and each is touched every 0.2 s; the machine has no
hardware counters to confirm it. JSON adds parsing of Bech32m and hexadecimal, and more headers; that is the next thing to profile.

The p99 is the chain's 1.24 s plus the time to write a tick's 30,000 results, which are all due at once.

## Wrong guesses

- **Contention between threads.** With one async thread, a payment cost 128 µs against 137 with eight, so a runtime per core was not built.
- **Missing huge pages.** 87% of the gateway's memory already had them.
- **Batching every read** would hold a client that reads one account after another to 50 reads/s per shard. A shard's last 8 clients therefore read alone,
  up to 4 at a time. An absent account is always read alone, because its proof can be long.

## Resend loops

The gateway's loop and the SDK's are now one, `submit_until`, with two policies, and a direct client sends through the shared stream. Two others remain.
The stream's `SendQueue` keeps order across failovers. The batch payer's rounds sign again and check the balance. Moving the single payment's policy into
`SendQueue` would need cancellation there, or a refused payment would be resent for up to 24 hours after its caller has left.

A gateway's client still makes one `SubmitPayment` call. A stream of its own would take one of the gateway's 128, and a connection to each collator.
