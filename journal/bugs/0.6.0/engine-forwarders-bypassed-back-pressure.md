# engine-4: over 2,048 forwarders bypassed back-pressure

**Found by** an independent model that tested the collator's core.

**Symptom.** With 8,000 deposit accounts that forward to one account, its backlog grew without bound.

**Cause.** The master state keeps 2,048 forwarders, and nothing limited payments to the others.

**Fix.** Each owner remembers the edges that headers name and that the state has no room for, until their backlog drains. That needs no protocol change.
A new owner learns them again, 128 per shard and block. The first version forgot the entries that later ones displaced from the state, which the test showed.

**Rejected.** Throttling the forwarders' shards would let one hot account refuse nearly every payment of the chain.

**Second fix.** Each owned shard had its own table, of 131,072 forwarders. A collator now has one for all its shards, with an 8-byte hash and a pointer per entry.
It holds 7.3 million forwarders with 524,288 targets, which is more than the 5 million accounts that the chain is sized for.

**Cost and limit.** Up to 170 MiB per collator, which takes 900 blocks of full edge lists in 64 shards. While the table has entries, each transfer costs a hash and a read lock.
Some limit must remain: telling `n` forwarders from other accounts takes at least `n` bits, so bounded memory either misses forwarders or refuses payments to others.
Missing them only lengthens their target's own backlog.

**Bounces.** A sender that paid many closed accounts built a backlog of its own, which nothing limited. From protocol version 4, a header has an edge from an account to itself if most of its
messages were such bounces. While it is also congested, its transfers count against its own allowance. Throttling every congested sender would have refused a busy merchant's payouts.
Such a sender's payments to open accounts are throttled too. Version 3 keeps the bug.

**Displaced bounce edges.** A review of that rule suspected, and a test showed, that 128 heavier forwarding edges removed a bounce edge from the header, which lifted its throttle.
Up to half of the list now goes first to the bounce edges of congested accounts. Giving them all of it would let bounces hide every forwarder. Beyond 64 such senders in one shard,
the others still compete by weight, and one that loses lengthens only its own backlog. The test is `heavier_edges_do_not_displace_the_bounce_edges_of_congested_accounts`.

**Tests.** `bounces_into_a_backlog_throttle_their_sender`, whose form for version 3 fails; `every_forwarder_into_a_backlog_is_throttled` and `any_number_of_forwarders_is_throttled`. Both pass each master state to one `ForwarderTable`, as a collator does.
