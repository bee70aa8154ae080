# Protocol upgrade

**Subject:** Activating version 3, and refusing a downgrade

**Status:** Superseded by [Version boundary](version-boundary.md)

A chain in version 2 needs an approved epoch start to reach version 3, and that start must drop no final block.

| Option | Outcome |
|---|---|
| Run a recovery whose successor has version 3 | Rejected on reading. It retires every store, and its parent is the newest block *logged* as final. After a power loss, a final block may be logged only as notarized |
| Reuse the agreement of the version 1 migration | Rejected on reading. It runs in place of consensus, so a chain could not stay in version 2 until its operators decide |
| Let a master block end the epoch | It needs no stop, but version 2's rules are frozen and have no such block |
| Offline approvals of the highest notarized block | Chosen. It reuses the recovery's plan and approval files, and the migration's finality proof from an epoch start |

The fixture has the case that decided it: two validators lost their unsynced writes and a third was killed early, so
none of the three approvers has logged the last final block as final.

The fixture script first timed out on release 0.4.0, which waits for a confirmation when it starts from copied directories.
For the same reason an approval opens the store for writing: only that detects a restored directory, whose log proves nothing.

## A downgrade forked the chain

A trial of the upgrade steps ended by starting 0.4.0 on the upgraded devnet for 15 s, as an operator who rolls back might. We expected
`this program is too old`. That exit covers only a start learned from peers: 0.4.0 logged `logged epoch start refused`, resumed epoch 1 at master height 13,
and went on voting there. Afterwards the new release recovered height 40 of 53, and waited for `rubicon recover`. All three ways to upgrade ended like this.

0.4.0 cannot be changed, but it refuses a directory with a file of an unknown format version. The store now creates such a file when it is opened for
writing. Creating it only with the epoch start would have allowed a rollback before the approval, but nothing tests that 0.4.0 can read what this release logs.

## The notarization is durable before the finalize vote

The upgrade is safe only if this holds. The engine's own journal is discarded, so it was checked against the voter actor of `commonware-consensus` 2026.10.0, which 0.4.0 also uses.
A notarization enters a round only through a mailbox message, and is reported at the end of that loop iteration. `construct_finalize` needs the result of
`certify`, which starts in the next iteration at the earliest. Both reach the driver through one queue, and it appends the notarization and the block before the sync that its vote waits for.

That queue drops events beyond 4,096, so the driver now withholds a finalize vote whose certificate is not logged. A log of 0.4.0 has no such guard; that version logs
`consensus event dropped` if it happens. `tests/master_chain/durability.rs` checks the synced part of the disk at each finalize vote.
