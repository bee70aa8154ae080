//! Overlapping objects, and backups that are copied into a refilled archive.

use std::ops::RangeInclusive;

use super::*;

const STREAM: &str = "shard-0/blocks";
const DIRECTORY: &str = "epoch-1/shard-0/blocks/000000000";

fn create_entries(heights: RangeInclusive<u64>) -> Vec<(u64, Bytes)> {
    Vec::from_iter(heights.map(|height| (height, encode(&height).into())))
}

/// Writes as version 0.5.0 did. The first `lost_count` entries are empty.
async fn write_legacy_object(archive: &Archive, heights: RangeInclusive<u64>, lost_count: usize) {
    let name = format!("{DIRECTORY}/{:012}", heights.start());
    let mut entries = create_entries(heights);
    entries[..lost_count]
        .iter_mut()
        .for_each(|entry| entry.1.clear());
    let bytes = encode_object(&ShardObject::pack_entries(&entries));
    assert!(archive.create_object(&name, bytes).await.unwrap());
}

/// Checks both sequential reads and reads without a cache.
async fn assert_entries_stored(reader: &ArchiveReader<PaymentsApplication>, last_height: u64) {
    for (height, bytes) in create_entries(1..=last_height + 1) {
        for reader in [reader, &reader.clone_without_cache()] {
            let stored = reader.read_shard_entry(1, STREAM.into(), height, |_| true);
            let expected = (height <= last_height).then(|| bytes.clone());
            assert_eq!(stored.await, Ok(expected), "height {height}");
        }
    }
}

#[tokio::test]
async fn overlapping_legacy_objects_hide_no_block() {
    let reader = create_reader();
    for (heights, lost_count) in [(1..=3, 0), (2..=12, 4), (4..=6, 0), (7..=8, 0)] {
        write_legacy_object(reader.archive(), heights, lost_count).await;
    }
    assert_entries_stored(&reader, 12).await;

    let genesis_state = MasterState::genesis(reader.genesis());
    let entries = extend_chain(reader.verifier(), &genesis_state, 600, 9);
    for range in [0..9, 3..5] {
        let name = format!("epoch-1/master/000000000/{:012}", range.start + 1);
        let bytes = encode_object(&MasterObject::pack_entries(&entries[range]));
        reader.archive().create_object(&name, bytes).await.unwrap();
    }
    assert_eq!(
        reader
            .read_tip(false)
            .await
            .unwrap()
            .unwrap()
            .summary
            .height,
        9
    );
    assert_blocks_stored(&reader, &entries).await;
}

#[tokio::test]
async fn late_legacy_object_is_read() {
    let reader = create_reader();
    write_legacy_object(reader.archive(), 1..=3, 1).await;
    let bytes = encode_object(&ShardObject::pack_entries(&create_entries(1..=1)));
    let name = format!("epoch-1/{STREAM}/late/000000000001");
    reader.archive().create_object(&name, bytes).await.unwrap();
    assert_entries_stored(&reader, 3).await;
}

#[tokio::test]
async fn copy_that_overwrites_objects_only_adds_blocks() {
    let [backup, refilled] = [(); 2].map(|()| create_reader());
    let mut refill_entries = create_entries(1..=9);
    refill_entries.drain(1..4);
    for (reader, entries, max_refill_height) in [
        (&backup, create_entries(1..=5), 0),
        (&refilled, refill_entries, 1),
    ] {
        let mut writer = StreamWriter::new(Stream::new(reader.archive(), 1, STREAM));
        writer.max_refill_height = max_refill_height;
        writer
            .append_entries::<ShardObject>(&entries)
            .await
            .unwrap();
    }
    for name in backup.archive().list_objects(DIRECTORY).await.unwrap() {
        let name = format!("{DIRECTORY}/{name}");
        let bytes = backup.archive().get_object(&name).await.unwrap().unwrap();
        refilled
            .archive()
            .replace_object(&name, bytes)
            .await
            .unwrap();
    }
    assert_entries_stored(&refilled, 9).await;
}

