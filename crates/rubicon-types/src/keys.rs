//! Ed25519 keys and signatures under the ZIP-215 rules, so batch and single checks agree.
//!
//! A signature covers `varint(namespace length) || namespace || message`.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use rubicon_crypto::{BatchItem, Kernel};
use serde::{Deserialize, Serialize};

use crate::{Address, Hash};

/// An Ed25519 public key, written as hexadecimal.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

/// An Ed25519 signature, written as hexadecimal.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Signature(
    #[serde(
        serialize_with = "hex::serialize",
        deserialize_with = "crate::digits::deserialize_array"
    )]
    pub [u8; 64],
);

/// An expanded Ed25519 signing key.
#[derive(Clone)]
pub struct SecretKey(signing::SigningKey);

impl SecretKey {
    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(decode_fixed(seed))
    }

    /// Draws a key from a generator seeded by the operating system.
    pub fn generate() -> Self {
        Self::from_seed(&rand::random())
    }

    /// The RFC 8032 seed.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.encode()[..].try_into().expect("a seed has 32 bytes")
    }

    /// The matching public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(
            self.0.verifying_key()[..]
                .try_into()
                .expect("a key has 32 bytes"),
        )
    }

    /// The account that this key controls.
    pub fn address(&self) -> Address {
        self.public_key().into()
    }

    /// Signs `message` under `namespace`.
    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        Signature(
            self.0.sign(namespace, message)[..]
                .try_into()
                .expect("a signature has 64 bytes"),
        )
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey({})", self.address())
    }
}

impl PublicKey {
    /// Whether `signature` is this key's signature of `message` under `namespace`.
    #[must_use]
    pub fn verify(&self, namespace: &[u8], message: &[u8], signature: &Signature) -> bool {
        decode_fixed::<signing::VerifyingKey>(&self.0).verify(
            namespace,
            message,
            &decode_fixed(&signature.0),
        )
    }
}

/// The key of funded account `index` on a test chain. Anyone who knows `seed` can derive it.
pub fn derive_account_key(seed: u64, index: u64) -> SecretKey {
    SecretKey::from_seed(&Hash::of_value("rubicon/test-account", &(seed, index)).0)
}

/// One entry of [`verify_signatures`].
#[derive(Clone, Copy, Debug)]
pub struct SignatureCheck<'a> {
    /// The signer.
    pub public_key: PublicKey,
    /// The signed message, without the namespace.
    pub message: &'a [u8],
    /// The signature to check.
    pub signature: Signature,
}

impl<'a> From<&SignatureCheck<'a>> for BatchItem<'a> {
    fn from(check: &SignatureCheck<'a>) -> Self {
        Self {
            public_key: check.public_key.0,
            signature: check.signature.0,
            message: check.message,
        }
    }
}

impl<'a> From<&BatchItem<'a>> for SignatureCheck<'a> {
    fn from(item: &BatchItem<'a>) -> Self {
        Self {
            public_key: PublicKey(item.public_key),
            message: item.message,
            signature: Signature(item.signature),
        }
    }
}

/// Below this length, the fixed cost of a batch exceeds its gain.
pub(crate) const MIN_BATCH_LENGTH: usize = 5;

/// Whether every signature is valid. An empty batch is valid.
///
/// It uses the kernel of `rubicon-crypto`. The library rechecks whatever that rejects, so a defect
/// of the kernel cannot reject a valid block.
#[must_use]
pub fn verify_signatures<'a>(
    namespace: &[u8],
    checks: impl IntoIterator<Item = SignatureCheck<'a>>,
) -> bool {
    let checks = checks.into_iter();
    let mut items = Vec::with_capacity(checks.size_hint().0);
    checks.for_each(|check| items.push(BatchItem::from(&check)));
    let kernel = Kernel::get_default().filter(|_| items.len() >= MIN_BATCH_LENGTH);
    kernel.is_some_and(|kernel| verify_batch_with_kernel(kernel, namespace, &items))
        || verify_signatures_with_library(namespace, items.iter().map(SignatureCheck::from))
}

/// Gives the verdict of [`verify_signatures`] without the kernel, at two to three times the cost.
///
/// A shard's owner uses this, so a defect of the kernel alone cannot admit a forgery.
#[must_use]
pub fn verify_signatures_with_library<'a>(
    namespace: &[u8],
    checks: impl IntoIterator<Item = SignatureCheck<'a>>,
) -> bool {
    let checks: Vec<_> = checks.into_iter().collect();
    // commonware has vector code for AVX-512 and NEON, and dalek for AVX2.
    match Kernel::get_default().map(Kernel::name) {
        Some("avx2") => verify_batch_with_dalek(namespace, &checks),
        _ => verify_batch_with_commonware(namespace, &checks),
    }
}

/// Returns the bytes that a signature of `message` covers.
pub(crate) fn frame_message(namespace: &[u8], message: &[u8]) -> Vec<u8> {
    [&namespace.len().encode(), namespace, message].concat()
}

