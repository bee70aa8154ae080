//! The stored format, imports and dropped branches, on a chain that the test signs itself.

use std::sync::Arc;

use bytes::Bytes;
use object_store::memory::InMemory;
use rubicon_ledger::PaymentsApplication;
use rubicon_master::{
    CertifiedHeader, FinalMasterBlock, FinalityVerifier, MasterState, SignerSet,
    derive_validator_keys,
};
use rubicon_types::{
    ApprovedEpochStart, EpochConfig, EpochStart, Genesis, GenesisShard, Hash, Header, SecretKey,
    ShardAssignment, ShardId, ShardSet, StartReason, encode,
};

use crate::{
    Archive, ArchiveConfig, ArchiveError, ArchiveReader,
    master_blocks::{FullEntry, MASTER_STREAM, MasterObject},
    object::{decode_object, encode_object},
    protocol::{ArchiveProgress, ShardProgress},
    shard_blocks::{IDLE_BODY, ShardObject, derive_idle_position},
    stream::{DIRECTORY_HEIGHTS, Stream, StreamObject, StreamWriter},
};

mod abandoned;
mod backups;
mod s3;

const SHARD: ShardId = ShardId(0);

fn create_key() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

pub(crate) fn create_reader() -> ArchiveReader<PaymentsApplication> {
    let config = EpochConfig {
        validators: vec![derive_validator_keys(&create_key())],
        collators: vec![create_key().public_key()],
        shards: vec![ShardAssignment {
            collators: vec![0],
            committee: vec![0],
        }],
        ..EpochConfig::new(1)
    };
    let genesis = Genesis {
        name: "test".into(),
        is_test_chain: true,
        config,
        shards: vec![GenesisShard::default()],
    };
    ArchiveReader::new(
        PaymentsApplication,
        Archive::from_store(Arc::new(InMemory::new()), Hash::ZERO),
        Arc::new(genesis),
    )
}

/// Builds `count` checkpoints after `state` in the latest epoch, each with one idle shard block.
fn extend_chain(
    verifier: &FinalityVerifier,
    state: &MasterState,
    interval_ms: u64,
    count: usize,
) -> Vec<FullEntry> {
    let (config, mut state) = (&verifier.latest_epoch().config, state.clone());
    let build_entry = |_| {
        let (parent, time_ms) = (&state.shards[0].header, state.time_ms + interval_ms);
        let mut header = Header {
            epoch: config.epoch,
            height: parent.height + 1,
            parent_hash: parent.hash(),
            chain_time_ms: time_ms,
            master_ref: state.height,
            retain_from_master_height: state.height.max(1),
            record_hash: Hash::of(&IDLE_BODY),
            ..Header::default()
        };
        header.position_hash = derive_idle_position(&header).hash();
        let headers = vec![CertifiedHeader {
            header,
            signers: SignerSet::default(),
            certified_at_ms: 0,
        }];
        let block;
        (block, state) = state
            .build_block(config, time_ms, headers, Vec::new())
            .unwrap();
        let proof = verifier.sign_proof(&[create_key()], block.height, block.hash());
        FullEntry {
            block: Arc::new(FinalMasterBlock { block, proof }),
            state: Some(Arc::new(state.clone())),
        }
    };
    (0..count).map(build_entry).collect()
}

async fn append_blocks(
    reader: &ArchiveReader<PaymentsApplication>,
    epoch: u32,
    entries: &[FullEntry],
) -> crate::Result<()> {
    let mut writer = StreamWriter::new(Stream::new(reader.archive(), epoch, MASTER_STREAM));
    writer.append_entries::<MasterObject>(entries).await
}

fn create_progress(master_height: u64) -> ArchiveProgress {
    let shard = ShardProgress {
        height: 3,
        replay_message_count: Some(4),
    };
    ArchiveProgress {
        epoch: 1,
        master_height,
        master_hash: None,
        shards: [(SHARD, shard)].into(),
    }
}

