//! Each shard's committee, and the verification of its failover votes.

use std::sync::{Arc, OnceLock};

use rubicon_types::{
    ConfigError, Epoch, EpochConfig, Hash, ShardId, Signature, SignatureCheck, VoteScheme,
    compute_quorum, verify_signatures,
};

use crate::{
    Certificate, OwnerFault, Readiness, SignerSet, bls,
    vote::{VOTE_NAMESPACE, VoteMessage, encode_vote_message},
};

/// A certificate or a readiness statement is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// The certificate fails a check that needs no signature verification.
    #[error("certificate of shard {shard} at height {height} is malformed: {reason}")]
    Malformed {
        /// The header's shard.
        shard: ShardId,
        /// The header's height.
        height: u64,
        /// The failed check.
        reason: &'static str,
    },
    /// The failover votes are not those of their signers for this subject.
    #[error("certificate of shard {shard} at height {height} has an invalid signature")]
    InvalidSignature {
        /// The subject's shard.
        shard: ShardId,
        /// The subject's height.
        height: u64,
    },
    /// A master block's tick votes fail the named check.
    #[error("the tick votes are invalid: {0}")]
    InvalidBundle(&'static str),
    /// A readiness statement was not signed by the collator that it names.
    #[error("readiness of collator {collator} for shard {shard} has an invalid signature")]
    InvalidReadiness {
        /// The statement's shard.
        shard: ShardId,
        /// The statement's collator index.
        collator: u16,
    },
}

/// Verifies tick votes and readiness statements of one epoch. Cheap to clone.
#[derive(Clone)]
pub struct Committees(Arc<Inner>);

struct Inner {
    epoch: Epoch,
    /// Decompressed at first use, because most processes never need most keys.
    bls_keys: OnceLock<Option<Vec<bls::PublicKey>>>,
    committee_sums: Vec<OnceLock<bls::PublicKey>>,
}

impl Committees {
    /// Indexes the committees of `epoch`.
    pub fn new(epoch: &Epoch) -> Self {
        Self(Arc::new(Inner {
            epoch: epoch.clone(),
            bls_keys: OnceLock::new(),
            committee_sums: epoch
                .config
                .shards
                .iter()
                .map(|_| OnceLock::new())
                .collect(),
        }))
    }

    /// Checks every validator's proof of possession, without which one validator could forge a
    /// BLS certificate. Call it once on a configuration from another party; it takes 0.5 ms per validator.
    pub fn verify_possession(config: &EpochConfig) -> Result<(), ConfigError> {
        if bls::verify_possession(&config.validators) {
            return Ok(());
        }
        let mut validators = config.validators.chunks(1);
        let index = validators.position(|keys| !bls::verify_possession(keys));
        Err(ConfigError(format!(
            "validators[{}].bls_proof does not prove possession of bls_key",
            index.unwrap_or_default()
        )))
    }

    /// The validator indexes of `shard`'s committee, ascending. Empty for an unknown shard.
    pub fn get_members(&self, shard: ShardId) -> &[u16] {
        let entry = self.0.epoch.config.shards.get(shard.index());
        entry.map_or(&[], |entry| &entry.committee)
    }

    /// Checks that `certificate` has a quorum's votes for `fault`.
    pub fn verify_certificate(
        &self,
        fault: &OwnerFault,
        certificate: &Certificate,
    ) -> Result<(), CertificateError> {
        let OwnerFault { shard, height, .. } = *fault;
        let create_error = |reason| CertificateError::Malformed {
            shard,
            height,
            reason,
        };
        self.check_shape(shard, certificate).map_err(create_error)?;
        let message = &self.encode_message(&fault.hash());
        let is_valid = match certificate {
            Certificate::Ed25519 {
                signers,
                signatures,
            } => verify_signatures(
                VOTE_NAMESPACE,
                signers.iter().zip(signatures).map(|(index, signature)| {
                    self.create_ed25519_check(shard, index, message, *signature)
                }),
            ),
            Certificate::Bls { signers, signature } => bls::verify_batch(&[bls::Check {
                key: self
                    .sum_signer_keys(shard, signers)
                    .ok_or(create_error("the epoch has an invalid bls_key"))?,
                message,
                signature: bls::Signature::uncompress(signature)
                    .map_err(|_| create_error("the signature is not a curve point"))?,
            }]),
        };
        (is_valid.then_some(())).ok_or(CertificateError::InvalidSignature { shard, height })
    }

