# Legacy readers

**Subject:** Why the old formats are frozen copies, and which live types still hold them

**Status:** Current

## Problem

After the [version boundary](version-boundary.md), three readers still need versions 1 to 4: the upgrade, the archive's readers, and the
verification of receipts. If they used the live types, each change of a format would have to keep the old one beside it.

## Decision

`rubicon-legacy` has its own copy of what they read, and no execution, encoder of new data or signature check.
`.ci/structure` lets it use only hashes, addresses and readers of `rubicon-types`, and lets only the modules of those three readers import it.

| Option | Flaw |
|---|---|
| Depend on the crates of 0.6.0 | Compiles the whole engine and ledger twice, and keeps their bugs executable |
| Rewrite the archive during the upgrade | Changes hashes, so receipts fail. Takes time in proportion to the history |
| Store a trace of every old block during the upgrade | The same cost. It would have saved the planner's copy, 540 lines |
| **Chosen:** frozen copies, and `view` to show them in live types | An index, a proof or a chain of epochs spans versions, so some live types must hold old values |

A trace needs the order in which a block ran its messages. The record has the outcomes, so the planner's copy suffices, without the executor.

**What stays shared.** The live `Header` decodes and re-encodes formats 1 and 2, because a settlement proof and an index hold headers of several versions.
So do `BlockTrace`, `ProcessingPosition` and `EpochConfig`. `BlockSummary`, votes and finality proofs have one encoding.
Whoever changes one of these must give it a variant for the old bytes. `migration::releases` fails otherwise.

**Formats are named.** A header of version 5 starts with `0xffffff05`, where old ones have their epoch. An epoch never gets that high, so a list can mix them.
A single byte could not do that: the first byte of an old header has any value.

## Evidence

- `corpus.zst` has 40 random chains of all four versions that the engine of 0.6.0 built, with their traces. Its generator, `record_corpus.rs`, needs that engine, and is in commit 3a6bf190.
- There, the copy's traces also equalled the engine's on 3,000 further chains.
- Of five mutations of the planner's copy, the corpus detects three. It misses a shorter look-ahead, and the minimum of a range's share.
- `migration::releases` upgrades killed chains of every release, and compares balances, statements, receipts and exports with that release's own answers.

## Limits

- `replay`, `audit` and `bench` take no old block. The release that wrote it does.
- The `state_proof` of an old checkpoint file proves its block, but its outages no longer reveal a fork. Old `fork_evidence` files are not read.
- An archiver checks only the header of an old opening snapshot. Its readers check the accounts.
