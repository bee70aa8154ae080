# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code as it was
then. The [manual](../docs/README.md) describes it as it is.

An entry's title is its subject as a short noun phrase. Its file name is that title in lower case, with hyphens.
A bug's entry starts with its id instead, such as `api-1`, and is not listed below.

## Building blocks

| Entry | Subject |
|---|---|
| [Planner](planner.md) | Open ranges, the per-account cap, group shape and back-pressure |
| [Many ranges](many-ranges.md) | More hot accounts than `max_open_ranges` |
| [Deep backlog](deep-backlog.md) | Time and memory with 3 million queued messages |
| [Hot forwarder](hot-forwarder.md) | A hot account that forwards its credits |
| [Block build](block-build.md) | The cost of one build, against its roofline |
| [Building in pieces](building-in-pieces.md) | An order of messages that lets a block be built in pieces |
| [Incremental builds](incremental-builds.md) | Executing a block as its inputs arrive |
| [Saved states](saved-states.md) | Change files, the address file, and chunks in the archive |
| [State tree](state-tree.md) | The accounts' Merkle tree up to 0.6.0 |
| [State layout](state-layout.md) | Columns and a committed index, in 30 bytes per account |
| [A flatter engine](flat-engine.md) | What each change to the hot path gains |
| [Block commitments](block-commitments.md) | What a header commits to |
| [Compact encodings](compact-encodings.md) | Shorter batches and slices |
| [One fetcher](one-fetcher.md) | One hedging rule and one download window; the pace of the archive's check |
| [State sync](state-sync.md) | Verified chunks from several peers, and catching up by commit records |
| [Replica design](replica-design.md) | How a shard's replicas exchange and keep data |
| [Applications](applications.md) | Running an executor other than payments |
| [Application size bounds](application-size-bounds.md) | Deriving block size bounds from the application |

## Admission, overload and isolation

| Entry | Subject |
|---|---|
| [Admission](admission.md) | One answer per submission, and the same one for a resend |
| [Admission fairness](admission-fairness.md) | Turns for clients, connections and senders; reserving funds |
| [Ordered resends](ordered-resends.md) | Keeping a sender's order across a failover |
| [Uplink limit](uplink-limit.md) | Sending at the rate of an owner's own link |
| [One window](one-window.md) | One limit on a block's work, and one mempool |
| [Overload](overload.md) | The first controllers; replaced by [One window](one-window.md) |
| [Execution capacity](execution-capacity.md) | Sharing a process's cores among its shards; replaced by [One window](one-window.md) |
| [Isolation](isolation.md) | Keeping a hot shard's cost away from other payments |
| [Stalled dependencies](stalled-dependencies.md) | Each call that can wait on a disk, a name server or an output, and its bound |
| [Catch-up isolation](catch-up-isolation.md) | Keeping a returning validator's cost away from live blocks |
| [Channel table](channel-table.md) | Limits for every peer message |
| [Port limits](port-limits.md) | Memory and connections of the API ports |
| [Proxies](proxies.md) | Body limits, shared addresses and library defaults behind a load balancer |
| [SDKs](sdks.md) | Storing each payment before it is streamed, in Python and TypeScript |
| [API limits](api-limits.md) | What one request can cost |

## Consensus and ownership

| Entry | Subject |
|---|---|
| [Master state machine](master-state-machine.md) | The vote and follower paths without I/O |
| [Tick votes](tick-votes.md) | The path from a stored block to finality |
| [Shard certificates](shard-certificates.md) | Ed25519 lists or BLS aggregates |
| [Consensus vote routing](consensus-vote-routing.md) | Votes to the leader, and leader timeouts |
| [Early master_ref](early-master-ref.md) | Naming a master height before it is final |
| [Cumulative votes](cumulative-votes.md) | Tick votes in place of standalone certificates and the inclusion duty |
| [Review of cumulative votes](review-of-cumulative-votes.md) | The second reading of their safety argument |
| [Review of the leader rotation](review-of-leader-rotation.md) | The safety argument, checked against the code |
| [Site collectors](site-collectors.md) | Assembling certificates in every site |
| [Anchored timeouts](anchored-timeouts.md) | When a proposal is due, and the length of a term |
| [Leader schedule](leader-schedule.md) | One view per leader, and which validators do not lead |
| [Optimistic proposal](optimistic-proposal.md) | How a leader proposes before the tick votes, although owners may withhold blocks |
| [Consensus vote durability](consensus-vote-durability.md) | Which votes are synced, and where |
| [Lost votes](lost-votes.md) | No conflicting vote after a lost disk |
| [Shard ownership](shard-ownership.md) | When a shard changes its owner |
| [Version boundary](version-boundary.md) | Converting any earlier chain to version 5, so that no live process reads an old block |
| [Legacy readers](legacy-readers.md) | Why the old formats are frozen copies, and which live types still hold them |
| [Ownership under faults](ownership-under-faults.md) | Faulty standbys and leaders, and slow verifiers |
| [Clock synchronization](clock-synchronization.md) | Not starting chain time from a clock that the host knows to be unsynchronized |
| [Chain clock](chain-clock.md) | Chain time that ignores steps of the wall clock |

