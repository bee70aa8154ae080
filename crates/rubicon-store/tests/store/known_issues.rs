//! Expected failures for `docs/known-issues.md`.

use std::{process::Command, sync::Arc, time::Duration};

use rubicon_runtime::Runtime;
use rubicon_store::{FileDisk, Store, StoreConfig};

use crate::{
    completeness::take_file_incompleteness,
    fixture::{CHAIN_ID, commit_records},
};

/// known-25: without a clean shutdown, `chown -R` has the same timestamps as a restore in place.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "chown -R after a crash makes the directory incomplete")]
async fn chown_after_a_crash_keeps_the_directory_complete() {
    let runtime = Runtime::for_tokio(1);
    let is_incomplete_after = async |script| {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path().join("data")).unwrap());
        let (store_runtime, scope) = runtime.create_scope();
        let (store, _) =
            Store::open(store_runtime, disk, CHAIN_ID, StoreConfig::default()).unwrap();
        store.mark_complete().await.unwrap();
        commit_records(&store, 0..3).await;
        scope.cancel_tasks();
        drop(store);
        // The store ignores a smaller difference between a file's timestamps.
        runtime.sleep(Duration::from_millis(500)).await;
        let status = Command::new("sh")
            .args(["-c", script])
            .current_dir(&directory)
            .status();
        assert!(status.unwrap().success());
        take_file_incompleteness(&runtime, directory.path()).await
    };
    assert!(!is_incomplete_after("true").await);
    assert!(is_incomplete_after("cp -a data backup && cp -a backup/. data").await);
    assert!(
        !is_incomplete_after("chown -R $(id -u) data").await,
        "chown -R after a crash makes the directory incomplete"
    );
}
