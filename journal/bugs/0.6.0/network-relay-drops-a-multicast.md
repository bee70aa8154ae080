# known-22: a relay can acknowledge a multicast and drop it (open)

**Found by** a review of the [multicast](../../decisions/network/multicast.md).

**How it shows.** With over 12 recipients, a Byzantine relay withholds from its group the messages for which it is chosen. The protocols above retry or pull them, so it causes a delay and no loss.

**Cause.** The origin hears only from the relay.

**Options.** None was built, and the numbers are counted, not measured, for 150 recipients in groups of 13.

| Option | Why not |
|---|---|
| Two relays per group | It doubles every link's bytes, and two Byzantine members of a group defeat it |
| Every recipient acknowledges | The origin handles 150 replies per multicast instead of 12, and release 0.5.0 sends none |
| The origin asks one other member, and resends | On an overloaded link a late forward looks like a dropped one, so the resends add load where [it already stops blocks](network-overloaded-links.md) |
| The same, once per group in 2 s | It finds such a relay after about 26 s, and avoids it for 30 s. A Byzantine member can deny a delivery, and so exclude honest relays equally often |

Groups within sites change nothing here: a relay still withholds only from its own group, and only in its turn. What stands in the way is that each option above
either multiplies the messages per batch or lets a Byzantine member exclude honest relays.

**Test.** `multicast_bypasses_a_relay_that_acknowledges_without_forwarding` is expected to fail.
