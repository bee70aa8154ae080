# Saving a large state

**Subject:** Change files, the address file, and chunks in the archive

**Status:** Current

**Problem.** Each pruning rewrote every account of every shard. With 16 million accounts in a shard, 0.6.0 wrote 1,130 bytes of snapshot per payment, against 122 to 133 of log.
A round of snapshots took 19 s, during which the log passed its budget, and a restart took 22 s. Five loops restored a state, each with a tree update per block.

## What frees the log

| Option | Bytes per payment, 16 million accounts | Why not |
|---|---|---|
| A whole snapshot per pruning (0.6.0) | 1,130, measured | Grows with the accounts |
| Only the dirty pages | Nearly the same, calculated | 50 s of uniform traffic dirties 93% of the pages |
| Copy the commit records forward in the log | 19 per pruning since the snapshot, so quadratic | |
| Append each record to a second log at finality | 19 | A second writer and a second torn tail on the block path |
| The final values of the changed accounts | Below 19 for skewed traffic | The engine must track them, and no header verifies them |
| **Copy the records to an immutable change file** | 19, and at most 76 for snapshots | It reads the records back from the log |

A change file uses the snapshot's framing and its write, sync and rename, so a crash has no new case. Each record verifies against its header's `record_hash` and its parent.

- **A snapshot is due when the change files reach a quarter of its size,** plus up to half for jitter. See [the replay](#measurements).
- **A change file is also written every 4 MiB of records,** not only for a pruning. An idle shard of 16 million accounts would otherwise read about 35,000 single blocks from the log at a restart.
- **Change files have their own lock.** A snapshot of 400 MB takes 6 s at the rate limit, and a pruning visits 64 shards in turn.
- **A small file counts as 1/256 of the budget.** Otherwise an idle shard gets one file per pruning for days: over 10,000, times 64 shards.
- **The opening state counts as a snapshot** until the first real one is written, which is at the first change file. A new chain of a billion accounts would otherwise not prune for 400 s.

**Wrong first.** A periodic snapshot also ended the current change file's range, which left a gap before it. So the older snapshot was useless once the log was pruned, as it had always been.
`older_snapshot_and_the_change_files_replace_a_damaged_snapshot` failed, and change files now continue across a snapshot.

## The address file

| Option | Cost |
|---|---|
| `pread` and a page checksum per lookup | A system call and 4 KiB of hashing per payment |
| `mmap`, and check each page at its first use | Wrong: the kernel can drop the page and read it again unseen |
| `mmap`, with a checksum in each entry | Written first. 36 bytes, and half of the entries span two cache lines |
| **`mmap`, and the engine checks each address against its committed index** | No extra bytes |

New addresses wait in a buffer, because finality runs on an async thread and a write can wait for the file system's journal. A fault reads one page at a time, so one lookup in about 1,000 asks
`mincore`; after a miss, each batch requests all of its pages at once until a batch has none.

A replica with a damaged page applies no block, and would turn to a snapshot by itself. The repair fetches only that chunk.

## The archive

A chunk is an object named by its hash. Before an archiver skips one, it reads and verifies it. A test for existence would be cheaper, but a damaged address chunk would then spoil every later snapshot.

## Measurements

Release builds on 32 shared cores, with a load average of 55 to 120, so wall times are upper bounds.

**Restart.** Four shards of 16 million accounts, one validator and four collators, all killed together. Each had a snapshot and under 100 idle blocks after it. Three runs each;
for the cold ones, `posix_fadvise` dropped every file from the guest's page cache, but the host may have kept some.

| Seconds from the start | Warm | Cold | 0.6.0, warm |
|---|---|---|---|
| Every shard has a new block | 2.0, 2.1, 3.2 | 3.0, 3.9, 4.3 | 10.3 at 24 million accounts |
| Every process is ready | 2.3, 2.9, 3.3 | 3.3, 3.3, 4.8 | 48 |
| The verifier's CPU time | 2.5, 2.6, 3.8 | 2.6, 2.8, 3.6 | |

The first start, which copies the addresses from the opening states, took 10 s with those cached and 30 s without. `recover inspect` of that chain peaked at 1.2 GiB, and `recover propose` at 2.6 GiB, mapped addresses included.

**Replay.** 300 blocks of 10,000 uniform payments on 16 million accounts have 57 MB of records. With a tree update per block they took 2,830 ms of CPU time; without, 540 to 590, and 120 to 140 for the one rehash.

That is 10 ns per byte, where a snapshot loads at 1.6. **I had guessed 1.6 for both,** and first took a snapshot only when the changes reached its size. That wrote 40 bytes per payment, but a restart could apply 600 MB, for 6 s.
At a quarter it applies at most 150 MB, for 1.5 s, and writes about 80 bytes per payment against the log's 122.

**Addresses** (`address_reads`, three runs, ns per read):

| In the page cache | Evicted, one fault at a time | Evicted, 128 requested at once |
|---|---|---|
| 38 to 39 | 80,000 to 148,000 | 25,000 to 39,000 |

A payment reads two addresses. So if none is cached, one thread executes about 15,000 payments per second, and no read is started ahead of the build.

**A failed run.** The load below, with one validator, settled under 2,300 of 75,000 payments per second here. The cores were oversubscribed (92% CPU pressure), and the audit's 22 GB
had evicted two thirds of the verifier's addresses. It does not separate the two causes.

**History roles,** one shard of 16 million accounts, peak resident MiB while they copy the opening state: the archiver 136 and the indexer 264. In 0.6.0 they peaked at 4,590 and 4,170, in a run with load.

### Under load

Senders and recipients were 45% Zipf and 45% uniform, and 10% of the payments opened an account.
One run of f5340275 on a quiet 32-core AMD EPYC: 64 million accounts, four validators and four collators on one disk, 75,000 payments per second, a budget of 192 MiB. A second
outage was added, during which every file left the page cache. The audit was clean, with one signature in 64. Snapshots were still due at the whole size, so the run took none after the first.

| | Measured | Target |
|---|---|---|
| p99, steady and while a wiped validator syncs | 1,308 and 1,307 ms | 1,500 |
| The wiped verifier is ready after | 27.4 s | |
| Blocks resume, warm; every process ready | 3.9 s; 3.7 s | 5; 10 |
| The same, cold | **12.8 s; 11.1 s** | 5; 10 |
| A verifier's state files, per payment | 117 bytes, of which 89 are its first snapshots | Twice the log's 130 |
| A verifier's peak log | 184 to 186 MiB; 239 on the wiped one | 192 |
| A verifier's anonymous memory | **57 bytes per account** | 32 |

- **The cold restart misses its target.** The eight processes read 9.4 GB of snapshots and their change files from one disk, and each shard's scrub then reads its addresses, 12 GB in all, while others still load.
  With one validator, above, it took at most 4.3 s. The disk's rate was not measured. The next step is to start the scrubs only once the process has loaded every shard.
- **The memory was mostly the allocator's.** Of 3,550 MiB, an idle verifier of that build held 3,090: 45 bytes per account for the state, and 264 MiB for the signature key cache. The rest came with the load.
  The state's [dense pages](state-layout.md) landed afterwards. With them an idle collator of 32 million accounts holds 939 MiB, or 30.8 bytes per account, instead of 1,445. The run was not repeated.
- **0.1% of the payments bounced.** The default `free_account_count` was then 16 million. A tenth of the payments open an account, and 1% of the amounts are below `min_opening_amount`, which gives that share.
  The default is now 20 million, so that a chain of a billion can still grow.
- A collator's log reached 665 MiB. Without an indexer, it keeps 90 s of blocks beyond its budget.

## Not changed

- An indexer that rebuilds the history of an earlier release holds one shard's old balances at a time. Old snapshots are single objects.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

So saving writes about nine times the change files at any number of accounts, and a restart applies at most one payment per five accounts. A shard whose snapshot
is smaller than its next change file writes a snapshot instead, as does one whose log lacks a record. A change file counts as at least 1/256 of the budget, or 4 MiB if that is less.

A process writes one snapshot and one change file at a time, each at up to 64 MiB/s in steps of 512 KiB, to a `.partial` file that it then syncs and renames.
A large file pauses whenever the device falls behind that rate. Older snapshots and large opening states are dropped from the page cache.

A restart verifies the newest snapshot's chunks, applies the later records without hashing, and checks the last header's state root once. It reads no address.
Addresses are read through the page cache, and each is checked against the state's index when it is used. Once blocks have resumed after a start, and then after a pause of 1 ms per account,
a replica also checks the whole file. If a sample shows that a file of 32 MiB or more has left the page cache, the replica reads it again, but ever less often if it does not stay.

| Damage | Result |
|---|---|
| The newest snapshot | The replica deletes it, and uses the older one or the opening state |
| A change file | It uses the log if that has the blocks, and else syncs from peers |
| A page of the address file | It logs `address file is damaged`, and builds and applies no block until it has fetched that chunk of 512 KiB from a peer |
| An address file that is too short | It keeps its snapshots, and syncs from peers |
| The device fails to read a page of the address file | The process ends with `SIGBUS` |

Recovery, upgrade and the indexer keep a restored state's addresses in an unnamed file in `TMPDIR`, once they exceed 4 MiB.

With 64 million accounts in four shards, and four validators and four collators on one 32-core AMD EPYC machine, blocks resumed 3.9 s after every process was restarted, and 12.8 s
with an empty page cache.

`cargo run --release -p rubicon-store --example address_reads -- DIRECTORY` times random reads of 16 million addresses. On a shared AMD EPYC machine, one took 38 ns from the
page cache and 25 to 39 µs from the disk. With nearly none cached, a shard settled 3,000 to 4,600 payments per second. So a host needs enough memory to cache the addresses of its active accounts.
