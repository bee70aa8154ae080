//! Writes valid inputs for the targets in `fuzz/`, taken from a simulated chain under load.

use std::{collections::BTreeSet, fs, path::PathBuf};

use clap::Parser;
use rubicon_admission::PaymentQuery;
use rubicon_client::evidence::{
    AccountEntry, AccountEvidence, Evidence, HeaderEvidence, SettlementEvidence,
};
use rubicon_engine::Application;
use rubicon_ledger::PaymentsApplication;
use rubicon_ledger::encode_payments;
use rubicon_master::{ForkEvidence, ProvenBlock};
use rubicon_node::Node;
use rubicon_simulation::{ChainParameters, Cluster, Fault, MemberChange, Traffic, run_scenario};
use rubicon_store::Disk;
use rubicon_types::{
    Address, ApprovedEpochStart, Bounce, ConfigChange, EpochStart, Hash, SettlementBlock,
    SettlementProof, ShardId, SignedConfigChange, StartReason, encode,
};

const SHARD: ShardId = ShardId(0);

/// Writes seed inputs to one subdirectory per fuzz target.
#[derive(Clone, Parser)]
struct Corpus {
    /// Usually `fuzz/corpus`.
    output_directory: PathBuf,
}

impl Corpus {
    fn write_seed(&self, target: &str, bytes: &[u8]) {
        let directory = self.output_directory.join(target);
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join(Hash::of(bytes).to_string()), bytes).unwrap();
    }

    /// Keeps one payload of each channel, first byte and order of size.
    fn capture_messages(&self, cluster: &Cluster) {
        let (corpus, mut shapes) = (self.clone(), BTreeSet::new());
        cluster.set_filter(move |delivery| {
            let (channel, payload) = (delivery.channel, delivery.payload);
            let tag = payload.first().map(|&byte| byte.min(4));
            if shapes.insert((channel, tag, payload.len().checked_ilog2())) {
                corpus.write_seed("peer_message", &payload);
                corpus.write_seed(
                    "frame",
                    &rubicon_network::fuzzing::encode_frame(channel, payload.clone()),
                );
            }
            Some(payload)
        });
    }

    fn write_master_seeds(&self, cluster: &Cluster, node: &Node<PaymentsApplication>) {
        let (state, proof) = node.master.prove_state();
        let blocks: Vec<_> = (1..=state.height)
            .filter_map(|height| node.master.get_block(height))
            .collect();
        for block in &blocks {
            self.write_seed("master_data", &encode(block));
        }
        for object in rubicon_archive::fuzzing::encode_master_object(&blocks, &state) {
            self.write_seed("archive_object", &object);
        }
        let proof = proof.unwrap();
        self.write_seed("master_data", &encode(&proof));
        let (known, conflicting) = (ProvenBlock::from(&*blocks[0]), proof.into());
        self.write_seed("master_data", &ForkEvidence { known, conflicting }.encode());
        let summaries = blocks.iter().take(3).map(|block| {
            let proven = ProvenBlock::from(&**block);
            let has_proof = proven.summary.height > 1;
            (proven.summary, has_proof.then_some(proven.finality))
        });
        self.write_seed(
            "master_data",
            &encode(&(1u8, summaries.collect::<Vec<_>>())),
        );
        let change = ConfigChange::new(node.master.epoch(), &state.revisions);
        self.write_seed("master_data", &encode(&change.to_revision(1, 1)));
        self.write_seed("master_data", &encode(&SignedConfigChange::from(change)));
        let start = EpochStart {
            previous_id: cluster.chain.chain_id,
            reason: StartReason::Recovery,
            config: state.config.create_successor().into(),
            parent_height: state.height,
            parent_hash: state.block_hash,
            dropped_blocks: vec![Hash::ZERO],
            recovery: Default::default(),
            upgrade: None,
        };
        let approvals = (0..)
            .zip(cluster.chain.list_verifiers(SHARD))
            .map(|(index, id)| start.approve(index, &cluster.chain.get_signing_key(id)))
            .collect();
        self.write_seed(
            "master_data",
            &encode(&ApprovedEpochStart::new(start, approvals)),
        );
    }

    async fn write_block_seeds(&self, node: &Node<PaymentsApplication>, height: u64) {
        let admission = &node.admissions.list_admissions()[0];
        let (entry, trace) = admission.shard().trace_block(height).await.unwrap();
        let block = &entry.block;
        self.write_seed("master_data", &encode(&block.header));
        self.write_seed("shard_data", &trace);
        self.write_seed("exported_block", &trace);
        for (_, slice) in block.diff.iter() {
            self.write_seed("shard_data", slice.as_bytes());
            let compact = PaymentsApplication::compress_slice(block, slice).unwrap();
            self.write_seed("shard_data", &compact);
        }
        let payments = encode_payments(&block.externals).to_vec();
        self.write_seed("payment", &payments);
        let indexes = vec![Some(0); block.externals.len()];
        self.write_seed(
            "payment",
            &PaymentsApplication::compress_batch(&block.externals, &indexes),
        );
        self.write_seed(
            "commit_record",
            &[&encode(&payments)[..], &block.record].concat(),
        );
        if let Some(payment) = block.externals.first() {
            let chain_id = node.master.epoch().id;
            let json = rubicon_client::json::PaymentJson::new(&chain_id, payment);
            self.write_seed("payment", &serde_json::to_vec(&json).unwrap());
            // The field `payment` of a `PaymentLocator`, whose length takes two bytes.
            let [low, high] = [
                payment.as_bytes().len() % 128,
                payment.as_bytes().len() / 128,
            ];
            let prefix = [0x22, low as u8 | 0x80, high as u8];
            self.write_seed("api_request", &[&prefix[..], payment.as_bytes()].concat());
            self.write_seed("api_request", payment.sender().to_string().as_bytes());
            let result = admission
                .prove_status(&PaymentQuery::Id(*payment.id()))
                .await;
            self.write_seed("evidence", &result.unwrap().evidence);
        }
        let parent = admission
            .shard()
            .read_final_block(height - 1)
            .await
            .unwrap();
        let blocks = [&parent.block, block].map(|block| SettlementBlock {
            header: block.header.clone(),
            position: Some(block.position.clone()),
            bounces: block
                .bounces
                .prove_range(Bounce::create_range(SHARD, 0..u64::MAX)),
        });
        let master = node.master.get_block(entry.finality.master_height).unwrap();
        let settlement = SettlementEvidence {
            block: HeaderEvidence::prove(&master, &block.header).unwrap(),
            proof: SettlementProof {
                blocks: blocks.into(),
            },
        };
        self.write_seed("evidence", &encode(&settlement));
    }

    async fn write_state_seeds(&self, node: &Node<PaymentsApplication>, address: Address) {
        let replica = &node.replicas.handles()[0];
        let write = replica.read_state(|state, master_height| {
            let mut snapshot = Vec::new();
            state.capture_snapshot().write_to(&mut snapshot).unwrap();
            self.write_seed("shard_data", &snapshot);
            fs::write(self.output_directory.join("snapshot"), snapshot).unwrap();
            let account = state.get_final_account(&address).unwrap().to_bytes();
            let present =
                AccountEntry::Present(account, state.prove_final_account(&address).unwrap());
            let mut absent = address;
            absent.0[16] ^= 1;
            let master = node.master.get_block(master_height).unwrap();
            let accounts = vec![AccountEvidence {
                block: HeaderEvidence::prove(&master, state.final_header()),
                accounts: vec![
                    (address, present),
                    (
                        absent,
                        AccountEntry::Absent(state.prove_final_absence(&absent).unwrap()),
                    ),
                ],
            }];
            self.write_seed(
                "evidence",
                &encode(&Evidence {
                    accounts,
                    ..Evidence::default()
                }),
            );
        });
        write.await.unwrap();
    }

    /// Replaces members. The file `pending_state` gets the parent state of the epoch's last block.
    async fn write_handover_seeds(&self, cluster: &Cluster, node: &Node<PaymentsApplication>) {
        let epoch = node.master.epoch().clone();
        let changes = [
            MemberChange::ReplaceValidator(1),
            MemberChange::ReplaceCollator(1),
        ];
        let signed = cluster.sign_member_changes(&changes);
        self.write_seed("master_data", &encode(&signed));
        assert!(cluster.commit_config_change(&signed, 5_000).await);
        let last_height = loop {
            let (state, proof) = node.master.prove_state();
            let block = node.master.get_block(state.height).unwrap();
            self.write_seed("master_data", &encode(&block));
            self.write_seed("master_data", &encode(&proof.unwrap()));
            if let Some((_, last_height)) = state.handover.previous {
                break last_height;
            }
            fs::write(self.output_directory.join("pending_state"), encode(&state)).unwrap();
            cluster.sleep_ms(20).await;
        };
        let last_block = node.master.get_block(last_height).unwrap();
        let start = last_block.to_epoch_start(&epoch).unwrap();
        self.write_seed("master_data", &encode(&start));
    }

    /// A seed is a file's name, a line feed and its content.
    fn write_disk_seeds(&self, disk: &dyn Disk) {
        for name in disk.list_files().unwrap() {
            let content = disk
                .open_file(&name)
                .unwrap()
                .read_at(0, usize::MAX)
                .unwrap();
            self.write_seed("store_file", &[name.as_bytes(), b"\n", &content].concat());
        }
    }
}

