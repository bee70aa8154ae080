//! Approved changes of the fee and limits.

use std::sync::Arc;

use rubicon_master::MasterBlock;
use rubicon_types::{
    Address, ConfigChange, Epoch, EpochConfig, Genesis, Hash, Issuer, Revisions,
    SignedConfigChange, VoteScheme, decode, encode,
};

use crate::fixture::{Chain, create_genesis, create_validator_key};

fn create_test_genesis() -> Genesis {
    create_genesis(2, 4, VoteScheme::Ed25519)
}

fn create_epoch() -> Epoch {
    create_test_genesis().first_epoch()
}

fn sign_change(change: ConfigChange, signer_count: u16) -> SignedConfigChange {
    let mut signed = SignedConfigChange::from(change);
    for index in (0..signer_count).rev() {
        signed.sign_with_key(&create_validator_key(index)).unwrap();
    }
    signed
}

fn create_fee_change(epoch: &Epoch, revisions: &Revisions, fee: u64) -> ConfigChange {
    let mut change = ConfigChange::new(epoch, revisions);
    change.next.fee = fee;
    change
}

#[track_caller]
fn assert_refusal(signed: &SignedConfigChange, expected: &str) {
    let error = (signed.verify(
        &create_test_genesis(),
        &create_epoch(),
        &Revisions::default(),
    ))
    .unwrap_err();
    assert!(error.0.contains(expected), "{error}");
}

#[test]
fn change_needs_valid_approvals_of_a_quorum_of_its_epoch() {
    let (epoch, revisions) = (create_epoch(), Revisions::default());
    let change = create_fee_change(&epoch, &revisions, 5);
    let signed = sign_change(change.clone(), 3);
    signed
        .verify(&create_test_genesis(), &epoch, &revisions)
        .unwrap();

    let mut repeated = sign_change(change.clone(), 2);
    assert_refusal(&repeated, "2 approvals; it needs 3");
    repeated.approvals.extend_from_within(1..);
    assert_refusal(&repeated, "strictly ascending");

    let mut altered = signed;
    altered.change.next.fee = 6;
    assert_refusal(&altered, "not a signature of this change");

    let mut smaller_set = change;
    smaller_set.previous.validators.truncate(1);
    assert_refusal(&sign_change(smaller_set, 1), "not the one in force");

    let other_epoch = Epoch {
        id: Hash([1; 32]),
        ..epoch
    };
    let foreign = sign_change(create_fee_change(&other_epoch, &revisions, 5), 4);
    assert_refusal(&foreign, "another chain or epoch");
}

#[test]
fn invalid_and_unsupported_changes_are_refused_with_the_reason() {
    type Edit = fn(&mut EpochConfig);
    let cases: [(Edit, &str); 8] = [
        (|config| config.limits.max_block_work *= 2, "a slice of"),
        (|config| config.protocol_version -= 1, "next.epoch is 1"),
        (|config| config.validators.swap(0, 1), "next.epoch is 1"),
        (|config| config.collators.swap(0, 1), "next.epoch is 1"),
        (
            |config| config.shards[0].committee.truncate(3),
            "committees",
        ),
        (|config| config.limits.max_slot_work = 1, "max_slot_work"),
        (
            |config| config.limits.max_group_slots = 1,
            "max_group_slots",
        ),
        (|config| config.execution_rounds = 1, "execution_rounds"),
    ];
    for (edit_config, expected) in cases {
        let mut change = ConfigChange::new(&create_epoch(), &Revisions::default());
        edit_config(&mut change.next);
        assert_refusal(&sign_change(change, 4), expected);
    }
}

#[test]
fn issuer_is_set_once_and_with_the_genesis_supply() {
    let (epoch, mut revisions) = (create_epoch(), Revisions::default());
    let create_change = |revisions: &Revisions, address_byte, genesis_supply| {
        let mut change = ConfigChange::new(&epoch, revisions);
        let address = Address([address_byte; 32]);
        change.next.money.issuer = Some(Issuer {
            address,
            genesis_supply,
        });
        sign_change(change, 3)
    };
    assert_refusal(&create_change(&revisions, 1, 9), "genesis_supply is 9");
    let first = create_change(&revisions, 1, 0);
    first
        .verify(&create_test_genesis(), &epoch, &revisions)
        .unwrap();
    revisions.record_change(1, 0, &first.change);
    let error = create_change(&revisions, 2, 0)
        .change
        .validate()
        .unwrap_err();
    assert!(error.0.contains("once they are set"), "{error}");
}

