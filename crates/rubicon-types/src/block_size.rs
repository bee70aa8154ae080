//! Refuses limits under which a valid block would not fit a message between peers.
//!
//! A slice that cannot be sent stops its destination shard forever. Within these bounds, a block's
//! trace also fits an API response of 256 MiB.

use crate::{
    CREDIT_WORK, ConfigError, DEBIT_WORK, Limits, MAX_UNFINALIZED_BLOCKS, Signature, compute_quorum,
};

/// The network's 64 MiB, less the 8 MiB of other slices that a response may hold, and framing.
const MAX_SLICE_BYTES: u128 = 55 << 20;
/// The network's 64 MiB, less the header and framing.
const MAX_RECORD_BYTES: u128 = 63 << 20;
/// The network's 64 MiB, less framing.
const MAX_EXTERNAL_BYTES: u64 = 63 << 20;
const MESSAGE_BYTES: u128 = 115;
/// An outcome, a logical time, a charge, and the change of an account with a forwarding rule and a digest.
const RECORD_BYTES_PER_EXTERNAL: u128 = 125;
/// An outcome, a forwarded message, and the change of an account with a forwarding rule and a digest.
const RECORD_BYTES_PER_INTERNAL: u128 = 197;
/// Without `execution_rounds`, a credit changes only a balance.
const RECORD_BYTES_PER_PLAIN_INTERNAL: u128 = 131;
const RECORD_BYTES_PER_RANGE: u128 = 61;
/// The control lane's 8 MiB, less the finality proof, readiness statements and framing.
const MAX_MASTER_BLOCK_BYTES: usize = (8 << 20) - (512 << 10);
/// A header with full lists in its `Progress`, and a certificate without its signatures.
const CERTIFIED_HEADER_BYTES: usize = 21 << 10;

pub(crate) fn check_block_size(limits: &Limits, execution_rounds: u32) -> Result<(), ConfigError> {
    if limits.max_external_bytes > MAX_EXTERNAL_BYTES {
        return Err(ConfigError(format!(
            "max_external_bytes is {}; the limit is {MAX_EXTERNAL_BYTES}",
            limits.max_external_bytes
        )));
    }
    let internal_work = u128::from(limits.message_overhead_work)
        + u128::from(CREDIT_WORK)
        + u128::from(execution_rounds);
    let bytes_per_internal = match execution_rounds {
        0 => RECORD_BYTES_PER_PLAIN_INTERNAL,
        _ => RECORD_BYTES_PER_INTERNAL,
    };
    // Sizes are linear in the externals' share of the work, so the maximum is at one end.
    for external_work in [0, limits.max_external_work] {
        let transfer_count = u128::from(external_work / DEBIT_WORK);
        let payment_count = u128::from(external_work / (DEBIT_WORK + u64::from(execution_rounds)));
        let internal_count =
            u128::from(limits.max_block_work.saturating_sub(external_work)) / internal_work;
        let slice_bytes = (transfer_count + internal_count) * MESSAGE_BYTES;
        let record_bytes = payment_count * RECORD_BYTES_PER_EXTERNAL
            + internal_count * bytes_per_internal
            + u128::from(limits.max_open_ranges) * RECORD_BYTES_PER_RANGE;
        for (name, bytes, max_bytes) in [
            ("slice", slice_bytes, MAX_SLICE_BYTES),
            ("commit record", record_bytes, MAX_RECORD_BYTES),
        ] {
            if bytes > max_bytes {
                return Err(ConfigError(format!(
                    "the limits allow a {name} of {bytes} bytes; at most {max_bytes} can be sent. Lower \
                 max_block_work, max_external_work or max_open_ranges, or raise message_overhead_work"
                )));
            }
        }
    }
    Ok(())
}

/// After a stall, one master block lists the unfinalized blocks of every shard. If no leader can
/// send it, the chain stops forever. A BLS certificate has one signature, and always fits.
pub(crate) fn check_ed25519_master_block_size(
    shard_count: u8,
    committee_size: usize,
) -> Result<(), ConfigError> {
    let signature_bytes = compute_quorum(committee_size) * size_of::<Signature>();
    let bytes = usize::from(shard_count)
        * MAX_UNFINALIZED_BLOCKS
        * (CERTIFIED_HEADER_BYTES + signature_bytes);
    if bytes > MAX_MASTER_BLOCK_BYTES {
        return Err(ConfigError(format!(
            "ed25519 certificates allow a master block of {bytes} bytes; at most {MAX_MASTER_BLOCK_BYTES} \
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
    fn ed25519_committees_of_200_fit_with_64_shards() {
        check_ed25519_master_block_size(64, 200).unwrap();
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
