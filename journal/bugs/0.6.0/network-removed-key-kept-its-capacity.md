# upgrade-8: a removed member's key kept its reserved capacity

**Found by** an independent model that tested upgrades and changes of members.

**Symptom.** After a collator was replaced, its credential still opened exports beyond `max_exports`, until the gateway restarted.

**Cause.** A port copied the topology once. So a member that joined later also got no reserve.

**Fix.** The ports of all three roles follow the topology. Each request looks up its verified key, and a port closes the connections that used a removed member's reserve.

**Cost.** One hash lookup per request with a credential.

**Test.** `only_a_topology_key_signed_for_this_server_gets_reserved_capacity`.
