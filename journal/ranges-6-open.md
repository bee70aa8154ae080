# ranges-6: a load above the rate of the owners' links stops all payments (open)

**Found by** an independent model that tested overload. Release 0.5.0 has it too.

**Symptom.** With links of 400 kB/s from collators to verifiers, 4,000 payments/s gave 3,576 and 11,000 gave none. Each term made one or two empty blocks,
and ended during its first full one.

**Likely cause.** Each term starts with a window that only the cores limit, and ends before the decay finds a size that the link carries.

**Tried.** Shrinking a term's first block after terms without any block ([check-1](check-1-many-ranges.md)) changed nothing, because these terms have empty blocks.
Carrying the decayed window into the owner's next term was not tried.

**Test,** expected to fail: `load_above_the_rate_of_the_owners_links_keeps_the_throughput`.
