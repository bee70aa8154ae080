# Field products by FMA

**Subject:** The AVX2 kernel's multiplication

**Status:** Current

## Problem

Half of the test machines are Zen 3, without AVX-512. Twenty of them saturated at 416,000 payments/s, with 49% of all cycles in the AVX2 [kernel](signature-windows.md).
By count, its point additions were already within about 30% of what four vector pipes allow, so only fewer instructions could help.

## Options

| Option | By count |
|---|---|
| Ten limbs and 32-bit multipliers, as before | 244 vector instructions per product, and 2,040 per addition |
| **Five limbs, with each limb product split exactly by two FMAs** | 183 and 1,520. Chosen |
| Six limbs of 43 bits, with all sums in doubles | About 175 per product, but a third representation, and a proof about sums of doubles |
| Affine additions with shared inversions | 5.8 products instead of 7, but the formulas are not complete |
| Windows of 13 bits | 10% fewer additions, only in jobs of 65,536, which would take 200 ms |

Emmart's method rounds toward zero, which Rust cannot select. With the first sum at 2^103 instead of 2^104, the remainder stays within one binade in any rounding mode, and the high
half has the weight of the next column. That needs products below 2^103, which the interval proof now checks. The exponent bits are summed with the results, and subtracted once per limb.

## Result

Median µs of thread CPU time at 8,192, with hints and cached keys, over 41 alternating passes on a Zen 4 with a load average of about 40.

| | Old | New | Ratio |
|---|---|---|---|
| Check, as first written | 4.69 | 3.75 | 0.80 |
| Check, with a compiler barrier before each limb product | 5.38 | 3.39 | 0.63 |
| The owner's hints, in the same passes | 1.89 | 1.43 | 0.76 |

Without the barrier, the compiler started all 25 products of a multiplication first, and spilled 50 results. The gain exceeds the count's 0.75, probably because five limbs need fewer spills than ten.

Both kernels now have one representation, so the code for ten limbs is gone.