fn main() {
    let corpus = Corpus::parse();
    let parameters = ChainParameters {
        limits: ChainParameters::create_tiny_limits(),
        // The first collator keeps every block, and the second has sealed segments and snapshots.
        disk_budgets_bytes: vec![1 << 30, ChainParameters::SMALL_DISK_BUDGET_BYTES],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        corpus.capture_messages(cluster);
        cluster.wait_for_blocks(5, 10_000).await;
        let address = cluster.chain.get_address(SHARD, 1);
        cluster.set_traffic(Traffic {
            payments_per_s: 30,
            max_transfer_count: 3,
            hot_accounts: vec![address],
            hot_percent: 50,
            irregular_percent: 30,
        });
        cluster
            .inject_fault(
                &cluster.chain.list_verifiers(SHARD)[..1],
                Fault::WipeDisk,
                8_000,
            )
            .await;
        cluster.wait_for_blocks(10, 20_000).await;
        let collators = cluster.chain.list_collators(SHARD);
        let node = cluster.get_node(collators[0]).unwrap();
        corpus.write_master_seeds(cluster, &node);
        for height in 2..cluster.get_height(SHARD) {
            corpus.write_block_seeds(&node, height).await;
        }
        corpus.write_state_seeds(&node, address).await;
        corpus.write_disk_seeds(&cluster.get_disk(collators[1]));
        corpus.write_handover_seeds(cluster, &node).await;
        let genesis = serde_json::to_vec(&cluster.chain.genesis).unwrap();
        corpus.write_seed("master_data", &genesis);
        fs::write(corpus.output_directory.join("genesis.json"), genesis).unwrap();
    });
}
