//! A file of a data directory: its name, a line feed and its content.

#![no_main]

use std::sync::Arc;

use futures::executor::block_on;
use rubicon_fuzz::CHAIN_ID;
use rubicon_store::{Disk, MemoryDisk, Store};

fn check_input(bytes: &[u8]) {
    let mut parts = bytes.splitn(2, |byte| *byte == b'\n');
    let (Some(Ok(name)), Some(content)) = (parts.next().map(str::from_utf8), parts.next()) else {
        return;
    };
    let disk = MemoryDisk::new(0);
    disk.create_file(name)
        .unwrap()
        .write_at(0, content)
        .unwrap();
    read_store(&disk);
    // A segment that has a successor is read through its index.
    disk.create_file("log.v5.999999999999.0000000000000000")
        .unwrap();
    read_store(&disk);
}

fn read_store(disk: &MemoryDisk) {
    let Ok((store, records)) = Store::open_read_only(Arc::new(disk.clone()), *CHAIN_ID) else {
        return;
    };
    block_on(rubicon_consensus::read_stored_blocks(&store, &records));
    for height in store.list_snapshots(0) {
        let _ = block_on(store.read_snapshot(0, height));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
