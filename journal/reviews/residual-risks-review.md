# Residual risks review

**Subject:** Why each residual risk stays

A model compared each row of [Residual risks](../../docs/concepts/residual-risks.md) with the code, and asked whether a fix exists. Most arguments give two runs that look the same to whoever must decide,
although the right answers differ. *Not tried* marks a part that has neither such an argument nor a failed attempt.

## Beyond the fault model

| Row | Why it stays |
|---|---|
| A restored quorum forks | Without a witness, its disks and messages are those of a quorum that lost power when the backup was taken, and that one must resume ([check-2](../decisions/consensus/restored-device.md)). Waiting for the archiver at every start only moves the case to a restored archive ([known-9](../bugs/0.6.0/recovery-fork-from-a-recent-image.md)) |
| A fork across an epoch start | A witness exists, so this is an open bug, and [partly fixed](../bugs/0.6.0/recovery-undetected-fork-across-an-epoch-start.md) |
| A third of the validators, or a quorum of a committee | Progress with `f` silent validators needs quorums of `n - f`, and two of those share only `n - 2f`. So with `n <= 3f`, the faulty ones can sign for both sides of a partition. A committee's block is executed by nobody else; the default, with every validator in every committee, is the fix |
| A replica without `checkpoint.json` | It knows only keys that the attacker holds, so the forged chain gives it the same messages as a true one ([known-12](../bugs/0.6.0/reconfiguration-retired-keys-and-an-empty-log.md)) |
| A loss of every replica | An answer follows some finite set of copies, and a fault that destroys them all destroys the payment. Waiting for the archive adds one disk to that set, and stops the chain whenever it is down, against P4 |
| A conflicting vote after a device image | [An attempt](../decisions/consensus/restored-device.md) stopped the chain after every power loss, and that entry has the argument |
| A payment executes after its expiry | [An attempt](../bugs/0.6.0/clock-set-by-half-of-the-clocks.md) did the same, and that entry has the argument |
| The only archive is lost | No copy remains. Replicas that never prune would be that second copy, at the price of unbounded disks. Damage shows only to a read, so some delay remains at any scrub rate |

## After a recovery

| Row | Why it stays |
|---|---|
| An incomplete or false list of dropped payments | To an approver without the block, a true line and a false one look the same, as do a lost block and none. Refusing unconfirmed lines would make honest proposers omit true ones. It prints their number, and [the approvals sign the list](../bugs/0.6.0/recovery-edited-payment-list.md). Reading an index of 0.3.0 was *not tried* |
| A stored result or an offline receipt | The file and the genesis have the same bytes whether or not a recovery follows |
| A receipt of an abandoned branch | [Two fixes](../bugs/0.6.0/proofs-receipt-of-an-abandoned-branch.md) narrowed it. For stored receipts of version 3 or of a Byzantine quorum, an exact start would grow with the chain. Listing over 64 outages was *not tried*: every receipt carries the start |
| A superseded payment executes in place of another | It has the same bytes as the sender's next payment ([suspected-5](../bugs/0.6.0/sdk-void-payment-resent.md)) |
| The same with a Byzantine or 0.5.0 owner | Open. No state says which payment took a sequence number, so verifiers cannot check a rule with a predecessor. Refusing the payments that may never run was *not tried* |
| `restore-archive` adds a drill's start | [Fixed](../bugs/0.6.0/recovery-archive-and-host-disagreed.md) for a recovery and an archive with blocks. In the other cases the command's inputs equal those of a true backup on a new machine, which it must accept |
| An export shows dropped blocks | Fixed in the same entry, where the machine has applied the recovery. Elsewhere the offline export has the same files with and without one |

## What a client trusts

| Row | Why it stays |
|---|---|
| Another chain at the first use | Both chains are valid, and the client has no input that names one |
| Retired keys, and a client without a later epoch | As for the replica above |
| Retired keys forge their own epoch | A stored true receipt and a forged one differ in nothing that the verifier holds. New receipts could prove their ancestry, but a verifier must still accept those without; it sets `has_retired_signers`. Such proofs for online answers were *not tried* |
| A gateway lies to a plain client | A client that verifies nothing cannot tell. The row's part on the credits of old exports is [fixed](../bugs/0.6.0/export-altered-credit.md), and was deleted |
| A falsified statement or trace | For final blocks, only every block of the shard shows that no entry is omitted, and `rubicon export` verifies those. No promise covers a lying indexer's statement. A hash chain per account in future blocks would be a new feature, and was *not tried* |
| An export's groups | [Fixed](../bugs/0.6.0/export-regrouped-payments.md), and deleted |
| An export's `certified_at_ms` | It is a clock reading that no vote signs, so even the master block's value is only a claim |
| A balance is up to 30 s old | The answer is true of the block that it names. A later block can become final while any answer is in transit, and a shorter limit only refuses more reads under clock skew |
| A stream that is cut off | A killed process sends nothing, and HTTP/1.0 marks the end of a body by the same close. [Every failure that a gateway survives](../bugs/0.6.0/export-ends-early.md) ends with an error, and the header names the last block |

## Paying

| Row | Why it stays |
|---|---|
| Another file repeats some rows | Next month's payroll has the same bytes as such a mistake. A lost journal and state directory look like a first run |
| A copy of an `allow_gaps` payment | [Three fixes](../bugs/0.6.0/admission-copy-superseded-earlier-payments.md) narrowed it. What remains is byte for byte a deliberate skip |
| A replacement although another copy was paid | Both results are true. Two payments with different ids can both be intended, and only the signer knows |
| Equal payments in version 3 | The second client sends the bytes of a resend, which must not pay twice. [Version 4 has the fix](../bugs/0.6.0/sdk-shared-payment-id.md) |
| An address without a key | Whether anyone knows a point's secret does not show in the point. [Version 4 bounces the other addresses](../bugs/0.6.0/ledger-off-curve-address.md); doing so in version 3 would fork it from release 0.5.0 |
| A payment without `max_fee` | Its bytes do not say when it was signed or at which fee, so no rule can restore the signer's limit. The project's clients [always sign one](../bugs/0.6.0/cli-offline-signature-allowed-any-fee.md) unless told otherwise |
| A leaked key | Its holder and its owner produce the same signatures |

## Blocks of version 1

| Row | Why it stays |
|---|---|
| A bounce rests on an indexer's word | No final hash commits to it, so the only proof is to replay the shard, which one status call may not cost (P10). The result [says so](../bugs/0.6.0/proofs-bounces-of-version-1.md) |
| A skipped payment reads `pruned` | That answer is true, and decides nothing. The same entry shows that no general proof exists; one for a special case was *not tried* |
| An account at sequence 2^64 - 1 | Fixed in version 4. The same rule in version 3 would fork it from release 0.5.0 |
| Old history that counts as a gap | An archive that lost such an object unseen equals one that never had it ([operator2-3](../bugs/0.6.0/archive-version-1-history-not-refilled.md)) |
| Fees that nobody can collect | That release paid fees to nobody, so no account has lost them, and P7 holds with them as uncollected |

## A wait that is no risk

The known bugs of 0.5.0 had a list of those probably without a fix. All are above, except that validators wait for the archive or for `confirm-clock` after a long stop, against the 5 s of P4.
To them, a long stop equals a restore from an old image, or a short stop with clocks that are ahead. Resuming would fork the chain in the first case, and move chain time ahead for good in the second. So only
an outside statement can end the wait, and the README lists it among the weaker promises.
