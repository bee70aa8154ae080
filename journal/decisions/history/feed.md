# The feed

**Subject:** Entries derived from verified exports, cursors that survive recoveries, and the relay

**Status:** Current

**Problem.** A subscription covered one account, and the 1,025th got HTTP 429. The only stream of everything was the per-shard export, whose credits lack the reference.
Back ends need the entries of up to a million accounts, as webhooks or rows, verified against final headers. The index must shrink from 319 to 200 bytes per payment, so the feed may add no row.

| Option | Why not |
|---|---|
| Scan the index's `content` tree | A stored credit has no account, and index keys hash it. Adding it costs 32 bytes per payment |
| Merge the accounts' index rows | One seek per account and block: a million seeks per tick |
| The indexer replans its blocks for each subscriber, and the relay checks each entry against a trace | This was the plan. But only a whole trace proves a credit: `groups_hash` is flat. A relay that has the trace can derive the entry, so the indexer's copy only adds a comparison. It also cannot notice a hidden block, and split indexers need a common watermark |
| A proof per entry: the debit's leaf and a settlement proof | It shows neither a credit's height, logical time and id, nor any forward |
| **Derive entries in the SDK from verified exports** | Chosen. One implementation serves the gateway, the relay and Rust programs. It stores nothing, inherits the exports' failover, works without an indexer for recent blocks, and proves completeness |

The price: a feed of one account reads its whole shard, and the relay needs the right to read whole blocks.

**Order.** A round covers the blocks up to one verified master state, so a stalled shard delays nothing, and no proof that a master block has no further header is needed. Headers are merged first, and only busy blocks are loaded.

**References.** A credit names its source block. That block either executed the payment, or forwarded a message that names an earlier one. So each block leaves a small table from payment id to reference or earlier block. A source block that is not cached and has at most 16 of a block's payments is replaced by lookups by id.

**Cursors.** A vector of heights would tie a cursor to its account set. A scalar position needs a search on each resume: exponential from the tip, so a recent cursor costs two or three headers per shard.

**Retractions.** A statement's cursor restarts at the statement's beginning, because a recovery does not say where an abandoned branch left the chain. For a feed of all accounts that is the whole history.
So the cursor has up to 48 hashes of master blocks at growing distances, like Bitcoin's block locator. A unit test shows that a retraction covers at most 1.5 times the dropped blocks, up to 100,000 of them.
A server cannot cause a false retraction, since each comparison uses a final header.

A relay that stores its cursor after a delivery has a hole: it dies after the receiver has stored a page, a recovery drops that page, and the old cursor is still valid, so nothing is retracted.
Two stored cursors do not close it: the newer one can retract below the older one, which then skips entries. `retry_cursor` has the position before the page and the hashes after it, and is stored first.

**Webhooks** carry many entries and are sent one at a time. One entry per request, in order per account, would give a busy merchant 20 entries/s at a round trip of 50 ms.

A message's id was first a hash of its body and the newest recovery. But a page of the dropped branch can be sent after the relay has learned of the recovery. Its kept entries
would then return after the retraction under the same id, and a receiver would ignore them. Ids are now random.

## Speed

The method is in `docs/integration/feed.md`. Each column had its own chain, with the same workload, at a load average of 50 to 115, so only large differences and CPU times count.
The three changes were measured together, but each row is mostly one's.

| Reader | Before, two runs | After | Cause and change |
|---|---|---|---|
| HTTP, all accounts | 109,000 and 127,000/s | 205,000, 251,000 and 545,000/s | One task encoded JSON, at 7 µs per entry. Four pages are now encoded at a time |
| One account: collators' CPU | 6.3 and 10.3 s | 1.9 s | Its credits' source blocks were most of the chain. It now looks up payments by id |
| PostgreSQL: collators' CPU per entry | 38 and 92 µs | 16 µs | A slow consumer paused each export of headers, whose whole range was then sent again. Headers now come in batches of 64 |
| Webhook | 53,000 and 73,000/s | 108,000/s | Encoding now overlaps delivery. Bodies of 2 MB gave no more |
| PostgreSQL | 14,000 and 22,000/s | 22,000/s | Unchanged. In `psql`, a row takes 10 µs to parse, 8 to store and 14 for three indexes |

**The target, the indexer's 400,000 payments/s, is not shown.** That is 800,000 entries/s. What stands in the way: JSON, where gRPC is unmeasured; an indexer's two concurrent exports, each of which loads its parent and its
source blocks again; and one connection per PostgreSQL receiver, where a binary `COPY` would save at most a third. A release build on a quiet machine is unmeasured.

## Second round

| Change | Cause |
|---|---|
| An address is serialized in one piece, hexadecimal uses `const-hex`, and eight pages are encoded at a time | The serializer escaped each character of an address separately |
| An indexer's exports share their blocks, and one runs per three cores | Each loaded every shard's block again, two at a time |

These were measured together, in release builds on an idle machine: 505,000 to 526,000 entries/s of recent blocks, and 608,000 to 648,000 of pruned ones, from 131,000 on the busy machine.
**That reader was a bottleneck:** Python's HTTP client took only 736,000 ready-made entries/s. The script now uses curl.
One run with it, on 12 cores and over 2.6 million entries, gave 1,301,000/s of recent blocks and 1,013,000/s from the genesis. The share of pruned blocks in the second was not recorded.
The indexer builds one partition at about 1,000,000 entries/s.
