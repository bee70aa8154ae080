//! Sends this validator's lateness report of each window, and collects the others' for a leader's block.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_master::{
    LAST_UPDATE_OFFSET, LatenessReport, MAX_REPORTING_VALIDATORS, MasterState, ScheduleUpdate,
    WINDOW_VIEW_COUNT, find_updated_window,
};
use rubicon_network::Channel;
use rubicon_types::SecretKey;

use super::lateness::Lateness;
use crate::{
    machine::{action::Action, context::Context},
    message::ConsensusMessage,
};

/// The leaders of a window's earlier views would have the reports of only the nearest validators.
const FIRST_RECIPIENT_OFFSET: u64 = 2;

pub(super) struct ScheduleUpdates {
    key: SecretKey,
    /// The last window for which a report was due.
    reported_window: u64,
    /// The verified reports for the next two windows, by window and validator.
    reports: BTreeMap<(u64, u16), LatenessReport>,
    /// The validators that the log and the metric last showed as excluded.
    published: Vec<u16>,
}

impl ScheduleUpdates {
    pub fn new(key: SecretKey) -> Self {
        Self {
            key,
            reported_window: 0,
            reports: BTreeMap::new(),
            published: Vec::new(),
        }
    }

    /// Keeps the first report of `peer` for a window that a block can still update.
    pub fn handle_report(
        &mut self,
        context: &mut Context,
        peer: u16,
        window: u64,
        report: LatenessReport,
    ) {
        let next_window = context.get_view() / WINDOW_VIEW_COUNT + 1;
        if !(next_window..=next_window + 1).contains(&window)
            || self.reports.contains_key(&(window, peer))
        {
            return;
        }
        context.push_action(Action::ChargeSignatureChecks(1));
        let reports = std::slice::from_ref(&report);
        if report.validator == peer
            && LatenessReport::verify_batch(&context.members.epoch, window, reports)
        {
            self.reports.insert((window, peer), report);
        } else {
            let origin = context.members.get_node(peer);
            context.mute(Channel::Consensus, origin, "invalid lateness report");
        }
    }

    /// The update for this leader's block in `view`, if it changes the next window's leaders.
    pub fn create_update(
        &self,
        context: &Context,
        view: u64,
        parent: &MasterState,
    ) -> Option<Arc<ScheduleUpdate>> {
        let window = find_updated_window(view)?;
        let reports = self.reports.range((window, 0)..=(window, u16::MAX));
        let update = ScheduleUpdate {
            window,
            reports: reports.map(|(_, report)| report.clone()).collect(),
        };
        let config = &context.members.epoch.config;
        let previous = parent.get_exclusions(config.epoch);
        let next = previous
            .apply_update(config.validators.len(), &update)
            .ok()?;
        // Exclusions are renewed a window before they end, in case that update fails.
        let is_changed = |window| {
            next.list_excluded(window)
                .ne(previous.list_excluded(window))
        };
        (is_changed(window) || is_changed(window + 1)).then(|| Arc::new(update))
    }

    pub fn make_decisions(&mut self, context: &mut Context, lateness: &Lateness) {
        let window = context.get_view() / WINDOW_VIEW_COUNT;
        if window < self.reported_window {
            return;
        }
        self.reported_window = window + 1;
        self.reports = self.reports.split_off(&(window + 1, 0));
        let excluded = Vec::from_iter(context.schedule.exclusions.list_excluded(window));
        let late_validators = lateness.list_late_validators(context, window);
        let members = &context.members;
        // While nobody is late or excluded, the schedule costs no message.
        if (!excluded.is_empty() || late_validators.iter().next().is_some())
            && members.validator_nodes.len() <= MAX_REPORTING_VALIDATORS
        {
            let (epoch_id, local) = (&members.epoch.id, members.get_local_validator());
            let report =
                LatenessReport::sign(epoch_id, &self.key, local, window + 1, late_validators);
            let mut leaders =
                Vec::from_iter((FIRST_RECIPIENT_OFFSET..=LAST_UPDATE_OFFSET).map(|offset| {
                    (context.schedule).get_leader(window * WINDOW_VIEW_COUNT + offset)
                }));
            leaders.sort_unstable();
            leaders.dedup();
            let message = ConsensusMessage::LatenessReport(window + 1, report);
            context.send(&leaders, Channel::Consensus, &message);
        }
        metrics::gauge!("rubicon_master_excluded_leaders").set(excluded.len() as f64);
        if excluded != self.published {
            tracing::info!(window, ?excluded, "leader schedule changed");
            self.published = excluded;
        }
    }
}
