//! A collator's side of the vote path: it sends its headers and readiness statements to whoever may
//! propose them, and tells each shard's owner what becomes of its blocks.

use std::collections::BTreeMap;

use rubicon_master::{OwnerEvent, Readiness, RecentHeaders, SupportReport};
use rubicon_network::Channel;
use rubicon_types::{Header, MonotonicMs, NodeId, ShardId, TICK_MS, decode};

use super::{
    action::Action,
    context::Context,
    delivery::{Delivery, list_recipients},
    routing::Recipients,
};
use crate::message::TickMessage;

#[derive(Default)]
pub(super) struct Submitter {
    /// Each shard's submitted blocks, until their heights are decided.
    headers: BTreeMap<ShardId, RecentHeaders<Delivery>>,
    statements: BTreeMap<ShardId, PendingStatement>,
}

/// It goes to each new leader for a tick, after which its standby repeats it if that is needed.
struct PendingStatement {
    readiness: Readiness,
    recipients: Recipients,
    expires_at_ms: MonotonicMs,
}

impl Submitter {
    pub fn insert_header(&mut self, context: &mut Context, header: Header) {
        let (hash, tick_ms) = (header.hash(), header.chain_time_ms);
        if header.shard.index() < context.head.state.shards.len()
            && (self.headers.entry(header.shard).or_default()).insert(
                header,
                hash,
                Delivery::default(),
            )
        {
            context.push_action(Action::RecordStep("header_sent", vec![tick_ms]));
        }
    }

    pub fn insert_readiness(&mut self, readiness: Readiness, now_ms: MonotonicMs) {
        let statement = PendingStatement {
            readiness,
            recipients: Recipients::default(),
            expires_at_ms: now_ms + TICK_MS,
        };
        self.statements.insert(statement.readiness.shard, statement);
    }

    /// Only a validator that was sent the header counts, so a faulty one can mislead the owner only
    /// while it is about to lead.
    pub fn handle_report(&self, context: &mut Context, origin: NodeId, payload: &[u8]) {
        let (Some(validator), Ok(report)) = (
            context.members.find_validator(origin),
            decode::<SupportReport>(payload),
        ) else {
            return context.mute(Channel::Support, origin, "invalid support report");
        };
        let headers = self.headers.get(&report.shard);
        if (headers.and_then(|headers| headers.find(&report.block_hash)))
            .is_some_and(|submitted| submitted.value.has_recipient(validator))
        {
            context.push_action(Action::NotifyOwner(OwnerEvent::Supported(report)));
        }
    }

    /// `open_view` is the first view in which no block has been proposed.
    pub fn make_decisions(&mut self, context: &mut Context, open_view: u64) {
        self.retire_headers(context);
        let proposers = list_recipients(context, open_view);
        for submitted in self.headers.values_mut().flat_map(RecentHeaders::iter_mut) {
            let recipients = submitted.value.poll_recipients(context, &proposers);
            if !recipients.is_empty() {
                let message = TickMessage::Header(Box::new(submitted.header.clone()));
                context.send(&recipients, Channel::Tick, &message);
            }
        }
        (self.statements).retain(|_, entry| context.now.monotonic_ms < entry.expires_at_ms);
        for entry in self.statements.values_mut() {
            let recipients = entry.recipients.take_new(&proposers);
            context.send(&recipients, Channel::Submission, &entry.readiness);
        }
    }

    /// Forgets the decided headers, and reports those that the head has made final.
    fn retire_headers(&mut self, context: &mut Context) {
        let head = context.head.clone();
        for (&shard, headers) in &mut self.headers {
            for submitted in headers.remove_decided(&head.state.shards[shard.index()]) {
                let mut entries =
                    (head.block.iter()).flat_map(|master| master.block.get_shard_headers(shard));
                if let Some(entry) = entries.find(|entry| entry.header == submitted.header) {
                    context.push_action(Action::NotifyOwner(OwnerEvent::Finalized {
                        shard,
                        block_hash: submitted.hash,
                        certified_at_ms: entry.certified_at_ms,
                    }));
                }
            }
        }
    }
}
