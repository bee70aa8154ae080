# Port limits

**Subject:** Memory and connections of the API ports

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
