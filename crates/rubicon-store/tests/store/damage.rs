//! Damage to durable data is reported, and costs only the damaged records.

use rubicon_store::{Damage, Disk, StoreError};

use crate::fixture::*;

#[test]
fn flipped_bit_at_any_offset_loses_at_most_its_own_record() {
    run_simulated(1, async |runtime| {
        let (original, expected) = create_log(&runtime, 12).await;
        let names = list_segment_files(&original);
        assert_eq!(
            names.len(),
            2,
            "the test needs a sealed and an unsealed segment"
        );
        for (segment, name) in (0..).zip(&names) {
            for offset in 0..read_file(&original, name).len() as u32 {
                let disk = original.fork();
                flip_bit(&disk, name, offset.into());
                let (store, records) = open_store(&runtime, &disk).unwrap();
                assert!(records.iter().all(|record| expected.contains(record)));
                for &(key, location) in &expected {
                    let offsets = location.offset..location.offset + 64 + location.length_bytes;
                    if location.segment != segment || !offsets.contains(&offset) {
                        assert!(records.contains(&(key, location)), "{name} at {offset}");
                        assert_readable(&store, &[(key, location)]).await;
                    } else {
                        let result = store.read(location).await;
                        assert!(matches!(result, Err(StoreError::Damaged { .. })));
                        assert_eq!(
                            records.contains(&(key, location)),
                            store.list_damage().is_empty()
                        );
                    }
                }
                store.close().await.unwrap();
            }
        }
    });
}

#[test]
fn truncated_sealed_segment_keeps_its_complete_records() {
    run_simulated(2, async |runtime| {
        let (disk, mut expected) = create_log(&runtime, 30).await;
        let cut = expected[4].1;
        let file = disk.open_file(&list_segment_files(&disk)[0]).unwrap();
        file.truncate(cut.offset.into()).unwrap();
        expected.retain(|(_, location)| location.segment > 0 || *location < cut);
        let (store, records) = open_store(&runtime, &disk).unwrap();
        assert_eq!(store.list_damage(), [Damage::MissingIndex { segment: 0 }]);
        assert_eq!(records, expected);
        assert_readable(&store, &records).await;
    });
}

#[test]
fn missing_segment_is_reported() {
    run_simulated(3, async |runtime| {
        let (disk, original) = create_log(&runtime, 30).await;
        disk.remove_file(&list_segment_files(&disk)[1]).unwrap();
        let (store, records) = open_store(&runtime, &disk).unwrap();
        let (lost, expected): (Records, Records) = original
            .into_iter()
            .partition(|(_, location)| location.segment == 1);
        assert_eq!(store.list_damage(), [Damage::MissingSegments(1..2)]);
        assert_eq!(records, expected);
        assert!(matches!(
            store.read(lost[0].1).await,
            Err(StoreError::Damaged { .. })
        ));
    });
}

#[test]
fn store_opens_and_accepts_records_after_heavy_damage() {
    run_simulated(4, async |runtime| {
        let (disk, _) = create_log(&runtime, 30).await;
        for round in 0..30 {
            (0..40).for_each(|_| _ = disk.flip_random_bit());
            let (store, _) = open_store(&runtime, &disk).unwrap();
            let expected = commit_records(&store, 100 + round..101 + round).await;
            store.close().await.unwrap();
            let (store, records) = open_store(&runtime, &disk).unwrap();
            assert!(records.ends_with(&expected));
            assert_readable(&store, &expected).await;
            store.close().await.unwrap();
        }
    });
}

#[test]
fn records_inside_a_damaged_payload_are_not_recovered() {
    run_simulated(5, async |runtime| {
        let (disk, mut expected) = create_log(&runtime, 2).await;
        let name = &list_segment_files(&disk)[0];
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let location = store.append(create_key(2), read_file(&disk, name).into());
        expected.extend(commit_records(&store, 3..4).await);
        store.close().await.unwrap();
        flip_bit(&disk, name, location.offset.into());
        assert_eq!(open_store(&runtime, &disk).unwrap().1, expected);
    });
}

#[test]
fn loss_at_either_end_of_the_log_is_reported_once() {
    for (is_last, kept_bytes) in [(true, Some(64)), (true, None), (false, None)] {
        run_simulated(6, async |runtime| {
            let (disk, _) = create_log(&runtime, 30).await;
            let reopen_store = async || {
                let (store, _) = open_store(&runtime, &disk).unwrap();
                let result = (store.list_damage().len(), store.is_incomplete());
                store.mark_complete().await.unwrap();
                store.close().await.unwrap();
                disk.crash();
                result
            };
            reopen_store().await;
            let names = list_segment_files(&disk);
            let name = &names[usize::from(is_last) * (names.len() - 1)];
            match kept_bytes {
                Some(length) => disk.open_file(name).unwrap().truncate(length).unwrap(),
                None => disk.remove_file(name).unwrap(),
            }
            for expected in [(1, true), (0, false)] {
                assert_eq!(
                    reopen_store().await,
                    expected,
                    "{name}, kept_bytes {kept_bytes:?}"
                );
            }
        });
    }
}

#[test]
fn truncation_after_a_crash_is_reported() {
    run_simulated(1, async |runtime| {
        let (disk, _) = create_log(&runtime, 1).await;
        let (store, _) = open_store(&runtime, &disk).unwrap();
        store.mark_complete().await.unwrap();
        commit_records(&store, 1..2).await;
        let name = list_segment_files(&disk).pop().unwrap();
        let length_bytes = disk.open_file(&name).unwrap().get_length().unwrap();
        commit_records(&store, 2..5).await;
        disk.crash();
        disk.open_file(&name)
            .unwrap()
            .truncate(length_bytes)
            .unwrap();
        let (store, records) = open_store(&runtime, &disk).unwrap();
        assert_eq!(records.len(), 2);
        assert!(
            !store.list_damage().is_empty(),
            "3 synced records were lost without a report"
        );
    });
}

#[test]
fn loss_of_only_the_last_synced_record_is_reported_once() {
    for is_power_loss in [false, true] {
        run_simulated(1, async |runtime| {
            let (disk, _) = create_log(&runtime, 1).await;
            let (store, _) = open_store(&runtime, &disk).unwrap();
            store.mark_complete().await.unwrap();
            let (_, location) = commit_records(&store, 1..3).await[1];
            if is_power_loss {
                runtime.sleep(std::time::Duration::from_millis(1)).await;
                disk.crash();
            }
            disk.restart();
            let name = list_segment_files(&disk).pop().unwrap();
            let file = disk.open_file(&name).unwrap();
            file.truncate(location.offset.into()).unwrap();
            let (store, records) = open_store(&runtime, &disk).unwrap();
            assert_eq!((records.len(), store.list_damage().len()), (2, 1));
            assert!(store.is_incomplete());
            disk.crash();
            assert_eq!(open_store(&runtime, &disk).unwrap().0.list_damage(), []);
        });
    }
}
