# Compact encodings

**Subject:** Shorter batches and slices

**Status:** Partly superseded: the recipients and numbers of a batch by [Recipients by index](recipient-indexes.md)

## Problem

On the test machines a received byte costs a validator about 21 ns, and on one machine the disk is the first limit. Per payment
of `standard.toml`, a full validator received 157 bytes, a committee member about 270, and either logged 190. The targets were
85, 150 and 110. **All three are missed: the results are 101, 162 and 122.**

## Results

`standard.toml --duration-scale 0.25` on 32 quiet cores without AVX-512, three alternated runs of 186c6ee and 996556b. The bytes
are the verifiers' `rubicon_network_received_bytes_total` and `rubicon_store_appended_bytes_total`, per payment and copy. The
committee runs have 16 validators and committees of 4, so a quarter of the slices are local; with none local a member would receive about 180.

| Measure | Before | After |
|---|---|---|
| Full validator: received; logged | 158.5; 179.5 | 101.0; 122.0 |
| Committee member: received; logged | 255.3; 184.0 | 161.6; 126.6 |
| Four full validators' CPU, µs | 52.4, 54.0, 54.7 | 54.2, 52.4, 53.4 |
| A committee's CPU, µs | 58.8, 58.6, 59.3 | 60.4, 59.1, 78.8 |
| A full validator's memory, MiB | 1,170 | 1,337 |

On loopback the codecs cost what the bytes save. The gain in CPU between machines is not measured; at 21 ns per byte it would be
about 1 µs. In the last committee run the host withheld 190 CPU-seconds: p99 was 4.8 s, 3,815 payments were refused, and a member received 171 bytes.

The other figures come from `examples/encodings.rs`: 83 ticks of the bench's traffic, cold caches, one thread of a busy machine.

| Change | Bytes saved | Time per payment |
|---|---|---|
| Senders by account index | 29 | 89 ns to resolve |
| Varints and deltas | 22 | 78 ns to expand, with the next row; 332 ns on the owner for all three |
| Repeated recipients by dictionary | 6 | |
| Runs of outcomes, logical times and fees in the record | 3.1, from 21.7 | |
| Slices | 49, from 115 | 261 ns to compress, 190 to expand |
| No hash for the relay signature | | 45 ns less |
| `externals_hash` over signatures only | | 64 bytes hashed instead of 157; not timed alone |

## Recipients

A compact payment is 64 bytes of signature, 10 of fields and its recipient. Only the recipient can still shrink much.

| Option | Bytes | Look-up | Why not |
|---|---|---|---|
| **Dictionary of the batch** | 26.1 | In cache | Chosen: a batch depends on no other |
| Dictionary of the block | 23.6 | In cache | Relays reorder batches, so signature checks would wait for earlier ones |
| The shard's last 65,536 recipients | 15.7 | 24-44 ns | 89 bytes still miss the target. A batch would depend on a minute of earlier ones, across pruning, snapshots and failover |
| Account index in the recipient's shard | 4.0 | 150-230 ns | It alone meets the target, with 78. But the owner, its standby and committee members lack those accounts: 1.6 GB per process at 50 million, and a protocol to keep them current |

## Credits by position

A credit named by its position would take about 29 bytes, not 66, and meet the committee's target. It was not built. A bounce
needs the sender's address, a forward needs the payment id, and a collator's export needs both for every credit. Only the source
shard has them, so execution would stop for a round trip, or a bounce would take an extra tick, and every export would fetch source blocks.

Recomputing the id from the payment's content takes 5 bytes instead of 32, and changes no hash or rule. Version 1 slices,
digests, the audit and the indexer needed no change. The sender's 32 bytes are the price. To remove them, a slice's hash could
commit separately to ids and senders, which a verifier would fetch only for a bounce or forward.

## The record

Of its 18.6 bytes, about 12 are one number twice: the sequence numbers that a payment skipped, and the change of its sender's
`next_sequence`. That is large only for clock-valued numbers, such as the bench's; consecutive numbers take 2 bytes. Removing a copy would make
a restart read the batches, or an archive's reader hold the state, so both stay.

## Wrong guesses

- The first directory read the shard's state, and took no memory. A build holds that state for up to 250 ms, which would have delayed
  signature checks and caused batches to be fetched again. A copy of the addresses replaced it. Keeping the state's addresses
  in pages of their own would let the two share them.
- Pruning decoded each block that it copied forward. A replica without a state would then have dropped blocks that it had voted
  for, so it now copies the bytes.
- Compressing a slice took 502 ns per credit at first. It takes 261 with prefetching, and with logical times in input order,
  without which the search for a credit's payment often failed (74 bytes instead of 66).
