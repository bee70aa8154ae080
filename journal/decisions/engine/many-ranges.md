# Many ranges

**Subject:** More hot accounts than `max_open_ranges`

**Status:** Current

`warm_accounts.toml` opened no range, and I expected the default limit of 4,096 to be out of reach.

## Reaching the limit

A range opens only after its account has used `account_quota_work` in the block, so a block opens at most
7,500,000 / 20,000 = 375. It also visits only 2,500,000 / 20,000 = 125, so ranges accumulate. The reader
passes slices one at a time, so each account needs more than its quota *within one slice*; spreading the
senders over shards, as `warm_accounts.toml` does, prevents that. `many_ranges.toml` has one source block
pay 5,500 accounts twice their quota. Ranges then grow by 305 per block, and level off at 4,047 per header:
the limit, less those that closed in the same block.

## Settlement behind old ranges

A header lists 128 ranges. Beyond them nothing is reported as settled until every unlisted range has passed
it. The controller resumed admission below seven blocks of backlog, and the new credits kept the old ranges
open. The header's `admit_count` is part of the block's bytes, so the fix is in the sources: they admit
nothing while an unlisted range is over 3.6 s old. Default limits, `validators = 1`, 12 shared cores:

| Version | The last range closes, after the burst | Accepted in the phase `throttled`: p99 |
|---|---|---|
| The header's count alone | 26 s | 9,135 ms |
| Nothing behind an old unlisted range (two runs) | 17 s | 3,037 and 3,043 ms, for 6% more payments |

The later runs also executed ahead of the tick, which shortens a certificate by about 0.4 s. I did not try
a lower target backlog. With the file's 4 validators the 12 cores were too few: p99 was 2,985 ms, but
the shard paused for up to 4.7 s and the burst took 30 s.

## Not solved

- The burst, and whatever is accepted before the throttle, waits for the last old range: 17 s.
- Inbound messages always fill a block. With the cores taken by builds, such a block took over 1.8 s, got no
  certificate and was retried at the same size, for up to 40 s. [Isolation](../admission/isolation.md) has the later fix.
