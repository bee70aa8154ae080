# Random seeds after the changes for sites

**Subject:** 1,323 new seeds after the changes for version 5, and one wrong check

**Problem.** Consensus, the shard machine and the network changed for version 5, and two seeds in five now draw sites. `cargo test` runs too few seeds to check that.
Four known issues had also lost their failing seeds: `seeds-1`, `seeds-2`, `checks-3` and the floods of `known-22`.

## Counts

`run_seeds` in the dev profile, for about ten minutes on up to 14 cores of a shared machine.

| Commit | Seeds | Passed | Failed |
|---|---|---|---|
| a97c7392 | 800000-800465, 803001-803252 | 717 | 800300 |
| a4de5d23 with the change below | 800466-800548, 803253-803774 | 605 | None |

529 of these 1,323 seeds draw sites. Seed 1017, whose settlement queries for pruned blocks had timed out, passes at a97c7392.

No seed showed one of the four issues, so they still have no test. That is no evidence of a fix: `checks-3` appeared once in 2,600 seeds.

## Seed 800300: a corrupted request

It failed the check of `checks-3`: a collator answered `pruned`, and read the blocks right afterwards. The first guess was a holder that lies. The trace shows that the asked collator was itself Byzantine:

| Time | Event |
|---|---|
| 23.369 s | The verifier sends the collator a block's record |
| 23.371 s | The simulation corrupts the collator's follow-up request. The verifier answers that it lacks the data |
| 23.378 s | The other collator lacks it too, so the result is `pruned` |
| 23.385 s | The check causes the same request, which stays intact. The verifier sends the data |

P8 promises nothing about a collator whose requests are altered, so the check was wrong.

| Option | Result |
|---|---|
| Pin the seed as `checks-3` | Rejected: the test would expect a failure that is no bug |
| Skip the check for Byzantine collators | Rejected: they are 70% of the collators, and usually none of their payloads is corrupted |
| Repeat the query if one of that collator's `ShardData` payloads was corrupted during the call | Chosen. The query ends only with a proof, or with a `pruned` that is checked as before |

The original failure of `checks-3`, seed 610541, may have had this cause too. It was not replayed, so the README's row stays.

## What wasted time

One process with 200 seeds left 11 of its 12 threads idle at the end, while seed 800169 ran for over a minute. One process per seed, from `xargs -P`, avoids that.