    /// Checks that `readiness` was signed by the collator that it names, and verifies its certificate.
    pub fn verify_readiness(&self, readiness: &Readiness) -> Result<(), CertificateError> {
        let Readiness {
            shard, collator, ..
        } = *readiness;
        if !readiness.is_signed_in(&self.0.epoch) {
            return Err(CertificateError::InvalidReadiness { shard, collator });
        }
        (readiness.certificate.iter()).try_for_each(|certificate| {
            self.verify_certificate(&readiness.get_owner_fault(), certificate)
        })
    }

    pub(crate) fn epoch(&self) -> &Epoch {
        &self.0.epoch
    }

    pub(crate) fn vote_scheme(&self) -> VoteScheme {
        self.0.epoch.config.vote_scheme
    }

    pub(crate) fn encode_message(&self, subject_hash: &Hash) -> VoteMessage {
        encode_vote_message(&self.0.epoch.id, subject_hash)
    }

    pub(crate) fn create_ed25519_check<'a>(
        &self,
        shard: ShardId,
        member_index: usize,
        message: &'a VoteMessage,
        signature: Signature,
    ) -> SignatureCheck<'a> {
        let validator = usize::from(self.get_members(shard)[member_index]);
        SignatureCheck {
            public_key: self.0.epoch.config.validators[validator].signing_key,
            message,
            signature,
        }
    }

    /// Sums the keys of a non-empty `signers`, by subtracting the absent keys when they are fewer.
    pub(crate) fn sum_signer_keys(
        &self,
        shard: ShardId,
        signers: &SignerSet,
    ) -> Option<bls::PublicKey> {
        let keys = self.get_bls_keys()?;
        let members = self.get_members(shard);
        let select_keys = |is_selected: &dyn Fn(usize) -> bool| -> Vec<_> {
            (0..members.len())
                .filter(|&index| is_selected(index))
                .map(|index| keys[usize::from(members[index])])
                .collect()
        };
        if signers.iter().count() * 2 <= members.len() {
            return Some(bls::sum_keys(&select_keys(&|index| {
                signers.contains(index)
            })));
        }
        let total = self.0.committee_sums[shard.index()]
            .get_or_init(|| bls::sum_keys(&select_keys(&|_| true)));
        Some(bls::subtract_keys(
            total,
            &select_keys(&|index| !signers.contains(index)),
        ))
    }

    fn get_bls_keys(&self) -> Option<&[bls::PublicKey]> {
        let decompress = || {
            let validators = self.0.epoch.config.validators.iter();
            validators
                .map(|keys| bls::PublicKey::key_validate(&keys.bls_key).ok())
                .collect()
        };
        self.0.bls_keys.get_or_init(decompress).as_deref()
    }

    fn check_shape(&self, shard: ShardId, certificate: &Certificate) -> Result<(), &'static str> {
        let member_count = self.get_members(shard).len();
        if member_count == 0 {
            return Err("the shard does not exist");
        }
        if !certificate.signers().is_canonical(member_count) {
            return Err("the signer bitmap does not match the committee size");
        }
        let signer_count = certificate.signers().iter().count();
        if signer_count < compute_quorum(member_count) {
            return Err("the signers are not more than two thirds of the committee");
        }
        match (certificate, self.vote_scheme()) {
            (Certificate::Ed25519 { signatures, .. }, VoteScheme::Ed25519) => (signatures.len()
                == signer_count)
                .then_some(())
                .ok_or("the signature count differs from the signer count"),
            (Certificate::Bls { .. }, VoteScheme::Bls) => Ok(()),
            _ => Err("the scheme differs from the epoch's vote_scheme"),
        }
    }
}
