# Recipients by index

**Subject:** Fewer bytes to a verifier of all shards

**Status:** Current

## Problem

A verifier received 107 bytes per payment: 64 of signature, 8 of hints, 26 of recipient and 9.5 of other fields. At 1.2 million payments/s that is 128 MB/s each way,
and [the test machines](../../measurements/twenty-validators-on-five-sites.md) carry about 135. The target was 85. A collator must not hold every address, a verifier
with only some shards cannot resolve an index, and no guess may decide validity or liveness.

## Options

Bytes are computed for `rated_1200k.toml`, in which 80% of a batch's recipients are distinct, and include 0.7 of framing. All rows but the first pack the other fields into bits.

| Option | 150 validators | 4 validators | Flaw |
|---|---|---|---|
| Indexes for all recipients, with varints | 85.2 | 85.2 | Misses the target even with perfect knowledge |
| A prefix of 5 bytes that the verifier resolves | 83.3 | 83.3 | The owner cannot know that an account exists. With 1% of new recipients, every batch needs a fetch. It needs a second index, keyed by bytes that anyone can choose |
| Indexes that the owner learns from its own earlier payments | 87 to 92 | 93 | A fifth to a third of Zipf traffic misses, and all uniform traffic |
| The relay replaces addresses by indexes | 83.2 | 105 | Needs no query or trust, but gains nothing without relays, a quarter less in groups of four, and nothing between sites. Each relay would decode before it forwards |
| The owner asks each recipient's collator | 81.7 | 81.7 | 63 requests per batch, about 3.7 µs per payment, and across sites |
| The owner asks one verifier of its site for each batch | 83.9 | 89.6 | The last flush has no time for it, and a query carries 32 bytes |
| **The same, behind a cache** | 82.5 | 85.2 | Chosen. A verifier can lie |

A lie makes every verifier's hash check fail. I first meant to find the liar, but a cached answer fails long after it was given. The rule that was built needs no blame: whoever fails
gets addresses for 10 s. That also covers a verifier that is still downloading one shard's state, which would otherwise fetch every batch of every shard a second time.

The form stays out of the log. A stored batch must decode with its own shard's state alone: for peers, after a change of committees, and offline.

With a billion accounts, a recipient's address may be a cold page. Its credit reads the same page a tick later, so the decode only reads it earlier. A provider
that misses the 20 ms for that reason is passed over, and the batch has addresses.

## Measured

16 shards with the rate per shard and the accounts of `peak.toml`, 4 validators, and a host with a load average of 80. A verifier received **85.8 bytes** per payment with all other traffic, over 22 s of one run.

By count, 2.7 of them were the addresses in queries. So a query now has the shard, the key of the committed index and 4 bytes of a salted hash: 9 bytes instead of 32.
Without the salt, anyone could pay an address that matches another account, and make every verifier fetch the batch.
With those queries it received **84.5 bytes**, in one such run with 8 shards and a development build. Neither figure has been measured with relays.

## Numbers in bits

Varints spent 9.5 bytes on flags, sender, sequence, expiry and amount. One fixed width per column would let a single large amount widen a whole batch.
An adaptive Elias gamma code needs no header or second pass, and stays within 1.5 bits of a uniform column's entropy: 6.5 bytes.

## Half-aggregation

Not built. At 82.5 bytes, 1.2 million payments/s need 99 MB/s of the 135. It would save 32 bytes, or 0.23 µs of kernel and tunnel time at the measured 7 ns per byte, and add 0.31 µs of
signature checks. Links would bind from 1.6 million payments/s.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

| Bytes per payment of `standard.toml` | Plain | Compact | Used |
|---|---|---|---|
| Batch | 165 | 97.5 | In the log, and with 8 more of hints between replicas |
| Batch, with indexed recipients | | About 75 | With the hints, to a verifier of all shards. With four validators, it receives 84.5 in all |
| Slice | 115, plus 9 of proof | 66, plus 9 of proof | Between replicas. A process that holds the source shard receives none |

`cargo run --release -p rubicon-bench --example encodings -- workloads/standard.toml 83` measures the first and last rows.

A query names an address by its shard, its index key and 4 bytes of a salted hash.

| Situation | What happens |
|---|---|
| A draft has at least 32 recipients that are not in the collator's cache of 459,000 (19 MB) | The owner asks a verifier of its site, and waits up to 20 ms, or a quarter of the time until the tick |
| Less than 20 ms remain, or the site has no such verifier | Only the cached recipients go by index |
| A query fails | The next one goes to another of eight verifiers. After eight failures in a row, queries pause for 5 s |
| A verifier cannot restore a batch | It fetches the batch like a lost one, and tells the owner, which sends it addresses for 10 s |
| Over a third of the verifiers say so | The owner also clears its cache, and asks another verifier |
