# State layout

**Subject:** Columns and a committed index, in 30 bytes per account

**Status:** Current

## Problem

In 0.6.0 an account took 166 to 195 bytes of memory, so a billion needed 166 GB in each verifier. A restart rebuilt the index and the tree by random
access: 5 to 14 s for a shard of 16 million. A snapshot verified only as a whole, and an absence proof in such a shard had 125 KB.
The aims were 32 bytes, 64 million accounts in 5 s, and 8 KB. [A library's disk-backed store](disk-backed-store.md) costs three times the whole CPU budget.

## Decision

Three columns, [all under the state root](../../../docs/reference/block-format.md#state).

| Part | Bytes per account, computed |
|---|---|
| Balance and sequence number, in flat pages | 16.5 |
| Their tree, with 16 accounts per leaf | 2.8 |
| The index: a key and an account index, in buckets of about 64 | 9.1 |
| The trees of the index and of the addresses, with one bottom node per 64 accounts each | 1.4 |
| Addresses, behind `AddressStore`; extensions, in a side table | 0 |

**The index is committed.** That was the main choice, because one structure then does four jobs. It finds accounts. It proves absence, nearly always without reading an address.
It is checkpointed and verified like any column, so a restart reads 24.5 bytes per account in sequence, and no address. And its keys are checksums of the address file:
an address that is read counts only if it has its entry's key, so the file can be mapped without a hash or a system call per read. Damage passes with probability 2^-32.

| Option for absence, by calculation | Flaw |
|---|---|
| More hash chains, as in 0.6.0 | A proof of 4 KB reads 128 scattered addresses from disk. The lookup table is a second structure, which each restart rebuilds from the whole address file |
| A link from each account to the next address | Needs a sorted index besides, and two address proofs for each absence |
| A B-tree of pages that split at their median | No flooding, but it depends on the order of insertion, needs a directory with its own undo log, and adds dependent cache misses to every lookup |
| **Chosen:** linear hashing | Depends only on the list of addresses. So any earlier state is a filter of the current one: snapshots and proofs need no copy, and no undo log of buckets. A bucket can be flooded |

**Snapshots do not copy pages.** With uniform traffic, a block touches 22,000 pages, so copy-on-write would duplicate a shard within a few blocks, between tick and vote. The state instead writes in place,
and first gives each live snapshot the old value. This was not measured against copying.

## Measurements

`large_shard`, 16 million accounts, on one thread of a shared Zen 4. Memory is the whole process's resident size, with transparent huge pages and without purging, as in a server.

| Version | Bytes per account | After opening 4 million | Load |
|---|---|---|---|
| One allocation per bucket; pages of 64 KiB | 35.9 | 40.1 | 0.35 s |
| Buckets in dense pages, by size class | 35.6 | 38.0 | 0.43 s |
| Pages of 16 KiB | 34.8 | 36.8 | 0.32 s |
| **Those pages aligned to 4 KiB** | **30.2** | **33.4** | **0.27 s** |

I had computed 29, and blamed the buckets. Most of the difference was mimalloc: it pads a request above 4 KiB by its alignment, unless that is 4 KiB, so a page of exactly one size class took the next.
Only huge pages make the padding resident; without them the second row had 29.4.

Growth adds a roughly constant 30 to 40 MB to the process, presumably the blocks' working memory. A later build had 32.0, 31.9, 32.2 and 31.4 bytes after opening 0.1, 1, 4 and 10 million accounts.

The slowest load, with four at once on a busier machine, took 0.96 s. Building the state from a list takes 7.4 s, with the derivation of the addresses, and capturing a snapshot 80 µs.
An account proof has 2,420 bytes and takes 11 µs. An absence proof has 1,440 bytes (3,052 at most in 20,000) and takes 2 µs.

The index grows by one bucket per 64 accounts, so it has no step at which it stalls. Of 356 blocks that each opened 11,250 accounts, the median took 28 ms and the slowest 41; in those busier runs, 33 and 80.

## Cold addresses

A verifier reads a batch's senders when it decodes the batch, and its recipients if they arrive [by index](../../../docs/reference/encodings.md#recipients-by-index). That is on a compute thread, before the block needs them.
Other replicas first read a credit's recipient when they add the queue, 256 addresses per call. Nothing reads those ahead.

## What stays open

The key is a fixed function, so anyone who opens accounts can put them all in one bucket. Lookups stay logarithmic, because equal keys are in address order. But a block that adds to the bucket copies and hashes it:
4.1 to 26 ms (median 5) with a million entries, against 0.1 ms otherwise. Its absence proofs take 8 bytes per entry, so they exceed a 4 MiB response from 500,000 accounts; in 0.6.0 that took 131,000.

| Remedy | Why not |
|---|---|
| A cryptographic key | Hitting one bucket of 250,000 still takes only milliseconds, and every lookup would pay a hash |
| Bouncing an opening into a full bucket | A cap that bounds the work, about 512, lets anyone block a chosen address for 450 fees |
| A tree inside each bucket | Bounds the proof. A sorted insertion still shifts, and so rehashes, half of the bucket |

A bucket that becomes a B-tree above some size would end both.
