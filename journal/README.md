# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code as it was
then. The [manual](../docs/README.md) describes it as it is.

An entry's title is its subject as a short noun phrase. Its file name is that title in lower case, with hyphens.
A bug's entry starts with its id instead, such as `api-1`, and is not listed below.

## Building blocks

| Entry | Subject |
|---|---|
| [Planner](decisions/engine/planner.md) | Open ranges, the per-account cap, group shape and back-pressure |
| [Many ranges](decisions/engine/many-ranges.md) | More hot accounts than `max_open_ranges` |
| [Deep backlog](decisions/engine/deep-backlog.md) | Time and memory with 3 million queued messages |
| [Hot forwarder](decisions/engine/hot-forwarder.md) | A hot account that forwards its credits |
| [Block build](decisions/engine/block-build.md) | The cost of one build, against its roofline |
| [Building in pieces](decisions/engine/building-in-pieces.md) | An order of messages that lets a block be built in pieces |
| [Incremental builds](decisions/engine/incremental-builds.md) | Executing a block as its inputs arrive |
| [Saved states](decisions/state/saved-states.md) | Change files, the address file, and chunks in the archive |
| [State tree](decisions/state/state-tree.md) | The accounts' Merkle tree up to 0.6.0 |
| [State layout](decisions/state/state-layout.md) | Columns and a committed index, in 30 bytes per account |
| [A flatter engine](decisions/engine/flat-engine.md) | What each change to the hot path gains |
| [Block commitments](decisions/protocol/block-commitments.md) | What a header commits to |
| [Compact encodings](decisions/protocol/compact-encodings.md) | Shorter batches and slices |
| [One fetcher](decisions/replication/one-fetcher.md) | One hedging rule and one download window; the pace of the archive's check |
| [State sync](decisions/state/state-sync.md) | Verified chunks from several peers, and catching up by commit records |
| [Replica design](decisions/replication/replica-design.md) | How a shard's replicas exchange and keep data |
| [Applications](decisions/engine/applications.md) | Running an executor other than payments |
| [Application size bounds](decisions/engine/application-size-bounds.md) | Deriving block size bounds from the application |

## Admission, overload and isolation

| Entry | Subject |
|---|---|
| [Admission](decisions/admission/admission.md) | One answer per submission, and the same one for a resend |
| [Admission fairness](decisions/admission/admission-fairness.md) | Turns for clients, connections and senders; reserving funds |
| [Ordered resends](decisions/clients/ordered-resends.md) | Keeping a sender's order across a failover |
| [Uplink limit](decisions/network/uplink-limit.md) | Sending at the rate of an owner's own link |
| [One window](decisions/admission/one-window.md) | One limit on a block's work, and one mempool |
| [Overload](decisions/admission/overload.md) | The first controllers; replaced by [One window](decisions/admission/one-window.md) |
| [Execution capacity](decisions/admission/execution-capacity.md) | Sharing a process's cores among its shards; replaced by [One window](decisions/admission/one-window.md) |
| [Isolation](decisions/admission/isolation.md) | Keeping a hot shard's cost away from other payments |
| [Stalled dependencies](decisions/runtime/stalled-dependencies.md) | Each call that can wait on a disk, a name server or an output, and its bound |
| [Catch-up isolation](decisions/replication/catch-up-isolation.md) | Keeping a returning validator's cost away from live blocks |
| [Channel table](decisions/network/channel-table.md) | Limits for every peer message |
| [Port limits](decisions/api/port-limits.md) | Memory and connections of the API ports |
| [Proxies](decisions/api/proxies.md) | Body limits, shared addresses and library defaults behind a load balancer |
| [SDKs](decisions/clients/sdks.md) | Storing each payment before it is streamed, in Python and TypeScript |
| [API limits](decisions/api/api-limits.md) | What one request can cost |

## Consensus and ownership

