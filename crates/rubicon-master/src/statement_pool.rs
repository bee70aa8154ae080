//! The sync statements that wait for the last block of an epoch.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_types::{BaseConfig, PublicKey};

use crate::{EpochEnd, MasterState, SyncStatement};

/// Holds each process's latest verified statement.
#[derive(Clone, Debug, Default)]
pub(crate) struct StatementPool {
    statements: BTreeMap<PublicKey, Vec<SyncStatement>>,
    /// The time of the first final block after which the statements sufficed.
    pub sufficient_since_ms: Option<u64>,
}

impl StatementPool {
    /// Whether `statement` is newer than each one that it would replace.
    pub fn needs_statement(&self, statement: &SyncStatement) -> bool {
        let mut held = self
            .statements
            .get(&statement.member_key)
            .into_iter()
            .flatten();
        held.all(|held| !held.overlaps(statement) || held.master_height < statement.master_height)
    }

    pub fn insert_statement(&mut self, statement: SyncStatement) {
        if self.needs_statement(&statement) {
            let held = self.statements.entry(statement.member_key).or_default();
            held.retain(|held| !held.overlaps(&statement));
            held.push(statement);
        }
    }

    pub fn prune(&mut self, final_state: &MasterState) {
        if final_state.handover.pending.is_none() {
            *self = Self::default();
        } else if self.sufficient_since_ms.is_none() {
            self.sufficient_since_ms = (self.create_epoch_end(&final_state.config, final_state))
                .map(|_| final_state.time_ms);
        }
    }

    /// Returns `None` unless the statements let the child of `parent` end the epoch with `config`.
    pub fn create_epoch_end(
        &self,
        config: &BaseConfig,
        parent: &MasterState,
    ) -> Option<Arc<EpochEnd>> {
        let statements = self.statements.values().flatten();
        let end = EpochEnd {
            config: parent.handover.pending.clone()?,
            statements: (statements
                .filter(|entry| parent.accepts_statement(entry))
                .cloned())
            .collect(),
        };
        (parent.check_epoch_end(config, &end).is_ok()).then(|| Arc::new(end))
    }
}
