use proptest::prelude::*;
use rubicon_master::{
    Bitmap, Certificate, CertificateError, Committees, OwnerFault, Readiness, Vote, VoteCollector,
    VoteSigner, compute_quorum,
};
use rubicon_types::{Genesis, ShardId, VoteScheme, decode, encode};

use crate::fixture::{Chain, create_genesis, create_validator_key};

const SCHEMES: [VoteScheme; 2] = [VoteScheme::Ed25519, VoteScheme::Bls];
const FAULT: OwnerFault = OwnerFault {
    shard: ShardId(0),
    term: 1,
    height: 2,
};

fn sign_vote(genesis: &Genesis, validator: u16, fault: &OwnerFault) -> Vote {
    VoteSigner::new(&genesis.first_epoch(), &create_validator_key(validator))
        .sign_owner_fault(fault)
}

fn certify_fault(genesis: &Genesis, validators: &[u16]) -> Certificate {
    let committees = Committees::new(&genesis.first_epoch());
    let mut collector = VoteCollector::for_owner_fault(&committees, &FAULT);
    (validators.iter())
        .find_map(|&validator| collector.add(validator, sign_vote(genesis, validator, &FAULT)))
        .expect("the validators are a quorum")
}

#[test]
fn quorum_is_more_than_two_thirds() {
    assert_eq!(
        [1, 3, 4, 7, 23, 150].map(compute_quorum),
        [1, 3, 3, 5, 16, 101]
    );
}

#[test]
fn certificate_is_bound_to_its_subject() {
    for scheme in SCHEMES {
        let genesis = create_genesis(2, 4, scheme);
        let committees = Committees::new(&genesis.first_epoch());
        let certificate = certify_fault(&genesis, &[3, 1, 2]);
        assert_eq!(committees.verify_certificate(&FAULT, &certificate), Ok(()));
        for (shard, term, height) in [(ShardId(1), 1, 2), (ShardId(0), 2, 2), (ShardId(0), 1, 3)] {
            assert_eq!(
                committees.verify_certificate(
                    &OwnerFault {
                        shard,
                        term,
                        height
                    },
                    &certificate
                ),
                Err(CertificateError::InvalidSignature { shard, height })
            );
        }
    }
}

#[test]
fn swapped_proofs_of_possession_do_not_cancel_in_a_batch() {
    let mut config = create_genesis(1, 2, VoteScheme::Bls).config;
    let [left, right] = &mut config.validators[..] else {
        unreachable!("the set has two validators");
    };
    std::mem::swap(&mut left.bls_proof, &mut right.bls_proof);
    assert!(Committees::verify_possession(&config).is_err());
}

#[test]
fn certificate_is_bound_to_its_chain_scheme_and_signers() {
    for (scheme, other_scheme) in [(SCHEMES[0], SCHEMES[1]), (SCHEMES[1], SCHEMES[0])] {
        let genesis = create_genesis(1, 4, scheme);
        let valid = certify_fault(&genesis, &[0, 1, 2]);
        for other in [
            Genesis {
                name: "other".into(),
                ..genesis.clone()
            },
            Genesis {
                config: create_genesis(1, 4, other_scheme).config,
                ..genesis.clone()
            },
        ] {
            assert!(
                Committees::new(&other.first_epoch())
                    .verify_certificate(&FAULT, &valid)
                    .is_err()
            );
        }
        let committees = Committees::new(&genesis.first_epoch());
        for bitmap in [
            vec![],
            vec![0b0011],
            vec![0b1011],
            vec![0b1111],
            vec![0b1_0011],
            vec![0b0111, 0],
        ] {
            let mut altered = valid.clone();
            let (Certificate::Ed25519 { signers, .. } | Certificate::Bls { signers, .. }) =
                &mut altered;
            *signers = Bitmap(bitmap);
            assert!(committees.verify_certificate(&FAULT, &altered).is_err());
        }
        let shard = ShardId(200);
        assert!((committees.verify_certificate(&OwnerFault { shard, ..FAULT }, &valid)).is_err());
    }
}