#[test]
fn record_size_check_counts_ranges_that_opened_under_a_higher_limit() {
    let mut epoch = create_epoch();
    let mut config = epoch.config.to_unrevised_config();
    let defaults = config.limits.clone();
    let limits = &mut config.limits;
    (limits.max_block_work, limits.max_external_work) = (1_000, 1_000);
    limits.max_open_ranges = 1_000_000;
    config.validate().unwrap();
    epoch.config = Arc::new((&config).into());
    let mut change = ConfigChange::new(&epoch, &Revisions::default());
    change.next.limits = defaults;
    let error = (change.validate_after(&epoch.config, &Revisions::default())).unwrap_err();
    assert!(error.0.contains("1000000 ranges still open"), "{error}");
}

#[test]
fn included_change_applies_from_its_block_and_cannot_be_replayed() {
    let mut chain = Chain::start(2);
    let epoch = chain.genesis.first_epoch();
    // The second change restores the configuration that the first one names as `previous`.
    for fee in [5, epoch.config.to_unrevised_config().fee] {
        let change = create_fee_change(&epoch, &chain.state.revisions, fee);
        (chain.mempool).insert_config_change(Arc::new(sign_change(change, 1)));
        chain.run_ticks(3, |_, _| true);
    }
    let blocks =
        Vec::from_iter((chain.blocks.iter()).filter(|block| block.config_change.is_some()));
    let [first, second] = blocks[..] else {
        panic!("{} blocks include a change; expected 2", blocks.len());
    };
    let heights = [
        first.height - 1,
        first.height,
        second.height - 1,
        second.height,
    ];
    let revisions = &chain.state.revisions;
    let fees = heights.map(|height| revisions.revise_config(&epoch.config, height).fee);
    assert_eq!(fees, [1, 5, 5, 1]);

    let (mut block, _) = (chain.mempool).build_block(&epoch.config, &chain.state, chain.now_ms);
    let plain_hash = block.hash();
    block.config_change = first.config_change.clone();
    assert_ne!(block.hash(), plain_hash);
    assert_eq!(decode::<MasterBlock>(&encode(&block)).unwrap(), block);
    let error = chain.state.apply(&epoch.config, &block).unwrap_err();
    assert!(error.to_string().contains("next revision is 3"), "{error}");

    let revised_hash = chain.state.hash();
    chain.state.revisions = Revisions::default();
    assert_ne!(chain.state.hash(), revised_hash);
}

#[test]
fn change_and_revisions_keep_their_digests() {
    let mut revisions = Revisions::default();
    let mut genesis = create_test_genesis();
    genesis.config.protocol_version = 2;
    genesis.config.limits.max_account_work = 660_000;
    genesis.config.limits.max_external_bytes = 24 << 20;
    let signed = sign_change(create_fee_change(&genesis.first_epoch(), &revisions, 5), 3);
    revisions.record_change(7, 0, &signed.change);
    let digests = [
        signed.change.hash(),
        Hash::of(&encode(&signed)),
        Hash::of(&encode(&revisions)),
    ];
    assert_eq!(
        format!("{digests:?}"),
        "[6106178ceaa5, e0373175743f, b173e612c932]"
    );
}

#[test]
fn change_sets_the_opening_rule_and_needs_usable_limits() {
    let mut change = ConfigChange::new(&create_epoch(), &Revisions::default());
    change.next.free_account_count = 7;
    change.next.min_opening_amount = 9;
    assert_eq!(change.validate(), Ok(()));
    assert_eq!(change.to_revision(5, 0).opening_rule, Some((7, 9)));
    change.next.limits.max_external_bytes = 24;
    assert!(change.validate().is_err());
}
