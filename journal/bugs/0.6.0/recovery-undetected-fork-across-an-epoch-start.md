# operations-7, operations-10: a fork was not detected across a change of members or an upgrade

**Found by** an independent model that tested the operator's tools.

**How it showed.** A quorum was restored from a backup that preceded an epoch start, and confirmed. The intact archiver, indexer or collator then started, and payments went on settling on the fork.
With an intact validator after an upgrade, the restored ones nullified view after view without naming the cause.

**Cause.** Running validators asked only each other for epoch starts, so they could not verify a witness's block of the later epoch, and answered that it did not conflict.
A block that an upgrade's start dropped counted as abandoned by the operators, although an upgrade keeps every final block.

**Fix.** A validator fetches the starts of a witness whose block is of an unknown epoch, and sends every fourth poll for starts to a collator. Only a recovery resolves a fork, so a final block
that an upgrade drops is evidence. A halted validator answers a comparison with its head, from which the witness derives the evidence.

**Cost.** One request per validator to a collator every 4 s. Release 0.5.0 ignores the evidence against an upgrade.

**Two starts.** If both branches had started an epoch, neither could verify the other's blocks. A validator now fetches the starts of an archiver or indexer whose conflicting block does not verify.
The evidence carries the other branch's starts and one of its final blocks, because a plan can be approved and then abandoned. A later recovery resolves it. Only the validators' side halts.
A validator whose latest start is no recovery also asks a random collator for its head every 8 s, and for its starts if that does not verify (`collator_halts_a_fork_with_two_starts`).
Our first form always downloaded the starts, which grow without limit; an independent model saw that by reading (`healthy_chain_downloads_no_known_start_from_a_collator`).

**Open.** A member that joined on the original branch cannot connect to the fork, whose peers accept an unknown key only while they are stalled
(`joined_member_halts_a_running_fork` is expected to fail, and `joined_member_halts_a_stalled_fork` passes).
Across two starts, verifiers are not compared with each other (`verifier_halts_a_fork_with_two_starts` is expected to fail).

**Tests.** `archiver_halts_a_fork_that_has_started_its_own_epoch`, `two_starts_of_one_epoch_are_a_fork_once_the_other_has_a_final_block`, `archiver_that_knows_a_later_epoch_halts_the_fork` and `collator_that_knows_a_later_epoch_halts_the_fork`.