#[test]
fn only_committee_members_count_and_each_once() {
    for scheme in SCHEMES {
        let mut genesis = create_genesis(1, 7, scheme);
        genesis.config.shards[0].committee = vec![1, 3, 4, 6];
        let certificate = certify_fault(&genesis, &[0, 2, 5, 6, 6, 6, 3, 1]);
        let signers = certificate.signers().iter();
        let validators: Vec<_> = signers
            .map(|index| genesis.config.shards[0].committee[index])
            .collect();
        assert_eq!(validators, [1, 3, 6]);
        assert_eq!(
            Committees::new(&genesis.first_epoch()).verify_certificate(&FAULT, &certificate),
            Ok(())
        );
    }
}

#[test]
fn key_without_its_own_proof_of_possession_is_refused() {
    let mut genesis = create_genesis(1, 4, VoteScheme::Bls);
    assert_eq!(Committees::verify_possession(&genesis.config), Ok(()));
    genesis.config.validators[2].bls_proof = genesis.config.validators[1].bls_proof;
    assert!(
        Committees::verify_possession(&genesis.config)
            .unwrap_err()
            .0
            .contains("validators[2]")
    );
}

#[test]
fn readiness_signature_covers_every_field() {
    let chain = Chain::new(2);
    let committees = Committees::new(&chain.genesis.first_epoch());
    let mut statements = vec![chain.sign_readiness(1); 7];
    statements[1].collator = 0;
    statements[2].collator = 999;
    statements[3].shard = ShardId(1);
    statements[4].term += 1;
    statements[5].height += 1;
    statements[6].complete_master_height += 1;
    for (index, statement) in statements.iter().enumerate() {
        assert_eq!(committees.verify_readiness(statement).is_ok(), index == 0);
    }
}

#[test]
fn failover_votes_are_valid_only_for_their_statement() {
    for scheme in SCHEMES {
        let genesis = create_genesis(1, 4, scheme);
        let (epoch, mut chain) = (genesis.first_epoch(), Chain::from_genesis(genesis));
        let (committees, mut readiness) = (Committees::new(&epoch), chain.sign_readiness(1));
        let fault = readiness.get_owner_fault();
        let mut collector = VoteCollector::for_owner_fault(&committees, &fault);
        readiness.certificate = (0..3).find_map(|validator| {
            let signer = VoteSigner::new(&epoch, &create_validator_key(validator));
            collector.add(validator, signer.sign_owner_fault(&fault))
        });
        assert_eq!(committees.verify_readiness(&readiness), Ok(()));
        assert_eq!(decode::<Readiness>(&encode(&readiness)).unwrap(), readiness);

        chain.run_ticks(1, |_, _| true);
        let replayed = Readiness {
            certificate: readiness.certificate.clone(),
            ..chain.sign_readiness(1)
        };
        assert!(committees.verify_readiness(&replayed).is_err());
        chain.mempool.insert_readiness(readiness.clone());
        readiness.complete_master_height += 1;
        assert!(!chain.mempool.needs_readiness(&readiness));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn certificate_appears_at_exactly_the_quorum_of_valid_votes(
        scheme in prop::sample::select(SCHEMES.to_vec()),
        order in Just((0..10u16).collect::<Vec<_>>()).prop_shuffle(),
        invalid in prop::collection::btree_set(0..10u16, 0..5),
    ) {
        let genesis = create_genesis(1, 10, scheme);
        let committees = Committees::new(&genesis.first_epoch());
        let mut collector = VoteCollector::for_owner_fault(&committees, &FAULT);
        let mut valid_count = 0;
        for validator in order {
            let is_valid = !invalid.contains(&validator);
            let vote = match (is_valid, validator % 3) {
                (true, _) => sign_vote(&genesis, validator, &FAULT),
                (false, 0) => Vote::Bls([validator as u8; 96]),
                (false, _) => sign_vote(&genesis, validator, &OwnerFault { term: 0, ..FAULT }),
            };
            valid_count += usize::from(is_valid);
            let certificate = collector.add(validator, vote);
            prop_assert_eq!(certificate.is_some(), is_valid && valid_count == compute_quorum(10));
            if let Some(certificate) = certificate {
                prop_assert!(certificate.signers().iter().all(|index| !invalid.contains(&(index as u16))));
                prop_assert_eq!(committees.verify_certificate(&FAULT, &certificate), Ok(()));
            }
        }
    }
}
