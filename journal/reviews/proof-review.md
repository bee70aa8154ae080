# Proof review

**Subject:** A second reading of proofs, payouts, codecs and retention

**Questions.** Can a lying collator, indexer or gateway make a client believe something false, pay twice or crash? Can money be
created, stranded, or taken by a replaced key? Can two replicas decode one block differently? Can history be lost?

The reading found no false final result, no automatic double payment and no way to create money. It found one way to lose history,
and payout rows that paid the wrong amount.

## Fixed

| Fault | Fix | Test |
|---|---|---|
| A verifier that had pruned unarchived blocks forgot so at a restart, and the others counted it in the quorum that keeps them. In a long archive outage with restarts, each could prune its copy in turn | A log record (kind 20) holds the height of the release | `verifier_that_pruned_unarchived_blocks_is_still_full_after_a_restart` |
| Before a text column, unquoted `EUR 12,5`, `1000,500 EUR`, `12,50 eur` and `12,50 €` were two cells, and the first was paid | They are refused | `ambiguous_or_invalid_files_name_the_cause` |
| With account keys, anyone can validly sign a payment that names another sender. Under congestion it got a temporary refusal, so after a failover a gateway resent it and held that sender's own payments behind it | `bad_signature` comes before temporary refusals | `unauthorized_signer_gets_no_temporary_refusal` |
| A client's status went from `settled` to `debited` if it waited in vain for a newer master state | It uses the state that it has | `withheld_master_state_does_not_turn_settled_into_debited` |
| Without a settlement proof, an executed credit read "the credits will follow" | The reason is `unavailable` | `withheld_settlement_proof_is_not_reported_as_a_credit_in_flight` |
| `rubicon submit` said "not paid" if only some transfers bounced, which invites paying the others again | It names the bounced ones | `partly_bounced_payment_is_not_reported_as_unpaid` |
| A verifier that synced from a snapshot during an archive outage counted in the quorum that keeps unarchived blocks, without them | Its report says how far it has every unarchived block, and log records (kind 21) keep those heights | `verifier_that_synced_from_a_snapshot_does_not_count_as_keeping_unarchived_blocks` |
| If one archiver had skipped a shard block as lost, another that had the block acknowledged it without storing it | It stores the block in a late object. A lost block has an empty entry, so that both derive the same object names | `second_writer_stores_the_blocks_that_the_first_skipped` |
| `rubicon balance` printed the block's height, but not its time | It prints the time, and warns if that is over 30 s old | `balance_has_its_block_time_and_a_warning_after_30_seconds` |

Counting a verifier with a gap as full would have been simpler, but two wiped verifiers would then stop payments with no disk short of space.
Without kind 21, a verifier that restarts while the archiver is down could not distinguish its pruned, archived blocks from a gap.

## Open

All come from reading; none has a test.

| Severity | Weakness |
|---|---|
| Medium | A new client of a lying gateway accepts a balance of any age, since it has verified no master block. `rubicon balance` warns; a program must check `chain_time_ms` itself |
| Medium | A batch cannot be finished once its account has replaced the keys that started it. Nobody is paid twice, but the unpaid rows must be copied to a new file by hand |
| Low | Across clients or gateways, `settled` can still be followed by `debited`. Without an indexer, the same happens once the recipients' collators have pruned a needed settlement proof, and a stream then waits for it without limit |
| Low | A verifier's covered heights never decrease. It still counts as keeping a block whose record was damaged later, or whose height a recovery reused |
| Low | An archiver that skips lost *master* blocks cannot list their shard blocks. If a second one has them, their objects can overlap, and hide the second's later blocks until the first has written those too |
| Low | A payment names no maximum fee, so a revision can raise the cost of one that is already signed |

## What held

- **A woken owner's balance.** With `reader_height`, a collator skips the validator only if its own head is at most 700 ms old, and it
  still waits for the reader's height. A reader that saw `settled` elsewhere can get a balance about one tick older, if both have missed that block.
- **Codecs.** A batch names only final accounts, whose indexes never change. `outcomes_root` binds each payment's id, `externals_hash` its
  signatures, and `diff_root` the expanded slices. A compact form is not unique, but no header depends on it.
- **Revisions.** Every voter checks the approvals against the epoch's validators, and the block's hash covers the change. The epoch id,
  the revision's number and the previous values prevent a replay. A replica refuses to build until it knows its parent's `master_ref`.

## Coverage

| Crate | Read | Not read |
|---|---|---|
| types | merkle, outcome_leaf, bounce, settlement, absence, header, position, state_tree, slice, batch_hash, varint, keys, money, revision | The rest |
| ledger | verdict, executor, payment, content, account, keys, rules, transfer, opening, fee_pool, application, codec/ | trace, v1 |
| client | evidence/, proof/, stream/, status, settlement, pay, reads, routing, hedging, client, clock, epochs, external, revisions | history, subscription, server, most of json/ |
| rubicon | batch/, spreadsheet/, payment_record, send_arguments, json_log; the commands balance, cosign, submit and reconfigure | The other commands |
| crypto | batch, scalar, multiscalar, point. The constants were not recomputed | field, simd, sha512, blake3 |
| archive | archiver/, progress, stream, storage, reader, snapshots, master_blocks, shard_blocks, history/mod, history/peers | import, remote, most of history/states |
| replica | archival/mod, archival/policy, archive, retention, batch | The rest |
| admission | check, screen, pipeline, outcome_window | The rest |

The change that added revisions was read in every crate, without its tests. The gateway and the indexer were otherwise not read.
