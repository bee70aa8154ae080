//! Manifests, chunks, imports and replays.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rubicon_engine::{ChunkId, Column, Manifest, MemoryAddresses, StateImport};
use rubicon_types::ShardId;

use crate::fixture::*;

fn create_state(account_count: usize) -> (StdRng, AccountList, State) {
    let mut random = StdRng::seed_from_u64(1);
    let accounts = draw_accounts(&mut random, account_count);
    let state = State::from_genesis_accounts(ShardId(0), accounts.clone());
    (random, accounts, state)
}

fn start_import(manifest: &Manifest) -> StateImport<Overwriter> {
    let manifest = Manifest::decode(&manifest.encode()).unwrap();
    StateImport::new(manifest, Arc::new(MemoryAddresses::default()))
}

#[test]
fn chunks_import_in_any_order_on_several_threads_while_the_source_changes() {
    let (mut random, mut accounts, mut state) = create_state(70_000);
    let (snapshot, is_done) = (state.capture_snapshot(), AtomicBool::new(false));
    let (expected, import) = (
        encode_snapshot(&snapshot),
        start_import(snapshot.manifest()),
    );
    let mut ids = [import.list_missing_chunks(), import.list_missing_chunks()].concat();
    ids.shuffle(&mut random);
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::scope(|scope| {
                for ids in ids.chunks(10) {
                    let add_chunk = |&id| {
                        import
                            .add_chunk(id, &snapshot.read_chunk(id).unwrap())
                            .unwrap()
                    };
                    scope.spawn(move || ids.iter().for_each(add_chunk));
                }
            });
            is_done.store(true, Ordering::Relaxed);
        });
        for _ in (0..1000).take_while(|_| !is_done.load(Ordering::Relaxed)) {
            build_block(&mut state, draw_externals(&mut random, &mut accounts, 500)).unwrap();
            state.finalize_oldest();
        }
    });
    assert_eq!(
        encode_snapshot(&import.finish().unwrap().capture_snapshot()),
        expected
    );
}

#[test]
fn altered_or_misplaced_chunk_or_manifest_is_refused() {
    let (mut random, _, state) = create_state(33_000);
    let snapshot = state.capture_snapshot();
    let (manifest, import) = (snapshot.manifest(), start_import(snapshot.manifest()));
    for id in manifest.list_chunks() {
        let bytes = snapshot.read_chunk(id).unwrap();
        assert!(bytes.len() as u64 <= manifest.get_max_chunk_bytes(id, 40));
        manifest.verify_chunk(id, &bytes).unwrap();
        let mut forgeries = vec![
            bytes[..bytes.len() - 1].to_vec(),
            [&bytes[..], &[0; 6]].concat(),
        ];
        forgeries.extend((0..30).map(|_| {
            let mut forgery = bytes.clone();
            forgery[random.random_range(0..bytes.len())] ^= 1 << random.random_range(0..8);
            forgery
        }));
        assert!(
            forgeries
                .iter()
                .all(|forgery| import.add_chunk(id, forgery).is_err())
        );
        for number in [id.number + 1, u32::MAX] {
            let other_id = ChunkId { number, ..id };
            assert!(
                import.add_chunk(other_id, &bytes).is_err()
                    && import.add_chunk(other_id, &[]).is_err()
            );
        }
    }
    assert!(
        import
            .list_missing_chunks()
            .into_iter()
            .eq(manifest.list_chunks())
    );
    assert!(import.finish().is_err());
    let bytes = manifest.encode();
    for offset in 0..bytes.len() {
        let mut forgery = bytes.clone();
        forgery[offset] ^= 1;
        assert!(
            !Manifest::decode(&forgery).is_ok_and(|decoded| decoded.header() == manifest.header())
        );
    }
}

#[test]
fn rebased_import_keeps_exactly_the_unchanged_chunks() {
    let (mut random, accounts, mut state) = create_state(33_000);
    let old = state.capture_snapshot();
    let import = start_import(old.manifest());
    (old.manifest().list_chunks())
        .for_each(|id| import.add_chunk(id, &old.read_chunk(id).unwrap()).unwrap());
    let externals = [
        create_external(accounts[0].0, 255),
        create_external(draw_address(&mut random), 0),
    ];
    build_block(&mut state, externals.into()).unwrap();
    state.finalize_oldest();

    let new = state.capture_snapshot();
    let import = import.rebase(new.manifest().clone());
    let changed_ids =
        (new.manifest().list_chunks()).filter(|&id| old.read_chunk(id) != new.read_chunk(id));
    assert_eq!(import.list_missing_chunks(), Vec::from_iter(changed_ids));
    assert_eq!(import.list_missing_chunks().len(), 4);
    for id in import.list_missing_chunks() {
        import.add_chunk(id, &new.read_chunk(id).unwrap()).unwrap();
    }
    assert_eq!(
        encode_snapshot(&import.finish().unwrap().capture_snapshot()),
        encode_snapshot(&new)
    );
}

#[test]
fn restart_needs_no_addresses_chunk_and_replays_to_the_same_state() {
    let random = &mut StdRng::seed_from_u64(1);
    let (mut accounts, store) = (
        draw_accounts(random, 16_100),
        Arc::new(MemoryAddresses::default()),
    );
    let mut state = State::from_accounts(ShardId(0), accounts.clone(), store.clone()).unwrap();
    let checkpoint = state.capture_snapshot();
    let mut records = Vec::new();
    for _ in 0..12 {
        records.push(
            build_block(&mut state, draw_externals(random, &mut accounts, 300))
                .unwrap()
                .record,
        );
        state.finalize_oldest();
    }
    assert!(accounts.len() > 16_384);

    let import = StateImport::<Overwriter>::new(checkpoint.manifest().clone(), store);
    assert!(import.check_stored_addresses(0));
    for id in import.list_missing_chunks() {
        assert_ne!(id.column, Column::Addresses);
        import
            .add_chunk(id, &checkpoint.read_chunk(id).unwrap())
            .unwrap();
    }
    let mut replay = import.finish().unwrap().start_replay();
    assert!(replay.apply_record(&records[1]).is_err());
    (records.iter()).for_each(|record| replay.apply_record(record).unwrap());
    let restarted = replay.finish().unwrap();
    assert_eq!(
        encode_snapshot(&restarted.capture_snapshot()),
        encode_snapshot(&state.capture_snapshot())
    );
}

#[test]
fn replay_of_a_record_with_a_false_state_root_fails() {
    let (mut random, mut accounts, mut state) = create_state(100);
    let mut replay = state.clone().start_replay();
    let block = build_block(&mut state, draw_externals(&mut random, &mut accounts, 10)).unwrap();
    let mut header = block.header.clone();
    header.state_root.0[0] ^= 1;
    let prefix = header.encode_prefix(&block.position);
    (replay.apply_record(&[&prefix, &block.record[prefix.len()..]].concat().into())).unwrap();
    assert!(replay.finish().is_err());
}
