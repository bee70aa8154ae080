# API limits

**Subject:** What one request can cost

**Status:** Partly superseded: the layout of absence proofs by [State layout](../state/state-layout.md)

## Problem

The port's byte budget counted encoded requests and unsent response chunks. A review of 0.4.0 passed it in four ways, without any key:

| Request | Why the budget missed it | Reported effect |
|---|---|---|
| `GetTrace` with 4 MB of empty entries | An entry has 2 bytes encoded and 64 decoded | A gateway at 5.9 GiB |
| 32 slow exports of large blocks | A chunk's charge was capped at 36 MiB, and a block was loaded before any charge | Collators at 5 GiB |
| Absent accounts in one filled bucket | The proof was built under the state's lock | Payments took up to 7.4 s |
| A configuration with a 1 MB currency code | The error quoted it, in a header | Shared connections were reset |

## Options

| Option | Verdict |
|---|---|
| A size check in each handler | That is how `GetTrace` was missed. A table at the port refuses any method that it does not list |
| Charge chunks at their real size to the one budget | A block can exceed a connection's share, so it could never be exported, or it would evict payers |
| Reserve each method's worst case in advance | The worst case of `GetAccount` is 50 MB, and the usual one 2 KB |
| **A second budget, in which one answer may take everything** | Chosen. Readers of large answers can only evict each other |
| A callback from the SDK per kind of call | It existed for exports, and ran after the block had arrived. A task-local budget covers every call, at the message header |
| A Merkle tree within each bucket | The real cure for long proofs, but it changes the header's `addresses_root`. Not built |
| A copy-on-write view of the state for a long proof | It costs a reference count per page, and page copies in the next build. Not built |
| **Build a long proof in steps of 2,048 addresses** | Chosen. A final account's index and predecessor never change, so the lock can be released between steps |

The charge follows a request's largest message and is never lowered, because the gRPC library keeps its buffer for the life of a stream.
Equal readers do not evict each other while they make progress. With eviction, many honest exports would restart forever.

## Measurements and wrong guesses

`floods --duration-s 8`, one run each on an idle 32-core Zen 4, with the budget at twice `max_buffered_mib`.

| Flood | 0.4.0: collator, gateway peak MiB; p99 ms | First version |
|---|---|---|
| `long-proofs` | 609, 703; 1,266 | 342, 305; 1,214 |
| `large-exports`, history from one sender | 899, 633; 1,207 | 1,207, 1,075; 1,209 |

The second row was a mistake twice over. One sender cannot fill a block, so the flood did not reproduce the fault; it now uses 64. And
the doubled budget admitted more medium exports than 0.4.0 did, so memory rose. The budget now equals `max_buffered_mib`.

## What remains

An honest reader of an absent account in a filled bucket shares 16 MB/s with everyone who floods it, and is mostly refused.
Exports behind one gateway share that gateway's budget at the collator, without regard to their clients.

## The rules in 0.7.0

[The manual](../../../docs/operations/overload.md#methods) has what its reader acts on. These are the details behind it.

Anyone may call every method. A port checks the size of a gRPC request at its header, answers a larger one with `INVALID_ARGUMENT`,
and refuses a method that has no entry in `crates/rubicon-api/src/methods.rs`. It cuts error messages to 1 KiB. An HTTP
endpoint has the limits of the method behind it, and only `POST /v1/payments` reads a body, of at most 128 KiB.

| Method | Largest request | Worst cost, and what bounds it |
|---|---|---|
| `Submit` | 4 MiB and 65,536 payments | A signature check per payment, in the client's fair share of the admission queue |
| `SubmitPayment` | 128 KiB | The same, for one payment |
| `GetStatus`, `GetReceipt` | 128 KiB | Decoding one old block and hashing its outcomes, as service work |
| `GetSettlement` | 140 KiB | Decoding the old blocks of a binary search, one at a time per shard, as service work |
| `GetAccount` | 4 KiB | An absence proof has 8 bytes per account of its bucket, which clients can fill. Above 2,048 accounts, a shard builds four proofs at a time, one per client, at 16 MB/s in all and without holding its state. A call that waits 2 s for its turn is refused |
| `GetAccounts` | 4 KiB | 64 proofs of existing accounts |
| `ExportBlocks` | 4 KiB | A block of up to 256 MiB, as a large answer. A collator loads three at a time as service work; an indexer loads two, and a gateway converts two |
| `GetStatement`, `WatchAccount` | 4 KiB | A page of at most 10,000 entries and transfers, as a large answer. An indexer runs eight reads at a time |
| `GetTrace` | 20 KiB | One such read |
| `SubmitConfigChange` | 1 MiB | Checking one configuration, and its signatures up to the first invalid one |
| `GetMasterBlock` | 4 KiB | One master block of up to 8 MiB, as a large answer |
| `GetChainInfo`, `GetEpochStarts`, `GetIndexerStatus`, `GetStallReasons`, `WatchRouting` | 4 KiB | Copying data that is in memory |
