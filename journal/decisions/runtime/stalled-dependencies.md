# Stalled dependencies

**Subject:** Each call that can wait on a disk, a name server or an output, and its bound

**Status:** Current

## Problem

The fault model's tests kill, pause and cut off whole processes. A dependency that neither answers nor fails was untested, and black-box runs of 0.6.0 showed:

| Stall | Result |
|---|---|
| `fdatasync` never returns on one of four validators | It stayed ready and logged nothing. Restarting a second validator halted the chain |
| The first of two name servers is silent, so each lookup takes 5 s | A dial, with its lookup, timed out after 3 s and started over. A restarted validator never rejoined, and no log line said why |
| A memory limit on the process's own cgroup | Only the root's was read, so the process reserved memory beyond its limit, and the alert stayed silent |
| Standard error is a full pipe | No process became ready, and one that had failed did not exit. `rubicon host` ignored SIGTERM while its standard output was full |

The last row came from going through the calls below.

## Every call that can wait

Found by searching the sources of the node, consensus, replica, store, network, admission, listener, gateway and client crates for file, socket, name and print calls.

| Call | Thread | Bound | Shown by |
|---|---|---|---|
| Log write, sync, segment creation | The store's writer | None, since a vote needs it. Memory: the store fails at 2 GiB of pending records | `/ready` and the log after 5 s; `disk_oldest_call_seconds` |
| Log reads, snapshots, pruning, confirmation files | The blocking pool, 16 threads | None. No async thread waits | The same |
| Opening the store | The main thread, before the admin port opens | None | The closed port; the log after 5 s |
| The last sync at SIGTERM | The main thread | 5 s from the start of the stalled call, then exit code 1 | The error |
| `statvfs` for `/ready` and `/metrics` | One thread. It was the async thread of the request | 500 ms, then the last value | As a stalled disk |
| Directory size for `/status` and `/metrics` | One thread. Each scrape took another of the store's 16 | 500 ms, then the last value | |
| Saving the members and the checkpoint | The blocking pool, one thread each | None. No block waits for it | Only a failure is logged |
| Configuration, keys, opening state | The main thread; a compute thread | None; only at the start | Not ready |
| Certificate files at SIGHUP | A blocking thread. It was the thread that accepts admin connections and signals | None. The old certificate stays | `certificate_expiry_timestamp_seconds` |
| A name's first lookup: peers, SDK, S3 | One thread per name | The resolver's own. A dial waits 3 s, and the next one joins the same lookup | A warning per name and minute; `name_lookup_seconds` |
| Later lookups | The same | 100 ms, then the previous addresses | The same |
| Peer connect and handshake | Async | 700 ms per address, all started within 700 ms; 3 s per dial | Readiness, if too few peers remain |
| Peer reads and writes | Async | Unreachable after 700 ms of silence, closed after 3.5 s; 10 s per frame | `network_dropped_messages_total` |
| API and admin clients | Async | 10 s per handshake or body. The admin port has 128 connections and 32 MiB | `api_evictions_total` |
| Log output | One thread | None for the caller; 4 MiB of lines, then drops | `log_dropped_lines_total`; a line once it can write |
| Log flush before an exit or `execve` | The exiting thread | 1 s. After an error it then exits without the message | The exit code |
| Panic message | The panicking thread | 3 s, then the abort | The exit code |
| Output of `rubicon host` | One thread per stream | As the log | A line once it can write |
| The supervisor's `/ready` requests | Its own thread | 1 s | |
| `/proc` and cgroup files | An async thread, per scrape | The kernel answers from memory | |

Three calls still block their thread, and no block of a production chain waits for them. `rubicon devnet` prints directly, so a stopped terminal delays its
restarts. A gateway that has halted at a fork writes its evidence on an async thread. The clock's fault hook reads its file there too.

## Options

None of these was timed: they differ in what they cover.

| Disk | Verdict |
|---|---|
| Not ready while a replica lags | Rejected: it names no cause, and misses a stalled snapshot |
| A probe that writes and syncs its own file | Rejected: it adds syncs, and passes while one file or one region of the device hangs |
| The age of the oldest sync | Rejected: it misses reads, snapshots and deletions |
| Exit after a timeout | Rejected: a thread in an uninterruptible call keeps the process, and a stall that ends then costs a restart |
| Wrap the `Disk` trait, and list every call in progress | Chosen. It costs two uncontended locks per system call. A lint refuses a method that the wrapper does not forward |

| Names | Verdict |
|---|---|
| A longer dial timeout | Rejected: each reconnection would still take 5 s per silent server, and the timeout also detects paused peers |
| An asynchronous resolver that asks all servers at once | Not built: it would also save the first 5 s, but bypasses `nsswitch.conf` |
| One shared lookup per name, which outlives its dial, and the last addresses meanwhile | Chosen. Old addresses are safe, because peers authenticate by key and clients verify results |

A name with five silent addresses had the same fault, since each took 700 ms of the dial's 3 s. The attempts now overlap.

**Output.** `tracing-appender` has such a queue, but bounds lines instead of bytes, and flushes only when its guard is dropped, which neither `execve` nor an abort does.

**Memory.** The first guess was `sysinfo`'s `Process::cgroup_limits`. Its source divides the own group's usage by the lowest limit of any ancestor, which hides
the siblings in a pod or slice, and it ignores `memory.high`. Each level is now compared with its own limit.