## Forks, recovery and upgrades

| Entry | Subject |
|---|---|
| [Restored quorum](restored-quorum.md) | Validators that return from backups |
| [Witnesses](witnesses.md) | Recognizing a stale quorum from chain evidence |
| [Fork detection](fork-detection.md) | Showing that a new tip descends from the known one |
| [Recovery](recovery.md) | Why a recovery replaces every store |
| [Recovery drills](recovery-drills.md) | Why a drill's epoch start cannot undo the live chain |
| [Recovery evidence](recovery-evidence.md) | What a recovery accepts as proof that nothing was lost |
| [Epoch changes](epoch-changes.md) | Epoch ids, and entering an epoch of a stopped chain |
| [Changing members](changing-members.md) | Identity and addresses of joining processes, and replacing every member under load |
| [Readers across epochs](readers-across-epochs.md) | The archive, checkpoints and retired keys |
| [Live epochs](live-epochs.md) | How consensus ends an epoch without a stop |
| [Migration agreement](migration-agreement.md) | Agreeing on where epoch 1 starts |
| [Protocol upgrade](protocol-upgrade.md) | Activating version 3, and refusing a downgrade |
| [Live reconfiguration](live-reconfiguration.md) | Changing parameters without a stop |

## Storage and history

| Entry | Subject |
|---|---|
| [Log writes](log-writes.md) | How the log writes and syncs |
| [Archive](archive.md) | Where pruned history is kept |
| [Two archive copies](two-archive-copies.md) | Why one lost disk loses no history |
| [Archive checks](archive-checks.md) | Reading the archive back |
| [Unarchived block repair](unarchived-block-repair.md) | Copying unarchived blocks to a new disk |
| [Pruning space](pruning-space.md) | The disk space that pruning's copies need |
| [The feed](feed.md) | Entries derived from verified exports, cursors that survive recoveries, and the relay |
| [Read tokens](read-tokens.md) | Private statements, and the leaks through forged payments |
| [Indexer cache](indexer-cache.md) | The indexer as a cache of the archive |
| [Indexer storage](indexer-storage.md) | The first indexer's database; replaced by the indexer cache |
| [Statement cursors](statement-cursors.md) | Cursors across recoveries |
| [Reconciliation exports](reconciliation-exports.md) | Exports for analysis, from the archive |

## Payments and clients

| Entry | Subject |
|---|---|
| [Actions and postings](actions.md) | One module per action, and one derivation of amounts |
| [Review of changed assertions](review-of-changed-assertions.md) | Which tests of the groundwork became weaker |
| [Review of saved states](review-of-state-and-sync.md) | Two leaks of private reads, and two storage faults |
| [Review before 0.7.0](review-before-0.7.0.md) | Each new mechanism and change, read against its promise |
| [Index partitions](index-partitions.md) | Damage costs one day of the index; 193 bytes per payment; parallel builds |
| [Full-size runs](full-size-runs.md) | 150 validators in one site and in five, and one-core machines |
| [Twenty validators at saturation](twenty-validators-at-saturation.md) | Profiles and rates on real links |
| [A disk-backed store](disk-backed-store.md) | QMDB costs three to four times the budget |
| [Account extensions](account-extensions.md) | A plain part, tagged extensions and named counters |
| [Holds, grants and controls](delegated-actions.md) | Ids without tombstones, who pays for what, and funds across counters |
| [Opening accounts](opening-accounts.md) | A Jacobi symbol for new addresses, and their work |
| [Sender limit](sender-limit.md) | Why one sender can make 277,000 transfers/s |
| [Account rules](account-rules.md) | Rules against stranded money and free state |
| [Issuance](issuance.md) | Minting, burning and collecting fees |
| [Max fee](max-fee.md) | A signed maximum fee, and a reserve for forwarding accounts |
| [Account keys](account-keys.md) | Replacing an account's keys; m of n |
| [Key sequence](key-sequence.md) | A separate counter for key changes |
| [Proved results](proved-results.md) | Evidence for every final answer |
| [Client trust](client-trust.md) | What a client believed from a collator; replaced by proved results |
| [Stale reads](stale-reads.md) | Old states, first use, and complete statements |
| [Sequence allocator](sequence-allocator.md) | Concurrent payments of one account |
| [Batch payouts](batch-payouts.md) | Paying a file without paying anyone twice |
| [Explorer](explorer.md) | Pages that mark what they do not know |

## CPU and network cost

