# Restored quorum

**Subject:** Validators that return from backups

**Status:** Current

## Problem

The survey of 0.3.0 counted any responder. Three restored or wiped validators of four confirmed each other and forked the chain.

## Recognizing a copy

| Option | Result |
|---|---|
| The inode and birth time of one identity file | Not built: `rsync -a` leaves an unchanged file alone, and `cp` over a directory keeps every inode |
| A file that is recreated each second | Not built: `cp -r` of a running node would fail on the vanished file |
| An empty marker per segment, named by that segment's inode and birth time (**chosen**) | No extra sync. With two checks of the change time it recognizes all five restore methods in the store's test |
| Also the directory's change time, to catch a directory that is moved back | Not built: container entry points run `chmod` on it at each start |

`chown -R` looks like a restore. That errs on the safe side, and matters only when most validators restart together.
Damage needs markers too. Otherwise one old flipped bit on each of three validators would stop every later full restart.

## The operators' word

A command-line flag stays in a service file for ever, and a supervisor repeats it at each restart. So the confirmation is a file that the
store deletes. The first start has a file of its own, which counts only for an empty directory: otherwise a redeployment followed by a
restore would confirm the backup. It is a file that disappears, not one that appears, so that erasing too much fails safely.

`devnet` cannot confirm blindly, since three of its four validators may have been restored. It compares the logs first.

## The double vote

A validator that may have lost `finalize(H)` cannot both nullify `H` in every stall and never contradict itself: with one of four down, two
peers that voted to notarize `H` look the same in either case. The choice now follows what the validator knows.

- With an incomplete log it waits, unless peers show that `H` had no notarization. It then needs the missing validator, but only if the
  leader failed in the milliseconds after its proposal, or the peers have restarted too.
- With its original files it nullifies, as before. Waiting would stop the chain whenever one validator is dead and another lags. A device
  image cannot be told from this case, and the model shows its double vote.

## The model

Modelling all four validators with the real guard was not tried; an estimate gave over 10^8 states. Validators without a fault therefore sign only
what completes a certificate. The first version still passed 7 GB on three views without finishing. For one power loss in two views:

| Step | States |
|---|---|
| Unsynced records are tracked only while a power loss remains | 74,994 |
| Also: views are entered only to vote, and interchangeable peers sign in index order | 7,642 |

Offering a second block only after a fault, and other certificates only where they complete a log, took three lost disks from 436,163 to 106,611 states.

The largest models that were checked to the end, without a violation, each took 2.5 to 3 minutes on one core of a loaded machine:

| Views with votes | Faults | States |
|---|---|---|
| 1, 2, 33 | The leader wiped | 5,030,217 |
| 1, 2 | Two other validators wiped | 4,110,077 |
| 1, 33 | One leader wiped, the next restored | 3,854,068 |
| 1, 2 | The leader and another wiped | 2,836,914 |

The model finds each of seven planted bugs, among them 0.3.0's double vote in 7 steps and its fork. One was a guess that it confirmed: a validator
that ends a stall must not count as complete until it has passed the next term's first view, or a second wiped validator votes twice.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

| Finding | Typical cause |
|---|---|
| There is no log | A new or wiped disk |
| A segment's inode number or birth time differs from its marker, or the segment is gone | `cp`, `tar` or `rsync` to new files |
| A marker has been written to since its creation | `cp` over the existing files |
| There are no markers | A backup that skips empty files |
| The last segment's change time is after its modification time, and the markers' did not change with it | `rsync --archive --inplace` |
| They changed together, and the log does not have the length at which it was last closed | `cp --archive` over the existing files; also `chown -R` or a hard link after a crash |
| There is damage without a marker, or the last segment is shorter than its `length` file or `synced_length` says | A faulty device |
