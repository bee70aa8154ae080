# Local clusters

**Subject:** Ports, child processes and genesis size

**Status:** Partly superseded: the cost of a genesis by [Test accounts on demand](test-accounts-on-demand.md)

## Ports of a local cluster

Several devnets, benchmarks and tests run on one machine, with up to 500 ports each, and a killed process must
get its ports back. Only the last option was built.

| Option | Verdict |
|---|---|
| Bind port 0, close it, pass the number on | The port is in the ephemeral range, so any outgoing connection can take it while the process is down |
| Pass listening sockets to the children | A killed process's port would still accept connections, unlike a real crash |
| Lock files | Need a shared directory that every user can write |
| Ports 10,000-32,000, each locked by binding the UDP port of the same number | Chosen. The kernel releases the locks when the supervisor ends |

That fixed range assumed Linux's default ephemeral ports. On a host that uses 16,384-32,767 for them, 2 of 11 starts failed with
`Address already in use`. The range is now read from the kernel, and ports outside it come first.

Ports are chosen again at each start. That works because addresses are in the topology, not the genesis.

## Children

Linux sends the parent-death signal when the spawning *thread* ends, so one permanent thread spawns every child.
CPU time is read from the zombie before it is reaped, and the peak resident set before each signal. `ru_maxrss` is
not used, because it includes the parent's memory at the fork, and a load generator has gigabytes.

## Genesis size

`rubicon genesis --test-chain --shards 64`, on a busy 32-core EPYC (Zen 5) at a load average of about 15.

| Accounts | Setting | Wall time | Peak memory |
|---|---|---|---|
| 5 million | 32 threads, three runs | 0.88, 0.76, 1.27 s | |
| 50 million | 32 threads, one run | 6.8 s (82 CPU-s) | 6.1 GiB |
| 50 million | 1 thread, `--only-host` with 8 shards | 63.5 s | 2.5 GiB |
| 50 million | The same with `--expected-genesis`, which supplies the other 56 roots | 38.2 s | 0.5 GiB |

A cached address table was planned and dropped. `TestAccounts` derives an address by one point addition, so deriving
50 million on one core takes under 38 s, while the table would be a 1.6 GB file to copy to every host.
