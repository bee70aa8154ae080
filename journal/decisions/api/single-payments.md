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

The rate, the p99 and the read were met. 70 µs was missed until [the second round](#the-second-round), narrowly over gRPC and by a third with JSON. On another such machine, whose vCPUs waited 510 s in 77 s,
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

## The second round

The same method, with `--duration-scale 0.7`. Old (892cdcb7) and new ran alternately, four times. The vCPUs waited under 7 s for their host in the runs before each
semicolon, and 365 to 602 s in those after it. Every audit was clean.

| Load | Gateway µs, old | New | p99 in ms, old | New |
|---|---|---|---|---|
| gRPC, 50,000/s | 77.5, 69.8, 74.3; 79.0 | 66.7, 67.1; 71.3, 71.0 | 1,396-1,411; 1,938 | 1,384-1,387; 1,480, 2,405 |
| JSON over HTTP/2, 50,000/s | 83.0, 84.8, 82.0; 88.2 | 68.7, 64.9; 74.7, 77.2 | 1,409-1,415; 2,349 | 1,372-1,377; 2,467, 1,448 |
| HTTP/1.1, 4,000/s | 85.9, 80.4, 81.3; 103.2 | 71.9, 80.1; 104.3, 90.8 | 1,233-1,234; 1,248 | 1,232-1,234; 1,256, 1,239 |
| A read before each of those: added µs of gateway and collators | 107, 130, 154; 121 | 121, 108; 95, 113 | | |

Three more runs of the new build alone, on another machine whose vCPUs waited under 3 s, gave 67.5, 65.9 and 64.8 µs for gRPC (p99 1,379 to 1,392 ms), 70.3, 69.1 and 68.6 for JSON
(1,374 to 1,383 ms), 79.7, 76.3 and 76.0 for HTTP/1.1, and 74, 109 and 100 for a read.

**On a host that has the cores free, gRPC met 70 µs in five runs of five, and JSON in four.** An overloaded host misses it. There, the p99 can be missed too, and one gRPC run left 3 of 699,591 payments unsettled.
Peak memory fell from 1.6 to 1.3 GiB for gRPC, and from 1.4 to 1.2 for JSON. The read is a difference of two runs, and its spread includes the target of 120 µs.

### Each change of the second round

Each row adds one change to the row above. The three rounds ran all builds in turn, on another machine. The vCPUs waited about 215 s per column in the second round, and up to 28 s in the others.

| Build | gRPC, µs | JSON over HTTP/2, µs |
|---|---|---|
| Before (4d8868d7) | 71.8, 76.6, 63.7 | 81.9, 86.8, 82.7 |
| Addresses, ids and signatures are parsed with tables | Not run | 78.2, 84.2, 77.9 |
| No router around the gateway's own dispatch, and the listener keeps no request while it waits | 66.2, 71.9, 61.9 | 73.2, 81.2, 76.3 |
| The decoder is freed before the wait, which then keeps one future of 840 bytes in the gateway | 64.4, 67.7, 65.1 | 72.8, 80.0, 72.1 |
| A drain token per connection, and the shared stream hashes a payment once | 66.0, 69.1, 63.6 | 70.7, 78.3, 70.2 |
| Not adopted: `codegen-units = 1` | 62.6, 64.6, 64.8 | 75.0, 69.1, 65.9 |

- **One binary varies by 8 µs between quiet runs,** so a step of 2 µs is a direction only. The token and the hash show no gain over gRPC. The decoder's step also saves 160 MiB there.
- **One code generation unit** won four of six comparisons. It would change every role and the build time, which were not measured.
- **JSON results did not share their writes,** although the first round had assumed so. The next profile had 17% in `writev`, against 13.5% for gRPC. h2 gives each `DATA` frame from
  256 bytes a write of its own, and a result has just over that. `SharedWrites` selects h2's other threshold, of 1 KiB: 68.7 and 64.9 µs, against 72.9 and 71.9 in the following runs without it.
  On the overloaded host it was 74.7 and 77.2, against 69.1 with 8,113 payments unsettled, and 81.1. h2 has no setting for the threshold, so a unit test counts the writes.

The remaining profile is flat: system calls 29%, the allocator about 7%, copying 3%, and none of our functions over 0.7%. Functions that do almost nothing, such as a timer's poll,
cost 0.5% each, which again points to cache misses in the state of 18,000 connections. A large further gain needs a smaller HTTP/2 implementation.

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
hardware counters to confirm it.

The p99 is the chain's 1.24 s plus the time to write a tick's 30,000 results, which are all due at once.

## Wrong guesses

- **Contention between threads.** With one async thread, a payment cost 128 µs against 137 with eight, so a runtime per core was not built.
- **Missing huge pages.** 87% of the gateway's memory already had them.
- **Batching every read** would hold a client that reads one account after another to 50 reads/s per shard. A shard's last 8 clients therefore read alone,
  up to 4 at a time. An absent account is always read alone, because its proof can be long.

## Resend loops

The gateway's loop and the SDK's are now one, `submit_until`, with two policies. A direct client's single payment is an entry of the shared stream, and one tracker settles them all.
Three loops remain. They are layers, each of which calls the one below or sends through it, and none can take another's job without a change of behavior.

| Loop | Repeats | Ends | Why it stays |
|---|---|---|---|
| `SendQueue`, with its lane | A stream's payments after a lost call, and held ones each tick, in each sender's order | With a result, whether or not a caller waits | Only it knows which payments an owner may have accepted, and in which order |
| `submit_until` | One payment after an answer, such as a refusal or a missing proof. Behind a gateway, its call also backs off after a transport error | At the caller's deadline, with the last answer | See below |
| The batch payer's rounds | The plan: prove, check keys, fee and balance, sign again, and journal | When every row is final, or none settles in time | It creates new payments under a durable journal. Its resends under load and after a failover are already those of `SendQueue` |

Two merges were considered from the code, and not built:

- **`submit_until` into `SendQueue`.** The queue would need cancellation, or a refused payment would be resent for up to 24 hours after its caller has left, and would hold its sender's later payments.
  It would also have to report the last refusal at a deadline, and callers that share an entry have different deadlines. A gateway's client has no queue at all.
- **Deleting the gateway's policy, `WhileExpiring`.** A wallet would get the refusal `expiring` instead of the proved `expired` that allows a replacement. That saves about 10 lines, and changes the API.

A gateway's client still makes one `SubmitPayment` call. A stream of its own would take one of the gateway's 128, and a connection to each collator.
