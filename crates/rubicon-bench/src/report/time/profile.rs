//! What one collator or verifier reported during a run.

use std::collections::BTreeMap;

use rubicon_deploy::{ProfileCounters, RoleKind, TickSteps};
use rubicon_types::NodeEntry;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ServerProfile {
    pub name: String,
    pub role: String,
    pub site: String,
    /// The time from a tick to each step's end, by step and by the tick's time from the first phase's start.
    pub steps_ms: BTreeMap<String, BTreeMap<u64, u64>>,
    /// Indexed by phase.
    pub phases: Vec<PhaseUsage>,
}

/// What a server used in the part of one phase in which it answered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PhaseUsage {
    pub duration_s: f64,
    pub counters: ProfileCounters,
}

impl ServerProfile {
    pub fn new(entry: &NodeEntry, phase_count: usize) -> Self {
        Self {
            name: entry.name.clone(),
            role: RoleKind::from(entry.role).to_string(),
            site: entry.get_site_name().into(),
            steps_ms: BTreeMap::new(),
            phases: vec![PhaseUsage::default(); phase_count],
        }
    }

    /// Adds the `ticks` from `start_unix_ms` on, replacing earlier readings of them.
    pub fn add_ticks(&mut self, ticks: Vec<TickSteps>, start_unix_ms: u64) {
        for tick in ticks
            .into_iter()
            .filter(|tick| tick.tick_ms >= start_unix_ms)
        {
            for (step, delay_ms) in tick.steps_ms {
                (self.steps_ms.entry(step).or_default())
                    .insert(tick.tick_ms - start_unix_ms, delay_ms);
            }
        }
    }

    /// Returns the use in phase `index`, unless the server never answered in it.
    pub fn get_usage(&self, index: usize) -> Option<&PhaseUsage> {
        self.phases
            .get(index)
            .filter(|usage| usage.duration_s > 0.0)
    }
}
