//! When a collator that does not own the shard asks for it.

use rubicon_master::{Certificate, OwnerFault, ReadinessEffect, RoundTripEstimator, TIMING};
use rubicon_types::{MonotonicMs, TICK_MS};

use crate::{action::Action, context::Context, event::Probe, probe::Prober};

/// The round trips by which `owner_silence_timeout_ms` is extended.
const SILENCE_ROUND_TRIPS: u64 = 3;
/// After this many round trips of silence the verifiers are asked, so that their probes overlap these.
const VOTE_REQUEST_ROUND_TRIPS: u64 = 2;

#[derive(Default)]
pub(crate) struct Standby {
    started_at_ms: Option<MonotonicMs>,
    attested_tick_ms: u64,
    prober: Prober,
    round_trip: RoundTripEstimator,
    /// Whether the silence has outlasted its timeout.
    is_owner_silent: bool,
    /// When a report of silence may be sent again, since it goes to one leader only.
    report_at_ms: MonotonicMs,
    /// The last certificate, with its epoch and subject.
    certified_fault: Option<((u32, OwnerFault), Certificate)>,
    /// When the verifiers may be asked again about an overdue owner.
    request_at_ms: MonotonicMs,
    has_new_certificate: bool,
}

impl Standby {
    /// Takes every step that is due. The local final block has `height`.
    pub fn advance<B>(&mut self, context: &mut Context<B>, height: u64) {
        if context
            .config
            .find_collator_index(context.config.local_id)
            .is_none()
        {
            return;
        }
        let (tick_ms, now_ms) = (context.now.tick_ms(), context.now.monotonic_ms);
        let started_at_ms = *self.started_at_ms.get_or_insert(now_ms);
        context.poll_chain_time(tick_ms + TICK_MS + TIMING.readiness_offset_ms);
        let is_attestation_due = self.attested_tick_ms != tick_ms
            && context.poll_chain_time(tick_ms + TIMING.readiness_offset_ms);
        if is_attestation_due {
            self.attested_tick_ms = tick_ms;
        }
        let is_reply_overdue = self.probe_owner(context);
        let has_new_certificate = std::mem::take(&mut self.has_new_certificate);
        let Some(effect) = find_effect(context, height) else {
            return;
        };
        let is_overdue = context.master.is_owner_overdue(context.config.shard)
            && context.poll_deadline(started_at_ms + TIMING.standby_start_timeout_ms);
        let (is_request_due, is_statement_due) = match effect {
            ReadinessEffect::FailedOwner => (
                is_reply_overdue || (is_overdue && now_ms >= self.request_at_ms),
                (self.is_owner_silent || is_overdue) && now_ms >= self.report_at_ms,
            ),
            _ => (
                is_attestation_due,
                is_attestation_due || has_new_certificate,
            ),
        };
        let fault = context.create_owner_fault(height);
        let expected = (context.master.config.epoch, fault);
        let certificate = (self.certified_fault.as_ref())
            .and_then(|(subject, certificate)| (*subject == expected).then_some(certificate));
        if certificate.is_none() && effect.needs_certificate() {
            if is_request_due {
                self.request_at_ms = now_ms + TICK_MS;
                context.push_action(Action::RequestFailoverVotes(fault));
            }
        } else if is_statement_due {
            self.report_at_ms = now_ms + TICK_MS;
            let (shard, term) = (fault.shard.0, fault.term);
            tracing::info!(shard, term, ?effect, "asked for the shard");
            context.push_action(Action::SubmitReadiness {
                term,
                height,
                complete_master_height: context.inbound.complete_master_height,
                certificate: certificate.cloned(),
            });
        }
    }

    /// Probes the owner from just before a tick until that tick's block is final. Returns whether it
    /// has just repeated a probe whose reply is overdue.
    fn probe_owner<B>(&mut self, context: &mut Context<B>) -> bool {
        let start_ms = context.get_entry().header.chain_time_ms + TIMING.readiness_offset_ms;
        if !context.poll_chain_time(start_ms) {
            self.end_silence();
            return false;
        }
        if !context.poll_deadline(self.prober.probe_at_ms) {
            return false;
        }
        let silence_ms = self.prober.silence_ms;
        self.is_owner_silent = silence_ms
            >= TIMING.owner_silence_timeout_ms
                + self.round_trip.get_allowance_ms(SILENCE_ROUND_TRIPS);
        let interval_ms = match silence_ms {
            0 => TIMING.owner_probe_interval_ms,
            _ => TIMING.owner_probe_retry_interval_ms,
        };
        self.prober.send_probe(context, interval_ms);
        silence_ms > self.round_trip.get_allowance_ms(VOTE_REQUEST_ROUND_TRIPS)
    }

    pub fn handle_reply(&mut self, now_ms: MonotonicMs, reply: Probe) {
        self.end_silence();
        (self.round_trip).record_sample(now_ms.saturating_sub(reply.sent_at_ms));
    }

    pub fn handle_certificate<B>(
        &mut self,
        context: &Context<B>,
        fault: OwnerFault,
        certificate: Certificate,
    ) {
        self.certified_fault = Some(((context.master.config.epoch, fault), certificate));
        (self.has_new_certificate, self.report_at_ms) = (true, MonotonicMs::ZERO);
    }

    fn end_silence(&mut self) {
        (self.prober.silence_ms, self.is_owner_silent) = (0, false);
    }
}

/// The effect that this collator's statement would have: it is the preferred owner, has inbound data
/// that the owner lacks, or may report that the owner has failed.
fn find_effect<B>(context: &Context<B>, height: u64) -> Option<ReadinessEffect> {
    let config = &context.config;
    context.master.evaluate_readiness(
        config.find_collator_index(config.local_id)?,
        config.shard,
        height,
        context.inbound.complete_master_height,
    )
}
