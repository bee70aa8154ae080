//! When a collator that does not own the shard asks for it.

use rubicon_master::ReadinessEffect;
use rubicon_types::TICK_MS;

use crate::{action::Action, context::Context, probe::Probe};

/// Just before a tick, the last master block's slices have arrived.
const ATTESTATION_OFFSET_MS: u64 = TICK_MS - TICK_MS / 8;
/// The time between probes while the owner answers, and while it does not.
const PROBE_INTERVAL_MS: u64 = 100;
const PROBE_RETRY_INTERVAL_MS: u64 = 50;
/// An owner is silent once probes have gone unanswered for this long, plus a few round trips. That
/// exceeds a TCP retransmission.
const SILENCE_TIMEOUT_MS: u64 = 225;
const SILENCE_ROUND_TRIPS: u64 = 3;

#[derive(Default)]
pub(crate) struct Standby {
    attested_tick_ms: u64,
    probe_at_ms: u64,
    /// The planned intervals since the first unanswered probe. A pause of this process adds nothing.
    silence_ms: u64,
    round_trip_ms: u64,
    has_reported_silence: bool,
}

impl Standby {
    /// Takes every step that is due. The local final block has `height`.
    pub fn advance<B>(&mut self, context: &mut Context<B>, height: u64) {
        let tick_ms = context.now.tick_ms();
        context.poll_chain_time(tick_ms + TICK_MS + ATTESTATION_OFFSET_MS);
        if self.attested_tick_ms != tick_ms
            && context.poll_chain_time(tick_ms + ATTESTATION_OFFSET_MS)
        {
            self.attested_tick_ms = tick_ms;
            submit_readiness(context, height, false);
        }
        // The owner is probed from just before a tick until that tick's block is final.
        if !context
            .poll_chain_time(context.get_entry().header.chain_time_ms + ATTESTATION_OFFSET_MS)
        {
            (self.silence_ms, self.has_reported_silence) = (0, false);
        } else if context.poll_deadline(self.probe_at_ms) {
            self.probe_owner(context, height);
        }
    }

    fn probe_owner<B>(&mut self, context: &mut Context<B>, height: u64) {
        let timeout_ms = SILENCE_TIMEOUT_MS + SILENCE_ROUND_TRIPS * self.round_trip_ms;
        if self.silence_ms >= timeout_ms && !self.has_reported_silence {
            self.has_reported_silence = submit_readiness(context, height, true);
        }
        let interval_ms = if self.silence_ms == 0 {
            PROBE_INTERVAL_MS
        } else {
            PROBE_RETRY_INTERVAL_MS
        };
        let (shard, sent_at_ms) = (context.config.shard, context.now.monotonic_ms);
        (self.probe_at_ms, self.silence_ms) =
            (sent_at_ms + interval_ms, self.silence_ms + interval_ms);
        context.poll_deadline(self.probe_at_ms);
        if let Some(&(owner, _)) =
            (context.config.collators.iter()).find(|(node, _)| context.is_owner(*node))
        {
            context.push_action(Action::SendProbe(
                owner,
                Probe {
                    shard,
                    sent_at_ms,
                    is_reply: false,
                },
            ));
        }
    }

    pub fn handle_reply(&mut self, now_ms: u64, reply: Probe) {
        (self.silence_ms, self.has_reported_silence) = (0, false);
        self.round_trip_ms = now_ms.saturating_sub(reply.sent_at_ms);
    }
}

/// Asks for the shard if that has an effect: this collator is the preferred owner, has inbound data
/// that the owner lacks, or finds the owner silent. Returns whether it did.
fn submit_readiness<B>(context: &mut Context<B>, height: u64, is_owner_silent: bool) -> bool {
    let (config, complete_master_height) =
        (&context.config, context.inbound.complete_master_height);
    let effect = (config.find_collator_index(config.local_id))
        .and_then(|index| {
            (context.master).evaluate_readiness(index, config.shard, height, complete_master_height)
        })
        .filter(|effect| is_owner_silent || *effect != ReadinessEffect::SilentOwner);
    if let Some(effect) = effect {
        let term = context.get_entry().term;
        tracing::info!(shard = config.shard.0, term, ?effect, "asked for the shard");
        context.push_action(Action::SubmitReadiness {
            term,
            height,
            complete_master_height,
        });
    }
    effect.is_some()
}
