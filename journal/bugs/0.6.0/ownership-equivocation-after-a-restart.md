# storage-2: an owner that restarted within a tick equivocated

**Found by** an independent model that tested storage.

**Symptom.** Verifiers refused the second proposal for that tick, which raised a critical alert. Without a standby, blocks resumed after over 6 s.

**Cause.** A new run did not know the last sealed tick, and sealed the current one again.

**Fix.** An owner seals only ticks after its process's start. An attempt's timeout can still outlast the ownership deadline while many shards are
late; that is unchanged.

**Cost.** A restarted owner's first block comes up to one tick later.

**Test.** `restarted_owner_does_not_seal_the_tick_in_which_it_started`.
