use super::*;

const IDENTITY: BatchIdentity = BatchIdentity {
    chain_id: Some(Hash([1; 32])),
    sender: Address([2; 32]),
    signers_hash: None,
    rows_hash: Hash([3; 32]),
    row_count: 3,
    notes_hash: None,
};

#[test]
fn old_journal_opens_and_a_recovery_requires_new_proofs() {
    for version in [1, 2] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let lines = [
            &serde_json::json!({"batch": {"format_version": version, "identity": IDENTITY}})
                .to_string(),
            r#"{"signed":{"first_sequence":40,"expires_at_ms":9000,"row_indexes":[0,2]}}"#,
            r#"{"finished":{"status":"PAYMENT_STATUS_SUPERSEDED","row_indexes":[0]}}"#,
            r#"{"finished":{"status":"PAYMENT_STATUS_SETTLED","row_indexes":[2]}}"#,
            r#"{"signed":{"first_seq"#,
        ];
        std::fs::write(&path, lines.join("\n")).unwrap();
        let edited = BatchIdentity {
            rows_hash: Hash::ZERO,
            ..IDENTITY
        };
        let error = Journal::open(&path, Some(edited), &[]).err().unwrap();
        assert!(error.to_string().contains("with other rows"), "{error}");
        let mut journal = Journal::open(&path, Some(IDENTITY), &[]).unwrap();
        assert!(
            Journal::open(&path, Some(IDENTITY), &[]).is_err(),
            "the file is locked"
        );
        let plan_rows = |state: &JournalState, next_sequence| {
            [0, 1, 2].map(|index| state.plan_row(index, next_sequence, 0, |_| false))
        };
        let create_step = |sequence| {
            Step::Prove(Attempt {
                signing_index: 0,
                sequence,
                status: PaymentStatus::Unknown,
            })
        };
        assert_eq!(
            plan_rows(journal.state(), 42),
            [create_step(40), Step::Sign, Step::Done]
        );
        journal.record_recoveries(&[create_recovery(0)]).unwrap();
        let state = JournalState::read(&path, Some(IDENTITY), &[]).unwrap();
        assert_eq!(
            plan_rows(&state, 41),
            [create_step(40), Step::Sign, Step::Replace(41)]
        );
    }
}

#[test]
fn rows_are_fixed_by_the_first_signing_and_a_torn_line_is_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let open_journal = |rows_hash| {
        Journal::open(
            &path,
            Some(BatchIdentity {
                rows_hash,
                ..IDENTITY
            }),
            &[],
        )
    };
    drop(open_journal(Hash::ZERO).unwrap());
    let terms = Terms {
        nonce: None,
        expires_at_ms: 9000,
        max_fee: Some(2),
        signers: Vec::new(),
    };
    let mut journal = open_journal(IDENTITY.rows_hash).unwrap();
    journal
        .record_signing(terms, vec![(0, 40), (2, 41)])
        .unwrap();
    drop(journal);
    let error = open_journal(Hash::ZERO).err().unwrap();
    assert!(error.to_string().contains("with other rows"), "{error}");

    let torn = std::fs::read_to_string(&path).unwrap() + r#"{"finished":{"sta"#;
    std::fs::write(&path, torn).unwrap();
    let mut journal = open_journal(IDENTITY.rows_hash).unwrap();
    (journal.record_finished(0, vec![2], PaymentStatus::Settled)).unwrap();
    journal.record_recoveries(&[create_recovery(0)]).unwrap();
    let contents = std::fs::read_to_string(&path).unwrap();
    assert_eq!(
        Vec::from_iter(contents.lines().skip(1)),
        [
            r#"{"signing":{"terms":{"expires_at_ms":9000,"max_fee":2,"signers":[]},"rows":[[0,40],[2,41]]}}"#,
            r#"{"finished":{"status":"PAYMENT_STATUS_SETTLED","signing_index":0,"row_indexes":[2]}}"#,
            r#"{"recovered":{"epoch":2,"epoch_id":"0000000000000000000000000000000000000000000000000000000000000000"}}"#,
        ]
    );
}

