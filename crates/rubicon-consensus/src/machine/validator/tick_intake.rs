//! Verifies tick votes in batches, and adds them and the owners' headers to the mempool.
//!
//! The checks are not jobs: every payment waits for them, and a job would add two thread switches.

use std::collections::BTreeSet;

use rubicon_master::{Mempool, TickVote};
use rubicon_network::Channel;
use rubicon_types::{MonotonicMs, NodeId, Role, decode};

use super::{intake::Intake, reporter::Reporter};
use crate::{
    machine::{action::Action, context::Context},
    message::{StoredTimes, TickMessage},
};

/// A full batch occupies the machine for about a millisecond.
const MAX_BATCH_SIZE: usize = 64;
/// With more validators than this, messages collect in their queue for [`BATCH_INTERVAL_MS`] after
/// each batch that is not full. They arrive faster than that, but each would be read by itself.
const MAX_UNBATCHED_VALIDATORS: usize = 32;
const BATCH_INTERVAL_MS: u64 = 1;

#[derive(Default)]
pub(super) struct TickIntake {
    /// The unverified votes, each with its origin.
    votes: Vec<(NodeId, TickVote, StoredTimes)>,
    pub reporter: Reporter,
    /// The number of messages since the last batch, headers included.
    message_count: usize,
    /// When the next batch may be read, on the monotonic clock.
    resume_at_ms: Option<MonotonicMs>,
}

impl TickIntake {
    pub fn is_reading(&self) -> bool {
        self.message_count < MAX_BATCH_SIZE && self.resume_at_ms.is_none()
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        origin: NodeId,
        payload: &[u8],
    ) {
        self.message_count += 1;
        match (decode(payload).ok(), context.members.get_role(origin)) {
            // Another process could replay an old vote, which would replace the current one.
            (
                Some(TickMessage::Vote { vote, stored_times }),
                Some(Role::Verifier { validator, .. }),
            ) if validator == vote.validator => {
                let has_earlier_vote =
                    (self.votes.iter()).any(|(_, held, _)| held.validator == validator);
                if has_earlier_vote || mempool.needs_tick_vote(&vote) {
                    self.votes.push((origin, vote, stored_times));
                }
            }
            (Some(TickMessage::Header(header)), Some(Role::Collator { index })) => {
                let (config, tick_ms) = (&context.members.epoch.config, header.chain_time_ms);
                if let Some(block) =
                    mempool.insert_header(config, index, *header, context.now.chain_ms)
                {
                    self.reporter
                        .handle_header(context, (origin, index), block, tick_ms);
                }
            }
            _ => context.mute(Channel::Tick, origin, "invalid tick message"),
        }
    }

    pub fn verify_batch(&mut self, context: &mut Context, intake: &mut Intake) {
        (self.resume_at_ms).take_if(|time_ms| context.poll_deadline(*time_ms));
        if (1..MAX_BATCH_SIZE).contains(&std::mem::take(&mut self.message_count))
            && context.members.validator_nodes.len() > MAX_UNBATCHED_VALIDATORS
        {
            self.resume_at_ms = Some(context.schedule_timeout(BATCH_INTERVAL_MS));
        }
        if self.votes.is_empty() {
            return;
        }
        let (votes, committees) = (&mut self.votes, &intake.committees);
        context.push_action(Action::ChargeSignatureChecks(votes.len()));
        if !committees.verify_tick_votes(votes.iter().map(|(_, vote, _)| vote)) {
            context.push_action(Action::ChargeSignatureChecks(2 * votes.len()));
            let mut faulty_origins = BTreeSet::new();
            votes.retain(|(origin, vote, _)| {
                if !faulty_origins.contains(origin) && !committees.verify_tick_votes([vote]) {
                    faulty_origins.insert(*origin);
                    context.mute(Channel::Tick, *origin, "invalid tick vote");
                }
                !faulty_origins.contains(origin)
            });
        }
        let (config, now_ms) = (&context.members.epoch.config, context.now.chain_ms);
        for (_, vote, stored_times) in votes.drain(..) {
            (intake.mempool).insert_tick_vote(config, vote, stored_times.iter(), now_ms);
        }
    }
}
