# Protocol upgrade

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