| Entry | Subject |
|---|---|
| [Master state machine](decisions/consensus/master-state-machine.md) | The vote and follower paths without I/O |
| [Tick votes](decisions/consensus/tick-votes.md) | The path from a stored block to finality |
| [Shard certificates](decisions/consensus/shard-certificates.md) | Ed25519 lists or BLS aggregates |
| [Consensus vote routing](decisions/consensus/consensus-vote-routing.md) | Votes to the leader, and leader timeouts |
| [Early master_ref](decisions/consensus/early-master-ref.md) | Naming a master height before it is final |
| [Cumulative votes](decisions/consensus/cumulative-votes.md) | Tick votes in place of standalone certificates and the inclusion duty |
| [Review of cumulative votes](reviews/review-of-cumulative-votes.md) | The second reading of their safety argument |
| [Review of the leader rotation](reviews/review-of-leader-rotation.md) | The safety argument, checked against the code |
| [Site collectors](decisions/consensus/site-collectors.md) | Assembling certificates in every site |
| [Anchored timeouts](decisions/consensus/anchored-timeouts.md) | When a proposal is due, and the length of a term |
| [Leader schedule](decisions/consensus/leader-schedule.md) | One view per leader, and which validators do not lead |
| [Optimistic proposal](decisions/consensus/optimistic-proposal.md) | How a leader proposes before the tick votes, although owners may withhold blocks |
| [Consensus vote durability](decisions/consensus/consensus-vote-durability.md) | Which votes are synced, and where |
| [Lost votes](decisions/consensus/lost-votes.md) | No conflicting vote after a lost disk |
| [Shard ownership](decisions/replication/shard-ownership.md) | When a shard changes its owner |
| [Version boundary](decisions/epochs/version-boundary.md) | Converting any earlier chain to version 5, so that no live process reads an old block |
| [Legacy readers](decisions/epochs/legacy-readers.md) | Why the old formats are frozen copies, and which live types still hold them |
| [Ownership under faults](decisions/replication/ownership-under-faults.md) | Faulty standbys and leaders, and slow verifiers |
| [Clock synchronization](decisions/consensus/clock-synchronization.md) | Not starting chain time from a clock that the host knows to be unsynchronized |
| [Chain clock](decisions/consensus/chain-clock.md) | Chain time that ignores steps of the wall clock |

## Forks, recovery and upgrades

| Entry | Subject |
|---|---|
| [Restored quorum](decisions/recovery/restored-quorum.md) | Validators that return from backups |
| [Witnesses](decisions/recovery/witnesses.md) | Recognizing a stale quorum from chain evidence |
| [Fork detection](decisions/recovery/fork-detection.md) | Showing that a new tip descends from the known one |
| [Recovery](decisions/recovery/recovery.md) | Why a recovery replaces every store |
| [Recovery drills](decisions/recovery/recovery-drills.md) | Why a drill's epoch start cannot undo the live chain |
| [Recovery evidence](decisions/recovery/recovery-evidence.md) | What a recovery accepts as proof that nothing was lost |
| [Epoch changes](decisions/epochs/epoch-changes.md) | Epoch ids, and entering an epoch of a stopped chain |
| [Changing members](decisions/epochs/changing-members.md) | Identity and addresses of joining processes, and replacing every member under load |
| [Readers across epochs](decisions/epochs/readers-across-epochs.md) | The archive, checkpoints and retired keys |
| [Live epochs](decisions/epochs/live-epochs.md) | How consensus ends an epoch without a stop |
| [Migration agreement](decisions/epochs/migration-agreement.md) | Agreeing on where epoch 1 starts |
| [Protocol upgrade](decisions/epochs/protocol-upgrade.md) | Activating version 3, and refusing a downgrade |
| [Live reconfiguration](decisions/epochs/live-reconfiguration.md) | Changing parameters without a stop |

## Storage and history

| Entry | Subject |
|---|---|
| [Log writes](decisions/storage/log-writes.md) | How the log writes and syncs |
| [Archive](decisions/storage/archive.md) | Where pruned history is kept |
| [Two archive copies](decisions/storage/two-archive-copies.md) | Why one lost disk loses no history |
| [Archive checks](decisions/storage/archive-checks.md) | Reading the archive back |
| [Unarchived block repair](decisions/storage/unarchived-block-repair.md) | Copying unarchived blocks to a new disk |
| [Pruning space](decisions/storage/pruning-space.md) | The disk space that pruning's copies need |
| [The feed](decisions/history/feed.md) | Entries derived from verified exports, cursors that survive recoveries, and the relay |
| [Read tokens](decisions/api/read-tokens.md) | Private statements, and the leaks through forged payments |
| [Indexer cache](decisions/history/indexer-cache.md) | The indexer as a cache of the archive |
| [Indexer storage](decisions/history/indexer-storage.md) | The first indexer's database; replaced by the indexer cache |
| [Statement cursors](decisions/history/statement-cursors.md) | Cursors across recoveries |
| [Reconciliation exports](decisions/history/reconciliation-exports.md) | Exports for analysis, from the archive |

