//! Keeps every valid block within the size of a message between peers.
//!
//! A slice that cannot be sent stops its destination shard forever. Within these bounds, a block's
//! trace also fits an API response of 256 MiB.

use crate::{CREDIT_WORK, ConfigError, DEBIT_WORK, Limits, Message, Signature, compute_quorum};

/// The network's 64 MiB, less the 8 MiB of other slices that a response may hold, and framing.
const MAX_SLICE_BYTES: u128 = 55 << 20;
/// The network's 64 MiB, less the header and framing.
const MAX_RECORD_BYTES: u128 = 63 << 20;
/// The network's 64 MiB, less framing.
const MAX_EXTERNAL_BYTES: u64 = 63 << 20;
const RECORD_BYTES_PER_RANGE: u128 = 61;
/// The failover votes' part of a master block. The leader limits its headers and tick votes itself.
const MAX_FAILOVER_VOTE_BYTES: usize = 2 << 20;

/// What an application's messages can add to a block, at most, for the work that they declare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SizeBounds {
    /// The least work of an external.
    pub min_external_work: u64,
    /// The least work of an external for each message that it may emit.
    pub min_emission_work: u64,
    /// The least work of an internal message.
    pub min_internal_work: u64,
    /// The most messages that an internal message emits.
    pub max_internal_emission_count: u8,
    /// The longest payload.
    pub max_payload_bytes: u8,
    /// What an external adds to the commit record: its outcome, account change and stored messages.
    pub max_external_record_bytes: u64,
    /// The same for an internal message.
    pub max_internal_record_bytes: u64,
}

impl SizeBounds {
    /// The bounds that every configuration must meet, whatever its application. They never change, so that
    /// no upgrade invalidates a configuration; an engine [fits](Self::fit_limits) the limits to larger ones.
    pub fn get_baseline(execution_rounds: u32) -> Self {
        Self {
            min_external_work: DEBIT_WORK + u64::from(execution_rounds),
            min_emission_work: DEBIT_WORK,
            min_internal_work: CREDIT_WORK + u64::from(execution_rounds),
            max_internal_emission_count: 1,
            max_payload_bytes: 74,
            max_external_record_bytes: 125,
            max_internal_record_bytes: match execution_rounds {
                0 => 131,
                _ => 197,
            },
        }
    }

    /// Returns `limits`, tightened only if they allow a slice or commit record that cannot be sent.
    ///
    /// It then lowers `max_external_work` and raises `message_overhead_work`, in steps of an eighth,
    /// until the externals and the internal messages each need at most half of the space.
    pub fn fit_limits(&self, limits: &Limits) -> Limits {
        let mut limits = limits.clone();
        if self.check_limits(&limits).is_ok() {
            return limits;
        }
        let exceeds_half = |limits: &Limits, external_work: u64, internal_work: u64| {
            self.check_block(
                limits,
                2 * u128::from(external_work),
                2 * u128::from(internal_work),
            )
            .is_err()
        };
        while limits.max_external_work > 0 && exceeds_half(&limits, limits.max_external_work, 0) {
            limits.max_external_work -= limits.max_external_work.div_ceil(8);
        }
        while limits.message_overhead_work < u64::MAX
            && exceeds_half(&limits, 0, limits.max_block_work)
        {
            let work = limits.message_overhead_work;
            limits.message_overhead_work = work.saturating_add(work / 8 + 1);
        }
        limits
    }

    /// Fails if `limits` allow a slice or commit record that cannot be sent.
    pub fn check_limits(&self, limits: &Limits) -> Result<(), ConfigError> {
        // Sizes are linear in the externals' share of the work, so the maximum is at one end.
        [0, limits.max_external_work]
            .into_iter()
            .try_for_each(|external_work| {
                let internal_work = limits.max_block_work.saturating_sub(external_work);
                self.check_block(limits, external_work.into(), internal_work.into())
            })
    }

