//! Which validators the leader schedule leaves out, and the signed reports that decide it.
//!
//! Views are grouped into *windows*. At the start of one, each validator reports the validators that it
//! finds absent or late, for the next window. A block with a quorum of those reports fixes the
//! exclusions from that window on. No safety rule depends on them (`journal/decisions/consensus/leader-schedule.md`).

use std::{cmp::Reverse, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    Epoch, Hash, SecretKey, Signature, SignatureCheck, compute_quorum, encode, verify_signatures,
};

use crate::Bitmap;

const REPORT_NAMESPACE: &[u8] = b"rubicon/lateness-report";

/// The number of views in a window. View `v` is in window `v / WINDOW_VIEW_COUNT`.
pub const WINDOW_VIEW_COUNT: u64 = 8;
/// Only a window's first views, up to this offset, update the next window. The update is then final
/// everywhere before it applies.
pub const LAST_UPDATE_OFFSET: u64 = 4;
/// An exclusion ends after this many windows, so processes agree on the leaders again even if the chain
/// has stopped while some lack its last blocks.
const EXCLUSION_WINDOW_COUNT: u64 = 8;
/// A larger set of validators excludes none. An update is then at most 200 kB.
pub const MAX_REPORTING_VALIDATORS: usize = 1024;

/// The window that a block of `view` may update, if any.
pub fn find_updated_window(view: u64) -> Option<u64> {
    (view % WINDOW_VIEW_COUNT <= LAST_UPDATE_OFFSET).then_some(view / WINDOW_VIEW_COUNT + 1)
}

/// One validator's signed list of the validators that should not lead in a window.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LatenessReport {
    /// The signer's validator index.
    pub validator: u16,
    /// The indexes of the validators that it finds absent or late.
    pub late_validators: Bitmap,
    /// Covers the epoch id, the window and `late_validators`.
    pub signature: Signature,
}

impl LatenessReport {
    /// Signs a report for `window` with `key`, the secret of validator index `validator`.
    pub fn sign(
        epoch_id: &Hash,
        key: &SecretKey,
        validator: u16,
        window: u64,
        late_validators: Bitmap,
    ) -> Self {
        let message = encode(&(epoch_id, window, &late_validators));
        Self {
            validator,
            signature: key.sign(REPORT_NAMESPACE, &message),
            late_validators,
        }
    }

    /// Whether each of `reports` is well formed, and signed for `window` by a validator of `epoch`.
    pub fn verify_batch(epoch: &Epoch, window: u64, reports: &[Self]) -> bool {
        let validators = &epoch.config.validators;
        if !(reports.iter()).all(|report| report.is_well_formed(validators.len())) {
            return false;
        }
        let encode_message = |report: &Self| encode(&(epoch.id, window, &report.late_validators));
        let messages = Vec::from_iter(reports.iter().map(encode_message));
        let checks = (reports.iter().zip(&messages)).map(|(report, message)| SignatureCheck {
            public_key: validators[usize::from(report.validator)].signing_key,
            message,
            signature: report.signature,
        });
        verify_signatures(REPORT_NAMESPACE, checks)
    }

    fn is_well_formed(&self, validator_count: usize) -> bool {
        usize::from(self.validator) < validator_count
            && self.late_validators.is_canonical(validator_count)
    }
}

/// The reports with which a master block sets the exclusions from `window` on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScheduleUpdate {
    /// The first window to which it applies.
    pub window: u64,
    /// Those of a quorum, in ascending validator order.
    pub reports: Vec<LatenessReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Exclusion {
    first_window: u64,
    validators: Bitmap,
}

/// The results of the epoch's last two updates, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exclusions(Arc<Vec<Exclusion>>);

impl Exclusions {
    /// The validators that lead no view of `window`: at most a third of all.
    pub fn list_excluded(&self, window: u64) -> impl Iterator<Item = u16> {
        let indexes = self.find_bitmap(window).into_iter().flat_map(Bitmap::iter);
        indexes.map(|index| index as u16)
    }

    /// Whether `validator` leads no view of `window`.
    pub fn is_excluded(&self, window: u64, validator: u16) -> bool {
        (self.find_bitmap(window)).is_some_and(|bitmap| bitmap.contains(validator.into()))
    }

    /// Returns the exclusions after `update`, or why it is invalid. It verifies no signature.
    pub fn apply_update(
        &self,
        validator_count: usize,
        update: &ScheduleUpdate,
    ) -> Result<Self, String> {
        let (ScheduleUpdate { window, reports }, last) = (update, self.0.last());
        if let Some(last) = last.filter(|last| last.first_window >= *window) {
            return Err(format!(
                "the schedule update's window {window} is not above the last one's {}",
                last.first_window
            ));
        }
        let quorum = compute_quorum(validator_count);
        if reports.len() < quorum || validator_count > MAX_REPORTING_VALIDATORS {
            return Err(format!(
                "the schedule update has the reports of {} of {validator_count} validators; it needs \
                 {quorum}, of at most {MAX_REPORTING_VALIDATORS}",
                reports.len()
            ));
        }
        if !reports.is_sorted_by(|left, right| left.validator < right.validator)
            || !(reports.iter()).all(|report| report.is_well_formed(validator_count))
        {
            return Err("the schedule update's reports are malformed or out of order".into());
        }
        let exclusion = Exclusion {
            first_window: *window,
            validators: self.select_excluded(validator_count, update),
        };
        let entries = last.cloned().into_iter().chain([exclusion]);
        Ok(Self(Arc::new(entries.collect())))
    }

    /// The validators that over a third of the others name. Beyond a third of all, those with the most
    /// reports are excluded, and among equals those that already are.
    fn select_excluded(&self, validator_count: usize, update: &ScheduleUpdate) -> Bitmap {
        let mut counts = vec![0; validator_count];
        for report in &update.reports {
            let indexes = report.late_validators.iter();
            (indexes.filter(|&index| index != usize::from(report.validator)))
                .for_each(|index| counts[index] += 1);
        }
        let mut indexes = Vec::from_iter(
            (0..validator_count).filter(|&index| 3 * counts[index] > validator_count - 1),
        );
        let previous_window = update.window.saturating_sub(1);
        indexes.sort_by_key(|&index| {
            Reverse((
                counts[index],
                self.is_excluded(previous_window, index as u16),
            ))
        });
        Bitmap::new(
            validator_count,
            indexes.into_iter().take(validator_count / 3),
        )
    }

    fn find_bitmap(&self, window: u64) -> Option<&Bitmap> {
        let exclusion = (self.0.iter()).rfind(|entry| entry.first_window <= window)?;
        (window - exclusion.first_window < EXCLUSION_WINDOW_COUNT).then_some(&exclusion.validators)
    }
}
