# known-11: a Byzantine collator could alter a credit in an export of protocol version 1 or 2

**Found by** an independent model that read the residual risks.

**How it showed.** A trace with another amount in a received credit verified against its final header.

**Cause.** Those headers commit only to the keys of received messages.

**Fix.** Each key names its source block, whose header commits to what it emitted. A direct client, and so a gateway, exports and verifies those blocks too, and compares. A server whose credit differs is skipped.

**Test.** `altered_credit_in_an_export_of_version_1_or_2_is_refused`, with real processes behind altering proxies. It replaces an expected failure that asked the impossible of one block alone.

**Cost.** An old block's export reads one block per source, so up to 64 times the data in steady traffic, and fails if a source is pruned everywhere. Blocks of version 3 and later cost nothing.

**Behind a gateway.** The SDK at first trusted its gateway for those credits, because reading each source through it makes the gateway verify the sources of every source.
The gateway now attaches what it has compared: each source's final header, and its slice for this shard with the Merkle path. The SDK verifies that, and reads any source whose slice is missing,
as from a gateway of 0.5.0, or beyond 16 MiB. That adds a finality proof per source to such a block. The same test has gateways that alter a credit, alter its slice too, or omit the slices.

An independent model then measured (branches-3) 42 s for 60 pruned blocks of 8 shards, where 0.5.0 took 0.4 s. Each source block was first sought on both collators, over new connections.
The export now asks its own server first, over one connection. The same script took 10.7 s on a busy machine. The test is `sources_of_old_credits_are_read_from_the_exporting_server`.
