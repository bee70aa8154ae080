# Holds, grants and controls

**Subject:** Ids without tombstones, who pays for what, and funds across counters

**Status:** Current

## Problem

Release 0.6.0 could only push money. A pre-signed payment reserved nothing, a biller needed the customer's full key, and an issuer could not obey a court order.
A prototype that sent capture requests from the payee's shard reported six of six captures as executed, of which four moved nothing. So each of these
actions is a [delegated external](account-extensions.md): one block of the affected account's shard decides it.

## Ids, and what a deleted record proves

| Id of a hold or grant | Verdict |
|---|---|
| A number from a counter in the account | A recovery that drops blocks assigns it again, and an old capture would then take another order's hold. The counter also keeps a card payer's account from ever being plain again |
| The id of the payment that created it | Chosen. It costs 24 more bytes per capture |

An account proves a payment expired if its counter is at or below the payment's number. A missing record reports 2^64 - 1, so it proves nothing.

The first plan kept a tombstone of each finished hold for two payment lifetimes. At 600,000 purchases per second, that is 10^11 records. It is unnecessary: a capture and a void use the hold's
only number, 0, so their leaf proves every other one superseded, and the record can go at once. Only an expired hold or an ended grant has no such leaf. It keeps its slot until another
record needs it. Sixteen spare slots make that rare; a payer who forces it denies its payee a proof of `expired`, never money.

A watermark, the highest expiry of any executed capture, would prove more without records. But one capture could then be both `expired` and `superseded`, depending on the evidence.

A capture with a number above 0 does not decode. The mempool would otherwise accept any number of them behind the first, each without a fee.

## What costs what

| Question | Choice | Reason |
|---|---|---|
| Who pays for a capture | The authorization, with a second fee | Reserving a fee would break at a change of the fee, and charging the payee needs a message to its shard |
| A capture above the hold | Refused; the hold stays | A typing error must not release the money |
| A late capture | Fails, and deletes the hold | The payee gets a final answer in one tick, not at the capture's own expiry. It is free, but happens once per hold |
| A frozen account's payments | Skipped | As failures, their fees would drain the account |
| A capture from a frozen account | Skipped | A 31-day hold for an accomplice would otherwise defeat any freeze |
| A revocation | May underpay its fee, if the grant is active | A grantee could empty the account, and wait for the next salary |
| An emergency change of keys | Revokes all grants | A thief's grant would survive the change. A routine change takes an ordinary sequence number, and keeps them |
| A second grant for one key | Updates the first | A new allowance would let a retried command double the limit |

A key change may rewrite 32 grants, so it declares 160 more units of work. A generation number in the account would avoid that, with one more extension and a second way for a grant to end.

## Funds in the mempool

The mempool reserved funds per counter, so an account with 32 grants could have 33 times its balance pending, and fill blocks with failures that paid no fee.

| Option | Verdict |
|---|---|
| Reserve per account for everyone | A second lookup for every plain payment |
| Keep the grants' reservations in the entry of the account's own counter | That entry's deletion resets its next sequence number, so grants would keep a stale one alive |
| A second table, only for accounts with grants | Chosen. The first grant holds the account's later payments until it is final, so that they enter the table too |

An unaffordable payment can succeed after a credit, and spend the fees of those behind it. Within a counter, its successors wait. Making all counters wait would let a biller stall
the customer's own payments for the price of one fee per two ticks. Instead at most 16 payments of the account are pending beside it, and a debit above its grant's limit reserves only its fee.

## Refunds

The index row of a refund is keyed by the refunding account and the named payment, and a trace reads the rows of that payment's recipients. So nobody else can add to a trace, and split indexers need no new call.

## Speed

All figures are from a shared machine with a load average of 50 to 70. A step is an authorization or a capture.

A plain payment keeps its bytes. Under callgrind, `validator_loop` (2 shards, 20,000 accounts, Zipf, no signatures) took 526.2 million instructions before these actions, 529.2 million with them, and 523.6 million after the changes below.

A purchase gives the payer's account an extension and takes it away again. The state's table of extensions was made for rare ones. `validator_loop` in release, 16 shards of 312,000 accounts:

| Change | Plain payment | Step |
|---|---|---|
| First version | 1,287 ns | 5,871 ns |
| A mask of extended accounts per leaf, prefetching, leaves hashed in batches, and short extensions stored inline | 1,382 ns | 3,123 ns |
| Extensions hashed in batches, and a hand-written decoder of holds | 1,285 ns | 2,956 ns |

A hold's counter address without a hash would save about 3% of a step, and was not built.

After the engine's next round, a plain payment took 530 ns and a step 2,000. No function had over 8% of the difference. Instructions under callgrind (1 shard, AVX2), and the time on a shared Zen 5:

| Change | Plain payment: instructions | Step: instructions; ns |
|---|---|---|
| Before | 6,455 | 12,549; 2,000 |
| Counters' addresses hashed in batches; one mask per 32 accounts, and a leaf's only extension inline; edits written in one pass; extended leaves hashed while they are cached | 6,413 | 11,101; 1,670 |
| No `#[cold]` on the actions' code, which had optimized it for size | 6,431 | 10,885; within the noise |

A batch first carried these payments uncompressed, about 460 bytes per purchase. Their rows now use the fields of a plain transfer.

Before these changes, `rubicon bench` in a development build (4 shards, 4 validators) settled 10,000 purchases per second at a p99 of 0.98 s per authorization and 1.5 s per capture.
The servers used 84.5 µs of CPU per step, and 61.5 µs per plain payment. At 20,000 purchases per second the p99 was 1.88 s, against 1.48 s for 40,000 plain payments.

The target was half of the plain rate in purchases, so a step may cost no more than a plain payment. It is not met; see [hard traffic](../../measurements/hard-traffic.md).

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

The mempool, outcome leaves and results identify a counter by an address derived from the account's. So each counter has its own order, queue share and work budget, and a leaf
supersedes only payments of its own counter. Add a variant to `Counter` in `crates/rubicon-ledger/src/counter.rs`, and the compiler asks for:

| Method | Rule |
|---|---|
| `derive_address` | Hash a label, the counter's id and the account. An id is signed in the action, and is never used again |
| `get_counter_sequence` | It must be above every used number: a client takes an account whose counter is at or below a payment's number as proof that the payment expired. Return 2^64 - 1, which proves nothing, for an id that is not stored |
| `check_permission` | Which keys may sign, and which actions. Admission and the executor both call it |
| `compute_spendable`, `explain_shortfall`, `charge_payment` | What a payment can take, how it fails beyond that, and where the counter is stored |
| The indexer's `encode_account_prefix` | The key of the rows that find a number's user |

The leaf that ends a counter, as a revocation would, belongs to another counter, so it decides none of the payments that waited. Only their expiry can.
An ended counter must therefore authorize nothing, but keep its number for twice `max_payment_lifetime_ms`: one lifetime for those payments to expire, and one for their
clients to get the proof. `record_slots.rs` does that as far as space allows. A hold's capture or void is under its own counter, so that record goes at once.