| Entry | Subject |
|---|---|
| [Signature kernel](signature-kernel.md) | One kernel for AVX2 and AVX-512 |
| [AVX2 signatures](avx2-signatures.md) | The first kernel; replaced by the signature kernel |
| [Signature batches](signature-batches.md) | The size and timing of signature checks |
| [Key cache](key-cache.md) | Cached square roots, and three searches removed |
| [Signature windows](signature-windows.md) | Wide windows, 64-bit weights, hints, and cold keys |
| [Field products by FMA](float-multiplication.md) | The AVX2 kernel's multiplication |
| [The order of a verifier's jobs](job-order.md) | Why validators saturated while idle |
| [Hard traffic on real processes](hard-traffic.md) | Goodput under floods, new accounts, forgeries and cards |
| [Express checks for bystanders](express-checks.md) | How a short queue passes a backlog |
| [Recipients by index](recipient-indexes.md) | Fewer bytes to a verifier of all shards |
| [The owner's check with AVX2](owner-check.md) | Cached keys in the library's batch equation |
| [Sorted buckets](sorted-buckets.md) | One bucket per lane, and what bounds the kernel |
| [From the socket to the log](socket-to-log.md) | A verifier's costs outside the engine, and why its cores seem idle |
| [Signature jobs](signature-jobs.md) | Job sizes, forging owners, and forgeries from clients |
| [CPU per payment](cpu-per-payment.md) | Profiles of validators and collators, and what each change gained |
| [Submission path](submission-path.md) | The cost of submissions and reads |
| [Single payments](single-payments.md) | What independent wallets cost a gateway |
| [Gateway forwarding](gateway-forwarding.md) | How the gateway forwards payments and reads |
| [Thread priorities](thread-priorities.md) | Pools, priorities and wake-ups |
| [Allocator](allocator.md) | The cost of fresh pages |
| [Network](network.md) | The peer transport |
| [Multicast](multicast.md) | A relay tree or an erasure code |
| [Relays and sites](relays-and-sites.md) | Groups within sites, even relay load, and fetching from nearby peers |
| [Sites in a deployment](sites-in-a-deployment.md) | Where labels are stored, and how placement and redraws use them |

## Testing and reviews

| Entry | Subject |
|---|---|
| [Simulation](simulation.md) | A seeded run of a whole cluster |
| [SDK in simulation](sdk-in-simulation.md) | Running the real client code under simulated faults |
| [Seeds with sites](seeds-with-sites.md) | 1,323 new seeds after the changes for version 5, and one wrong check |
| [Audit](audit.md) | A streaming check of a run that splits by shard |
| [Independent check](independent-check.md) | A checker written from the documents alone |
| [Residual risks review](residual-risks-review.md) | Why each residual risk stays |
| [Release check](release-check.md) | The independent check of protocol version 3 and of changes of members |
| [Independent check of 0.7.0](independent-check-of-0.7.0.md) | Sites, delegated actions, saved states, the upgrade and the feed, checked from outside |
| [Fuzzing](fuzzing.md) | Fuzzing the decoders |
| [Library review](library-review.md) | The code against its libraries' documentation |
| [Proof review](proof-review.md) | A second reading of proofs, payouts, codecs and retention |
| [Review of version 5 groundwork](review-of-version-5-groundwork.md) | A second reading of the signature kernel, the upgrade, archive copies and drills |
| [Twin mechanisms](twin-mechanisms.md) | Time types, the configuration in force, and which duplicates were merged |
| [CI time](ci-time.md) | What made a run from a fresh clone slow |
| [Load generator](load-generator.md) | The generator's own cost |
| [Time table](time-table.md) | How servers and the bench find the slow step of a tick |
| [A billion accounts](a-billion-accounts.md) | The run on separate machines, the pacing of snapshots, cold addresses and the upgrade's memory |
| [Test accounts on demand](test-accounts-on-demand.md) | Genesis and generators for a billion accounts |
| [Local clusters](local-clusters.md) | Ports, child processes and genesis size |

## Measured runs

| Entry | Subject |
|---|---|
| [Baseline](baseline.md) | The first working commit, against a later one |
| [One machine, earlier releases](one-machine-earlier-releases.md) | The figures of releases 0.1.0 to 0.4.0 |
| [One-machine targets](one-machine-targets.md) | The isolation and CPU targets, met and missed |
| [Release measurements](release-measurements.md) | Every single-machine workload on 0.5.0, and its comparison with three earlier releases |
| [Cluster rehearsal](cluster-rehearsal.md) | The first run on ten machines |
| [Rated load](rated-load.md) | 150,000 payments/s on 150 validators |
| [Triple load](triple-load.md) | 450,000 payments/s on 150 validators |
| [Five times the rated load](five-times-the-rated-load.md) | The missed target of 750,000 payments/s, and a master chain that stayed late |
| [The clients' backlog after a restart](backlog-after-a-restart.md) | Why it was refused as congested, and how windows start after an outage |
| [Scale-out](scale-out.md) | 2 million payments/s with committees |
| [Five million](five-million.md) | Up to half of `scale_5m.toml`, and why one-core leaders fall behind on 1,000 machines |
| [The hottest shard, and a slow collator](hot-shard.md) | Why credits fell behind at 5 million payments/s, and what limits a three-core collator |
| [Twenty validators on five sites](twenty-validators-on-five-sites.md) | Links against cores, and the loss of a region with site collectors |
| [Where the time goes in 0.6.0](where-the-time-goes-in-0.6.0.md) | 150 validators in one site and in five regions, against the hardware's limits |
