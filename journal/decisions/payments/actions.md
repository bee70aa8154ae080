# Actions and postings

**Subject:** One module per action, and one derivation of amounts

**Status:** Current

## Problem

A design review counted about 30 files for one new action, and found that the compiler missed several. Once validation admitted a new tag,
`SignedPayment::action` decoded it as a forwarding rule and `sum_debits` debited zero. Four places derived a balance change by their own match.

## Options

| Option | Verdict |
|---|---|
| Decode every payment into the `Action` enum, and match on that | Exhaustive, but one allocation per payment on the hot path |
| One trait object per kind | An indirect call in each of about eight accessors per payment |
| A trait over the borrowed encoding, and one exhaustive `match` in a macro | Chosen. Each accessor is monomorphized, and a transfer's arm is inlined |

Instructions per `build_block` of `build_benchmark`'s typical shape (2,400 payments and credits), counted by callgrind:

| Version | Instructions |
|---|---|
| Before | 20,014,000 |
| One `match` over all kinds in each accessor | 20,517,000 |
| Every kind but transfers behind a cold call | 20,274,000 |
| And one dispatch, not three, for the declared cost | 20,069,000 |

Postings are produced as *movements*, each of which expands to two postings that cancel. An action cannot state an unbalanced posting.
They are passed to a closure, since the actions' iterators have different types. `list_postings` collects them; the executor and the indexer only sum them.

`clippy::wildcard_enum_match_arm` cannot be limited to one enum, so it is denied for the ledger crate and for the modules that match on actions elsewhere.

The API's `LedgerEntry` has no postings: they would double a statement of payments with many transfers. Its `compute_change` remains for
clients, and the indexer's tests compare it with the balances that postings give.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

| Message | From | To |
|---|---|---|
| A transfer | The sender's `Posted` | The recipient's `InFlight` |
| A mint | The issuer's `Supply` | The recipient's `InFlight` |
| A burn | The issuer's `Posted` | The issuer's `Supply` |
| A fee | The sender's `Posted` | The sender's `Fees` |
| A credit, forward or bounce | The account's `InFlight` | Its `Posted`, or a fee pool's `Fees` |
| What that sends on or back | That balance | The destination's `InFlight` |

The plain balance is in `Asset::Native`. Another currency's balance would be an extension whose id is the asset.
