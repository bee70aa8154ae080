# Proxies

**Subject:** Body limits, shared addresses and library defaults behind a load balancer

**Status:** Current

## Problem

Two scripts put a gateway behind nginx 1.22 with default settings.

- A batch of 10,000 rows settled none. nginx counts a whole gRPC stream as one request body, and resets it at `client_max_body_size`, 1 MiB.
  The lane resent its backlog of 2 MiB, and was reset 140 times in 15 s. The error was "no result is known".
- While one client polled, 14 of another's 20 requests got 429, because both had the proxy's address.

## The body limit

| Option | Verdict |
|---|---|
| Only name the cause | nginx has sent the response's headers by then, so the client sees a bare `RST_STREAM`, and no 413 |
| Always end a call at 1 MiB | The next call may reach another gateway and overtake, so it must wait for the results. That caps every stream near 6,000/s (computed: 5,000 payments per 0.8 s), also without a proxy |
| Detect nginx by its `server` header | It says nothing about the limit, and misses other proxies |
| **After a reset, stay under the largest power of two below what the call had sent** | Chosen. It costs nothing without a proxy, and finds any limit from 64 KiB. A reset can have other causes, so the limit doubles after 8 full calls |

A denial, or 12 resets without a result, fails the stream with the cause. tonic read a proxy's error page as a message and
reported an invalid compression flag, so the channel now converts the HTTP status first.

## Trusted proxies

Limits evict by closing a connection, which a proxy's clients share. So each forwarded request is a connection of its own in the accounting,
and the executor of HTTP/2 streams can cancel it alone. Failing the response body instead would free nothing while the stream waits for its window.

127.0.0.1 and ::1 are trusted by default. A local proxy that passes the header on unchanged lets a client claim other addresses. Without
trust, that client can already exhaust the one share of everybody, so the default adds little risk, and the common set-up works.

## The libraries' defaults

Read in the sources of hyper 1.13.1, h2 0.4.21 and tonic 0.14.11.

| Default | Behind a proxy | Now |
|---|---|---|
| hyper `header_read_timeout`, 30 s | It also runs while a connection is idle. Proxies keep one longer, so a request can cross the close | 650 s. The connection limit evicts idle connections first |
| Ours: 10 s for a plain connection's first byte | The same, for a proxy that connects ahead | 650 s |
| h2 `max_pending_accept_reset_streams`, 20 | 21 cancellations in one read end the connection of all clients | 4,096, the stream limit |
| h2 `max_local_error_reset_streams`, 1,024 | The count never falls, so it ends a long-lived connection | None for a trusted proxy |
| hyper `max_header_list_size`, 16 KiB | Below the 32 KiB that nginx accepts | 32 KiB, and charged to the byte budget |
| Ours: a connection window of four stream windows | Four streams that the gateway has stopped reading stall all clients | 1 GiB for a trusted proxy; `max_submit_streams` bounds the use |
| h2's budget for small DATA frames, half the connection window | It is returned when a frame is read | Kept |
| h2's 100 empty DATA frames per connection | Final frames are exempt, and no setting changes it | Kept |
| h2 remembers 8,192 reset streams for 5 s | Above the stream limit | Kept |
| hyper's 100 headers over HTTP/1; `half_close` off | A 431 names the cause. A proxy's close cancels its request, as it should | Kept |
| hyper's ping timeout of 20 s; tonic's, set to 8 s | A ping ends at the proxy, so it does not detect a dead gateway behind it | Kept: the proxy's own timeouts do |
| tonic's 4 MiB per message | A gateway's `Submit` responses stay below it | Kept |