/// Version 0.5.0 reads only the object whose name is the highest number up to a height.
#[tokio::test]
async fn version_0_5_0_finds_written_and_restored_blocks() {
    let [written, restored] = [(); 2].map(|()| create_reader());
    for heights in [4..=6, 1..=9, 8..=12] {
        let mut writer = StreamWriter::new(Stream::new(written.archive(), 1, STREAM));
        writer.max_refill_height = 5;
        (writer
            .append_entries::<ShardObject>(&create_entries(heights))
            .await)
            .unwrap();
    }
    restored
        .archive()
        .restore_backup(written.archive(), &[])
        .await
        .unwrap();
    for archive in [written.archive(), restored.archive()] {
        let names = archive.list_objects(DIRECTORY).await.unwrap();
        for (height, expected) in create_entries(1..=12) {
            let is_lower = |name: &&String| name.parse().is_ok_and(|first: u64| first <= height);
            let name = format!("{DIRECTORY}/{}", names.iter().rfind(is_lower).unwrap());
            let stored = archive.read_value(&name).await.unwrap().unwrap();
            assert_eq!(
                ShardObject::unpack_entries(stored).get_entry(height),
                Some(&expected)
            );
        }
    }
}

#[tokio::test]
async fn legacy_backup_is_restored_into_a_legacy_refill_with_the_same_names() {
    let [backup, refilled] = [(); 2].map(|()| create_reader());
    write_legacy_object(backup.archive(), 1..=2, 0).await;
    write_legacy_object(backup.archive(), 3..=5, 0).await;
    write_legacy_object(refilled.archive(), 1..=9, 4).await;
    let damaged_name = format!("{DIRECTORY}/000000000006");
    (backup
        .archive()
        .create_object(&damaged_name, Bytes::new())
        .await)
        .unwrap();
    (backup
        .archive()
        .write_progress("a", &create_progress(2))
        .await)
        .unwrap();
    for expected in [(2, 0, 1), (0, 2, 1)] {
        let report = refilled
            .archive()
            .restore_backup(backup.archive(), &[])
            .await
            .unwrap();
        assert_eq!(
            (
                report.added_count,
                report.existing_count,
                report.damage.len()
            ),
            expected
        );
        assert_entries_stored(&refilled, 9).await;
    }
    assert_eq!(refilled.read_progress().await, Ok(vec![2]));
    (refilled
        .archive()
        .write_progress("a", &create_progress(9))
        .await)
        .unwrap();
    refilled
        .archive()
        .restore_backup(backup.archive(), &[])
        .await
        .unwrap();
    assert_eq!(refilled.read_progress().await, Ok(vec![9]));
}

#[tokio::test]
async fn newer_backup_advances_the_marker_of_an_older_one() {
    let [backup, restored] = [(); 2].map(|()| create_reader());
    for height in [2, 5] {
        backup
            .archive()
            .write_progress("a", &create_progress(height))
            .await
            .unwrap();
        restored
            .archive()
            .restore_backup(backup.archive(), &[])
            .await
            .unwrap();
        assert_eq!(restored.read_progress().await, Ok(vec![height]));
    }
}

#[tokio::test]
async fn backup_of_another_branch_is_refused() {
    // The branches overlap, adjoin, or have a gap between them and an outage.
    for (interval_ms, archived_range) in
        [(1_200, 0..2), (1_200, 0..9), (1_200, 4..9), (3_600, 7..9)]
    {
        let [backup, refilled] = [(); 2].map(|()| create_reader());
        let (verifier, genesis_state) = (backup.verifier(), MasterState::genesis(backup.genesis()));
        let original = extend_chain(verifier, &genesis_state, 600, 6);
        let fork = extend_chain(
            verifier,
            original[1].state.as_ref().unwrap(),
            interval_ms,
            9,
        );
        append_blocks(&refilled, 1, &fork[archived_range])
            .await
            .unwrap();
        for (block_count, is_accepted) in [(2, true), (6, false)] {
            append_blocks(&backup, 1, &original[..block_count])
                .await
                .unwrap();
            let result = refilled
                .archive()
                .restore_backup(backup.archive(), &[])
                .await;
            assert_eq!(result.is_ok(), is_accepted, "{result:?}");
            let stream = Stream::new(refilled.archive(), 1, MASTER_STREAM);
            assert_eq!(stream.list_names(1).await.unwrap().len(), 2);
        }
    }
}

