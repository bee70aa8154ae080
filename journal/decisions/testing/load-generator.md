# Load generator

**Subject:** The generator's own cost

**Status:** Partly superseded: the tables of addresses and senders by [Test accounts on demand](test-accounts-on-demand.md)

## Problem

The generator shares the machine with the servers at 300,000 payments/s, and a 50-million-account
chain must start on one-core machines. With ordinary keys, a payment costs a key derivation and a
signature, and every machine that needs the addresses pays a derivation per account.

## Options

One core of a busy 32-core EPYC, release build, three passes that agreed within 3%:

| Operation | Ordinary Ed25519 | Consecutive scalars (`TestAccounts`) |
|---|---|---|
| Derive an address | 9.9 µs | 0.82 µs |
| Sign | 10.0 µs | 1.76 µs |
| One payment of `standard.toml`: draws, encoding, id, signature | not built | 3.0 µs |

Caching expanded keys would remove only the derivation, and signing ahead does not fit a 20-minute soak
in memory; neither was built. I chose consecutive secret scalars and nonces: each public key or
commitment is one point addition and a share of a batch inversion. The signatures are distinct and
valid, and servers do the same work as for any other. The keys are worthless, which is true of any
seed-derived key. I had guessed 0.3 µs per address; it is 0.82, and I did not look into why. A one-core
host of `scale.toml` generates its files in 36 s.

## Other decisions

- **One Poisson process per sender shard**, with Zipf senders conditioned on the shard by an alias
  table. A machine draws only its own payments, and the load is the same for any split. The ranking is a
  Feistel permutation; an affine one would spread the top ranks evenly over the shards, which flatters.
- **The sequence number is the scheduled time in microseconds.** There is no state per sender, a chain
  can serve several runs, and resume times can be read from the blocks alone.
- **Finality is timed on the routing stream**, not on the export stream, which stalls with a paused
  standby or a slow audit.
- **Resume times count from when a fault hit.** On an overloaded machine the messages of injected
  faults appeared up to 0.9 s late, and a block finalized before a late kill would count as a recovery.

## Whole cost

On separate machines at 150,000 payments/s, the bench took 2.75 cores (18 µs per payment): generation,
gRPC, export and the audit with every signature. At 250,000/s with `--audit-signature-interval 16
--batch-interval-ms 8` it took 2.81 cores (11 µs); the two flags were not measured apart. Lag p99 was
5.3 ms on `smoke.toml`, of which 4 ms is batching, and 10 ms at 75,000/s per 4-core machine. On a
machine that was also compiling, it was 55 ms, and 26% of the bench's CPU samples were the kernel
zeroing huge pages. Set-up of `standard.toml` took 6.2 s there.

## A stepping wall clock

After the virtual machine was suspended and restored, five runs failed their audit: payments were "settled"
up to 40 ms before their block's tick, and in one run seconds before. The wall clock was being stepped forward. The
generator stamped answers with its start time plus a monotonic offset, while ticks follow the wall clock.
It now reads the wall clock for that stamp, and a run whose clock stepped by over a second is an error.
