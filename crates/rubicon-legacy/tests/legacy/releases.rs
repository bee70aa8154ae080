//! Reads the logs, archives and proof files of the killed chains that the upgrade tests start from.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use bytes::Bytes;
use rubicon_legacy::{
    Config, LoggedBlock,
    master::{self, ArchiveEntry, FinalBlock},
    payments::Payments,
    proof::{Subject, decode_evidence, verify_outcomes},
    read_final_state, view,
};
use rubicon_types::{ApprovedEpochStart, ByteReader, Genesis, Hash, ShardId};
use tempfile::TempDir;

const FIXTURES: [&str; 4] = [
    "0.3.0.tar.gz",
    "0.4.0.tar.gz",
    "0.5.0.tar.xz",
    "0.6.0.tar.xz",
];

/// A record's kind, shard, height and hash.
type RecordKey = (u8, u8, u64, Hash);

struct Fixture {
    directory: TempDir,
    genesis: Genesis,
}

impl Fixture {
    fn unpack(suffix: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let path = format!(
            "{}/../rubicon/tests/fixtures/chain-{suffix}",
            env!("CARGO_MANIFEST_DIR")
        );
        let status = Command::new("tar")
            .args(["-xf", &path])
            .current_dir(&directory)
            .status();
        assert!(status.unwrap().success());
        let json = fs::read(directory.path().join("chain/genesis.json")).unwrap();
        let genesis = Genesis::from_json(&json).unwrap();
        Self { directory, genesis }
    }

    /// The files below `directory` whose paths contain `pattern`.
    fn list_files(&self, directory: &str, pattern: &str) -> Vec<PathBuf> {
        fn visit(path: &Path, files: &mut Vec<PathBuf>) {
            match fs::read_dir(path) {
                Ok(entries) => entries.for_each(|entry| visit(&entry.unwrap().path(), files)),
                Err(_) => files.push(path.to_owned()),
            }
        }
        let mut files = Vec::new();
        visit(&self.directory.path().join(directory), &mut files);
        files.retain(|path| path.to_str().unwrap().contains(pattern));
        files
    }

    fn read_log(&self, node: &str) -> BTreeMap<RecordKey, Bytes> {
        let mut records = BTreeMap::new();
        for path in self.list_files(&format!("chain/nodes/{node}"), "/log.v1.") {
            let bytes = Bytes::from(fs::read(path).unwrap());
            let mut reader = ByteReader::new(&bytes);
            while let Ok((_magic, key, length, _checksums)) =
                reader.read_borsh::<(u16, RecordKey, u32, u128)>()
            {
                records.insert(
                    key,
                    bytes.slice_ref(reader.read_bytes(length as usize).unwrap()),
                );
            }
        }
        records
    }

    fn read_master_blocks(&self) -> Vec<FinalBlock> {
        (self.read_log("verifier-0-0").iter())
            .filter(|(key, _)| (key.0, key.1) == (master::FINAL_BLOCK_KIND, master::LOG_SHARD))
            .map(|(_, payload)| master::decode_record(payload).unwrap())
            .collect()
    }
}

#[test]
fn logs_give_every_block_and_the_final_state() {
    for fixture in FIXTURES.map(Fixture::unpack) {
        let (log, master_blocks) = (
            fixture.read_log("verifier-0-0"),
            fixture.read_master_blocks(),
        );
        let (chain_id, shard_count) = (
            fixture.genesis.compute_chain_id(),
            fixture.genesis.shard_count(),
        );
        let mut parent_hash = chain_id;
        for FinalBlock { block, .. } in &master_blocks {
            assert_eq!(block.parent_hash, parent_hash);
            parent_hash = block.summarize().hash();
        }
        for shard in (0..shard_count).map(ShardId) {
            let headers = master_blocks.iter().flat_map(|full| &full.block.headers);
            let blocks = Vec::from_iter(headers.filter(|entry| entry.header.shard == shard).map(
                |entry| {
                    let key = (
                        LoggedBlock::KIND,
                        shard.0,
                        entry.header.height,
                        entry.header.hash(),
                    );
                    LoggedBlock::decode(&log[&key]).unwrap()
                },
            ));
            let path = &fixture.list_files("chain/genesis_state", &format!("shard-{shard}"))[0];
            let records = blocks.iter().map(|block| block.record.clone());
            let state = read_final_state(&Payments, &fs::read(path).unwrap(), records).unwrap();
            assert!(state.header.height > 10);
            for block in blocks {
                let get_batch =
                    |hash: &Hash| log[&(LoggedBlock::BATCH_KIND, shard.0, 0, *hash)].clone();
                let batches = Vec::from_iter(block.batch_hashes.iter().map(get_batch));
                let get_address = |index| state.get_address(index);
                (block.into_block(&Payments, &chain_id, shard_count, &batches, &get_address))
                    .unwrap();
            }
        }
    }
}

