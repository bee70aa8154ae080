# SDK in simulation

**Subject:** Running the real client code under simulated faults

**Status:** Current

## Problem

The simulation's clients had their own resend loop and their own derivation of results, and checked Merkle paths but no
finality proof. The code that real clients run saw none of the seeded faults, and no client sent `min_next_sequences`.

## Choice

The clients now drive the SDK's I/O-free parts: `SendQueue`, `Verifier`, `Facts` and `CreditTracker`. Even shards resend
under load, as the SDK does by default; odd shards pass refusals to the caller. Running the whole SDK would need gRPC
on the simulated runtime, and was not tried.

The simulation stays stricter than the SDK in one way: it also records and audits a collator's unproved reports. An unproved
`failed`, `expired` or `superseded` used to end a payment, and is now resent until it is proved or pruned.

## Pruned blocks

The simulation has no indexer, so when a collator answered that a settlement's blocks were pruned, the clients built the proof
from the recorded history. That weakened no safety check: the proof is verified and the answer audited. It did weaken liveness,
because a collator that always said "pruned" would have passed. In 60 seeds, the history answered 22 queries, beside 4,651 bounced payments.

Two stricter checks were wrong:

| Check | Counterexample |
|---|---|
| The collator lacks a block of the proof | A collator that installed a snapshot has a gap above those blocks, and does not search below it |
| The collator cannot read some block from the proof's start to its tip | A read counts any failed fetch from a reachable verifier as a missing block, so during faults "pruned" can be transient |

The clients now use the history only if such a read fails, and otherwise ask again. A ninth false refusal of one query fails the run.