#[tokio::test]
async fn backup_is_refused_if_its_recovery_would_drop_blocks_that_it_never_had() {
    // The live chain can be ahead of its archive, so a shorter archive does not vouch for the recovery.
    // The recovery keeps 4 blocks, and the backup has 6.
    for (archived_count, is_accepted) in [(0, true), (3, false), (6, false), (9, false)] {
        let [backup, live] = [(); 2].map(|()| create_reader());
        let blocks = extend_chain(
            backup.verifier(),
            &MasterState::genesis(backup.genesis()),
            600,
            9,
        );
        append_blocks(&backup, 1, &blocks[..6]).await.unwrap();
        add_recovery(&backup, &blocks[3], Vec::new());
        backup.write_epoch_starts(0).await.unwrap();
        append_blocks(&live, 1, &blocks[..archived_count])
            .await
            .unwrap();
        let result = live.archive().restore_backup(backup.archive(), &[]).await;
        assert_eq!(result.is_ok(), is_accepted, "{result:?}");
        let tip = live.read_tip(false).await.unwrap().unwrap();
        assert_eq!(
            tip.summary.height,
            if is_accepted {
                4
            } else {
                archived_count as u64
            }
        );
        let applied_starts = backup.verifier().list_epoch_starts();
        (live
            .archive()
            .restore_backup(backup.archive(), &applied_starts)
            .await)
            .unwrap();
        assert_eq!(
            live.read_tip(false).await.unwrap().unwrap().summary.height,
            4
        );
    }
}

#[tokio::test]
async fn interrupted_restore_of_a_recovered_chain_can_be_repeated() {
    let backup = create_reader();
    let genesis_state = MasterState::genesis(backup.genesis());
    let blocks = extend_chain(backup.verifier(), &genesis_state, 600, 4);
    append_blocks(&backup, 1, &blocks).await.unwrap();
    add_recovery(&backup, &blocks[3], Vec::new());
    backup.write_epoch_starts(0).await.unwrap();
    let name = "epoch-1/shard-0/snapshots/1-1";
    (backup
        .archive()
        .create_object(name, encode_object(&vec![0_u8]))
        .await)
        .unwrap();

    let directory = tempfile::tempdir().unwrap();
    let config = crate::ArchiveConfig::Directory(directory.path().into());
    let chain_id = backup.genesis().compute_chain_id();
    let restored = crate::Archive::open(&config, chain_id).unwrap();
    // This file fails the first write after those of the master blocks.
    let blocking_path = directory.path().join(format!("{chain_id}/epoch-1/shard-0"));
    std::fs::create_dir_all(blocking_path.parent().unwrap()).unwrap();
    std::fs::write(&blocking_path, "").unwrap();
    assert!(
        restored
            .restore_backup(backup.archive(), &[])
            .await
            .is_err()
    );
    std::fs::remove_file(blocking_path).unwrap();
    let report = restored.restore_backup(backup.archive(), &[]).await;
    assert_eq!(report.unwrap().added_count, 1);
}

#[tokio::test]
async fn backup_of_a_recovered_chain_is_restored_after_an_older_one_with_dropped_blocks() {
    let [newer, restored] = [(); 2].map(|()| create_reader());
    let blocks = extend_chain(
        newer.verifier(),
        &MasterState::genesis(newer.genesis()),
        600,
        9,
    );
    append_blocks(&restored, 1, &blocks).await.unwrap();
    let recovered = extend_chain(
        newer.verifier(),
        blocks[3].state.as_ref().unwrap(),
        3_600,
        2,
    );
    add_recovery(&newer, &blocks[3], Vec::new());
    newer.write_epoch_starts(0).await.unwrap();
    append_blocks(&newer, 2, &recovered).await.unwrap();
    // The archive of a drill looks the same, but no machine of the chain has applied its start.
    let result = restored
        .archive()
        .restore_backup(newer.archive(), &[])
        .await;
    assert!(
        matches!(result, Err(ArchiveError::Conflict(_))),
        "{result:?}"
    );
    let applied_starts = newer.verifier().list_epoch_starts();
    let report = restored
        .archive()
        .restore_backup(newer.archive(), &applied_starts)
        .await;
    assert_eq!(report.unwrap().added_count, 2);
}

#[tokio::test]
async fn repeated_look_up_of_a_gap_does_not_read_the_earlier_objects_again() {
    let reader = create_reader();
    for heights in [1..=3, 4..=6] {
        write_legacy_object(reader.archive(), heights, 0).await;
    }
    let read_gap = async || {
        let reader = reader.clone_without_cache();
        (reader.read_shard_entry(1, STREAM.into(), 7, |_| true).await).unwrap()
    };
    assert_eq!(read_gap().await, None);
    // Only a read of the first object would find the entry.
    let bytes = encode_object(&ShardObject::pack_entries(&create_entries(1..=7)));
    let name = format!("{DIRECTORY}/000000000001");
    reader.archive().replace_object(&name, bytes).await.unwrap();
    assert_eq!(read_gap().await, None);
    reader.clear_cache();
    assert!(read_gap().await.is_some());
}