#[test]
fn checkpoints_have_the_states_of_their_blocks() {
    for (suffix, node) in [
        ("pruned.tar.xz", "verifier-0-0"),
        ("0.5.0.tar.xz", "joined-verifier-0"),
        ("0.6.0.tar.xz", "joined-verifier-0"),
    ] {
        let fixture = Fixture::unpack(suffix);
        let config: Config = view::convert(&fixture.genesis.config).unwrap();
        let mut log = fixture.read_log(node);
        log.retain(|key, _| (key.0, key.1) == (master::CHECKPOINT_KIND, master::LOG_SHARD));
        assert!(!log.is_empty(), "{suffix}");
        for (key, payload) in log {
            let (block, mut state) = master::decode_checkpoint(&payload, &config).unwrap();
            assert_eq!(state.height, key.2);
            state.time_ms += 1;
            assert!(state.check_result(&block.block.summarize()).is_err());
        }
    }
}

#[test]
fn archives_have_the_logged_master_blocks() {
    for fixture in FIXTURES[1..].iter().map(|suffix| Fixture::unpack(suffix)) {
        let (blocks, mut reduced_count, mut state_count) = (fixture.read_master_blocks(), 0, 0);
        for path in fixture.list_files("chain/archive", "/master/") {
            let content = zstd::decode_all(&fs::read(path).unwrap()[1..]).unwrap();
            for entry in master::decode_archive_object(&content).unwrap() {
                let summary = entry.summarize();
                assert_eq!(
                    summary,
                    blocks[summary.height as usize - 1].block.summarize()
                );
                match entry {
                    ArchiveEntry::Reduced(..) => reduced_count += 1,
                    ArchiveEntry::Full(_, Some(state)) => {
                        state.check_result(&summary).unwrap();
                        state_count += 1;
                    }
                    ArchiveEntry::Full(_, None) => {}
                }
            }
        }
        assert!(reduced_count > 0 && state_count > 0);
    }
}

#[test]
fn proof_files_match_their_headers() {
    for fixture in FIXTURES.map(Fixture::unpack) {
        let chain_id = fixture.genesis.compute_chain_id();
        for path in fixture.list_files("proofs", ".json") {
            let file: serde_json::Value =
                serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            let evidence = hex::decode(file["evidence"].as_str().unwrap()).unwrap();
            let format_version = file["format_version"].as_u64().unwrap() as u32;
            let (_, subject) =
                decode_evidence::<ApprovedEpochStart>(format_version, &chain_id, &evidence)
                    .unwrap();
            match subject {
                Subject::Receipt(mut receipt) => {
                    let outcomes = &mut receipt.outcomes[0];
                    assert!(verify_outcomes(
                        &outcomes.block.header,
                        &outcomes.leaves,
                        &outcomes.nodes
                    ));
                    outcomes.leaves[0].1.fee += 1;
                    assert!(!verify_outcomes(
                        &outcomes.block.header,
                        &outcomes.leaves,
                        &outcomes.nodes
                    ));
                }
                Subject::Balance(evidence) => {
                    let mut header = evidence.block.clone().unwrap().header;
                    let account = evidence
                        .verify_account(&header)
                        .unwrap()
                        .unwrap_or_default();
                    assert_eq!(
                        file["claim"]["balance"],
                        account.balance.to_string(),
                        "{path:?}"
                    );
                    (header.state_root, header.addresses_root) = (Hash::ZERO, Hash::ZERO);
                    assert!(evidence.verify_account(&header).is_err());
                }
            }
        }
    }
}
