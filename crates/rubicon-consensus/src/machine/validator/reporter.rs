//! Tells the owner of a block that is late to become final which validators have voted for it.
//!
//! The owner needs that to seal the next block, to choose the recipients of its resends, and for its
//! window. A report costs no signature, so a late tick takes no more checks than a timely one.

use std::collections::BTreeMap;

use rubicon_master::{BlockKey, Mempool, TIMING};
use rubicon_network::Channel;
use rubicon_types::{NodeId, encode};

use crate::machine::{action::Action, context::Context};

/// The blocks whose quorum has not been reported, by the collator that sent the header.
#[derive(Default)]
pub(super) struct Reporter(BTreeMap<(u16, BlockKey), PendingReport>);

struct PendingReport {
    owner: NodeId,
    /// On the chain clock.
    due_at_ms: u64,
    /// The number of supporters in the last report.
    reported_count: Option<usize>,
}

impl Reporter {
    /// The mempool has taken the header of `block` from the collator with this process and index. A repeated
    /// one is answered again.
    pub fn handle_header(
        &mut self,
        context: &Context,
        (owner, collator): (NodeId, u16),
        block: BlockKey,
        tick_ms: u64,
    ) {
        self.0.entry((collator, block)).or_insert(PendingReport {
            owner,
            due_at_ms: tick_ms.min(context.now.chain_ms) + TIMING.support_report_delay_ms,
            reported_count: None,
        });
    }

    pub fn send_reports(&mut self, context: &mut Context, mempool: &Mempool) {
        self.0.retain(|&(collator, block), pending| {
            if !mempool.has_header(collator, &block) {
                return false;
            }
            let count = mempool.count_supporters(&block);
            let has_quorum = mempool.has_quorum(&context.members.epoch.config, &block);
            let is_due = match pending.reported_count {
                Some(_) if has_quorum => true,
                Some(reported_count) if reported_count == count => false,
                _ => context.poll_chain_time(pending.due_at_ms),
            };
            if !is_due {
                return true;
            }
            pending.due_at_ms = context.now.chain_ms + TIMING.support_report_interval_ms;
            pending.reported_count = Some(count);
            let report = mempool.create_report(&context.members.epoch.config, &block);
            metrics::counter!("rubicon_master_support_reports_total").increment(1);
            context.push_action(Action::Send(
                Channel::Support,
                vec![pending.owner],
                encode(&report).into(),
            ));
            !has_quorum
        });
    }
}
