# known-20: slow votes shrank the window to its minimum

**Found by** the project's own runs ([one window](../../decisions/admission/one-window.md)).

**Symptom.** With syncs of 500 ms on the verifiers, blocks shrank to 1/500 of their limit, and most payments were refused at 30% of the capacity.

**Cause.** The decay took every late certificate for the effect of the block's size.

**Fix.** If a block of a third of the size is certified no sooner than one of the last six, that vote time counts as fixed. The window then decays only for blocks that take over half a tick longer.

**Wrong guesses.** Comparing only with the block that started the decay never matched if that block was truly too large. Following each new vote time failed because a busy disk alternates between one and two syncs.

**Cost.** A link that all shards share can look like a fixed delay, and then adds up to 1.5 s per block.

**Tests.** `window_ignores_a_vote_time_that_no_size_avoids`, and the scenario of slow votes in `backlogs.rs`.

## Goodput on few cores (open)

`rubicon bench workloads/overload.toml --server-cores 4 --accounts 100000 --duration-scale 0.6` ran three times at each rate, as a release build on an idle machine with 32 cores.

| Offered/s | Settled/s in the phase `overload` |
|---|---|
| 100,000 | 66,400; 75,600; 73,500 |
| 200,000 | 71,700; 75,100; 72,900 |
| 700,000 | 65,200; 61,800; 51,700 |

So nearly three times the capacity costs nothing, and nearly ten times costs about a sixth. Every audit was clean. The likely cause, from an [earlier profile](../../measurements/one-machine-targets.md#profiles), is that
each refused payment must still be read and answered, on the same cores. Not reading it would hide the refusal and its `retry_after_ms` from the client. Nothing was changed. The simulation charges no time for that work, so it has no test.
It settles 600, 605 and 606 payments/s at 2, 9 and 20 times its capacity.

## Returning validators (open)

The real run was at 107% of the rate that holds. In the simulation, two validators of seven returned after 12 s, with their disks or empty ones. At 85% of the capacity the debits' p99 stayed
at 748 ms, and at 95% it rose from 1,769 to at most 1,882 ms. So that has no test either.