fn add_recovery(
    reader: &ArchiveReader<PaymentsApplication>,
    parent: &FullEntry,
    dropped_blocks: Vec<Hash>,
) {
    add_start(reader, create_recovery(reader, parent, dropped_blocks));
}

fn create_recovery(
    reader: &ArchiveReader<PaymentsApplication>,
    parent: &FullEntry,
    dropped_blocks: Vec<Hash>,
) -> EpochStart {
    EpochStart {
        previous_id: reader.verifier().latest_epoch().id,
        reason: StartReason::Recovery,
        config: Arc::new(EpochConfig {
            epoch: reader.verifier().latest_epoch().number() + 1,
            ..reader.genesis().config.clone()
        }),
        parent_height: parent.block.block.height,
        parent_hash: parent.block.block.hash(),
        dropped_blocks,
        recovery: Default::default(),
        upgrade: None,
    }
}

fn add_start(reader: &ArchiveReader<PaymentsApplication>, start: EpochStart) {
    let approvals = vec![start.approve(0, &create_key())];
    (reader.verifier())
        .add_epoch_starts(&[ApprovedEpochStart::new(start, approvals)])
        .unwrap();
}

#[tokio::test]
async fn recovery_onto_another_branch_hides_the_archived_one() {
    let reader = create_reader();
    let verifier = reader.verifier();
    let archived = extend_chain(verifier, &MasterState::genesis(reader.genesis()), 600, 9);
    let chosen = extend_chain(verifier, archived[3].state.as_ref().unwrap(), 1200, 2);
    append_blocks(&reader, 1, &archived).await.unwrap();
    reader
        .archive()
        .write_progress("archiver-0", &create_progress(9))
        .await
        .unwrap();
    assert!(matches!(
        append_blocks(&reader, 1, &chosen).await,
        Err(ArchiveError::Conflict(_))
    ));

    add_recovery(&reader, &chosen[1], vec![archived[4].block.block.hash()]);
    reader.write_epoch_starts(0).await.unwrap();
    let progress = reader.merge_markers(ShardSet::all(1)).await.unwrap();
    assert_eq!(
        (
            progress.epoch,
            progress.master_height,
            progress.shards[&SHARD].height
        ),
        (2, 4, 0)
    );
    let continuation = [
        &chosen[..],
        &extend_chain(verifier, chosen[1].state.as_ref().unwrap(), 600, 2),
    ]
    .concat();
    append_blocks(&reader, 2, &continuation).await.unwrap();

    let reader = ArchiveReader::new(
        PaymentsApplication,
        reader.archive().clone(),
        reader.genesis().clone(),
    );
    for FullEntry { block, .. } in archived[..4].iter().chain(&continuation) {
        let stored = reader
            .read_master_block(block.block.height)
            .await
            .unwrap()
            .unwrap();
        assert_eq!(stored.summary, block.block.summarize());
    }
    assert_eq!(reader.read_master_block(9).await, Ok(None));
}

#[tokio::test]
async fn well_formed_object_with_an_altered_block_is_refused() {
    let reader = create_reader();
    let mut entries = extend_chain(
        reader.verifier(),
        &MasterState::genesis(reader.genesis()),
        600,
        5,
    );
    Arc::make_mut(&mut entries[1].block).block.headers[0]
        .header
        .fees = 1;
    append_blocks(&reader, 1, &entries).await.unwrap();
    assert!(matches!(
        reader.read_master_block(2).await,
        Err(ArchiveError::Invalid { .. })
    ));
    assert!(
        reader
            .read_master_block(3)
            .await
            .unwrap()
            .unwrap()
            .full
            .is_none()
    );
}

