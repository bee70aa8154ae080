# Account extensions and named counters

**Subject:** A plain part, tagged extensions and named counters

**Status:** Partly superseded: the ids of counters by [Holds, grants and controls](delegated-actions.md)

## Problem

An account was one struct with a flag per optional field, and all eight flags were used. The state stored that struct, and each application
wrote its own encodings. Flat columns for a billion accounts, and holds, grants and freezes, would each have had to change the other's code.

## The interface

| Option | Verdict |
|---|---|
| The executor gets references into the state's columns | Every undone message needs the old value anyway, and readers of a final state need a value that no column holds |
| The state is generic over the application's typed extensions | Hashing, checkpoints and commit records would call the application for each account |
| A value of 24 bytes, built from a 16-byte plain part and one pointer to canonical bytes | Chosen. The state can load it from anywhere into registers, and a plain account costs one null test |

A value has an id as well as a tag. With a list of holds in one value, each capture would log the whole list, and the commit record's bound would
make a capture declare the work of the longest list. Edits name single values, so the bound depends on the action alone.

Entries have fixed-width framing, which is canonical without a further check. Edits use varints, since nothing hashes them but their record.
A plain account and its changes keep their bytes, so the opening states and chain ids of existing chains stay valid.

An application can no longer choose its encoding: a checkpoint or a leaf must be readable without it. The escrow example's commit records gain from that. Its
bound per message fell from the whole account, 3,604 bytes, to 82. The first byte of an account with extensions is one that no old account had, so neither can be misread as the other.

Callgrind counts 20,069,000 instructions for `build_benchmark`'s typical block before this interface, and 20,064,000 with it and the counters.

## Counters

A key change already had its own counter, behind tests of one flag in six places. They are now exhaustive matches on `Counter`.

| Where a payment names its counter | Verdict |
|---|---|
| A new flag and field | Two encodings of the key counter, and a new field in every signer's content |
| The existing flag, and the action's own fields | Chosen. A capture signs its hold's id anyway, and a plain payment still tests one bit |

If ids are assigned in order, an id below the account's next one, without a record, can report 2^64 - 1. No payment has that number, so a deleted
counter never gives a false proof of expiry. The first guess was that this made tombstones unnecessary. A second reader found that a payment which waited under
that counter would then get no final result at all, so an ended counter keeps its number until such payments have expired and been proved.

Listing the uses found one bug. After an unsecured payment, admission looked up the new balance under the counter's address, which is
no account for a named counter. It got 0, and refused the waiting successors.

[Holds, grants and controls](delegated-actions.md) chose other ids in the end, and reserve an account's funds across its counters.
