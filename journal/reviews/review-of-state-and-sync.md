# Review of saved states, catch-up and private reads

**Subject:** Two leaks of private reads, and two storage faults

A model read these changes against the code at `b9f0398b`. It built and ran nothing, so no finding has been reproduced.
It found no sequence that loses confirmed data, gives a wrong balance or result, stalls a shard for good, or uses unbounded memory.

## Findings

| Severity | File | Trigger | Effect | Smallest fix |
|---|---|---|---|---|
| Medium | `rubicon-admission/src/pipeline.rs`, `answer_check` | A forged payment has its sender's next sequence number and too low a `max_fee`, so its signature is not checked. The real payment becomes final between `check_batch` and `resolve_external` | A caller without a token gets `SUPERSEDED` and the real payment's outcome leaf: its id, fee, outcome and block. `create_evidence_filter` removes only accounts | Check `(Displaced, None)` again, like `(Executed, None)` |
| Medium | `rubicon-gateway/src/lib.rs`, `fetch_late_status` | A forged submission with a used sequence number has no answer at `submit_timeout_ms` or at the end of a drain, and a standby or indexer answers the lookup | The gateway looks it up with its own credential, and returns `superseding_id` to a caller without a token | Return `UNKNOWN` unless the payment was executed or its signatures verify |
| Low | `rubicon-replica/src/recovery.rs`, `recover_state` | The address file is too short. Or, rarely, a replayed record creates an account with the index key of one whose address is damaged, and the root then differs | Each snapshot that fails is deleted although it is intact. If no peer has the state, restoring the address file no longer helps | Skip such a snapshot without deleting it, and delete it before the next snapshot is written |
| Low | `rubicon-replica/src/chain.rs`, `apply_final_records` | A record fails after earlier ones were applied, as when an address is damaged | `final_master_height` stays that of the old tip until the next block. Peers reject the replica's snapshot offers, and a pruning can save that height | Return the tip, but go on to a state download in `sync_from_peers` |

## What was read

| Area | Checked |
|---|---|
| Saved states (`715b7873`) | Pruning keeps every block above the saved height. The address file is synced before each snapshot. Offline reads check every address. Retirement moves change files and address files too |
| Catch-up by records (`17885f8b`, `e098824a`) | Each record's body matches its header, and the headers hash down from a final one. A download clears `has_outgoing_slices` until a later pass |
| Recipients by index (`789ce924`, `b2d79169`, `35eef256`) | Restored bytes must have the proposal's hash, and their size is bounded. A false answer ends in full addresses and another provider |
| Engine (`f609583b`, `8685247f`, `7c0cba64`) | The bucket pool, the order of a slice, and the undo and views of early hashes |
| Others | The outage of a recovery (`6fba6ba5`), the reservations in `shared_funds.rs`, the feed's order, cursor and verification (`763641ad`), and the token checks (`6ee1cc15`) |

## What was not read

The store's log and pruning code, the archiver's writer and scrubber, the upgrade's conversion, the indexer's balances, the batch codec,
`state/index.rs`, `state/plain.rs`, `mempool/funds.rs`, the relay, the token's encoding, and nearly all tests.

## Outcome

Both leaks are fixed. The gateway's has a test with a timeout. The other needs a race, so its test covers only the decision. The two low findings, state-3 and state-4, were fixed later, each with a test.
A restart now deletes only a snapshot whose own bytes are damaged. A state whose master block is unknown cannot be captured, so it is neither offered nor saved. That is cheaper than the download in the table.

Another model read the account and absence proofs, the chunks' verification, the plain column's snapshots, `groups_hash`, the ledger's holds, grants and controls, the owner's batch equation,
the state download, the vote guard and the master chain's part of b9f0398b. It found one fault, the flooded bucket (state-1). It read the FMA products without deriving their bounds again.