#[test]
fn only_the_last_line_may_have_lost_a_page() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let (intact, torn) = (
        "{\"recovered\":{\"epoch\":2}}\n",
        "{\"sig\0\0\0\0[2,41]]}}\n",
    );
    std::fs::write(&path, [intact, torn].concat()).unwrap();
    drop(Journal::open(&path, Some(IDENTITY), &[]).unwrap());
    assert_eq!(std::fs::read_to_string(&path).unwrap(), intact);
    for successor in [intact, "{\"fin"] {
        let contents = [intact, torn, successor].concat();
        std::fs::write(&path, &contents).unwrap();
        let error = Journal::open(&path, Some(IDENTITY), &[]).err().unwrap();
        assert!(error.to_string().contains("line 2 is damaged"), "{error}");
    }
}

fn create_recovery(id_byte: u8) -> RecoveryEpoch {
    RecoveryEpoch {
        epoch: 2,
        epoch_id: Some(Hash([id_byte; 32])),
    }
}

#[test]
fn other_recovery_with_the_same_epoch_number_discards_the_results() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let header = serde_json::json!({"batch": {"format_version": 3, "identity": IDENTITY}});
    std::fs::write(
        &path,
        format!("{header}\n{}\n", r#"{"recovered":{"epoch":2}}"#),
    )
    .unwrap();
    let mut journal = Journal::open(&path, Some(IDENTITY), &[]).unwrap();
    let terms = Terms {
        nonce: None,
        expires_at_ms: 9000,
        max_fee: None,
        signers: Vec::new(),
    };
    journal.record_signing(terms, vec![(0, 40)]).unwrap();
    for (id_byte, expected_count) in [(1, 0), (1, 1), (2, 0)] {
        (journal.record_finished(0, vec![0], PaymentStatus::Settled)).unwrap();
        journal
            .record_recoveries(&[create_recovery(id_byte)])
            .unwrap();
        let state = JournalState::read(&path, Some(IDENTITY), &[]).unwrap();
        assert_eq!(state.count_rows(PaymentStatus::Settled), expected_count);
    }
}

#[test]
fn recovery_with_a_lower_number_counts_unless_it_precedes_the_recorded_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let mut journal = Journal::open(&path, Some(IDENTITY), &[]).unwrap();
    let terms = Terms {
        expires_at_ms: 9000,
        max_fee: None,
        nonce: None,
        signers: Vec::new(),
    };
    journal.record_signing(terms, vec![(0, 40)]).unwrap();
    let second = RecoveryEpoch {
        epoch: 3,
        ..create_recovery(2)
    };
    let recoveries = [create_recovery(1), second];
    journal.record_recoveries(&recoveries).unwrap();
    (journal.record_finished(0, vec![0], PaymentStatus::Settled)).unwrap();
    let count_settled = || {
        let state = JournalState::read(&path, Some(IDENTITY), &[]).unwrap();
        state.count_rows(PaymentStatus::Settled)
    };
    for outdated in [&recoveries[..0], &recoveries[..1]] {
        let error = journal.record_recoveries(outdated).unwrap_err();
        assert!(error.to_string().contains("started epoch 3"), "{error}");
        assert_eq!(count_settled(), 1);
    }
    journal.record_recoveries(&[create_recovery(3)]).unwrap();
    assert_eq!(count_settled(), 0);
    journal.record_recoveries(&recoveries).unwrap_err();
}

#[test]
fn first_nonce_raises_the_format_version_beyond_that_of_release_0_5_0() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let mut start_time = None;
    for (nonce, expected_version) in [(None, 3), (Some(7), 4), (None, 4)] {
        let terms = Terms {
            expires_at_ms: 9000,
            max_fee: Some(1),
            nonce,
            signers: Vec::new(),
        };
        let mut journal = Journal::open(&path, Some(IDENTITY), &[]).unwrap();
        journal.record_signing(terms, vec![(0, 40)]).unwrap();
        let state = JournalState::read(&path, Some(IDENTITY), &[]).unwrap();
        assert_eq!(state.format_version, expected_version);
        let started_at_ms = state.started_at_ms.unwrap();
        assert_eq!(*start_time.get_or_insert(started_at_ms), started_at_ms);
    }
}
