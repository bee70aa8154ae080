//! Golden bytes. A failure here means that stored blocks or signatures are no longer valid.

use rubicon_master::{
    Bitmap, Certificate, CertifiedHeader, MasterBlock, Readiness, SignerSet, Vote,
};
use rubicon_types::{Hash, Header, ShardId, Signature, encode};

use crate::fixture::{Chain, create_collator_key, create_validator_key};

#[test]
fn votes_and_certificates_keep_their_layout() {
    let signers = SignerSet::new(10, [0, 9]);
    assert_eq!(
        encode(&Vote::Ed25519(Signature([7; 64]))),
        [&[0][..], &[7; 64]].concat()
    );
    assert_eq!(encode(&Vote::Bls([7; 96])), [&[1][..], &[7; 96]].concat());
    let ed25519 = Certificate::Ed25519 {
        signers: signers.clone(),
        signatures: vec![Signature([7; 64])],
    };
    assert_eq!(
        encode(&ed25519),
        [&[0, 2, 0, 0, 0, 1, 2, 1, 0, 0, 0][..], &[7; 64]].concat()
    );
    let bls = Certificate::Bls {
        signers,
        signature: [7; 48],
    };
    assert_eq!(
        encode(&bls),
        [&[1, 2, 0, 0, 0, 1, 2][..], &[7; 48]].concat()
    );
}

#[test]
fn block_state_and_keys_keep_their_digests() {
    let block = MasterBlock {
        epoch: 1,
        height: 1,
        parent_hash: Hash([2; 32]),
        time_ms: 3,
        headers: vec![CertifiedHeader {
            header: Header::default(),
            signers: Bitmap(vec![7]),
            certified_at_ms: 4,
        }],
        readiness: vec![Readiness::sign(
            &Hash([5; 32]),
            &create_collator_key(0),
            1,
            ShardId(2),
            3,
            4,
            5,
        )],
        state_hash: Hash([6; 32]),
        ..MasterBlock::default()
    };
    let keys = rubicon_master::derive_validator_keys(&create_validator_key(0));
    let chain = Chain::start(2);
    let digests = [
        Hash::of(&encode(&block)),
        block.hash(),
        chain.state.hash(),
        Hash::of(&encode(&keys)),
    ];
    assert_eq!(
        format!("{digests:?}"),
        "[6103c526e5e1, 1cda00fe0e67, eaea1a85b258, c6e5c90a503f]"
    );
}
