# Allocator

**Subject:** The cost of fresh pages

**Status:** Current

## Problem

The kernel's page zeroing was the largest single symbol outside the signatures: 2 to 6 µs per payment in
`standard.toml`, and 13 µs during the ramp of `single_shard.toml`, where builds took 110 ms. On these
virtual machines a first touch of memory is expensive, and its cost varies from run to run. A collator
with 15 MB of state had 160 MiB resident.

## Options

`standard.toml --duration-scale 0.4`, one run each on a busy machine. Memory repeats well; CPU only
within about 10%.

| mimalloc 3.3 | Peak RSS of a collator, a verifier, the generator (MiB) | Server µs per payment |
|---|---|---|
| Default | 160, 1,289, 2,143 | 70.9 |
| No purging | 210, 1,548, 2,850 | 71.6 |
| No purging, no transparent huge pages | 111, 1,205, 2,161 | 78.4 |
| Later commit: no purging | 216, 1,614, 2,641 | 69.2 |
| Later commit: no purging, no 4 MiB allocator pages | 130, 1,070, 1,687 | 63.2 |

- I expected purging to be the main cost. Turning it off alone saved under 1 µs of zeroing and took more
  memory: most faults came from growth, not from reuse.
- Without huge pages the zeroing left the profile, but everything that walks memory slowed down.
- The growth came from the allocator's 4 MiB pages, one per thread and size class from 84 to 512 KiB.
  Huge pages make them resident although they are mostly empty. `MI_ENABLE_LARGE_PAGES=0`, set in
  `crates/rubicon/build.rs`, gives such objects their own ranges of the shared arena.

The last row is the default. In `single_shard.toml` it took a verifier from 1,345 to 441 MiB.

## Cost

Resident memory stays at its peak after an overload. `MIMALLOC_PURGE_DELAY=1000` restores purging.

## Setting the macro in every build

It was first in `.cargo/config.toml`. A build with its own `CFLAGS`, or one started outside the repository such as
`cargo install --git`, lost it silently and got the fourth row.

| Option | Result |
|---|---|
| A run-time option or a crate feature | Neither exists in `libmimalloc-sys` 0.1.49 |
| Rounding those sizes up past 512 KiB in a wrapper | Up to six times the memory per object |
| A patched copy of the crate | Puts all of mimalloc's C source in the repository |
| **A build script that compiles the crate's source again** | Chosen. It relies on link order, which a test checks through `mi_good_size` |

## A floor of touched memory

After the virtual machine had moved to another host, even plain `hot_account.toml` lost its cadence for 3.3 s
at the onset, with p99 above 5 s. The step grew 68 processes by 2.8 GiB in all, and that host supplied new
pages at under 1 GiB/s, however many cores waited: 20 of the 32 were in the kernel's page zeroing.

| Option | Why not, or why |
|---|---|
| Grow less | The growth is every block's working set in every thread, spread over dozens of call sites |
| No huge pages | It touches less, and was 10% slower in the table above |
| Throttle sooner | It does nothing for a step that the chain should absorb |
| Tell operators to back the memory | They often cannot, and the default would be wrong |
| **Touch it at start-up** | The allocator never returns it, so later growth is free |

A short `hot_account_costly` on that host, one run each: others' p99 went from 5,479 to 1,272 ms, the longest
interval from 3,570 to 676 ms, and resident sizes stayed flat through the onset.

The cost is that memory, 13 GiB for 68 processes on 32 cores, and a first start of 23 s on that host. A restart must not wait for
it, so it grows in the background after 15 s. Chains under 500,000 accounts get no floor, which keeps devnets
and tests small.

## The log's page cache

On the same host `peak.toml` collapsed twice, after 27 and 34 s, each time at about 8 GB of log. I first blamed
other tenants. But the log fills new pages at 340 MB/s, and the recently freed ones had run out.

| `peak.toml` | p99, ms |
|---|---|
| Page cache left alone | Infinite, 23% refused; 7,287 |
| A script drops sealed segments from it | 1,386 |
| The store does so | 1,393 |

A restart now reads its records from the disk. Killing every process after 40 s of that load resumed in 6.0 s. I did
not measure the same case without the change, so its cost is unknown.

## What genesis writes in 0.7.0

[The manual](../../../docs/operations/deployment.md#configtoml) has what its reader acts on. These are the details behind it.

| Key | Default | Meaning |
|---|---|---|
| `min_resident_mib` | 0. On a chain of 500,000 accounts or more, genesis writes 320 per core of the process's share, up to 384 for a collator and 768 for a verifier. A collator that is alone on its host gets 800 per core, up to 2,400, and a verifier 640, up to 3,840 | Memory to touch in advance, so that a burst does not wait for the host to supply pages. It delays a first start by up to 25 s, and stops when half of the machine's memory is used |
| `worker_thread_count`, `compute_thread_count` | By core count | Threads for I/O, and for signatures and builds. One large build may use 8 threads even if this is lower |
