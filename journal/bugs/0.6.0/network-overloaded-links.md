# ranges-6: a load above the rate of the owners' links stops all payments

The open part below is fixed by the [uplink limit](../../decisions/network/uplink-limit.md).

**Found by** an independent model that tested overload. Release 0.5.0 has it too.

**Symptom.** With links of 400 kB/s from collators to verifiers, 4,000 payments/s gave 3,576 and 11,000 gave none. Each term made one or two empty blocks,
and ended during its first full one.

**Cause.** Each term starts with a window that only the cores limit. The clients resend their backlog, and the first full block occupies the link for longer than a term lasts.

**Fix.** If an owner's term ended with an overdue certificate less than 60 s ago, its next one starts with a sixteenth of that block's work, or with room for the shard's last block.
For 100 blocks, the limit then doubles only with timely certificates. Carrying the decay over would not do: the term's first block is empty, which lifts it.

**Cost.** After a pause or a partition of an owner, its next term can need four blocks to reach its former size.

**Test.** `throughput_returns_under_a_load_above_the_rate_of_the_owners_links`.

**Open.** The case now gives 800 to 1,150 payments/s in place of none, where its link carries 3,500, and so still fails. Each owner loses a term before it starts slowly, and the
abandoned batches stay in its send queue for up to 10 s. The smallest window, 270 payments by default, can itself exceed a link:
`load_above_the_rate_of_the_owners_links_keeps_the_throughput` is expected to fail. When the passing test's load lasted over 45 s, blocks became empty again; the cause was not found
(`long_load_above_the_rate_of_the_owners_links_never_stops_the_payments` is expected to fail). The same load against a block limit in place of the link kept its rate for 100 s.

**A test that passed by luck.** The passing test allowed 10 s for the return, which held for one seed of six, and an unrelated new message ended that. The others need about 25 s, during half of which
nothing from either owner arrives. It now allows 40 s: all six seeds pass, and none does without the slow start. `overloaded_links_of_the_owners_carry_payments_again_within_ten_seconds` keeps the
old bound as an expected failure. A standby that also starts slowly might remove those terms, but would slow every failover, and was not tried.
The repeated attempts also starved a returning verifier's [catch-up on a slow link](sync-sequential-catch-up.md).
