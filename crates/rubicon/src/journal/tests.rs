use super::*;

#[test]
fn old_journal_opens_and_a_recovery_requires_new_proofs() {
    let identity = BatchIdentity {
        chain_id: Some(Hash([1; 32])),
        sender: Address([2; 32]),
        signers_hash: None,
        rows_hash: Hash([3; 32]),
        row_count: 3,
        notes_hash: None,
    };
    for version in [1, 2] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let lines = [
            &serde_json::json!({"batch": {"format_version": version, "identity": identity}})
                .to_string(),
            r#"{"signed":{"first_sequence":40,"expires_at_ms":9000,"row_indexes":[0,2]}}"#,
            r#"{"finished":{"status":"PAYMENT_STATUS_SUPERSEDED","row_indexes":[0]}}"#,
            r#"{"finished":{"status":"PAYMENT_STATUS_SETTLED","row_indexes":[2]}}"#,
            r#"{"signed":{"first_seq"#,
        ];
        std::fs::write(&path, lines.join("\n")).unwrap();
        let edited = BatchIdentity {
            rows_hash: Hash::ZERO,
            ..identity
        };
        let error = Journal::open(&path, Some(edited), &[]).err().unwrap();
        assert!(error.to_string().contains("with other rows"), "{error}");
        let mut journal = Journal::open(&path, Some(identity), &[]).unwrap();
        assert!(
            Journal::open(&path, Some(identity), &[]).is_err(),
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
        journal.record_recovery(2).unwrap();
        let state = JournalState::read(&path, Some(identity), &[]).unwrap();
        assert_eq!(
            plan_rows(&state, 41),
            [create_step(40), Step::Sign, Step::Replace(41)]
        );
    }
}
