//! A crash during a retirement leaves all of the old store, or none of it.

use rubicon_store::{Disk, retire_files};

use crate::fixture::*;

#[test]
fn opening_completes_an_interrupted_retirement() {
    run_simulated(1, async |runtime| {
        let (original, expected) = create_log(&runtime, 30).await;
        for operation_count in 0.. {
            let disk = original.fork();
            disk.fail_after(operation_count);
            let result = retire_files(&disk, 7);
            disk.crash();
            let (_, records) = open_store(&runtime, &disk).unwrap();
            if result.is_ok() || records != expected {
                assert_eq!(records, [], "operation_count {operation_count}");
                for name in list_segment_files(&original) {
                    disk.open_file(&format!("retired-7/{name}")).unwrap();
                }
            }
            if result.is_ok() {
                break;
            }
        }
    });
}
