//! Which epochs a process knows, and which of them it can enter without a restart.

use parking_lot::Mutex;
use rubicon_master::FinalityVerifier;
use rubicon_types::{ApprovedEpochStart, Genesis, MonotonicMs, StartReason};
use tokio::sync::{Notify, OnceCell, watch};

use crate::RecoveryReviewer;

pub(crate) struct KnownEpochs {
    /// The epochs up to the one in which the process runs.
    pub entered: FinalityVerifier,
    /// Also the later ones, whose blocks the process does not accept yet.
    pub verified: FinalityVerifier,
    /// Signals that [`Self::list_enterable_starts`] may have grown.
    pub new_start: Notify,
    /// Set once the start of an epoch that needs a restart is durable.
    pub is_restart_due: watch::Sender<bool>,
    /// The unverified starts of the host's checkpoint, which precede those from any peer.
    pub trusted_starts: Vec<ApprovedEpochStart>,
    /// Set once they have been installed or refused.
    pub trusted_starts_check: OnceCell<()>,
    pub reviewer: RecoveryReviewer,
    /// Until then, a starting validator does not vote, because it may yet take a recovery.
    pub review_deadline_ms: Mutex<MonotonicMs>,
    /// Why the logged epochs are not those of the running chain, if the validators have shown that.
    pub drill_reason: Mutex<Option<String>>,
}

impl KnownEpochs {
    pub fn new(genesis: &Genesis, entered: FinalityVerifier, reviewer: RecoveryReviewer) -> Self {
        let verified = FinalityVerifier::new(genesis);
        (verified.add_epoch_starts(&entered.list_epoch_starts()))
            .expect("these starts have been verified");
        Self {
            entered,
            verified,
            new_start: Notify::new(),
            is_restart_due: watch::Sender::new(false),
            trusted_starts: Vec::new(),
            trusted_starts_check: OnceCell::new(),
            reviewer,
            review_deadline_ms: Mutex::default(),
            drill_reason: Mutex::default(),
        }
    }

    pub fn has_later_epoch(&self) -> bool {
        self.verified.latest_epoch().number() > self.entered.latest_epoch().number()
    }

    /// Whether an upgrade or a recovery follows the epoch in which the process runs.
    pub fn needs_restart(&self) -> bool {
        !self.list_later_starts().iter().all(is_reconfiguration)
    }

    /// The later starts, unless one of them needs a restart.
    pub fn list_enterable_starts(&self) -> Vec<ApprovedEpochStart> {
        Some(self.list_later_starts())
            .filter(|starts| starts.iter().all(is_reconfiguration))
            .unwrap_or_default()
    }

    fn list_later_starts(&self) -> Vec<ApprovedEpochStart> {
        (self
            .verified
            .iter_starts_after(self.entered.latest_epoch().number()))
        .cloned()
        .collect()
    }
}

fn is_reconfiguration(approved: &ApprovedEpochStart) -> bool {
    approved.start.reason == StartReason::Reconfiguration
}
