# cluster-1: concurrent catch-up congested a limited link

**Found by** an independent model that tested the whole cluster.

**How it showed.** Behind 12 Mbit/s, a returning verifier needed 36 s and 53 MB for 10 MB of blocks. 0.5.0 needed 11 s. The fix of history-3 had caused it.

**Cause.** All missing blocks were requested at once. Each request was repeated to two more peers after 400 ms, although it only waited behind the others, and late responses were discarded.

**Fix.** A window per process starts at about 1 MB, and follows what the link delivers in 1.5 s. The hedge delay grows with the share of that window in use. A first version let it grow with the number of blocks alone; an existing test with three silent providers caught that.

**Test.** `catch_up_takes_about_as_long_as_the_link_needs_for_the_missed_blocks`, which failed before the fix. The simulated network gained a limit on what a node receives.

**Cost.** A full window waits up to 4 s for a provider that is connected but silent.
