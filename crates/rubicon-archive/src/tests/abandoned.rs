//! A recovery onto another branch that lists none of the archived blocks.

use rubicon_master::BlockSummary;

use super::*;
use crate::{Result, StateSummary, abandoned::RecoveredChain};

impl RecoveredChain for &[FullEntry] {
    async fn fetch_summary(&self, _: u64, hash: Hash) -> Result<Option<BlockSummary>> {
        let mut summaries = self.iter().map(|entry| entry.block.block.summarize());
        Ok(summaries.find(|summary| summary.hash() == hash))
    }

    async fn fetch_state(&self) -> Result<Option<Arc<StateSummary>>> {
        Ok((self.last().unwrap().state.as_deref()).map(|state| Arc::new(state.into())))
    }
}

#[tokio::test]
async fn archive_ends_at_the_common_ancestor() {
    // With lost blocks, only the outage shows the fork. An archive of 4 blocks has no abandoned one.
    for (archived_count, lost_count) in [(9, 0), (9, 3), (9, 7), (4, 0), (4, 7)] {
        let reader = create_reader();
        let (verifier, genesis_state) = (reader.verifier(), MasterState::genesis(reader.genesis()));
        let archived = extend_chain(verifier, &genesis_state, 600, archived_count);
        let kept = extend_chain(verifier, archived[3].state.as_ref().unwrap(), 3_600, 9);
        append_blocks(&reader, 1, &archived).await.unwrap();
        let marker = create_progress(archived_count as u64);
        reader.archive().write_progress("a", &marker).await.unwrap();
        add_recovery(&reader, &kept[8], Vec::new());
        (reader
            .mark_abandoned_blocks(verifier.latest_epoch(), &&kept[lost_count..])
            .await)
            .unwrap();

        let reader = reader.clone_without_cache();
        // Every recovery rewinds a marker by at least one block.
        let expected_height = 4.min(marker.master_height - 1);
        assert_eq!(reader.read_progress().await, Ok(vec![expected_height]));
        assert_eq!(
            reader
                .read_tip(false)
                .await
                .unwrap()
                .unwrap()
                .summary
                .height,
            4
        );
        append_blocks(&reader, 2, &kept).await.unwrap();
        assert_blocks_stored(&reader, &[&archived[..4], &kept].concat()).await;
    }
}

#[tokio::test]
async fn check_of_the_epochs_fails_until_an_abandoned_branch_is_hidden() {
    // The later epoch's directory has all kept blocks, only the last ones, or none.
    for kept_range in [0..9, 7..9, 0..0] {
        let reader = create_reader();
        let (verifier, genesis_state) = (reader.verifier(), MasterState::genesis(reader.genesis()));
        let archived = extend_chain(verifier, &genesis_state, 600, 9);
        let kept = extend_chain(verifier, archived[3].state.as_ref().unwrap(), 3_600, 9);
        append_blocks(&reader, 1, &archived).await.unwrap();
        add_recovery(&reader, &kept[8], Vec::new());
        append_blocks(&reader, 2, &kept[kept_range]).await.unwrap();
        let error = reader.check_epochs().await.unwrap_err().to_string();
        assert!(error.contains("restart an archiver"), "{error}");
        (reader
            .mark_abandoned_blocks(verifier.latest_epoch(), &&kept[..])
            .await)
            .unwrap();
        assert_eq!(reader.check_epochs().await, Ok(()));
    }
}

#[tokio::test]
async fn check_of_the_epochs_skips_an_undone_recovery() {
    let reader = create_reader();
    let blocks = extend_chain(
        reader.verifier(),
        &MasterState::genesis(reader.genesis()),
        600,
        9,
    );
    append_blocks(&reader, 1, &blocks).await.unwrap();
    add_recovery(&reader, &blocks[8], Vec::new());
    add_recovery(&reader, &blocks[3], Vec::new());
    assert_eq!(reader.check_epochs().await, Ok(()));
}

#[tokio::test]
async fn marker_is_rewound_below_the_blocks_that_ancestor_times_drop() {
    let reader = create_reader();
    let (verifier, genesis_state) = (reader.verifier(), MasterState::genesis(reader.genesis()));
    let archived = extend_chain(verifier, &genesis_state, 600, 9);
    let kept = extend_chain(verifier, archived[3].state.as_ref().unwrap(), 36_000, 9);
    append_blocks(&reader, 1, &archived).await.unwrap();
    (reader
        .archive()
        .write_progress("a", &create_progress(9))
        .await)
        .unwrap();
    let mut start = create_recovery(&reader, &kept[8], Vec::new());
    start.recovery.ancestor_times = [(5, kept[0].block.block.time_ms)].into();
    add_start(&reader, start);
    assert_eq!(reader.read_master_block(5).await, Ok(None));
    (reader
        .mark_abandoned_blocks(verifier.latest_epoch(), &&kept[..])
        .await)
        .unwrap();
    assert_eq!(reader.read_progress().await, Ok(vec![4]));
}

#[tokio::test]
async fn backup_of_the_kept_branch_is_restored_beside_an_abandoned_one() {
    let [reader, kept_backup, other_backup] = [(); 3].map(|()| create_reader());
    let (verifier, genesis_state) = (reader.verifier(), MasterState::genesis(reader.genesis()));
    let original = extend_chain(verifier, &genesis_state, 600, 14);
    let [abandoned, other] = [3_600, 4_800].map(|interval_ms| {
        let fork = extend_chain(
            verifier,
            original[3].state.as_ref().unwrap(),
            interval_ms,
            5,
        );
        [&original[..4], &fork].concat()
    });
    append_blocks(&reader, 1, &abandoned).await.unwrap();
    append_blocks(&other_backup, 1, &other).await.unwrap();
    // The recovery drops the end of the backup's second object, and its third.
    for range in [0..6, 6..12, 12..14] {
        append_blocks(&kept_backup, 1, &original[range])
            .await
            .unwrap();
    }
    add_recovery(&reader, &original[9], Vec::new());
    reader.write_epoch_starts(0).await.unwrap();
    let recovered = extend_chain(verifier, original[9].state.as_ref().unwrap(), 600, 5);
    append_blocks(&reader, 2, &recovered).await.unwrap();
    (reader
        .mark_abandoned_blocks(verifier.latest_epoch(), &&recovered[..])
        .await)
        .unwrap();

    let archive = reader.archive();
    assert!(
        archive
            .restore_backup(other_backup.archive(), &[])
            .await
            .is_err()
    );
    for is_first in [true, false] {
        let report = archive.restore_backup(kept_backup.archive(), &[]).await;
        assert_eq!(report.unwrap().added_count > 0, is_first);
    }
    let reader = reader.clone_without_cache();
    assert_blocks_stored(&reader, &[&original[..10], &recovered].concat()).await;
}
