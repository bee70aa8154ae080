//! Which epochs a process knows, and which of them it can enter without a restart.

use parking_lot::Mutex;
use rubicon_master::FinalityVerifier;
use rubicon_types::{
    ApprovedEpochStart, BaseConfig, Genesis, MonotonicMs, PROTOCOL_VERSION, StartReason,
    is_test_version,
};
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
    /// Why this program cannot run the next epoch, once a quorum has started such a one.
    pub upgrade_reason: watch::Sender<Option<String>>,
    /// The unverified starts of the host's checkpoint, which precede those from any peer.
    pub trusted_starts: Vec<ApprovedEpochStart>,
    /// Set once they have been installed or refused.
    pub trusted_starts_check: OnceCell<()>,
    pub reviewer: RecoveryReviewer,
    /// Until then, a starting validator does not vote, because it may yet take a recovery.
    pub review_deadline_ms: Mutex<MonotonicMs>,
    /// Why the logged epochs are not those of the running chain, if the validators have shown that.
    pub drill_reason: Mutex<Option<String>>,
    supports_test_version: bool,
}

impl KnownEpochs {
    pub fn new(
        genesis: &Genesis,
        entered: FinalityVerifier,
        reviewer: RecoveryReviewer,
        supports_test_version: bool,
    ) -> Self {
        let verified = FinalityVerifier::new(genesis);
        (verified.add_epoch_starts(&entered.list_epoch_starts()))
            .expect("these starts have been verified");
        Self {
            entered,
            verified,
            new_start: Notify::new(),
            is_restart_due: watch::Sender::new(false),
            upgrade_reason: watch::Sender::new(None),
            trusted_starts: Vec::new(),
            trusted_starts_check: OnceCell::new(),
            reviewer,
            review_deadline_ms: Mutex::default(),
            drill_reason: Mutex::default(),
            supports_test_version,
        }
    }

    pub fn has_later_epoch(&self) -> bool {
        self.verified.latest_epoch().number() > self.entered.latest_epoch().number()
    }

    /// Whether a migration or a recovery follows the epoch in which the process runs.
    pub fn needs_restart(&self) -> bool {
        !self.list_later_starts().iter().all(is_reconfiguration)
    }

    /// The later starts, unless one of them needs a restart.
    pub fn list_enterable_starts(&self) -> Vec<ApprovedEpochStart> {
        Some(self.list_later_starts())
            .filter(|starts| starts.iter().all(is_reconfiguration))
            .unwrap_or_default()
    }

    pub fn supports_version(&self, protocol_version: u32) -> bool {
        protocol_version <= PROTOCOL_VERSION
            || (is_test_version(protocol_version) && self.supports_test_version)
    }

    /// Returns whether this program can run the started epoch with `config`. If not, sets `upgrade_reason`.
    pub fn require_version(&self, config: &BaseConfig) -> bool {
        let is_supported = self.supports_version(config.protocol_version);
        if !is_supported {
            self.upgrade_reason.send_replace(Some(format!(
                "this program is too old: epoch {} uses protocol version {}, and it supports up to \
                 {PROTOCOL_VERSION}; start a newer version on the same data directory",
                config.epoch, config.protocol_version
            )));
        }
        is_supported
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
