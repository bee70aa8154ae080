# Isolation

**Subject:** Keeping a hot shard's cost away from other payments

**Status:** Partly superseded: speculation by [Building in pieces](../engine/building-in-pieces.md)

## Problem

Beside a costly hot account or an overloaded shard, other payments' p99 rose by 11 to 27%, against a bar
of 10%. I had blamed a busy machine. On an idle one it was still up to 13% for `hot_moving` and 18% for
`warm_accounts`, and the median time from tick to final went from 44 to 193 ms.

The baseline phase had hidden this: its last 1.2 s of payments settle under the next phase's load. The
workloads now have a gap phase after it.

## Three causes in the scheduling

| Cause | Change |
|---|---|
| The master leader waited until 150 ms after the tick for one slow shard, although the rest were in after 25 ms | It waits 20 to 60 ms after three quarters are in, by their spread, and not at all for shards with a backlog |
| A small block's scoped jobs queued in the thread pool behind a large block's. It waited for them even after running all its own tasks | `SlotPool` hands out only idle threads, at a lower priority. The caller runs the heaviest slot |
| With 64 collators on a host, the owner of a full block had 2 threads | A build may use 8 |

I measured these three together, on 20 cores beside compilers, one run each. In `warm_accounts` the other
shards went from 1,457 to 1,376 ms, and payments out of the hot shard from 3,125 to 1,363. `hot_moving`
hardly moved (1,638 to 1,582), and payments into its hot shard did not gain at all.

## Speculation

[Building in pieces](../engine/building-in-pieces.md) has since replaced this mechanism. It is last in a39f86b.

Priorities only reorder a burst. All execution still ran in the first 100 to 450 ms after the tick, and
the cores idled for the rest. Yet the credits of the next block are known about 500 ms before its tick,
and most externals are streamed well before it.

| Option | Why not, or why |
|---|---|
| A smaller per-account cap | The hot account is at 5,393 credits/s against a floor of 5,000 |
| Run only open ranges ahead | It leaves full blocks and the debits of a burst at the tick. Not built |
| Defer the standby's build | It saves a sixth, and only where processes share cores. Not built |
| Cache inside the payments executor | It would work for the hash rounds only, and for no real VM. Not built |
| **Guess the whole block, and keep each message's result** | It is correct by construction: a result is used only for the same account state, message and, if read, chain time |

Replicas guess four times per tick, each guess inheriting from the last, on threads at nice +19. A build
cancels the guess and runs what is missing. Below 25 execution rounds nothing is guessed, since planning
five times would cost more than the messages.

Its own gain, on the same 20 busy cores, one run each:

| p99 of other payments, ms | Quiet | Hot | Before: quiet | Before: hot |
|---|---|---|---|---|
| `hot_moving`, worst class and phase | 1,237 | 1,304 | 1,300 | 1,757 |
| `warm_accounts`, other shards, worst phase | 1,226 | 1,293 | 1,269 | 1,427 |

All four changes, alternated three times with afd0675 on an idle 32-core machine without AVX-512
(`--duration-scale` 0.4 and 0.3):

| | afd0675 | 0ee88fd |
|---|---|---|
| `hot_account_costly`: elsewhere p99, ms | 1,391; 1,391; 1,393 | 1,264; 1,268; 1,260 |
| The same: tick to final p99, ms | 359; 324; 340 | 122; 136; 112 |
| The same: server cores | 8.0; 7.5; 7.5 | 8.7; 8.8; 8.6 |
| `single_shard_costly`: p99, ms | 1,408; 1,405; 1,405 | 1,276; 1,269; 1,267 |
| The same: server cores | 8.4; 8.4; 8.4 | 9.0; 8.8; 8.7 |

So it costs 4 to 17% more CPU on costly chains. I did not profile how that divides between repeated planning and wrong
guesses.

The per-account cap could now be higher, since its slot is off the critical path. I kept it: when the
cores are saturated the guess does not finish, and the slot is back at the tick.

## A block that could never certify

A block that takes longer than 1.8 s is abandoned. The retry has fewer externals but the same inbound
messages, so a full inbound block on too few cores failed forever, with debited money in it.
`slow_blocks.toml` on 4 cores had 169 payments unanswered after 95 s.

Longer timeouts would have had to change the master chain's ownership rule too. Instead, a build after a
missed tick runs wholly as a speculation, and results that never read the chain time stay valid for later
attempts. The same run now settles everything within 10 s.

## Not solved

The throttle needs two ticks to reach the sources, and until then they debit at the offered rate. With 20
busy cores, `hot_account_costly` saturates them in those ticks: intervals reach 3 to 5 s, with or without
speculation. 32 cores absorb it. I considered two earlier signals and built neither:

- A source could infer chain-wide demand from its own share. That refuses a merchant whose customers are
  all in one shard.
- Sources could report heavy destinations to their owner within the tick. That is exact, and would cut the
  first burst from 80,000 to about 13,000, but it is one more protocol between collators.
