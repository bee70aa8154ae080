# Issuance

**Subject:** Minting, burning and collecting fees

**Status:** Current

An integrator's trial found that money could neither enter nor leave the chain, that fees vanished, and that `1,500.00` in a
payout file paid 1,500 smallest units. The alternatives below were reasoned through, not built.

## The supply

Shards cannot read each other, so a mint cannot look at its recipient's balance. Keeping the whole supply below 2^64 rules out every
overflow with one local check. The totals live in the issuer's account, where the existing account proof proves them. They have 128 bits,
because mints and burns can repeat without limit.

A second issuer would start from empty totals, so the issuer's address is permanent and only its keys change. The executor has no access to the genesis,
so the configuration repeats the genesis supply.

A refused mint reuses `insufficient_funds`. A third outcome that uses a sequence number would have changed every evidence rule and result.

## Fees

| Option | Cost |
|---|---|
| A credit per payment | Half as many messages again, all to one account |
| A credit per block | A message without a cause: a new case in logical times, records, traces, the indexer and both audits |
| A running total in the header, paid out when a credit reaches the shard's pool (chosen) | 8 bytes per header and one address comparison per credit. Someone must run `collect-fees` |

The payout is an ordinary forward, so traces, statements and bounces needed no new format.

## The plain payment's cost

`build_benchmark`'s shape `typical`, with issuance and account keys together. The machine was shared: medians of one binary ranged from 2.7
to 6.7 ms. So instructions inside `build_block` were counted with callgrind, over 25 blocks. Times are the best lower quartile of 15 alternating runs;
the worst runs of both versions took 2.9 to 3.5 ms.

| Version | Instructions | Time, against the old version's in the same series |
|---|---|---|
| Before | 458.2 million | |
| First | 476.4 million (+4.0%) | 1.994 against 1.971 ms |
| Rare paths marked `#[cold]` | 477.4 million (+4.2%) | 2.059 against 2.046 ms |
| Also `recipients` always inlined, and the issuer check not cold | 469.9 million (+2.5%) | 1.956 against 1.907 ms |

The guess that rare paths were the cause was wrong. The mint's match arm had pushed `recipients` over the inliner's limit.
The benchmark includes neither decoding nor signatures.
