# Twenty validators at saturation

## Questions

One machine has neither real links nor a validator with four cores of its own, so it cannot answer these:

1. Which functions take a saturated validator's cycles, the kernel's network path included?
2. What do the flat engine and the smaller batches gain there, and do cores or links bind afterwards?
3. Do rotating leaders and cumulative votes meet the targets for five sites over real TCP?

Twenty validators suffice, for [the same reason as before](twenty-validators-on-five-sites.md).

## The profile, without AVX-512

05e63484 on 20 four-core validators, 64 collators on 15 four-core machines and 8 generators, in one site. The pool gave AMD Zen 3 this time, so the figures do not compare with the earlier run's.
One run, with a clean audit (one signature in 16). It took 11 core-hours.

The validators saturate at 416,000 payments/s, whether 650,000 or 1.4 million are offered. A quorum's votes leave about 260 ms after the tick, and blocks are final after 320.
One validator's four cores, sampled for 4 s at saturation:

| Share of the samples | |
|---|---|
| The AVX2 signature kernel | 48% |
| Idle, or taken by the host | 16% |
| BLAKE3 | 4.5% |
| Copies in the process | 2% |
| The rest: engine, codecs, encryption and the kernel, none above 2% | 29% |

So on this processor the signatures alone take 4.6 µs per payment, and no change to the engine can double its rate.
