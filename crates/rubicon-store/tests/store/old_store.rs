//! The directories of earlier releases.

use std::sync::Arc;

use rubicon_store::{
    Disk, MemoryDisk, OldDisk, StoreError, confirm_start, is_locked_against_old_releases,
    lock_out_old_releases, retire_files, unlock_old_releases,
};

use crate::fixture::*;

const OLD_SEGMENT: &str = "log.v1.000000000007.0123456789abcdef";

fn create_old_disk() -> MemoryDisk {
    let disk = MemoryDisk::new(5);
    disk.create_file(OLD_SEGMENT).unwrap();
    disk.sync_directory().unwrap();
    disk
}

#[test]
fn opening_an_old_directory_names_the_upgrade_and_changes_nothing() {
    run_simulated(1, async |runtime| {
        let disk = create_old_disk();
        let error = open_store(&runtime, &disk).err().unwrap();
        assert!(matches!(error, StoreError::Unconverted));
        assert!(error.to_string().contains("`rubicon upgrade`"));
        assert_eq!(disk.list_files().unwrap(), [OLD_SEGMENT]);
    });
}

#[test]
fn unmarked_log_is_complete_only_if_allowed_or_confirmed() {
    let disk = create_old_disk();
    let old_disk = OldDisk(Arc::new(disk.clone()));
    assert!(!old_disk.is_incomplete(CHAIN_ID, true).unwrap());
    assert!(old_disk.is_incomplete(CHAIN_ID, false).unwrap());
    assert_eq!(disk.list_files().unwrap(), [OLD_SEGMENT]);
    confirm_start(&disk).unwrap();
    assert!(!old_disk.is_incomplete(CHAIN_ID, false).unwrap());
}

#[test]
fn lock_survives_a_power_loss_and_a_retirement() {
    let disk = create_old_disk();
    lock_out_old_releases(&disk).unwrap();
    disk.crash();
    assert!(is_locked_against_old_releases(&disk));
    retire_files(&disk, 7).unwrap();
    assert!(is_locked_against_old_releases(&disk));
    unlock_old_releases(&disk).unwrap();
    disk.crash();
    assert!(!is_locked_against_old_releases(&disk));
}
