# Journal

One entry per design decision: the problem, the options with their numbers, and what failed.

- [Account keys](account-keys.md)
- [Rules against stranded money and free state](account-rules.md)
- [Fair admission and funds](admission-fairness.md)
- [Admission and answers](admission.md)
- [Allocator settings](allocator.md)
- [Bounding what one API request can cost](api-limits.md)
- [Block size bounds come from the application](application-size-bounds.md)
- [Other applications](applications.md)
- [Reading the archive back](archive-checks.md)
- [The archive](archive.md)
- [A streaming audit that splits by shard](audit.md)
- [Baseline](baseline.md)
- [Batch payouts that pay nobody twice](batch-payouts.md)
- [Building a block](block-build.md)
- [What a version 2 header commits to](block-commitments.md)
- [Building a block in pieces](building-in-pieces.md)
- [Isolating catch-up from live blocks](catch-up-isolation.md)
- [The chain clock](chain-clock.md)
- [One table for every peer message](channel-table.md)
- [What a client believes from a collator](client-trust.md)
- [Rehearsal on ten machines](cluster-rehearsal.md)
- [Compact encodings](compact-encodings.md)
- [No conflicting vote after a lost disk](consensus-lost-disk.md)
- [Where consensus votes become durable](consensus-vote-durability.md)
- [Vote routing and leader timeouts](consensus-vote-routing.md)
- [A backlog of 3 million messages](deep-backlog.md)
- [How a process changes its epoch](epoch-changes.md)
- [Sharing a process's cores among its shards](execution-capacity.md)
- [An explorer that marks what it does not know](explorer.md)
- [Showing that a new tip descends from the known one](fork-detection.md)
- [Fuzzing the decoders](fuzzing.md)
- [How the gateway forwards payments and reads](gateway-forwarding.md)
- [A hot account that forwards](hot-forwarder.md)
- [Building a block as its inputs arrive](incremental-builds.md)
- [The independent check](independent-check.md)
- [The indexer as a cache of the archive](indexer-cache.md)
- [The indexer's storage](indexer.md)
- [Keeping a hot shard's cost away from other payments](isolation.md)
- [Issuance and fees](issuance.md)
- [Cached square roots, and three searches removed](key-cache.md)
- [Key changes have their own counter](key-sequence.md)
- [The code against its libraries](library-review.md)
- [Changing parameters without stopping](live-reconfiguration.md)
- [The load generator's cost](load-generator.md)
- [Ports, children and genesis size](local-clusters.md)
- [How the log writes](log-writes.md)
- [More hot accounts than `max_open_ranges`](many-ranges.md)
- [A signed maximum fee, and a reserve for forwarding accounts](max-fee.md)
- [Agreeing on where epoch 1 starts](migration-agreement.md)
- [Multicast: relay tree or erasure code](multicast.md)
- [Peer transport](network.md)
- [One machine, versions 0.1.0 to 0.3.0](one-machine-earlier-releases.md)
- [One window and one mempool](one-window.md)
- [Keeping a sender's order across failover](ordered-resends.md)
- [Overload control](overload.md)
- [Ownership with faulty standbys and leaders, and slow verifiers](ownership-under-faults.md)
- [Planner: ranges, the per-account cap, group shape and back-pressure](planner.md)
- [Limits of the API ports](port-limits.md)
- [A second reading of proofs, payouts, codecs and retention](proof-review.md)
- [Activating protocol version 3](protocol-upgrade.md)
- [Proved results](proved-results.md)
- [The rated load with 150 validators](rated-load.md)
- [Exports for reconciliation](reconciliation-exports.md)
- [What a recovery accepts as evidence](recovery-evidence.md)
- [Recovery replaces every store](recovery.md)
- [How a shard's replicas exchange and keep data](replica-design.md)
- [Restored validators, and the last double vote](restored-quorum.md)
- [Scaling out to 2 million payments per second](scale-out.md)
- [The SDK in the simulation](sdk-in-simulation.md)
- [Concurrent payments of one account](sequence-allocator.md)
- [Shard certificates: Ed25519 lists or BLS aggregates](shard-certificates.md)
- [When a shard changes owner](shard-ownership.md)
- [Size and timing of signature checks](signature-batches.md)
- [One signature kernel for AVX2 and AVX-512](signature-kernel.md)
- [Signatures without AVX-512](signatures-avx2.md)
- [The cluster simulation](simulation.md)
- [Old states, first use, and complete statements](stale-reads.md)
- [The state tree](state-tree.md)
- [Cursors across recoveries](statement-cursors.md)
- [The cost of submissions and reads](submission-path.md)
- [Thread priorities and wake-ups](thread-priorities.md)
- [From a stored block to finality](tick-votes.md)
- [450,000 payments/s on 150 validators](triple-load.md)
- [Copying unarchived blocks to a new disk](unarchived-block-repair.md)
- [Recognizing a stale quorum from chain evidence](witnesses.md)
