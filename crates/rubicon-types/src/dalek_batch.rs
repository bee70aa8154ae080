//! The batch equation over `curve25519-dalek`, which shares no code with the kernel of `rubicon-crypto`.
//!
//! It is that of `ed25519-zebra`, with a cache of decompressed keys and weights of 64 bits
//! (`journal/decisions/signatures/owner-check.md`).

use std::sync::{LazyLock, Mutex};

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use sha2::{Digest, Sha512};

use crate::{PublicKey, RecentCache, SignatureCheck};

/// Each generation then fills a table of 25 MB.
type KeyCache = RecentCache<PublicKey, EdwardsPoint, 114_688>;

static KEY_CACHE: LazyLock<Mutex<KeyCache>> = LazyLock::new(Mutex::default);

/// Returns the points of `keys`, or `None` if one is not on the curve.
fn decompress_keys(keys: &[PublicKey]) -> Option<Vec<EdwardsPoint>> {
    let lock_cache = || KEY_CACHE.lock().expect("the cache does not panic");
    let cached = {
        let mut cache = lock_cache();
        Vec::from_iter(keys.iter().map(|key| cache.get(key)))
    };
    let points: Vec<_> = (keys.iter().zip(&cached))
        .map(|(key, point)| point.or_else(|| CompressedEdwardsY(key.0).decompress()))
        .collect::<Option<_>>()?;
    let mut cache = lock_cache();
    for index in (0..keys.len()).filter(|&index| cached[index].is_none()) {
        cache.insert(keys[index], points[index]);
    }
    Some(points)
}

/// Whether `8 (Σ z R + Σ z h A - (Σ z s) B)` is zero, for a secret random `z` per signature. Each signature
/// covers `prefix` and its message. `None` if a point or scalar is invalid.
fn evaluate_equation(prefix: &[u8], checks: &[SignatureCheck<'_>]) -> Option<bool> {
    // A busy sender's signatures share one term.
    let mut sorted = Vec::from_iter(checks);
    sorted.sort_unstable_by_key(|check| check.public_key);
    let groups = || sorted.chunk_by(|left, right| left.public_key == right.public_key);
    let key_points = decompress_keys(&Vec::from_iter(groups().map(|group| group[0].public_key)))?;
    let (mut terms, mut base_scalar) = (Vec::with_capacity(2 * checks.len() + 1), Scalar::ZERO);
    for (group, key_point) in groups().zip(key_points) {
        let mut key_scalar = Scalar::ZERO;
        for check in group {
            let [commitment, response] = [0, 1].map(|index| check.signature.0.as_chunks().0[index]);
            let digest = [&commitment, &check.public_key.0, prefix, check.message]
                .iter()
                .fold(Sha512::new(), Sha512::chain_update)
                .finalize();
            let weight = Scalar::from(rand::random::<u64>());
            key_scalar += weight * Scalar::from_bytes_mod_order_wide(&digest.into());
            base_scalar -= weight * Scalar::from_canonical_bytes(response).into_option()?;
            terms.push((weight, CompressedEdwardsY(commitment).decompress()?));
        }
        terms.push((key_scalar, key_point));
    }
    terms.push((base_scalar, ED25519_BASEPOINT_POINT));
    let sum = EdwardsPoint::vartime_multiscalar_mul(
        terms.iter().map(|(scalar, _)| scalar),
        terms.iter().map(|(_, point)| point),
    );
    Some(sum.mul_by_cofactor().is_identity())
}

/// Whether all of `checks` are valid under ZIP-215. An invalid one passes with a probability of at most 2^-64.
pub(crate) fn verify_batch(prefix: &[u8], checks: &[SignatureCheck<'_>]) -> bool {
    evaluate_equation(prefix, checks) == Some(true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    /// Eight signatures of three keys, under the empty namespace.
    fn create_checks() -> Vec<SignatureCheck<'static>> {
        let create_check = |index: usize| {
            let key = SecretKey::from_seed(&[index as u8 % 3; 32]);
            let message = &b"abcdefgh"[index..];
            SignatureCheck {
                public_key: key.public_key(),
                message,
                signature: key.sign(b"", message),
            }
        };
        (0..8).map(create_check).collect()
    }

    #[test]
    fn any_flipped_bit_fails_although_the_keys_are_cached() {
        for bit in 0..768 {
            let mut checks = create_checks();
            assert!(verify_batch(&[0], &checks));
            let check = &mut checks[bit % 8];
            let mut bytes = check.public_key.0.iter_mut().chain(&mut check.signature.0);
            *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(!verify_batch(&[0], &checks), "bit {bit}");
        }
    }

    #[test]
    fn opposite_errors_do_not_cancel() {
        for other_index in [1, 3] {
            let mut checks = create_checks();
            for (index, error) in [(0, Scalar::ONE), (other_index, -Scalar::ONE)] {
                let response = &mut checks[index].signature.0.as_chunks_mut().0[1];
                *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
            }
            assert!(!verify_batch(&[0], &checks));
        }
    }
}
