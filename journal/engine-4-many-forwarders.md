# engine-4: over 2,048 forwarders bypassed back-pressure

**Found by** an independent model that tested the collator's core.

**Symptom.** With 8,000 deposit accounts that forward to one account, its backlog grew without bound.

**Cause.** The master state keeps 2,048 forwarders, and nothing limited payments to the others.

**Fix.** Each owner remembers the edges that headers name and that the state has no room for, until their backlog drains. That needs no protocol change.
A new owner learns them again, 128 per shard and block. The first version forgot the entries that later ones displaced from the state, which the test showed.

**Rejected.** Throttling the forwarders' shards would let one hot account refuse nearly every payment of the chain.

**Cost and limit.** Up to 131,072 entries, or about 13 MB, per owned shard. Still more forwarders into backlogs are not throttled, and nor are bounces.

**Test.** `every_forwarder_into_a_backlog_is_throttled`. It now passes each master state to one `Congestion`, as an owner does.
