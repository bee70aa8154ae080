# Recovery evidence

**Subject:** What a recovery accepts as proof that nothing was lost

**Status:** Current

A drill moved the archive directory away, and `recover resume` undid an archived payment while it reported no loss. A missing
directory, an empty one, a damaged progress marker and a truncated object all read as "no blocks". Each is now an error.
`--no-archive` alone would have made one bad object cost the whole archive, so `--skip-damaged-objects` reads the rest.

No set of disks proves that the chain ended at its newest block, because all of them may be old copies. The report therefore
always names the time range that no source covers, instead of guessing when to warn.

Approvers also signed `dropped_blocks` unchecked, so a proposer could list blocks of the kept chain. Replacing the list with a Merkle root of
the kept hashes would change a signed, released format. Instead, an approver accepts only hashes that its own sources show on an abandoned
branch. The cost is that, after a fork, each approver needs a copy of a data directory of that branch.

A receipt that was fetched after an honest recovery said `debited` for a settled payment. The first guess was a timeout of the
settlement proofs. In fact, a new client proved the debit in the old epoch, learned of the new one from the master state, and
then ignored that state, since the recovery might have dropped the debit. It now assembles the receipt again when its epoch changes.

## Blocks beyond the marker, and complete lists

A recovery read the archive only up to its progress markers. Blocks are written before the marker, and a restore in place resets the marker, so archived
payments could be undone with "no known final block" reported. It now lists the objects. The archiver's witness had probed heights by doubling, which stops at a gap; both use the listing now.

Master blocks in a gap between two surviving parts were not counted at all, so a loss could be understated. They are now counted, and their payments are reported as unknown.

Approvers checked that each listed hash was abandoned, but not that each abandoned block or dropped payment was listed. They now derive both lists from their own sources.
Refusing lines that an approver cannot confirm would make every approver hold every dropped shard block, so those lines are only counted.

Without an archive, a shard's lost idle blocks counted as missing, although their headers determine them. A recovery then went back further than it had to, or found no state at all.
