# Journal

An entry describes the code as it was then. The [manual](../docs/README.md) describes it as it is.

| Directory | Each entry records |
|---|---|
| [`decisions/<area>/`](#decisions) | One design decision: the problem, the options with their numbers, and what failed |
| [`measurements/`](#measurements) | A run or a series of runs, with its method |
| [`reviews/`](#reviews) | A second reading or an independent check, and its findings |
| [`bugs/<release>/<area>-<symptom>.md`](#bugs) | One bug: its symptom, cause, fix and test. `<release>` is the first release that contained the entry, and the title starts with the bug's id |

To add an entry, write a file with a title and run `.ci/docs/check.sh --write-index`. That command also resolves a merge conflict in the
tables below. Two optional paragraphs under the title fill their columns:

- `**Subject:** ...` summarizes the entry in one line.
- `**Status:** ...` says whether a decision is current (the default), superseded, and by which entry, or rejected.

A change that replaces a decision's mechanism updates its status.

<!-- .ci/docs/check.sh --write-index generates the rest of this file. -->

## Decisions

### admission

| Entry | Subject | Status |
|---|---|---|
| [Admission fairness](decisions/admission/admission-fairness.md) | Turns for clients, connections and senders; reserving funds | Current |
| [Admission](decisions/admission/admission.md) | One answer per submission, and the same one for a resend | Partly superseded: the queues by [One window](decisions/admission/one-window.md), and the tracking of settlement by [Proved results](decisions/clients/proved-results.md) |
| [Execution capacity](decisions/admission/execution-capacity.md) | Sharing a process's cores among its shards | Superseded by [One window](decisions/admission/one-window.md) |
| [Express checks for bystanders](decisions/admission/express-checks.md) | How a short queue passes a backlog | Current |
| [Isolation](decisions/admission/isolation.md) | Keeping a hot shard's cost away from other payments | Partly superseded: speculation by [Building in pieces](decisions/engine/building-in-pieces.md) |
| [One window](decisions/admission/one-window.md) | One limit on a block's work, and one mempool | Partly superseded: the budget of a flooded shard by [The order of a verifier's jobs](decisions/signatures/job-order.md) |
| [Overload](decisions/admission/overload.md) | The first controllers | Superseded by [One window](decisions/admission/one-window.md) |
| [The limit on one sender](decisions/admission/sender-limit.md) | Why one sender can make 277,000 transfers/s | Current |

### api

| Entry | Subject | Status |
|---|---|---|
| [API limits](decisions/api/api-limits.md) | What one request can cost | Partly superseded: the layout of absence proofs by [State layout](decisions/state/state-layout.md) |
| [Explorer](decisions/api/explorer.md) | Pages that mark what they do not know | Current |
| [Gateway forwarding](decisions/api/gateway-forwarding.md) | How the gateway forwards payments and reads | Partly superseded: unverified routing by [Client trust](decisions/clients/client-trust.md) |
| [Port limits](decisions/api/port-limits.md) | Memory and connections of the API ports | Current |
| [Proxies](decisions/api/proxies.md) | Body limits, shared addresses and library defaults behind a load balancer | Current |
| [Read tokens](decisions/api/read-tokens.md) | Private statements, and the leaks through forged payments | Current |
| [Single payments](decisions/api/single-payments.md) | What independent wallets cost a gateway | Current |
| [Submission path](decisions/api/submission-path.md) | The cost of submissions and reads | Current |

### clients

| Entry | Subject | Status |
|---|---|---|
| [Batch payouts](decisions/clients/batch-payouts.md) | Paying a file without paying anyone twice | Current |
| [Client trust](decisions/clients/client-trust.md) | What a client believed from a collator | Superseded by [Proved results](decisions/clients/proved-results.md), except for the routing |
| [Ordered resends](decisions/clients/ordered-resends.md) | Keeping a sender's order across a failover | Current |
| [Proved results](decisions/clients/proved-results.md) | Evidence for every final answer | Current |
| [SDKs that store each payment and stream it](decisions/clients/sdks.md) | Storing each payment before it is streamed, in Python and TypeScript | Current |
| [Sequence allocator](decisions/clients/sequence-allocator.md) | Concurrent payments of one account | Current |
| [Stale reads](decisions/clients/stale-reads.md) | Old states, first use, and complete statements | Partly superseded: what `groups_hash` covers by [A flatter engine](decisions/engine/flat-engine.md) |

### consensus

| Entry | Subject | Status |
|---|---|---|
| [Anchored timeouts](decisions/consensus/anchored-timeouts.md) | When a proposal is due, and the length of a term | Partly superseded: terms of 32 views by [Who leads, and for how long](decisions/consensus/leader-schedule.md) |
| [Chain clock](decisions/consensus/chain-clock.md) | Chain time that ignores steps of the wall clock | Current |
| [Clock synchronization](decisions/consensus/clock-synchronization.md) | Not starting chain time from a clock that the host knows to be unsynchronized | Current |
| [Consensus vote durability](decisions/consensus/consensus-vote-durability.md) | Which votes are synced, and where | Current |
| [Consensus vote routing](decisions/consensus/consensus-vote-routing.md) | Votes to the leader, and leader timeouts | Partly superseded: the timeouts by [Anchored timeouts](decisions/consensus/anchored-timeouts.md), the routes between sites by [Site collectors](decisions/consensus/site-collectors.md), and the inclusion duty by [Cumulative votes](decisions/consensus/cumulative-votes.md) |
| [Cumulative votes](decisions/consensus/cumulative-votes.md) | Tick votes in place of standalone certificates and the inclusion duty | Current |
| [Early master_ref](decisions/consensus/early-master-ref.md) | Naming a master height before it is final | Current |
| [The order of the leaders](decisions/consensus/leader-order.md) | Keeping one site from leading consecutive views, without agreed site labels (sites-1) | Current |
| [Who leads, and for how long](decisions/consensus/leader-schedule.md) | One view per leader, and which validators do not lead | Current |
| [Lost votes](decisions/consensus/lost-votes.md) | No conflicting vote after a lost disk | Partly superseded: the rule for a stall by [Restored quorum](decisions/recovery/restored-quorum.md), and terms of several views by [Who leads, and for how long](decisions/consensus/leader-schedule.md) |
| [Master state machine](decisions/consensus/master-state-machine.md) | The vote and follower paths without I/O | Current |
| [The optimistic proposal](decisions/consensus/optimistic-proposal.md) | How a leader proposes before the tick votes, although owners may withhold blocks | Current |
| [check-2: a validator restored from a device image can cast a conflicting vote (no fix)](decisions/consensus/restored-device.md) | Why no protocol stops a validator that was restored from a device image from voting twice | Rejected: no fix was adopted. [Witnesses](decisions/recovery/witnesses.md) supply the evidence that validators lack |
| [Shard certificates](decisions/consensus/shard-certificates.md) | Ed25519 lists or BLS aggregates | Superseded by [Tick votes](decisions/consensus/tick-votes.md) and [Cumulative votes](decisions/consensus/cumulative-votes.md). The two schemes now sign only failover votes |
| [Site collectors](decisions/consensus/site-collectors.md) | Assembling certificates in every site | Current. [Who leads, and for how long](decisions/consensus/leader-schedule.md) has since added the reports of lateness |
| [Tick votes](decisions/consensus/tick-votes.md) | The path from a stored block to finality | Partly superseded: the certificates of late blocks by [Cumulative votes](decisions/consensus/cumulative-votes.md), and the routes between sites by [Site collectors](decisions/consensus/site-collectors.md) |

### engine

| Entry | Subject | Status |
|---|---|---|
| [Application size bounds](decisions/engine/application-size-bounds.md) | Deriving block size bounds from the application | Current |
| [Applications](decisions/engine/applications.md) | Running an executor other than payments | Current |
| [Block build](decisions/engine/block-build.md) | The cost of one build, against its roofline | Partly superseded: the execution loop by [A flatter engine](decisions/engine/flat-engine.md), and the tree by [State layout](decisions/state/state-layout.md) |
| [Building in pieces](decisions/engine/building-in-pieces.md) | An order of messages that lets a block be built in pieces | Partly superseded: the tree's hashing by [A flatter engine](decisions/engine/flat-engine.md). [Version boundary](decisions/epochs/version-boundary.md) removed the order of version 1 |
| [Deep backlog](decisions/engine/deep-backlog.md) | Time and memory with 3 million queued messages | Current |
| [A flatter engine](decisions/engine/flat-engine.md) | What each change to the hot path gains | Current |
| [Hot forwarder](decisions/engine/hot-forwarder.md) | A hot account that forwards its credits | Current |
| [Incremental builds](decisions/engine/incremental-builds.md) | Executing a block as its inputs arrive | Partly superseded: the times of the flushes by [The order of a verifier's jobs](decisions/signatures/job-order.md) |
| [Many ranges](decisions/engine/many-ranges.md) | More hot accounts than `max_open_ranges` | Current |
| [Planner](decisions/engine/planner.md) | Open ranges, the per-account cap, group shape and back-pressure | Current |

### epochs

| Entry | Subject | Status |
|---|---|---|
| [Changing members](decisions/epochs/changing-members.md) | Identity and addresses of joining processes, and replacing every member under load | Current |
| [Epoch changes](decisions/epochs/epoch-changes.md) | Epoch ids, and entering an epoch of a stopped chain | Current for a stopped chain. A running one uses [Live epochs](decisions/epochs/live-epochs.md) |
| [Legacy readers](decisions/epochs/legacy-readers.md) | Why the old formats are frozen copies, and which live types still hold them | Current |
| [Live epochs](decisions/epochs/live-epochs.md) | How consensus ends an epoch without a stop | Partly superseded: raising the protocol version by [Version boundary](decisions/epochs/version-boundary.md) |
| [Live reconfiguration](decisions/epochs/live-reconfiguration.md) | Changing parameters without a stop | Current |
| [Migration agreement](decisions/epochs/migration-agreement.md) | Agreeing on where epoch 1 starts | Superseded by [Version boundary](decisions/epochs/version-boundary.md) |
| [Protocol upgrade](decisions/epochs/protocol-upgrade.md) | Activating version 3, and refusing a downgrade | Superseded by [Version boundary](decisions/epochs/version-boundary.md) |
| [Readers across epochs](decisions/epochs/readers-across-epochs.md) | The archive, checkpoints and retired keys | Current |
| [Version boundary](decisions/epochs/version-boundary.md) | Converting any earlier chain to version 5, so that no live process reads an old block | Current |

### history

| Entry | Subject | Status |
|---|---|---|
| [The feed](decisions/history/feed.md) | Entries derived from verified exports, cursors that survive recoveries, and the relay | Current |
| [Index partitions](decisions/history/index-partitions.md) | Damage costs one day of the index; 193 bytes per payment; parallel builds | Current |
| [Indexer cache](decisions/history/indexer-cache.md) | The indexer as a cache of the archive | Partly superseded: the single database, its rows and its retention by [Index partitions](decisions/history/index-partitions.md) |
| [Indexer storage](decisions/history/indexer-storage.md) | The first indexer's database | Superseded by [Indexer cache](decisions/history/indexer-cache.md) |
| [Reconciliation exports](decisions/history/reconciliation-exports.md) | Exports for analysis, from the archive | Current |
| [Statement cursors](decisions/history/statement-cursors.md) | Cursors across recoveries | Current |

### network

| Entry | Subject | Status |
|---|---|---|
| [Channel table](decisions/network/channel-table.md) | Limits for every peer message | Current |
| [Multicast](decisions/network/multicast.md) | A relay tree or an erasure code | Partly superseded: the groups and the choice of relays by [Relays and sites](decisions/network/relays-and-sites.md), and of providers by [One fetcher](decisions/replication/one-fetcher.md) |
| [Network](decisions/network/network.md) | The peer transport | Current |
| [Relays and sites](decisions/network/relays-and-sites.md) | Groups within sites, even relay load, and fetching from nearby peers | Current |
| [Sites in a deployment](decisions/network/sites-in-a-deployment.md) | Where labels are stored, and how placement and redraws use them | Current |
| [Uplink limit](decisions/network/uplink-limit.md) | Sending at the rate of an owner's own link | Current |

### payments

| Entry | Subject | Status |
|---|---|---|
| [Account extensions and named counters](decisions/payments/account-extensions.md) | A plain part, tagged extensions and named counters | Partly superseded: the ids of counters by [Holds, grants and controls](decisions/payments/delegated-actions.md) |
| [Account keys](decisions/payments/account-keys.md) | Replacing an account's keys; m of n | Partly superseded: a key change's sequence number by [Key sequence](decisions/payments/key-sequence.md) |
| [Account rules](decisions/payments/account-rules.md) | Rules against stranded money and free state | Partly superseded: a credit opens no account off the curve ([The cost of opening an account](decisions/payments/opening-accounts.md)), and 20 million accounts per shard are free ([Saving a large state](decisions/state/saved-states.md)) |
| [Actions and postings](decisions/payments/actions.md) | One module per action, and one derivation of amounts | Current |
| [Holds, grants and controls](decisions/payments/delegated-actions.md) | Ids without tombstones, who pays for what, and funds across counters | Current |
| [Issuance](decisions/payments/issuance.md) | Minting, burning and collecting fees | Current |
| [Key sequence](decisions/payments/key-sequence.md) | A separate counter for key changes | Current. [Account extensions and named counters](decisions/payments/account-extensions.md) generalizes it |
| [Max fee](decisions/payments/max-fee.md) | A signed maximum fee, and a reserve for forwarding accounts | Current |
| [The cost of opening an account](decisions/payments/opening-accounts.md) | A Jacobi symbol for new addresses, and their work | Current |

### protocol

| Entry | Subject | Status |
|---|---|---|
| [Block commitments](decisions/protocol/block-commitments.md) | What a header commits to | Partly superseded: the proof of absence by [State layout](decisions/state/state-layout.md) |
| [Compact encodings](decisions/protocol/compact-encodings.md) | Shorter batches and slices | Partly superseded: the recipients and numbers of a batch by [Recipients by index](decisions/protocol/recipient-indexes.md) |
| [Recipients by index](decisions/protocol/recipient-indexes.md) | Fewer bytes to a verifier of all shards | Current |

### recovery

| Entry | Subject | Status |
|---|---|---|
| [Fork detection](decisions/recovery/fork-detection.md) | Showing that a new tip descends from the known one | Current |
| [A recovery drill cannot undo the live chain](decisions/recovery/recovery-drills.md) | Why a drill's epoch start cannot undo the live chain | Current |
| [Recovery evidence](decisions/recovery/recovery-evidence.md) | What a recovery accepts as proof that nothing was lost | Current |
| [Recovery](decisions/recovery/recovery.md) | Why a recovery replaces every store | Current |
| [Restored quorum](decisions/recovery/restored-quorum.md) | Validators that return from backups | Current |
| [Witnesses](decisions/recovery/witnesses.md) | Recognizing a stale quorum from chain evidence | Current |

### replication

| Entry | Subject | Status |
|---|---|---|
| [Catch-up isolation](decisions/replication/catch-up-isolation.md) | Keeping a returning validator's cost away from live blocks | Partly superseded: the hedge delays by [One fetcher](decisions/replication/one-fetcher.md) |
| [One fetcher](decisions/replication/one-fetcher.md) | One hedging rule and one download window; the pace of the archive's check | Current |
| [Ownership under faults](decisions/replication/ownership-under-faults.md) | Faulty standbys and leaders, and slow verifiers | Partly superseded: the inclusion duty, and failover without votes, by [Cumulative votes](decisions/consensus/cumulative-votes.md) |
| [Replica design](decisions/replication/replica-design.md) | How a shard's replicas exchange and keep data | Partly superseded: settlement by [Proved results](decisions/clients/proved-results.md), and snapshot downloads by [State sync](decisions/state/state-sync.md) |
| [Shard ownership](decisions/replication/shard-ownership.md) | When a shard changes its owner | Partly superseded: a shard now fails over only on votes ([Ownership under faults](decisions/replication/ownership-under-faults.md), [Cumulative votes](decisions/consensus/cumulative-votes.md)) |

### runtime

| Entry | Subject | Status |
|---|---|---|
| [Allocator](decisions/runtime/allocator.md) | The cost of fresh pages | Current |
| [From the socket to the log](decisions/runtime/socket-to-log.md) | A verifier's costs outside the engine, and why its cores seem idle | Current |
| [Stalled dependencies](decisions/runtime/stalled-dependencies.md) | Each call that can wait on a disk, a name server or an output, and its bound | Current |
| [Thread priorities](decisions/runtime/thread-priorities.md) | Pools, priorities and wake-ups | Partly superseded: the order of jobs, and where batches are decoded, by [The order of a verifier's jobs](decisions/signatures/job-order.md) |
| [Twin mechanisms](decisions/runtime/twin-mechanisms.md) | Time types, the configuration in force, and which duplicates were merged | Partly superseded: the five restore loops by [Saving a large state](decisions/state/saved-states.md), and rules by version by [Version boundary](decisions/epochs/version-boundary.md) |

### signatures

| Entry | Subject | Status |
|---|---|---|
| [AVX2 signatures](decisions/signatures/avx2-signatures.md) | The first kernel | Superseded by [Signature kernel](decisions/signatures/signature-kernel.md) |
| [Field products by FMA](decisions/signatures/float-multiplication.md) | The AVX2 kernel's multiplication | Current |
| [The order of a verifier's jobs](decisions/signatures/job-order.md) | Why validators saturated while idle | Current |
| [Key cache](decisions/signatures/key-cache.md) | Cached square roots, and three searches removed | Current for the cache of square roots. The filter per undo log is gone |
| [The owner's check with AVX2](decisions/signatures/owner-check.md) | Cached keys in the library's batch equation | Current |
| [Signature batches](decisions/signatures/signature-batches.md) | The size and timing of signature checks | Superseded by [Signature jobs and forgeries](decisions/signatures/signature-jobs.md) and [The order of a verifier's jobs](decisions/signatures/job-order.md) |
| [Signature jobs and forgeries](decisions/signatures/signature-jobs.md) | Job sizes, forging owners, and forgeries from clients | Current |
| [Signature kernel](decisions/signatures/signature-kernel.md) | One kernel for AVX2 and AVX-512 | Partly superseded: windows, weights and hints by [Signature windows, weights and hints](decisions/signatures/signature-windows.md), and the AVX2 limbs by [Field products by FMA](decisions/signatures/float-multiplication.md) |
| [Signature windows, weights and hints](decisions/signatures/signature-windows.md) | Wide windows, 64-bit weights, hints, and cold keys | Partly superseded: the filling of buckets by [Buckets sorted by length](decisions/signatures/sorted-buckets.md) |
| [Buckets sorted by length](decisions/signatures/sorted-buckets.md) | One bucket per lane, and what bounds the kernel | Current |

### state

| Entry | Subject | Status |
|---|---|---|
| [A disk-backed store, or our own columns](decisions/state/disk-backed-store.md) | QMDB costs three to four times the budget | Rejected in favor of [State layout](decisions/state/state-layout.md) |
| [Saving a large state](decisions/state/saved-states.md) | Change files, the address file, and chunks in the archive | Current |
| [State layout](decisions/state/state-layout.md) | Columns and a committed index, in 30 bytes per account | Current |
| [State sync](decisions/state/state-sync.md) | Verified chunks from several peers, and catching up by commit records | Current |
| [State tree](decisions/state/state-tree.md) | The accounts' Merkle tree up to 0.6.0 | Superseded by [State layout](decisions/state/state-layout.md) |

### storage

| Entry | Subject | Status |
|---|---|---|
| [Archive checks](decisions/storage/archive-checks.md) | Reading the archive back | Partly superseded: the pace of the passes by [One fetcher](decisions/replication/one-fetcher.md) |
| [Archive](decisions/storage/archive.md) | Where pruned history is kept | Current. [Two archive copies](decisions/storage/two-archive-copies.md) adds a second copy |
| [Log writes](decisions/storage/log-writes.md) | How the log writes and syncs | Current |
| [Pruning space](decisions/storage/pruning-space.md) | The disk space that pruning's copies need | Current |
| [Two archive copies](decisions/storage/two-archive-copies.md) | Why one lost disk loses no history | Current |
| [Unarchived block repair](decisions/storage/unarchived-block-repair.md) | Copying unarchived blocks to a new disk | Current |

### testing

| Entry | Subject | Status |
|---|---|---|
| [Audit](decisions/testing/audit.md) | A streaming check of a run that splits by shard | Current |
| [CI time](decisions/testing/ci-time.md) | What made a run from a fresh clone slow | Current |
| [Fuzzing](decisions/testing/fuzzing.md) | Fuzzing the decoders | Current |
| [Load generator](decisions/testing/load-generator.md) | The generator's own cost | Partly superseded: the tables of addresses and senders by [Test accounts on demand](decisions/testing/test-accounts-on-demand.md) |
| [Local clusters](decisions/testing/local-clusters.md) | Ports, child processes and genesis size | Partly superseded: the cost of a genesis by [Test accounts on demand](decisions/testing/test-accounts-on-demand.md) |
| [SDK in simulation](decisions/testing/sdk-in-simulation.md) | Running the real client code under simulated faults | Current |
| [Simulation](decisions/testing/simulation.md) | A seeded run of a whole cluster | Current |
| [Test accounts on demand](decisions/testing/test-accounts-on-demand.md) | Genesis and generators for a billion accounts | Current |
| [Time table](decisions/testing/time-table.md) | How servers and the bench find the slow step of a tick | Current |

## Measurements

| Entry | Subject |
|---|---|
| [A billion accounts](measurements/a-billion-accounts.md) | The run on separate machines, the pacing of snapshots, cold addresses and the upgrade's memory |
| [The clients' backlog after a restart](measurements/backlog-after-a-restart.md) | Why it was refused as congested, and how windows start after an outage |
| [Baseline](measurements/baseline.md) | The first working commit, against a later one |
| [Cluster rehearsal](measurements/cluster-rehearsal.md) | The first run on ten machines |
| [CPU per payment](measurements/cpu-per-payment.md) | Profiles of validators and collators, and what each change gained |
| [Figures of 0.5.0 and 0.6.0](measurements/figures-of-0.5.0-and-0.6.0.md) | The manual's performance page before 0.7.0, with committees, floods and catch-up |
| [Final runs of 0.7.0](measurements/final-runs-of-0.7.0.md) | The release at full size, beside 0.6.0; on one-core machines; with a billion accounts |
| [Five million](measurements/five-million.md) | Up to half of `scale_5m.toml`, and why one-core leaders fall behind on 1,000 machines |
| [Five times the rated load](measurements/five-times-the-rated-load.md) | The missed target of 750,000 payments/s, and a master chain that stayed late |
| [Full-size runs](measurements/full-size-runs.md) | 150 validators in one site and in five, and one-core machines |
| [Hard traffic on real processes](measurements/hard-traffic.md) | Goodput under floods, new accounts, forgeries and cards |
| [The hottest shard, and a slow collator](measurements/hot-shard.md) | Why credits fell behind at 5 million payments/s, and what limits a three-core collator |
| [One machine: 0.7.0 against 0.6.0](measurements/one-machine-0.7.0-against-0.6.0.md) | CPU per payment, latency and memory in five workloads, on a processor without AVX-512 |
| [One machine, earlier releases](measurements/one-machine-earlier-releases.md) | The figures of releases 0.1.0 to 0.4.0 |
| [One-machine targets](measurements/one-machine-targets.md) | The isolation and CPU targets, met and missed |
| [The rates of the payers, the feed and the relay](measurements/payer-and-feed-rates.md) | The Python and TypeScript payers, and each reader of the feed |
| [Rated load](measurements/rated-load.md) | 150,000 payments/s on 150 validators |
| [Release measurements](measurements/release-measurements.md) | Every single-machine workload on 0.5.0, and its comparison with three earlier releases |
| [Scale-out](measurements/scale-out.md) | 2 million payments/s with committees |
| [Triple load](measurements/triple-load.md) | 450,000 payments/s on 150 validators |
| [Twenty validators at saturation](measurements/twenty-validators-at-saturation.md) | Profiles and rates on real links |
| [Twenty validators on five sites](measurements/twenty-validators-on-five-sites.md) | Links against cores, and the loss of a region with site collectors |
| [Where the time goes in 0.6.0](measurements/where-the-time-goes-in-0.6.0.md) | 150 validators in one site and in five regions, against the hardware's limits |

## Reviews

| Entry | Subject |
|---|---|
| [Code reading before the release of 0.7.0](reviews/code-reading-before-the-release-of-0.7.0.md) | The index, refunds, idempotency, the relay, tokens, the upgrade's lock and optimistic proposals, read for losses |
| [check-7: the documents contradicted each other, and promised less than the requirements](reviews/contradictions-in-the-manual.md) | The pages against each other, and against the requirements |
| [Independent check of 0.7.0](reviews/independent-check-of-0.7.0.md) | Sites, delegated actions, saved states, the upgrade and the feed, checked from outside |
| [Independent check](reviews/independent-check.md) | A checker written from the documents alone |
| [Library review](reviews/library-review.md) | The code against its libraries' documentation |
| [Proof review](reviews/proof-review.md) | A second reading of proofs, payouts, codecs and retention |
| [check-2, check-3, check-4, check-6: checks that were relaxed or missing](reviews/relaxed-checks.md) | Each relaxed test, undone and run again |
| [The independent check of protocol version 3](reviews/release-check.md) | The independent check of protocol version 3 and of changes of members |
| [Residual risks review](reviews/residual-risks-review.md) | Why each residual risk stays |
| [Review of the mechanisms that are new in 0.7.0](reviews/review-before-0.7.0.md) | Each new mechanism and change, read against its promise |
| [Review of the assertions that version 5's groundwork changed](reviews/review-of-changed-assertions.md) | Which tests of the groundwork became weaker |
| [Review of the cumulative tick votes](reviews/review-of-cumulative-votes.md) | The second reading of their safety argument |
| [Review of the leader rotation](reviews/review-of-leader-rotation.md) | The safety argument, checked against the code |
| [Review of saved states, catch-up and private reads](reviews/review-of-state-and-sync.md) | Two leaks of private reads, and two storage faults |
| [Review of version 5 groundwork](reviews/review-of-version-5-groundwork.md) | A second reading of the signature kernel, the upgrade, archive copies and drills |
| [Second independent check of 0.7.0](reviews/second-independent-check-of-0.7.0.md) | The promises under load and faults, 2,000 new seeds, the large models, fuzzing and every old bug's case |
| [Random seeds after the changes for sites](reviews/seeds-with-sites.md) | 1,323 new seeds after the changes for version 5, and one wrong check |

## Bugs

### 0.6.0

| Area | Entry |
|---|---|
| admission | [known-17: the clients' backlog after a power loss was refused](bugs/0.6.0/admission-backlog-after-an-outage.md) |
| admission | [storms-1: a change of the fee or limits lets a payment skip its predecessors](bugs/0.6.0/admission-change-skips-predecessors.md) |
| admission | [known-2: a copy on a second connection superseded earlier payments](bugs/0.6.0/admission-copy-superseded-earlier-payments.md) |
| admission | [storms-2: a payment is refused as `fee_too_high` while the fee falls](bugs/0.6.0/admission-refused-while-the-fee-falls.md) |
| admission | [known-20: slow votes shrank the window to its minimum](bugs/0.6.0/admission-slow-votes-shrank-the-window.md) |
| api | [known-21: one client could deny absence proofs or exports to others](bugs/0.6.0/api-one-client-denies-others.md) |
| api | [api-4, public-3: paused subscribers stopped all events of a gateway](bugs/0.6.0/api-paused-subscribers.md) |
| api | [api-1, api-2, api-3, api-10: an unread stream held shared locks](bugs/0.6.0/api-unread-streams-hold-locks.md) |
| archive | [recovery-3: the archive kept an abandoned branch](bugs/0.6.0/archive-abandoned-branch-kept.md) |
| archive | [resends-4: `restore-archive` accepted a recovery drill's archive beside a running chain](bugs/0.6.0/archive-backup-of-a-drill-accepted.md) |
| archive | [restore-1: `restore-archive` merged a conflicting branch](bugs/0.6.0/archive-backup-of-another-branch.md) |
| archive | [restore-4: restoring a backup could hide the live chain](bugs/0.6.0/archive-backup-with-another-recovery.md) |
| archive | [exports-3: a unique copy hid a damaged object from the scrubber](bugs/0.6.0/archive-damage-behind-a-copy.md) |
| archive | [recovery-5: one damaged archive object cost intact blocks](bugs/0.6.0/archive-damaged-object-cost-intact-blocks.md) |
| archive | [known-7: a verifier with a damaged unarchived block counted as holding it](bugs/0.6.0/archive-damaged-unarchived-block.md) |
| archive | [operations-8, operations-12 and known-23: an archived epoch start is ahead of the archived blocks](bugs/0.6.0/archive-epoch-start-ahead-of-the-blocks.md) |
| archive | [vaults-3: a fully restored archive kept counting the gaps of 0.3.0 as lost](bugs/0.6.0/archive-gaps-of-a-backup.md) |
| archive | [storms-3: one idle tick hid the archive from the collators](bugs/0.6.0/archive-hidden-by-an-idle-block.md) |
| archive | [suspected-2: an HTML page counted as an empty S3 listing](bugs/0.6.0/archive-html-taken-for-a-listing.md) |
| archive | [resends-2: an idle chain's archiver showed as failing](bugs/0.6.0/archive-idle-archiver-failing.md) |
| archive | [seconds-1: an interrupted `restore-archive` on a new machine could not be run again](bugs/0.6.0/archive-interrupted-restore.md) |
| archive | [refill-1: a refilled archive was ready although a backlog needed its lost blocks](bugs/0.6.0/archive-lost-blocks-of-a-backlog.md) |
| archive | [plans-1: after a fork's recovery, the archiver again skipped the kept branch's blocks](bugs/0.6.0/archive-marker-above-dropped-blocks.md) |
| archive | [restore-3: a backup restored into an empty archive had no marker](bugs/0.6.0/archive-missing-marker.md) |
| archive | [archive-2: `restore-archive` kept an older marker, so the export omitted restored payments](bugs/0.6.0/archive-older-marker-after-a-restore.md) |
| archive | [exports-1: `restore-archive` refused the chain's newest backup after an older one](bugs/0.6.0/archive-order-of-backups.md) |
| archive | [version-3: an archiver that was too old for the epoch showed as ok](bugs/0.6.0/archive-outdated-archiver-shown-as-ok.md) |
| archive | [public-9: a refused S3 overwrite counted as written](bugs/0.6.0/archive-refused-overwrite-counted.md) |
| archive | [public-8: a renewed S3 session token was never read](bugs/0.6.0/archive-renewed-s3-token-not-read.md) |
| archive | [readiness-1: each acknowledgement restarted the scrub that readiness waited for](bugs/0.6.0/archive-restarted-scrub.md) |
| archive | [recovery-6, public-1, known-6: restoring an archive backup lost more history](bugs/0.6.0/archive-restored-backup-lost-history.md) |
| archive | [readiness-3: one full verifier stopped payments for a whole scrub](bugs/0.6.0/archive-scrub-stopped-payments.md) |
| archive | [recovery-12: a ready archive could restore nothing](bugs/0.6.0/archive-snapshot-ahead-of-the-blocks.md) |
| archive | [recovery-14, public-7: one unanswered S3 request stalled a ready archiver](bugs/0.6.0/archive-unanswered-s3-request.md) |
| archive | [operations-6: a revision of an idle chain stayed unarchived for minutes](bugs/0.6.0/archive-unarchived-revision.md) |
| archive | [public-4: an unreadable archive object stopped the scrubber](bugs/0.6.0/archive-unreadable-object-stopped-the-scrubber.md) |
| archive | [operator2-3, operator2-4: the archiver never returned to the history of version 1](bugs/0.6.0/archive-version-1-history-not-refilled.md) |
| cli | [known-14: a CSV reference with a non-English month was not escaped](bugs/0.6.0/cli-csv-month-names.md) |
| cli | [known-11: an offline signature allowed any fee](bugs/0.6.0/cli-offline-signature-allowed-any-fee.md) |
| cli | [clients-2: a retry with a listed key pays again](bugs/0.6.0/cli-retry-with-a-listed-key-pays-again.md) |
| cli | [tills-1: `rubicon sent` omitted the newest payments](bugs/0.6.0/cli-sent-omitted-the-newest-payments.md) |
| cli | [wallets-6: a reference could act as a formula or as terminal control](bugs/0.6.0/cli-unescaped-reference.md) |
| cli | [clients-3: `pay` pays and exits with 1](bugs/0.6.0/cli-unprinted-result.md) |
| cli | [follow-1: a following command never saved its epochs](bugs/0.6.0/cli-unsaved-epochs.md) |
| cli | [wallets-2: `--prepare` advised a number that a key change cannot use](bugs/0.6.0/cli-unusable-key-change-number.md) |
| clock | [seeds-2: chain time resumes ahead after a corrected clock and a power loss (fixed in 0.7.0)](bugs/0.6.0/clock-ahead-after-a-power-loss.md) |
| clock | [seed-721640: one validator's early chain clock keeps two others from starting (open)](bugs/0.6.0/clock-early-clock-blocks-a-start.md) |
| clock | [quorums-1: an owner that had kept the right time executed an expired payment](bugs/0.6.0/clock-expired-payment-after-a-clock-step.md) |
| clock | [readers3-1: a term that started after a step back of the clock executed an expired payment](bugs/0.6.0/clock-expired-payment-in-a-new-term.md) |
| clock | [clocks-3: one missed poll made rebooted validators forget the collators' lead](bugs/0.6.0/clock-forgotten-lead.md) |
| clock | [known-25: an idle new chain waited for an operator after a long stop](bugs/0.6.0/clock-idle-new-chain-waited.md) |
| clock | [gales-1: payments paused after the reboot of a chain that was ahead of right wall clocks](bugs/0.6.0/clock-pause-after-a-reboot.md) |
| clock | [core-3: rebooted validators moved the running processes back](bugs/0.6.0/clock-running-clocks-ignored.md) |
| clock | [suspected-3: half of the clocks set chain time](bugs/0.6.0/clock-set-by-half-of-the-clocks.md) |
| clock | [clocks-1, clocks-2: a recovery resumed at a chain clock that was behind](bugs/0.6.0/clock-stale-after-a-recovery.md) |
| clock | [timing-2: a partial reboot stalled a quorum whose wall clocks were all right](bugs/0.6.0/clock-stall-after-a-partial-reboot.md) |
| clock | [cluster-4: after a long partition, the chain clocks of two sites never reconverged](bugs/0.6.0/clock-two-sites-never-reconverged.md) |
| consensus | [review-2: one validator made every other one hold 1.7 GiB](bugs/0.6.0/consensus-early-proposals-held-in-memory.md) |
| consensus | [history-1: the master chain halted at round trips over 200 ms](bugs/0.6.0/consensus-halt-on-slow-links.md) |
| consensus | [storage-5: syncs of 2 s on one needed validator stopped the master chain](bugs/0.6.0/consensus-halt-on-slow-syncs.md) |
| consensus | [finals-1: blocks resume late when a partition moves to another verifier (open)](bugs/0.6.0/consensus-late-blocks-after-a-moving-partition.md) |
| consensus | [history-5: two distant sites lost 30% of their ticks](bugs/0.6.0/consensus-lost-ticks-with-two-sites.md) |
| consensus | [known-15: a master chain that was a tick late needed standalone certificates](bugs/0.6.0/consensus-replaced-tick-votes.md) |
| consensus | [cluster-2: after a partition that kept changing, a healthy chain waited up to 2 minutes](bugs/0.6.0/consensus-slack-after-a-partition.md) |
| consensus | [timing-1: after slow syncs, a dead leader stalled the chain for the whole vote slack](bugs/0.6.0/consensus-slack-for-a-dead-leader.md) |
| consensus | [known-22: a Byzantine leader can delay blocks during its term](bugs/0.6.0/consensus-slow-leader.md) |
| consensus | [seeds-1: a bare quorum took 9 s to make its first block (open)](bugs/0.6.0/consensus-slow-start-of-a-bare-quorum.md) |
| consensus | [review-1: one restart and one lying validator stalled the master chain](bugs/0.6.0/consensus-stall-report-of-a-distant-peer.md) |
| consensus | [seed-300437: validators restarted with fourfold timeouts](bugs/0.6.0/consensus-timeouts-after-a-restart.md) |
| consensus | [recovery-16: two wiped validators of four stalled the chain if the others restarted](bugs/0.6.0/consensus-two-wiped-validators.md) |
| consensus | [known-22: a withheld certificate ended an honest leader's term](bugs/0.6.0/consensus-withheld-certificate.md) |
| deployment | [add-archiver-joined-host: `add-archiver` panicked on a host that joined later](bugs/0.6.0/deployment-add-archiver-panic-on-a-joined-host.md) |
| deployment | [operator2-2: a failed write left an empty key file](bugs/0.6.0/deployment-empty-key-file.md) |
| deployment | [output-1: `node-key` and `address` panicked on a full disk](bugs/0.6.0/deployment-panic-on-a-full-disk.md) |
| deployment | [operations-4: a relative archive directory differs per process](bugs/0.6.0/deployment-relative-archive-directory.md) |
| deployment | [known-25: a host that awaited admission failed `/health`](bugs/0.6.0/deployment-unhealthy-before-admission.md) |
| docs | [seconds-2: the README promised a protection that a later fix had removed](bugs/0.6.0/docs-outdated-known-issue.md) |
| engine | [check-1: `many_ranges.toml` opened no range, and a heavy backlog stalled its shard](bugs/0.6.0/engine-backlog-stalled-its-shard.md) |
| engine | [engine-5: a lowered `max_block_work` starves credits](bugs/0.6.0/engine-credit-starvation.md) |
| engine | [engine-4: over 2,048 forwarders bypassed back-pressure](bugs/0.6.0/engine-forwarders-bypassed-back-pressure.md) |
| engine | [upgrade-7: a lowered `max_block_work` lets a hot account congest its shard](bugs/0.6.0/engine-hot-account-after-a-lowered-limit.md) |
| engine | [engine-1: one block over 64 MiB stopped the archiver and the indexer](bugs/0.6.0/engine-oversized-block.md) |
| engine | [upgrade-1: a block was re-planned with the rules of a later epoch](bugs/0.6.0/engine-rules-of-a-later-epoch.md) |
| engine | [engine-3: one payment to a draining hot account stopped its shard](bugs/0.6.0/engine-sparse-range-stopped-a-shard.md) |
| engine | [engine-6: an account stayed throttled after it removed its forwarding rule](bugs/0.6.0/engine-throttled-after-forwarding-ended.md) |
| engine | [known-19: over 128 open ranges delayed every settlement of a shard](bugs/0.6.0/engine-unlisted-ranges.md) |
| engine | [engine-7: `max_scanned_messages = 0` congests idle shards](bugs/0.6.0/engine-zero-scan-limit-congests-shards.md) |
| explorer | [known-5: misleading states in the explorer](bugs/0.6.0/explorer-misleading-states.md) |
| export | [known-11: a Byzantine collator could alter a credit in an export of protocol version 1 or 2](bugs/0.6.0/export-altered-credit.md) |
| export | [archive-1: with a damaged recovery start, the Parquet export contained dropped payments](bugs/0.6.0/export-dropped-payments-after-a-damaged-start.md) |
| export | [known-11: an export could end early without an error](bugs/0.6.0/export-ends-early.md) |
| export | [exports-2: after a recovery below an earlier recovery's parent, the Parquet export always failed](bugs/0.6.0/export-failure-after-an-undone-recovery.md) |
| export | [api-5: an export said `pruned` while the indexer restarted](bugs/0.6.0/export-false-pruned.md) |
| export | [readers-3: an export omits its last block](bugs/0.6.0/export-last-block-omitted.md) |
| export | [export-1: an export through a gateway failed after 60 s, not 10 s](bugs/0.6.0/export-late-error.md) |
| export | [checks-3: a block reads `pruned` while its last holder is down](bugs/0.6.0/export-pruned-while-a-holder-is-down.md) |
| export | [export-2: a server could regroup the payments of an exported block](bugs/0.6.0/export-regrouped-payments.md) |
| export | [known-18: an export that lags a busy shard gets `pruned` for a block that its collator stores](bugs/0.6.0/export-stored-block-read-as-pruned.md) |
| export | [api-12: an export stopped early with exit code 0](bugs/0.6.0/export-truncated-with-exit-code-0.md) |
| gateway | [api-7: a gateway ignored `allow_stale` in gRPC](bugs/0.6.0/gateway-allow-stale-ignored.md) |
| gateway | [checks-4: a gateway answered `settled` and then `debited` just after a recovery](bugs/0.6.0/gateway-debited-after-a-recovery.md) |
| gateway | [suspected-6: a forged copy erased a final status at a gateway](bugs/0.6.0/gateway-forged-copy-erased-a-status.md) |
| gateway | [sdk-1: a gateway preferred an indexer that still had dropped blocks](bugs/0.6.0/gateway-indexer-that-missed-a-recovery.md) |
| gateway | [api-11: a lagging indexer hid its spare](bugs/0.6.0/gateway-lagging-indexer.md) |
| gateway | [submit-1: a payment silently lost its entry in `min_next_sequences`](bugs/0.6.0/gateway-lost-min-next-sequence.md) |
| gateway | [known-4: without an indexer, a recent payment read `pruned`](bugs/0.6.0/gateway-pruned-within-the-window.md) |
| gateway | [routing-1: a gateway did not push an owner's new index](bugs/0.6.0/gateway-renumbered-owner.md) |
| gateway | [history2-1: a gateway denied a payment that it had reported as settled](bugs/0.6.0/gateway-settled-payment-denied.md) |
| gateway | [known-3: `settled` later read `debited`](bugs/0.6.0/gateway-settled-read-as-debited.md) |
| gateway | [operations-9: a gateway never retried saving its members](bugs/0.6.0/gateway-unsaved-members.md) |
| indexer | [indexer-1: wrong answers near a gap of the index](bugs/0.6.0/indexer-answers-near-a-gap.md) |
| indexer | [api-6: a period before a gap had the balance after it](bugs/0.6.0/indexer-balance-before-a-gap.md) |
| indexer | [epochs-1: after a fork's recovery, an indexer took its balances from the abandoned branch](bugs/0.6.0/indexer-balances-of-an-abandoned-branch.md) |
| indexer | [known-11: a cursor of release 0.4.0 from an abandoned branch was accepted](bugs/0.6.0/indexer-cursor-of-an-abandoned-branch.md) |
| indexer | [api-8, api-9, public-2: a damaged index manifest was trusted](bugs/0.6.0/indexer-damaged-manifest-trusted.md) |
| indexer | [runbook-3: one damaged master object made an indexer skip all later pruned history](bugs/0.6.0/indexer-damaged-master-object.md) |
| indexer | [recovery-9, public-5: one damaged object stopped an index rebuild and the export](bugs/0.6.0/indexer-damaged-object-stopped-a-rebuild.md) |
| indexer | [readers-1: the upgrade deletes an intact split index](bugs/0.6.0/indexer-deleted-split-index.md) |
| indexer | [wallets-3: an indexer served dropped credits after a second recovery from one backup](bugs/0.6.0/indexer-dropped-credits-after-a-second-recovery.md) |
| indexer | [connectors-4: a cursor of a dropped epoch was accepted](bugs/0.6.0/indexer-dropped-epoch-cursor.md) |
| indexer | [runbook-4: an indexer exited after its disk was briefly full](bugs/0.6.0/indexer-exit-after-a-full-disk.md) |
| indexer | [recovery-10: an indexer failed at every start after a fork's recovery](bugs/0.6.0/indexer-failed-start-on-resolved-evidence.md) |
| indexer | [readers-2: a valid cursor gets `history_dropped`](bugs/0.6.0/indexer-false-dropped-cursor.md) |
| indexer | [suspected-7: a search by reference omitted forwards and bounces on split indexers](bugs/0.6.0/indexer-incomplete-search-by-reference.md) |
| indexer | [restore-2: an indexer of 0.5.0 did not see a new archiver's objects](bugs/0.6.0/indexer-old-readers-of-new-objects.md) |
| indexer | [vaults-1: with a replica down, an index rebuild stalled at a gap of 0.3.0](bugs/0.6.0/indexer-rebuild-stalled-at-an-old-gap.md) |
| indexer | [exports-4: an indexer downloaded every object below a gap every 10 s](bugs/0.6.0/indexer-repeated-downloads-below-a-gap.md) |
| indexer | [suspected-9: a trace called an executed credit in flight](bugs/0.6.0/indexer-trace-search-limit.md) |
| indexer | [public-10: statement bounds were truncated to milliseconds](bugs/0.6.0/indexer-truncated-statement-bounds.md) |
| indexer | [public-4: an unreadable index file was never rebuilt](bugs/0.6.0/indexer-unreadable-file-not-rebuilt.md) |
| indexer | [recovery-4: an indexer deleted the only record of an abandoned branch](bugs/0.6.0/indexer-unsaved-branch.md) |
| indexer | [core-4: an indexer kept the wall clock of its start](bugs/0.6.0/indexer-wall-clock-of-its-start.md) |
| ledger | [drawers-1: an emptied account at sequence 2^64 - 1 cannot replace its key](bugs/0.6.0/ledger-key-change-of-an-exhausted-account.md) |
| ledger | [suspected-8: a payment to no public key is stranded](bugs/0.6.0/ledger-off-curve-address.md) |
| network | [ranges-6: a load above the rate of the owners' links stops all payments](bugs/0.6.0/network-overloaded-links.md) |
| network | [known-22: a relay can acknowledge a multicast and drop it (open)](bugs/0.6.0/network-relay-drops-a-multicast.md) |
| network | [upgrade-8: a removed member's key kept its reserved capacity](bugs/0.6.0/network-removed-key-kept-its-capacity.md) |
| network | [known-21: strangers occupied the slot for unlisted members](bugs/0.6.0/network-unlisted-dialers.md) |
| ownership | [known-10: a block logged as `abandoned` could be final](bugs/0.6.0/ownership-abandoned-block-became-final.md) |
| ownership | [storage-2: an owner that restarted within a tick equivocated](bugs/0.6.0/ownership-equivocation-after-a-restart.md) |
| ownership | [history-1, in part: verifiers voted against a distant owner that was alive](bugs/0.6.0/ownership-votes-against-a-live-owner.md) |
| payouts | [clients-1: a batch and its copy both pay](bugs/0.6.0/payouts-batch-and-copy-both-pay.md) |
| payouts | [sdk-4: a recovery with a lower epoch number blocked batches for good](bugs/0.6.0/payouts-blocked-by-a-lower-epoch-number.md) |
| payouts | [public-6: a file that ends inside a quote pays the truncated amount](bugs/0.6.0/payouts-broken-quotes.md) |
| payouts | [version-5: more files in cents were paid in currency units](bugs/0.6.0/payouts-cents-in-a-column.md) |
| payouts | [payers-2: a comma in text before the amount changes it](bugs/0.6.0/payouts-comma-in-text.md) |
| payouts | [sdk-3: a batch that 0.4.0 began with a currency column could not be finished](bugs/0.6.0/payouts-currency-column-of-0.4.0.md) |
| payouts | [payers-1: a foreign currency in another spelling is paid](bugs/0.6.0/payouts-currency-spelling.md) |
| payouts | [clients-10: `submit` ignores another batch's payments](bugs/0.6.0/payouts-foreign-payment-file.md) |
| payouts | [tills-2: a results file could carry a formula](bugs/0.6.0/payouts-formula-in-results.md) |
| payouts | [known-1: a file without a unit pays smallest units](bugs/0.6.0/payouts-missing-unit.md) |
| payouts | [tills-5: over a slow uplink, a batch paid no row](bugs/0.6.0/payouts-no-progress-on-a-slow-uplink.md) |
| payouts | [version-4: a payment with a nonce blocked its batch in version 3](bugs/0.6.0/payouts-nonce-after-a-recovery.md) |
| payouts | [tills-3: the rerun of a batch synced once per row, and ignored SIGINT](bugs/0.6.0/payouts-one-sync-per-row.md) |
| payouts | [tills-4: a batch paid twice after release 0.5.0 had run a journal with a nonce](bugs/0.6.0/payouts-paid-twice-by-a-journal-with-a-nonce.md) |
| payouts | [payers-3: some second amount columns are ignored](bugs/0.6.0/payouts-second-amount-column-ignored.md) |
| payouts | [payers-5: a title in cents above a column in currency units](bugs/0.6.0/payouts-title-in-cents.md) |
| payouts | [connectors-3: a power loss leaves a journal that does not open](bugs/0.6.0/payouts-torn-journal.md) |
| payouts | [clients-11: an unquoted `1,500` pays 1](bugs/0.6.0/payouts-unquoted-separator.md) |
| payouts | [clients-6: payout files in the wrong unit or currency](bugs/0.6.0/payouts-wrong-unit-or-currency.md) |
| proofs | [known-13: a bounced payment of protocol version 1 read `settled`](bugs/0.6.0/proofs-bounces-of-version-1.md) |
| proofs | [suspected-4: an abandoned branch's receipt verified after the recovery](bugs/0.6.0/proofs-receipt-of-an-abandoned-branch.md) |
| proofs | [api-13: a bounced receipt can be trimmed to `debited`](bugs/0.6.0/proofs-trimmed-receipt.md) |
| proofs | [connectors-5: `verify` and a dry run accept another chain](bugs/0.6.0/proofs-unchecked-chain.md) |
| proofs | [clients-12: an honest absence proof is called invalid](bugs/0.6.0/proofs-valid-absence-proof-rejected.md) |
| protocol | [version-2: the nonce disabled the compact encodings](bugs/0.6.0/protocol-nonce-disabled-compact-encodings.md) |
| reconfiguration | [operations-5: one flipped bit in `members.json` removed a validator](bugs/0.6.0/reconfiguration-damaged-members-file.md) |
| reconfiguration | [upgrade-10: a joined process takes the name of another](bugs/0.6.0/reconfiguration-duplicate-process-name.md) |
| reconfiguration | [upgrade-12: `reconfigure` reports a false backlog](bugs/0.6.0/reconfiguration-false-backlog.md) |
| reconfiguration | [upgrade-4: a withdrawal reports success although the change won](bugs/0.6.0/reconfiguration-false-withdrawal.md) |
| reconfiguration | [operator2-1: a joining process exited on a full disk](bugs/0.6.0/reconfiguration-full-disk-at-admission.md) |
| reconfiguration | [upgrade-6: a gateway that missed the replacement of all collators never recovered](bugs/0.6.0/reconfiguration-gateway-missed-new-collators.md) |
| reconfiguration | [upgrade-5: one invalid URL stops every gateway](bugs/0.6.0/reconfiguration-invalid-url-stops-gateways.md) |
| reconfiguration | [history2-2: at round trips from 300 ms, a change of committees never took effect under load](bugs/0.6.0/reconfiguration-joining-at-a-long-round-trip.md) |
| reconfiguration | [upgrade-2: moving a shard lost its unarchived blocks](bugs/0.6.0/reconfiguration-moved-shard-lost-blocks.md) |
| reconfiguration | [operations-3: `--cancel-pending` succeeds after the change took effect](bugs/0.6.0/reconfiguration-nothing-to-cancel.md) |
| reconfiguration | [runbook-6: a partitioned first collator blocked every reconfiguration](bugs/0.6.0/reconfiguration-partitioned-first-collator.md) |
| reconfiguration | [upgrade-3: replacing a shard's only validator lost its unarchived blocks](bugs/0.6.0/reconfiguration-replaced-validator-lost-blocks.md) |
| reconfiguration | [operations-13, runbook-5: a replaced member never learned that it had left](bugs/0.6.0/reconfiguration-replaced-without-a-log.md) |
| reconfiguration | [known-12: retired keys misled a replica with an empty log](bugs/0.6.0/reconfiguration-retired-keys-and-an-empty-log.md) |
| recovery | [archive-without-a-recovery: an archive and the machine disagreed about a recovery](bugs/0.6.0/recovery-archive-and-host-disagreed.md) |
| recovery | [operations-12: a backup that overlapped a change of members counted as damaged](bugs/0.6.0/recovery-backup-during-a-reconfiguration.md) |
| recovery | [epochs-3: one flipped bit in `members.json` lets `recover` undo a change of members and later payments](bugs/0.6.0/recovery-damaged-members-file.md) |
| recovery | [runbook-1: `recover propose` deleted its own source](bugs/0.6.0/recovery-deleted-source.md) |
| recovery | [operations-2: `recover` ignored a data directory whose key was absent](bugs/0.6.0/recovery-directory-without-a-key-ignored.md) |
| recovery | [known-11: the list of dropped payments could be edited after its approval](bugs/0.6.0/recovery-edited-payment-list.md) |
| recovery | [operations-1: a fork across a change of members was dropped unlisted](bugs/0.6.0/recovery-fork-across-an-epoch.md) |
| recovery | [known-9: a quorum restored from a recent image forked, and a gateway forgot a fork](bugs/0.6.0/recovery-fork-from-a-recent-image.md) |
| recovery | [runbooks-1: `recover` ignores an index of 0.3.0](bugs/0.6.0/recovery-index-of-0.3.0-ignored.md) |
| recovery | [operations-11: `recover` ignored the archive of a chain without an archiver](bugs/0.6.0/recovery-indexer-archive-ignored.md) |
| recovery | [recover-indexer-evidence: `recover` ignored an indexer's evidence of a fork](bugs/0.6.0/recovery-indexer-evidence-ignored.md) |
| recovery | [runbook-2: a recovery discarded the intact copies of a damaged archive object](bugs/0.6.0/recovery-intact-copies-discarded.md) |
| recovery | [known-8: an interrupted retirement left old files in use](bugs/0.6.0/recovery-interrupted-retirement.md) |
| recovery | [runbooks-3: after a power loss, `recover` undid the last final block](bugs/0.6.0/recovery-last-final-block-undone.md) |
| recovery | [runbooks-2: `recover apply` installs nothing on a replica that has run](bugs/0.6.0/recovery-late-apply-installs-nothing.md) |
| recovery | [vaults-2: `recover apply` keeps no record of a process that had entered the epoch](bugs/0.6.0/recovery-late-apply-not-recorded.md) |
| recovery | [recovery-1: `confirm-start` forked the chain although a witness held later blocks](bugs/0.6.0/recovery-late-witness.md) |
| recovery | [recovery-15: a recovery ignored the local indexer](bugs/0.6.0/recovery-local-indexer-ignored.md) |
| recovery | [recovery-8: after a recovery, new disks did not copy the unarchived blocks](bugs/0.6.0/recovery-no-reported-floor.md) |
| recovery | [vaults-4: a second recovery ignored the first one's notarized parent](bugs/0.6.0/recovery-notarized-parent-ignored.md) |
| recovery | [recovery-11: `recover resume` rejected its own plan](bugs/0.6.0/recovery-own-plan-rejected.md) |
| recovery | [branches-2: after a large loss, new payments of uninvolved accounts were refused](bugs/0.6.0/recovery-refused-uninvolved-senders.md) |
| recovery | [epochs-2: a newly proposed plan repeats the epoch id, if its signer's host never ran `apply`](bugs/0.6.0/recovery-repeated-epoch-id.md) |
| recovery | [recovery-13 and suspected-1: a second recovery reused the epoch id](bugs/0.6.0/recovery-reused-epoch-id.md) |
| recovery | [recovery-7: a recovery discarded unarchived blocks that its approvers held](bugs/0.6.0/recovery-unarchived-blocks-discarded.md) |
| recovery | [recovery-2: a recovery dropped a fork and reported no loss](bugs/0.6.0/recovery-uncompared-blocks.md) |
| recovery | [operations-7, operations-10: a fork was not detected across a change of members or an upgrade](bugs/0.6.0/recovery-undetected-fork-across-an-epoch-start.md) |
| recovery | [plans-2: an undone reconfiguration still ended its epoch by time](bugs/0.6.0/recovery-undone-end-time.md) |
| recovery | [known-14: an upgrade could drop a block whose notarization was not logged](bugs/0.6.0/recovery-unlogged-notarization.md) |
| sdk | [payers-4: Ctrl-C in a Python call lost the ids of sent payments](bugs/0.6.0/sdk-interrupted-python-call.md) |
| sdk | [clients-5: `send_payments` raises after it has paid](bugs/0.6.0/sdk-lost-results.md) |
| sdk | [history-4: a stream returns one result per tick](bugs/0.6.0/sdk-one-result-per-tick.md) |
| sdk | [clients-9: a proxy's JSON error loses a payment](bugs/0.6.0/sdk-proxy-error-loses-a-payment.md) |
| sdk | [clients-8: queued calls ignore their timeout](bugs/0.6.0/sdk-queued-calls-ignore-timeouts.md) |
| sdk | [wallets-1, wallets-4, wallets-5: readers and a recovery that they have verified](bugs/0.6.0/sdk-readers-after-a-second-recovery.md) |
| sdk | [connectors-2: a resume point kept undone credits](bugs/0.6.0/sdk-resume-point-kept-undone-credits.md) |
| sdk | [clients-7: `send_payments` resends one payment at a time](bugs/0.6.0/sdk-sequential-resends.md) |
| sdk | [clients-4: several callers report one payment](bugs/0.6.0/sdk-shared-payment-id.md) |
| sdk | [sdk-2: Python signed with the fee of the genesis](bugs/0.6.0/sdk-signed-with-the-genesis-fee.md) |
| sdk | [connectors-1: a TLS handshake could hang forever](bugs/0.6.0/sdk-tls-handshake-hangs.md) |
| sdk | [suspected-5: a void payment executed beside its replacement after a recovery](bugs/0.6.0/sdk-void-payment-resent.md) |
| sdk | [sdk-5: the Python client raised the wrong exceptions](bugs/0.6.0/sdk-wrong-python-exceptions.md) |
| storage | [storage-3: a damaged outgoing slice was not repaired](bugs/0.6.0/storage-damaged-outgoing-slice.md) |
| storage | [core-1: a loss of the quorum filled the other validators' disks](bugs/0.6.0/storage-disks-filled-without-a-quorum.md) |
| storage | [storage-6: ENOSPC ended the process while the disk showed free space](bugs/0.6.0/storage-enospc-ended-the-process.md) |
| storage | [core-6: a failed `open` made replicas forget intact records](bugs/0.6.0/storage-failed-open-forgot-records.md) |
| storage | [known-24: a stopped shard or a deep backlog grows logs past their budget (open)](bugs/0.6.0/storage-logs-exceed-their-budget.md) |
| storage | [storage-4: a loss at either end of the log was not reported](bugs/0.6.0/storage-loss-at-the-ends-of-the-log.md) |
| storage | [storage-1, in part: no alert fired for a missing master block](bugs/0.6.0/storage-no-alert-for-a-missing-master-block.md) |
| storage | [storage-1: a new disk was ready without the master blocks of a stopped shard](bugs/0.6.0/storage-ready-without-master-blocks.md) |
| storage | [checks-1: slow syncs delay a restart (partly open)](bugs/0.6.0/storage-slow-syncs-delay-a-restart.md) |
| storage | [core-5: a start deleted intact snapshots that it could not open](bugs/0.6.0/storage-unreadable-snapshot-deleted.md) |
| sync | [cluster-1: concurrent catch-up congested a limited link](bugs/0.6.0/sync-congested-catch-up.md) |
| sync | [downloads-1: a restarted collator left old payments undecided while a verifier was down](bugs/0.6.0/sync-endless-backfill.md) |
| sync | [known-22: one provider's false batches spoil a snapshot download](bugs/0.6.0/sync-false-batches-spoil-a-snapshot.md) |
| sync | [known-22: one false floor kept a new disk unready](bugs/0.6.0/sync-false-floor-kept-a-disk-unready.md) |
| sync | [ranges-1: the download window took latency for a low rate](bugs/0.6.0/sync-latency-taken-for-a-low-rate.md) |
| sync | [downloads-2: below 4 Mbit/s, a catch-up downloaded everything three or four times](bugs/0.6.0/sync-repeated-downloads-on-a-slow-link.md) |
| sync | [core-2: catching up searched every master block of a shard's earlier outage](bugs/0.6.0/sync-search-through-an-outage.md) |
| sync | [history-3: catching up took two or three round trips per block](bugs/0.6.0/sync-sequential-catch-up.md) |
| sync | [checks-2: a snapshot download awaited each silent provider in turn](bugs/0.6.0/sync-silent-snapshot-providers.md) |
| sync | [checks-2: waits for silent peers added up to over 5 s](bugs/0.6.0/sync-silent-validator-and-owner.md) |
| sync | [readiness-2: a destination never asked the archive for a slice](bugs/0.6.0/sync-slice-not-fetched-from-the-archive.md) |
| sync | [review-3: a slow provider kept a collator behind](bugs/0.6.0/sync-slow-provider.md) |
| sync | [cluster-3: snapshots never arrived through a slow link](bugs/0.6.0/sync-snapshots-on-a-slow-link.md) |
| sync | [checks-2: silent peers and a lost response delayed a replica's snapshot](bugs/0.6.0/sync-waits-before-a-snapshot.md) |
| testing | [ports-1: a test fails when its port range starts near 65,535](bugs/0.6.0/testing-port-range-overflow.md) |
| testing | [check-5: tests pass without running](bugs/0.6.0/testing-skipped-tests.md) |
| testing | [version-1: the test version changed its rules with the program](bugs/0.6.0/testing-test-version-changed-its-rules.md) |
| upgrade | [upgrade-9: `upgrade apply` kept blocks that a recovery had dropped](bugs/0.6.0/upgrade-missed-recovery.md) |
| upgrade | [upgrade-own-directory-lock: an upgrade failed on the lock of a store that it had just closed](bugs/0.6.0/upgrade-own-directory-lock.md) |
| upgrade | [runbooks-4: the upgrade from 0.4.0 leaves some processes running](bugs/0.6.0/upgrade-processes-left-running.md) |
| upgrade | [upgrade-11: `upgrade resume` reused a stale plan](bugs/0.6.0/upgrade-stale-plan.md) |

### 0.7.0

| Area | Entry |
|---|---|
| admission | [known-16: a flood into one shard delays unrelated payments](bugs/0.7.0/admission-flood-delays-unrelated-payments.md) |
| admission | [quota-1: a sender's later payments kept out the one that they waited for](bugs/0.7.0/admission-successors-fill-the-quota.md) |
| clients | [refunds-1: `rubicon refund` returned more than the payment](bugs/0.7.0/clients-refund-beyond-the-trace.md) |
| indexer | [indexer-lag-1: indexers fell behind at 450,000 payments/s across sites](bugs/0.7.0/indexer-loads-one-master-block-at-a-time.md) |
| sites | [sites-2: a failback across regions delays payments to 4.7 s](bugs/0.7.0/sites-slow-failback.md) |
| sync | [seed-7200589: earlier timeouts lengthen the wait for a silent provider](bugs/0.7.0/sync-timeout-grows-after-timeouts.md) |