#[tokio::test]
async fn second_import_fills_the_gaps_of_the_first() {
    let reader = create_reader();
    let heights = (1..3 * DIRECTORY_HEIGHTS).step_by(100);
    let traces: Vec<_> = heights
        .map(|height| (height, Bytes::from(encode(&height))))
        .collect();
    for range in [10..20, 50..60, 0..traces.len(), 0..traces.len()] {
        reader
            .archive()
            .import_traces(SHARD, &traces[range])
            .await
            .unwrap();
    }
    for (height, trace) in traces {
        let [header, idle_header] = [height, height + 1].map(|height| Header {
            height,
            ..Header::default()
        });
        assert_eq!(reader.read_imported_trace(&header).await, Ok(Some(trace)));
        assert_eq!(reader.read_imported_trace(&idle_header).await, Ok(None));
    }
}

#[tokio::test]
async fn second_writer_stores_the_blocks_that_the_first_skipped() {
    let reader = create_reader();
    let append_entries = async |entries: &[(u64, &'static str)]| {
        let entries: Vec<_> = entries
            .iter()
            .map(|&(height, text)| (height, Bytes::from(text)))
            .collect();
        let mut writer = StreamWriter::new(Stream::new(reader.archive(), 1, "blocks"));
        writer.append_entries::<ShardObject>(&entries).await
    };
    let read_entry = |height| reader.read_shard_entry(1, "blocks".into(), height, |_| true);
    let partial = [(1, ""), (2, "b"), (4, "d"), (5, "")];
    let complete = [(1, "a"), (2, "b"), (3, "c"), (4, "d"), (5, "e"), (6, "f")];
    append_entries(&partial).await.unwrap();
    assert_eq!(read_entry(1).await, Ok(None));
    for entries in [&complete[..], &complete, &partial, &[(6, "")]] {
        append_entries(entries).await.unwrap();
    }
    for (height, expected) in complete {
        assert_eq!(read_entry(height).await, Ok(Some(expected.into())));
    }
    let result = append_entries(&[(3, "x")]).await;
    assert!(matches!(result, Err(ArchiveError::Conflict(_))));
}

#[tokio::test]
async fn damaged_marker_and_last_object_do_not_stop_a_writer() {
    let reader = create_reader();
    let entries = extend_chain(
        reader.verifier(),
        &MasterState::genesis(reader.genesis()),
        600,
        5,
    );
    for name in [
        "progress/archiver-0",
        "epoch-1/master/000000000/000000000001",
    ] {
        reader
            .archive()
            .replace_object(name, Bytes::from_static(&[1, 2, 3]))
            .await
            .unwrap();
    }
    assert_eq!(reader.read_progress().await, Ok(vec![0]));
    append_blocks(&reader, 1, &entries[3..]).await.unwrap();
    assert!(reader.read_master_block(4).await.unwrap().is_some());
    append_blocks(&reader, 1, &entries).await.unwrap();
    assert_blocks_stored(&reader, &entries).await;
    let copy = (reader.archive()).get_object("damaged/epoch-1/master/000000000/000000000001");
    assert_eq!(copy.await.unwrap().unwrap(), [1, 2, 3][..]);
}

async fn assert_blocks_stored(reader: &ArchiveReader<PaymentsApplication>, entries: &[FullEntry]) {
    for FullEntry { block, .. } in entries {
        let reader = reader.clone_without_cache();
        let stored = reader.read_master_block(block.block.height).await;
        assert_eq!(stored.unwrap().unwrap().summary, block.block.summarize());
    }
}

#[tokio::test]
async fn master_objects_of_a_writer_that_skipped_blocks_do_not_overlap_those_of_another() {
    // Each step is the index of a writer, and the indexes of the entries that it appends.
    for (steps, expected_heights) in [
        ([(0, 0..2), (1, 2..9), (0, 4..6)], &[1, 3][..]),
        ([(1, 0..2), (0, 4..6), (1, 2..9)], &[1, 3, 5, 7]),
    ] {
        let reader = create_reader();
        let genesis_state = MasterState::genesis(reader.genesis());
        let entries = extend_chain(reader.verifier(), &genesis_state, 600, 9);
        let stream = Stream::new(reader.archive(), 1, MASTER_STREAM);
        let mut writers = [(); 2].map(|()| StreamWriter::new(stream.clone()));
        for (index, range) in steps {
            writers[index]
                .append_master_entries(&entries[range])
                .await
                .unwrap();
        }
        assert_eq!(
            stream.list_first_heights(1).await.unwrap(),
            expected_heights
        );
        assert_blocks_stored(&reader, &entries).await;
    }
}

#[tokio::test]
async fn gap_inside_a_master_object_is_filled_and_is_no_conflict() {
    let reader = create_reader();
    let genesis_state = MasterState::genesis(reader.genesis());
    let mut entries = extend_chain(reader.verifier(), &genesis_state, 600, 4);
    entries.iter_mut().for_each(|entry| entry.state = None);
    for entries in [&[&entries[..1], &entries[3..]].concat(), &entries] {
        append_blocks(&reader, 1, entries).await.unwrap();
    }
    assert_blocks_stored(&reader, &entries).await;
}

#[test]
fn block_with_another_header_is_refused_before_its_body_is_decoded() {
    let [expected, other] = [1, 2].map(|height| Header {
        height,
        ..Header::default()
    });
    let malformed_record = [other.encode_prefix(&Default::default()), vec![255; 9]].concat();
    let result = create_reader().decode_block(&expected, &encode(&malformed_record).into());
    let message = result.err().unwrap().to_string();
    assert!(message.contains("its header does not have"), "{message}");
}

#[test]
fn objects_of_release_0_3_0_decode() {
    let golden: Vec<_> = include_str!("golden_v1.txt")
        .lines()
        .map(|line| hex::decode(line).unwrap())
        .collect();
    assert_eq!(decode_object(&golden[0]), Ok(create_progress(2)));
    let blocks = ShardObject::unpack_entries(decode_object(&golden[1]).unwrap());
    assert_eq!(blocks.get_entry(7).unwrap(), "ab");
    // Four idle blocks, of which the last is a checkpoint.
    let master = MasterObject::unpack_entries(decode_object(&golden[2]).unwrap());
    let [reduced, full] = [2, 3].map(|height| master.get_block(height).unwrap());
    assert_eq!(reduced.summary.hash(), full.summary.parent_hash);
    assert!(reduced.old.is_none() && full.old.is_some());
    assert_eq!(master.summarize_last_state().unwrap().height, 4);

    let next_version = [&[2], &encode_object(&0u8)[1..]].concat();
    assert!(
        decode_object::<u8>(&next_version)
            .unwrap_err()
            .contains("format version")
    );
}

#[test]
fn s3_needs_an_endpoint_and_both_credentials() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "secret_access_key = 'do-not-print'").unwrap();
    let table = format!(
        "[s3]\nregion = 'r'\nbucket = 'b'\ncredentials_file = '{}'\n",
        file.path().display()
    );
    assert!(
        toml::from_str::<ArchiveConfig>(&table)
            .unwrap_err()
            .message()
            .contains("endpoint")
    );
    let config = toml::from_str(&format!("{table}endpoint = 'http://127.0.0.1:1'")).unwrap();
    let message = Archive::open(&config, Hash::ZERO)
        .err()
        .unwrap()
        .to_string();
    assert!(
        message.contains("access_key_id") && !message.contains("do-not-print"),
        "{message}"
    );
}

#[tokio::test]
async fn unreachable_directory_fails_operations_until_it_returns() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive");
    std::fs::write(&path, "").unwrap();
    let config = crate::ArchiveConfig::Directory(path.clone());
    let archive = Archive::open(&config, Hash::ZERO).unwrap();
    assert!(matches!(
        archive.get_object("name").await,
        Err(ArchiveError::Unavailable(_))
    ));

    std::fs::remove_file(path).unwrap();
    assert!(archive.create_object("name", "value".into()).await.unwrap());
    let reopened = Archive::open(&config, Hash::ZERO).unwrap();
    assert_eq!(reopened.get_object("name").await.unwrap().unwrap(), "value");
}