fn verify_batch_with_dalek(namespace: &[u8], checks: &[SignatureCheck<'_>]) -> bool {
    if checks.len() >= MIN_BATCH_LENGTH {
        return crate::dalek_batch::verify_batch(&frame_message(namespace, &[]), checks);
    }
    checks.iter().all(|check| {
        let item = ed25519_zebra::batch::Item::from((
            ed25519_zebra::VerificationKeyBytes::from(check.public_key.0),
            ed25519_zebra::Signature::from_bytes(&check.signature.0),
            &frame_message(namespace, check.message),
        ));
        item.verify_single().is_ok()
    })
}

fn verify_batch_with_kernel(kernel: &Kernel, namespace: &[u8], items: &[BatchItem<'_>]) -> bool {
    kernel.verify_batch(&frame_message(namespace, &[]), items, &[])
}

fn verify_batch_with_commonware<'a>(namespace: &[u8], checks: &[SignatureCheck<'a>]) -> bool {
    if checks.len() < MIN_BATCH_LENGTH {
        return (checks.iter())
            .all(|check| (check.public_key).verify(namespace, check.message, &check.signature));
    }
    let decode_check = |check: &SignatureCheck<'a>| {
        let public_key: signing::VerifyingKey = decode_fixed(&check.public_key.0);
        let signature: signing::Signature = decode_fixed(&check.signature.0);
        (public_key, check.message, signature)
    };
    // The weights must be unpredictable to whoever assembled the batch. They do not affect the verdict.
    signing::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &checks.iter().map(decode_check).collect::<Vec<_>>(),
        |_, (public_key, message, signature)| BatchEntry {
            namespace,
            message,
            public_key,
            signature,
        },
        &commonware_parallel::Sequential,
    )
}

/// The library's key and signature types accept any bytes of the right length.
fn decode_fixed<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("the length matches the type")
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{
        Scalar,
        constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
        edwards::CompressedEdwardsY,
    };
    use sha2::{Digest, Sha512};

    use super::*;

    #[test]
    fn all_batch_verifiers_frame_the_namespace_alike() {
        let key = SecretKey::from_seed(&[1; 32]);
        for namespace in [&[][..], b"short", &[7; 300]] {
            let checks = [&b"first"[..], b"second"].map(|message| SignatureCheck {
                public_key: key.public_key(),
                message,
                signature: key.sign(namespace, message),
            });
            for (namespace, expected) in [(namespace, true), (b"other", false)] {
                assert_eq!(verify_batch_with_commonware(namespace, &checks), expected);
                assert_eq!(verify_batch_with_dalek(namespace, &checks), expected);
                assert_eq!(
                    verify_batch_with_dalek(namespace, &checks.repeat(3)),
                    expected
                );
                for kernel in Kernel::list_supported() {
                    assert_eq!(
                        verify_batch_with_kernel(
                            &kernel,
                            namespace,
                            &checks.each_ref().map(Into::into)
                        ),
                        expected
                    );
                }
            }
        }
    }

    /// Whichever verifier this processor selects, another validator's may select a different one.
    #[test]
    fn all_verifiers_agree_on_unusual_points_and_scalars() {
        let mut points = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
        // The values of y from p - 1 to 2^255 - 1, of which some are not on the curve.
        points.extend((0xec..=0xff).map(|low_byte| {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low_byte, 0x7f);
            bytes
        }));
        for mut point in points.clone() {
            point[31] ^= 0x80;
            points.push(point);
        }
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        let mut cases = Vec::new();
        for (&key, &commitment) in points
            .iter()
            .flat_map(|key| points.iter().map(move |commitment| (key, commitment)))
        {
            let has_small_order = |bytes| {
                CompressedEdwardsY(bytes)
                    .decompress()
                    .is_some_and(|point| point.is_small_order())
            };
            cases.push((
                key,
                commitment,
                [0; 32],
                has_small_order(key) && has_small_order(commitment),
            ));
        }
        cases.push((points[0], points[0], group_order, false));
        // Both secret scalars are 1, and both points have a component of small order.
        let mixed_points =
            EIGHT_TORSION.map(|point| (point + ED25519_BASEPOINT_POINT).compress().0);
        for (key, commitment) in
            (0..64).map(|index| (mixed_points[index / 8], mixed_points[index % 8]))
        {
            let digest = Sha512::digest([&commitment[..], &key, b"\0message"].concat());
            let response = Scalar::ONE + Scalar::from_bytes_mod_order_wide(&digest.into());
            cases.push((key, commitment, response.to_bytes(), true));
        }
        for (key, commitment, response, expected) in cases {
            let check = SignatureCheck {
                public_key: PublicKey(key),
                message: b"message",
                signature: Signature([commitment, response].concat().try_into().unwrap()),
            };
            let verdicts = [
                check
                    .public_key
                    .verify(b"", check.message, &check.signature),
                verify_batch_with_commonware(b"", &[check; 5]),
                verify_batch_with_dalek(b"", &[check]),
                verify_batch_with_dalek(b"", &[check; 5]),
            ];
            assert_eq!(verdicts, [expected; 4], "{check:?}");
            for kernel in Kernel::list_supported() {
                let verdict = verify_batch_with_kernel(&kernel, b"", &[(&check).into(); 5]);
                assert_eq!(verdict, expected, "{} on {check:?}", kernel.name());
            }
        }
    }
}
