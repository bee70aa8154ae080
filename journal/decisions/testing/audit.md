# Audit

**Subject:** A streaming check of a run that splits by shard

**Status:** Current

## Problem

A 20-minute run at 300,000 payments/s has 360 million payments. The audit must decide exactly-once
across shards and check every answer, online, in bounded memory, and on several machines.

## Exactly once

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Replay all shards in master order with real queues | Every message crosses between machines, and one slow export stream stalls all shards |
| An order-sensitive hash per (source, destination) | Open ranges legitimately reorder execution between accounts, so the two sides disagree |
| A digest per slice | 8 million entries in that run, and still undecided for a partly executed slice |
| A sum of per-message hashes that include the queue key | Chosen: 16 bytes per pair of shards |

A sum ignores order, so order comes from the position: a block may run only keys that its parent's
position lists as unexecuted and its own as executed, and an account's keys must rise. Because the hash
binds the content to the key that the source's sort gives it, swapping two payloads changes the sum.

For messages in flight at the end, a source retains each message until the destination's position
covers it. On one machine positions are shared as they arrive. Across machines they are exchanged once
at the end, or not at all if the run drained.

## Answers

Checking `settled` only at the end proves little, because a drained run has executed every credit
whether or not the answer came too early. So each source block keeps its earliest `settled` arrival time
per destination shard, and the merge compares it with the time at which the destination began that
master height. Payments are bucketed by expiry, since none can run later; whole buckets are dropped.

## Cost

One thread, 64 shards, 5 million accounts, 1.8 million payments, three alternating runs at a load
average of 40-70 on 32 cores. This was before the `groups_hash` check was added.

| Signatures verified | µs per payment, by run |
|---|---|
| All | 8.6, 7.9, 7.7 |
| 1 in 16 | 4.4, 3.8, 3.2 |
| None | 3.2, 3.6, 3.8 |

So 300,000 payments/s needs about 2.4 cores, or 1.1 with sampling. The default verifies all. A shard's
summary after 11 blocks was 20 KB of JSON.

The state root is recomputed only at genesis and at the end. Maintaining it per block would repeat the
node's tree work, and a wrong balance or sequence number remains wrong until the end.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

| Kind | Rule |
|---|---|
| `header_chain` | Heights are consecutive from genesis, parent hashes match, chain time rises, `master_ref` does not fall |
| `commitment` | Counts, fees, `externals_hash`, `outcomes_root`, the bounce fields, `groups_hash`, `position_hash`, `diff_root` and `destinations` equal the replay's |
| `order` | An account runs its leading payments, its internal messages in queue order, then its trailing payments. Payments are in input order |
| `exactly_once` | The messages that a shard executed are those that the sources emitted, with the same keys and content, less those that its last position lists as unexecuted |
| `finality` | No block reads beyond its `master_ref`, which precedes the master block that finalizes it |
| `slot` | An account has one slot per group, holding only its own messages |
| `logical_time` | Times do not overlap, rise per account, follow the phases, and lie above the parent's. From the queue on, they lie above all inbound ones |
| `position` | It only advances and agrees with what ran. Each `pending_count` equals a recount. `progress` claims no more |
| `expiry`, `sequence`, `execution` | Each outcome, charge and emitted message equals the replay's |
| `signature` | Every payment in a block is signed by its sender |
| `limit` | `max_external_bytes` and `max_open_ranges` hold |
| `balance` | The opening and last `state_root` of each shard and any reported balances, equal the replay's |
| `conservation` | Balances, amounts in flight and uncollected fees add up to the genesis supply, plus mints, minus burns |
| `answer` | `settled` and `bounced`: the debit and every credit ran, the answer did not precede them, and a transfer bounced exactly if the answer says so. `debited`, `failed`, `expired` and `superseded` are true. No answer changes. A forged payment never runs, though it may expire or be superseded |
| `malformed`, `incomplete` | The record decodes, covers every shard, and suffices to decide the above |

It does not check certificates or master consensus, that a plan is the one that the planner would
choose, work limits, timing promises, or state roots between the first and the last. With
`execution_rounds > 0` it skips the last state root too. The timing of a `settled` answer is compared
with the first block that ran any message of the same master height in the last recipient's shard, so
an early answer to a backlogged credit is found only if the credit is still in flight at the end.
A `settled` answer to a bounced payment is found once the bounce has returned to the sender, and the audit does
not check which of the transfers an answer names as bounced.
Message digests are 64-bit XXH3 sums: they detect faults, not a record crafted to collide.

### Memory and cost

| Data | Bound |
|---|---|
| Accounts | 22 to 28 bytes each. Beyond 8 MiB per shard, their addresses are in an unnamed file in `TMPDIR` |
| Payments | One entry of 24 bytes until 60 s after the expiry (`--answer-retention-ms`), and longer for an executed one without an answer. Later answers are counted as `unverified_answers` |
| Messages that may be in flight | 8 million for the chain, and up to twice that between discards. If more are in flight at the end, the verdict is `incomplete` |
| Bounced payments | Three set entries of 8 bytes each |
| Settlement times | 8 bytes per block and destination shard |

Signatures are over half of the audit's CPU time; `--signature-check-interval N` verifies one in N.
`cargo test --release -p rubicon-audit measure -- --ignored --nocapture` measures the cost, and the
journal has the results.

### Several machines

Each machine audits some shards, with the answers of the senders in them, and produces one
`ShardSummary` per shard: a count and digest per source and destination, totals, and settlement times.
`merge_summaries` gives the verdict. `rubicon bench --part` waits until the chain is idle, so that nothing is in flight.
Another caller of the library that ends with messages in flight must end all shards at one master height, and exchange
their last positions (`list_positions`, `add_positions`). For an offline audit, copy all shard files into one directory.
