# Port limits

**Subject:** Memory and connections of the API ports

**Status:** Current

## Problem

In 0.3.0 every limit was a count, and whoever came first kept it. One connection with unfinished 4 MiB messages took a
server to 3.3 GiB. 2,048 idle connections, 128 idle streams or 128 followers locked out everyone, indexers included. The
ordinary client may have the flood's address, and `rubicon bench` needs a whole server from one address.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A cap per address | It locks out a client at the flood's address, and limits the benchmark |
| Deadlines alone | A flood reconnects, and subscriptions are idle by design |
| Evict single requests | Data in HTTP/2 buffers and unread responses belongs to the connection, and would stay |
| Evict the connection with the weakest claim | Chosen. One structure, `Shares`, serves bytes and every count |

Equal subscribers above a limit would evict each other in a loop, so they replace only one that has been idle for 10 s.
The credential of a topology process has no timestamp, because a clock step must not remove a gateway's capacity. It
binds the server's URL instead, so that a Byzantine collator cannot present it elsewhere.

## Measurements and wrong guesses

[Another entry](../../measurements/one-machine-earlier-releases.md#port-floods) has the table. All runs used debug builds on an overloaded machine.

- Checking the count of payments after decoding was not enough. 16 streams of 2,000,000 empty payments took a collator to
  842 MiB and the ordinary p99 to 3,251 ms. Counting fields before decoding gave 181 MiB and 1,259 ms.
- 11,000 unfinished bodies of 100 KB that reconnect after 0.5 s offer 2 GB/s. Memory stayed at 415 MiB, but the ordinary
  median was 4.2 s, probably spent in the kernel's accept queue, which no limit of ours orders. Reconnecting after 10 s
  gave a p99 of 1,226 ms.
- "Idle before busy" ignored size. So each 4 MiB message of a flood closed every ordinary client that was between two requests. A request now
  evicts smaller connections only if it finds none of its own size class (a563fe3).

## Not solved

- A subscriber at the flood's address competes with it for equal subscriptions, since nothing tells them apart.
- The HTTP/2 window from a collator to a gateway, up to 8 MiB per export whose client does not read, is not charged.

## The rules in 0.7.0

[The manual](../../../docs/operations/overload.md#api-ports) has what its reader acts on. These are the details behind it.

Every API and admin port has a byte budget, `max_buffered_mib`. A client may use three quarters of it, and a connection three eighths.

| Charged to the budget | Amount |
|---|---|
| An open request or stream | 24 KiB, or 8 KiB for a single payment on a gateway; twice its headers if that is more. It includes a body and a response of up to 1 KiB |
| A gRPC message | Twice its declared size, before it is read. A stream that the server has stopped reading adds up to 4 MiB |
| An HTTP body | Twice its declared length, up to 128 KiB, before it is read; or twice what has arrived, if that is more |
| An unanswered payment on a gateway's stream | Its size plus 256 bytes. At the limit, the gateway stops reading the stream |
| The evidence of such a stream's unread results | What exceeds their payments' size, up to 4 MiB. Beyond that, or beyond 3/4 of the connection's share, results lose their evidence, which `GetStatus` still has |
| A response that is not yet written | Three times its size |
| A block export on a gateway | 512 KiB |

*Large answers* have a second budget of the same size, `large_answers_mib`, so that their readers cannot crowd out payments.
A request is charged there once it builds, receives from another server, or sends a message of 128 KiB or more. The charge is
three times its largest message, or the whole budget if that is less, and lasts until the request ends. A gateway charges a
collator's response at its header, before it has arrived. An export or subscription that finds no room ends with `RESOURCE_EXHAUSTED`; resume it by height or cursor.

A client that stops reading a stream holds no lock and no worker, because a task produces each message. After 2 s, a gateway or the SDK also ends
the call that feeds such an export or account subscription, and reopens it when the client reads again. A gateway charges
a subscription that has paused 768 KiB, as a large answer.

A body or gRPC message must arrive within 10 s, plus 1 s per 256 KiB that a gRPC message still lacks. Otherwise it gets
HTTP 408 or `DEADLINE_EXCEEDED`. A `Submit` stream may pause between messages.

At the byte budget, or at a limit on connections, requests, streams, subscriptions or exports, the server looks for a
connection to close. It picks one of the client that holds the most: idle before waiting for an answer, then the largest,
then the longest inactive. It closes that connection if it holds more than the newcomer would, or as this table says.
Otherwise the newcomer gets HTTP 429 or `RESOURCE_EXHAUSTED`, with the limit's name.

| Newcomer | Replaces a connection that holds as much |
|---|---|
| A connection or a response | Always |
| A request, a `Submit` stream or a bounded export | If that one is idle |
| A subscription, an export with `follow`, or a large answer | If that one has been idle for 10 s |

The SDK reconnects and resumes by itself. Other clients resend unanswered payments, and resume streams by height or cursor.

### Floods

`cargo run --release -p rubicon-bench --example floods` starts a chain of 2 shards and 4 validators for each flood. An
ordinary client at the flood's address makes 31 payments per second, each on a new connection, over HTTP, a gateway stream and
a direct stream in turn. A run fails if a process exceeds 2 GiB. `--help` describes the floods.