## Payments and clients

| Entry | Subject |
|---|---|
| [Actions and postings](decisions/payments/actions.md) | One module per action, and one derivation of amounts |
| [Review of changed assertions](reviews/review-of-changed-assertions.md) | Which tests of the groundwork became weaker |
| [Review of saved states](reviews/review-of-state-and-sync.md) | Two leaks of private reads, and two storage faults |
| [Review before 0.7.0](reviews/review-before-0.7.0.md) | Each new mechanism and change, read against its promise |
| [Index partitions](decisions/history/index-partitions.md) | Damage costs one day of the index; 193 bytes per payment; parallel builds |
| [Full-size runs](measurements/full-size-runs.md) | 150 validators in one site and in five, and one-core machines |
| [Twenty validators at saturation](measurements/twenty-validators-at-saturation.md) | Profiles and rates on real links |
| [A disk-backed store](decisions/state/disk-backed-store.md) | QMDB costs three to four times the budget |
| [Account extensions](decisions/payments/account-extensions.md) | A plain part, tagged extensions and named counters |
| [Holds, grants and controls](decisions/payments/delegated-actions.md) | Ids without tombstones, who pays for what, and funds across counters |
| [Opening accounts](decisions/payments/opening-accounts.md) | A Jacobi symbol for new addresses, and their work |
| [Sender limit](decisions/admission/sender-limit.md) | Why one sender can make 277,000 transfers/s |
| [Account rules](decisions/payments/account-rules.md) | Rules against stranded money and free state |
| [Issuance](decisions/payments/issuance.md) | Minting, burning and collecting fees |
| [Max fee](decisions/payments/max-fee.md) | A signed maximum fee, and a reserve for forwarding accounts |
| [Account keys](decisions/payments/account-keys.md) | Replacing an account's keys; m of n |
| [Key sequence](decisions/payments/key-sequence.md) | A separate counter for key changes |
| [Proved results](decisions/clients/proved-results.md) | Evidence for every final answer |
| [Client trust](decisions/clients/client-trust.md) | What a client believed from a collator; replaced by proved results |
| [Stale reads](decisions/clients/stale-reads.md) | Old states, first use, and complete statements |
| [Sequence allocator](decisions/clients/sequence-allocator.md) | Concurrent payments of one account |
| [Batch payouts](decisions/clients/batch-payouts.md) | Paying a file without paying anyone twice |
| [Explorer](decisions/api/explorer.md) | Pages that mark what they do not know |

## CPU and network cost