    fn check_block(
        &self,
        limits: &Limits,
        external_work: u128,
        internal_work: u128,
    ) -> Result<(), ConfigError> {
        let divide_work = |work: u128, unit_work: u64| work / u128::from(unit_work.max(1));
        let external_count = divide_work(external_work, self.min_external_work);
        let internal_count = divide_work(
            internal_work,
            limits
                .message_overhead_work
                .saturating_add(self.min_internal_work),
        );
        let emission_count = divide_work(external_work, self.min_emission_work)
            + internal_count * u128::from(self.max_internal_emission_count);
        let message_bytes = Message::FRAMING_BYTES as u128 + u128::from(self.max_payload_bytes);
        let record_bytes = external_count * u128::from(self.max_external_record_bytes)
            + internal_count * u128::from(self.max_internal_record_bytes)
            + u128::from(limits.max_open_ranges) * RECORD_BYTES_PER_RANGE;
        for (name, bytes, max_bytes) in [
            ("slice", emission_count * message_bytes, MAX_SLICE_BYTES),
            ("commit record", record_bytes, MAX_RECORD_BYTES),
        ] {
            if bytes > max_bytes {
                return Err(ConfigError(format!(
                    "the limits allow a {name} of {bytes} bytes; at most {max_bytes} can be sent. Lower \
                 max_block_work, max_external_work or max_open_ranges, or raise message_overhead_work"
                )));
            }
        }
        Ok(())
    }
}

/// The master chain's check, which knows no application.
pub(crate) fn check_block_size(limits: &Limits, execution_rounds: u32) -> Result<(), ConfigError> {
    if limits.max_external_bytes > MAX_EXTERNAL_BYTES {
        return Err(ConfigError(format!(
            "max_external_bytes is {}; the limit is {MAX_EXTERNAL_BYTES}",
            limits.max_external_bytes
        )));
    }
    SizeBounds::get_baseline(execution_rounds).check_limits(limits)
}

/// One master block can replace the owner of every shard. If no leader can send it, the chain stops
/// forever. A BLS certificate has one signature, and always fits.
pub(crate) fn check_ed25519_master_block_size(
    shard_count: u8,
    committee_size: usize,
) -> Result<(), ConfigError> {
    let signature_bytes = compute_quorum(committee_size) * size_of::<Signature>();
    let bytes = usize::from(shard_count) * signature_bytes;
    if bytes > MAX_FAILOVER_VOTE_BYTES {
        return Err(ConfigError(format!(
            "ed25519 certificates allow {bytes} bytes of failover votes in a master block; at most {MAX_FAILOVER_VOTE_BYTES} \
         can be sent. Use the vote scheme bls, or smaller committees"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_limits_fit_with_any_execution_rounds() {
        for execution_rounds in (0..100).chain([u32::MAX]) {
            check_block_size(&Limits::default(), execution_rounds).unwrap();
        }
    }

    #[test]
    fn limits_are_tightened_only_for_larger_messages() {
        let (limits, payments) = (Limits::default(), SizeBounds::get_baseline(0));
        assert_eq!(payments.fit_limits(&limits), limits);
        let long_payloads = SizeBounds {
            max_payload_bytes: 255,
            ..payments
        };
        let large_accounts = SizeBounds {
            max_external_record_bytes: 3_600,
            max_internal_record_bytes: 3_600,
            ..payments
        };
        for (bounds, expected) in [
            (long_payloads, "a slice of"),
            (large_accounts, "a commit record of"),
        ] {
            let error = bounds.check_limits(&limits).unwrap_err();
            assert!(error.0.contains(expected), "{error}");
            let fitted = bounds.fit_limits(&limits);
            bounds.check_limits(&fitted).unwrap();
            assert!(fitted.max_external_work / DEBIT_WORK > 4_000, "{fitted:?}");
            assert!(
                fitted.max_block_work / fitted.message_overhead_work > 4_000,
                "{fitted:?}"
            );
        }
    }

    #[test]
    fn ed25519_committees_of_750_fit_with_64_shards() {
        check_ed25519_master_block_size(64, 750).unwrap();
        check_ed25519_master_block_size(64, 800).unwrap_err();
    }

    #[test]
    fn limits_that_exceed_a_message_are_refused() {
        type Change = fn(&mut Limits);
        let cases: [(Change, &str); 5] = [
            (|limits| limits.max_block_work *= 2, "a slice of"),
            (|limits| limits.message_overhead_work = 0, "a slice of"),
            (|limits| limits.max_external_work = u64::MAX, "a slice of"),
            (
                |limits| limits.max_open_ranges = 1 << 20,
                "a commit record of",
            ),
            (
                |limits| limits.max_external_bytes = 64 << 20,
                "max_external_bytes is",
            ),
        ];
        for (change_limits, expected) in cases {
            let mut limits = Limits::default();
            change_limits(&mut limits);
            let error = check_block_size(&limits, 0).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
