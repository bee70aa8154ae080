# Hard traffic on real processes

**Subject:** Goodput under floods, new accounts, forgeries and cards

The limits on floods, new accounts and single senders had been tuned only in the simulation. `scripts/measure_saturation.py` now runs each shape on 8 shards and 4 validators that share four cores.

## The first measurement

392ac8b6 on a quiet Zen 3 without AVX-512, three runs, with 250,000 payments/s offered. Every audit was clean.

| Shape | Goodput per second | Ratio to ordinary payments (target) | p99 of another connection, ms |
|---|---|---|---|
| Ordinary | 68,800; 81,600; 88,700 | | 2,301; 2,145; 2,053 |
| All recipients new | 58,200; 60,400; 68,200 | 0.85; 0.74; 0.77 (0.8) | 2,507; 2,141; 1,998 |
| All into one shard | 62,100; 61,500; 72,700 | 0.90; 0.75; 0.82 (0.8) | Not valid: an eighth of them paid that shard |
| 2% bad signatures | 55,500; 61,200; 65,200 | 0.81; 0.75; 0.73 (0.85) | 1,894; 1,813; 1,756 |
| One sender, 255,000 transfers/s offered | All | | 1,283; 1,276; 1,269 |
| Two cores, 13 times their capacity, against 2.6 times | 28,600; 35,800; 35,900 | 0.81; 0.96; 0.89 | 2,607; 2,503; 2,287 |

A case with cards gave 0.29, but most of its captures named holds that had been refused. Cards are therefore compared below capacity.

## Changes

| Gap | Change | Its own gain |
|---|---|---|
| Bystanders | [Express checks](../decisions/admission/express-checks.md) | 190 ms of the median |
| Their connection's flood | [A limit on its first block](../bugs/0.7.0/admission-flood-delays-unrelated-payments.md) | The simulation's p99 is within its bound |
| New recipients | [One curve test per block](../decisions/payments/opening-accounts.md#one-test-per-block) | 0.7 of 1.85 µs in each replica's engine |
| Bad signatures | The search stores its multiples as addends | 12% of the search: 3.35 to 2.96 µs with AVX-512, and 9.5 to 8.0 with AVX2, on a Zen 5 |
| | A forging connection's batches have 2,048 signatures, not 683 | About 4% of the library's check, near the noise |
| Cards | [Extensions and counters](../decisions/payments/delegated-actions.md#speed) | A sixth of a step in the engine, and nothing measurable in whole servers |
| An owner that forges | After the library has confirmed one forgery, the kernel alone rejects its batches | By count, each costs one check instead of six. With one shard of eight, the old cost could exceed that of all honest signatures |

False hints need no such rule: they add only their own batch's square roots. Without hints, a signature takes 1.16 µs instead of 0.92. A test gives the job scheduler a full load's batches with one forger;
neither case has run on real processes.

Lowering the priority of the owners' checks below the verifiers' gave no result that the machine's noise did not hide, and helps only where both share cores.

## Work units against time

In the engine, on a Zen 5 with 11,250 payments per block, and 0.9 µs for each signature:

| Message | Units in the window | µs | ns per unit |
|---|---|---|---|
| A payment and its credit | 74 | 1.43 | 19 |
| The same to a new account | 85 | 2.0 | 24 |
| An authorization, its capture and the credit | 151 | 5.1 | 34 |

A verifier measures its speed on the current mix, so only a sudden change of the mix makes a grant wrong, by at most that ratio and for about a tick. All are far below the 100 ns for which
the block limits are sized. So the declared work stays: raising it for holds would change the protocol for no measured gain.

## Afterwards

7551ccda with that day's other changes, on another Zen 3, three runs with clean audits. The host withheld CPU time in the first.

| Shape | Goodput per second | Ratio (target) | p99 in ms: another connection; the same |
|---|---|---|---|
| Ordinary | 82,600; 82,000; 76,100 | | 1,743; 1,990; 1,547 |
| All recipients new | 72,100; 72,500; 78,900 | 0.87; 0.89; 1.04 (0.8) | 1,775; 2,012; 1,584 |
| All into one shard | 83,100; 84,200; 76,100 | 1.01; 1.03; 1.00 (0.8) | 1,723; 1,537; 1,835. On the same: 2,725; 3,107; 2,795, none refused |
| 2% bad signatures | 64,100; 59,900; 63,500 | 0.78; 0.73; 0.84 (0.85) | 1,802; 1,757; 1,600 |
| Two cores, 14 times their capacity, against 2.8 times | 32,800; 34,000; 32,300 | 0.90; 0.92; 0.93 | 1,729; 1,856; 2,022 |

`cards.toml` at 0.35 of its duration, on all 32 cores, settled 75,000 purchases/s. The p99 was 975, 715 and 709 ms for authorizations, and 1,472, 1,283 and 1,281 for captures.
A step took 87.7, 71.3 and 70.1 µs of server CPU, against 60.5, 60.6 and 63.6 for 150,000 plain payments/s. By CPU, purchases so reach 0.34, 0.42 and 0.45 of the plain rate (0.5). Only 43% of those steps were captures.

With 37 validators, committees of 23 and 30,000 payments/s on a shared machine, the verifiers took 3.59, 3.31 and 3.55 cores, against 3.62, 3.33 and 3.31 in 0.6.0. The collators took about a tenth more,
in a build without link-time optimization. Committees have not been compared at a high load.

## What stands in the way

- **Bystanders.** On four saturated cores, blocks are final after 150 to 360 ms at the median, and 1.5 s leaves 290 for the slowest. On a flood's own connection they also wait for its next flush; that share was not measured.
  A connection that overloads with ordinary payments, or with one sender's, delays and refuses all of its payments alike.
- **Bad signatures.** The search needs about 70 point additions per key, whatever the method, and the owner's independent check comes on top.
- **Cards.** A step writes an extension, hashes it, and hashes a leaf of three times the size. No single function has over a tenth of the difference.