| Entry | Subject |
|---|---|
| [Signature kernel](decisions/signatures/signature-kernel.md) | One kernel for AVX2 and AVX-512 |
| [AVX2 signatures](decisions/signatures/avx2-signatures.md) | The first kernel; replaced by the signature kernel |
| [Signature batches](decisions/signatures/signature-batches.md) | The size and timing of signature checks |
| [Key cache](decisions/signatures/key-cache.md) | Cached square roots, and three searches removed |
| [Signature windows](decisions/signatures/signature-windows.md) | Wide windows, 64-bit weights, hints, and cold keys |
| [Field products by FMA](decisions/signatures/float-multiplication.md) | The AVX2 kernel's multiplication |
| [The order of a verifier's jobs](decisions/signatures/job-order.md) | Why validators saturated while idle |
| [Hard traffic on real processes](measurements/hard-traffic.md) | Goodput under floods, new accounts, forgeries and cards |
| [Express checks for bystanders](decisions/admission/express-checks.md) | How a short queue passes a backlog |
| [Recipients by index](decisions/protocol/recipient-indexes.md) | Fewer bytes to a verifier of all shards |
| [The owner's check with AVX2](decisions/signatures/owner-check.md) | Cached keys in the library's batch equation |
| [Sorted buckets](decisions/signatures/sorted-buckets.md) | One bucket per lane, and what bounds the kernel |
| [From the socket to the log](decisions/runtime/socket-to-log.md) | A verifier's costs outside the engine, and why its cores seem idle |
| [Signature jobs](decisions/signatures/signature-jobs.md) | Job sizes, forging owners, and forgeries from clients |
| [CPU per payment](measurements/cpu-per-payment.md) | Profiles of validators and collators, and what each change gained |
| [Submission path](decisions/api/submission-path.md) | The cost of submissions and reads |
| [Single payments](decisions/api/single-payments.md) | What independent wallets cost a gateway |
| [Gateway forwarding](decisions/api/gateway-forwarding.md) | How the gateway forwards payments and reads |
| [Thread priorities](decisions/runtime/thread-priorities.md) | Pools, priorities and wake-ups |
| [Allocator](decisions/runtime/allocator.md) | The cost of fresh pages |
| [Network](decisions/network/network.md) | The peer transport |
| [Multicast](decisions/network/multicast.md) | A relay tree or an erasure code |
| [Relays and sites](decisions/network/relays-and-sites.md) | Groups within sites, even relay load, and fetching from nearby peers |
| [Sites in a deployment](decisions/network/sites-in-a-deployment.md) | Where labels are stored, and how placement and redraws use them |

## Testing and reviews

| Entry | Subject |
|---|---|
| [Simulation](decisions/testing/simulation.md) | A seeded run of a whole cluster |
| [SDK in simulation](decisions/testing/sdk-in-simulation.md) | Running the real client code under simulated faults |
| [Seeds with sites](reviews/seeds-with-sites.md) | 1,323 new seeds after the changes for version 5, and one wrong check |
| [Audit](decisions/testing/audit.md) | A streaming check of a run that splits by shard |
| [Independent check](reviews/independent-check.md) | A checker written from the documents alone |
| [Residual risks review](reviews/residual-risks-review.md) | Why each residual risk stays |
| [Release check](reviews/release-check.md) | The independent check of protocol version 3 and of changes of members |
| [Independent check of 0.7.0](reviews/independent-check-of-0.7.0.md) | Sites, delegated actions, saved states, the upgrade and the feed, checked from outside |
| [Fuzzing](decisions/testing/fuzzing.md) | Fuzzing the decoders |
| [Library review](reviews/library-review.md) | The code against its libraries' documentation |
| [Proof review](reviews/proof-review.md) | A second reading of proofs, payouts, codecs and retention |
| [Review of version 5 groundwork](reviews/review-of-version-5-groundwork.md) | A second reading of the signature kernel, the upgrade, archive copies and drills |
| [Twin mechanisms](decisions/runtime/twin-mechanisms.md) | Time types, the configuration in force, and which duplicates were merged |
| [CI time](decisions/testing/ci-time.md) | What made a run from a fresh clone slow |
| [Load generator](decisions/testing/load-generator.md) | The generator's own cost |
| [Time table](decisions/testing/time-table.md) | How servers and the bench find the slow step of a tick |
| [A billion accounts](measurements/a-billion-accounts.md) | The run on separate machines, the pacing of snapshots, cold addresses and the upgrade's memory |
| [Test accounts on demand](decisions/testing/test-accounts-on-demand.md) | Genesis and generators for a billion accounts |
| [Local clusters](decisions/testing/local-clusters.md) | Ports, child processes and genesis size |

## Measured runs

| Entry | Subject |
|---|---|
| [Baseline](measurements/baseline.md) | The first working commit, against a later one |
| [One machine, earlier releases](measurements/one-machine-earlier-releases.md) | The figures of releases 0.1.0 to 0.4.0 |
| [One-machine targets](measurements/one-machine-targets.md) | The isolation and CPU targets, met and missed |
| [Release measurements](measurements/release-measurements.md) | Every single-machine workload on 0.5.0, and its comparison with three earlier releases |
| [Cluster rehearsal](measurements/cluster-rehearsal.md) | The first run on ten machines |
| [Rated load](measurements/rated-load.md) | 150,000 payments/s on 150 validators |
| [Triple load](measurements/triple-load.md) | 450,000 payments/s on 150 validators |
| [Five times the rated load](measurements/five-times-the-rated-load.md) | The missed target of 750,000 payments/s, and a master chain that stayed late |
| [The clients' backlog after a restart](measurements/backlog-after-a-restart.md) | Why it was refused as congested, and how windows start after an outage |
| [Scale-out](measurements/scale-out.md) | 2 million payments/s with committees |
| [Five million](measurements/five-million.md) | Up to half of `scale_5m.toml`, and why one-core leaders fall behind on 1,000 machines |
| [The hottest shard, and a slow collator](measurements/hot-shard.md) | Why credits fell behind at 5 million payments/s, and what limits a three-core collator |
| [Twenty validators on five sites](measurements/twenty-validators-on-five-sites.md) | Links against cores, and the loss of a region with site collectors |
| [Where the time goes in 0.6.0](measurements/where-the-time-goes-in-0.6.0.md) | 150 validators in one site and in five regions, against the hardware's limits |
