//! Which validator a follower subscribes to: its preferred provider, or a substitute while that one fails.

use rubicon_master::TIMING;
use rubicon_types::{Hash, MonotonicMs, Role};

use super::{
    catch_up::request_update, context::Context, event::UpdatePurpose, final_chain::FinalChain,
};

/// All times are on the monotonic clock.
pub(super) struct Subscription {
    preferred_provider: u16,
    provider: u16,
    /// The next substitute is any other validator. After one has failed, that may be `provider`.
    last_asked: u16,
    /// The head's height at the last check, and the first check that found it.
    height: u64,
    progress_at_ms: MonotonicMs,
    renew_at_ms: MonotonicMs,
    /// No other validator is polled until then, even without a block.
    poll_at_ms: MonotonicMs,
    /// When `attempt` fails, or without one, when the next check is due.
    deadline_ms: MonotonicMs,
    attempt: Option<Attempt>,
    attempt_count: u64,
    /// When the last attempts started, newest first.
    start_times_ms: [MonotonicMs; 4],
}

#[derive(Clone, Copy)]
enum Attempt {
    Renewal,
    /// From a substitute to the preferred provider.
    Return,
    Substitution(u16),
    /// Does not subscribe, because the whole chain may be late. Every follower would then gain
    /// providers, and the copies of the next blocks would keep the validators late.
    Poll(u16),
}

impl Subscription {
    pub fn new(context: &Context) -> Self {
        let members = &context.members;
        let provider = match members.get_role(members.local_id) {
            Some(Role::Verifier { validator, .. }) => validator,
            _ => {
                let [low, high, ..] =
                    Hash::of_value("rubicon/master-provider", &members.local_id).0;
                let number = u16::from_le_bytes([low, high]);
                match usize::from(number).checked_rem(members.site_validators.len()) {
                    Some(index) => members.site_validators[index],
                    None => number % members.validator_nodes.len() as u16,
                }
            }
        };
        Self {
            preferred_provider: provider,
            provider,
            last_asked: provider,
            height: 0,
            progress_at_ms: context.now.monotonic_ms,
            renew_at_ms: MonotonicMs::ZERO,
            poll_at_ms: MonotonicMs::ZERO,
            deadline_ms: MonotonicMs::ZERO,
            attempt: None,
            attempt_count: 0,
            start_times_ms: Default::default(),
        }
    }

    /// `is_current` says whether the validator has accepted the subscription and is up to date.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        chain: &mut FinalChain,
        attempt_number: u64,
        is_current: bool,
    ) {
        let index = (self.attempt_count - attempt_number) as usize;
        if is_current && let Some(&started_at_ms) = self.start_times_ms.get(index) {
            (context.round_trip).record_sample(context.now.monotonic_ms - started_at_ms);
        }
        let Some(attempt) = self
            .attempt
            .take_if(|_| attempt_number == self.attempt_count)
        else {
            return;
        };
        if is_current {
            chain.mark_synced(context);
        }
        self.deadline_ms = context.schedule_timeout(TIMING.provider_check_interval_ms);
        match (attempt, is_current) {
            (Attempt::Renewal, true) => {
                if self.provider != self.preferred_provider
                    && context.is_reachable(self.preferred_provider)
                {
                    self.start_attempt(context, chain, Attempt::Return);
                }
            }
            (Attempt::Renewal, false) => self.ask_substitute(context, chain, Attempt::Substitution),
            (Attempt::Return, true) => {
                (self.provider, self.last_asked) =
                    (self.preferred_provider, self.preferred_provider);
            }
            (Attempt::Return, false) => {}
            (Attempt::Substitution(candidate), true) => {
                tracing::debug!(self.provider, candidate, "master provider replaced");
                self.provider = candidate;
                self.poll_at_ms = context.now.monotonic_ms + TIMING.provider_timeout_ms / 2;
            }
            (Attempt::Poll(candidate), true) if context.get_height() > self.height => {
                self.start_attempt(context, chain, Attempt::Substitution(candidate));
            }
            (Attempt::Poll(_), true) => {
                self.poll_at_ms = context.now.monotonic_ms + TIMING.provider_timeout_ms / 2;
            }
            (Attempt::Substitution(_) | Attempt::Poll(_), false) => {
                self.renew_at_ms = MonotonicMs::ZERO
            }
        }
    }

    pub fn make_decisions(&mut self, context: &mut Context, chain: &mut FinalChain) {
        if !context.poll_deadline(self.deadline_ms) {
            return;
        }
        if self.attempt.is_some() {
            return self.handle_response(context, chain, self.attempt_count, false);
        }
        let now_ms = context.now.monotonic_ms;
        if context.get_height() > self.height {
            (self.height, self.progress_at_ms) = (context.get_height(), now_ms);
        }
        let is_silent =
            now_ms >= (self.progress_at_ms + TIMING.provider_timeout_ms).max(self.poll_at_ms);
        if !context.is_reachable(self.provider) {
            self.ask_substitute(context, chain, Attempt::Substitution);
        } else if is_silent {
            self.ask_substitute(context, chain, Attempt::Poll);
        } else if now_ms >= self.renew_at_ms {
            (self.renew_at_ms, self.last_asked) = (
                now_ms + TIMING.subscription_renewal_interval_ms,
                self.provider,
            );
            self.start_attempt(context, chain, Attempt::Renewal);
        } else {
            self.deadline_ms = context.schedule_timeout(TIMING.provider_check_interval_ms);
        }
    }

    fn ask_substitute(
        &mut self,
        context: &mut Context,
        chain: &FinalChain,
        create_attempt: fn(u16) -> Attempt,
    ) {
        self.last_asked = context.select_peer(Some(self.last_asked));
        self.start_attempt(context, chain, create_attempt(self.last_asked));
    }

    fn start_attempt(&mut self, context: &mut Context, chain: &FinalChain, attempt: Attempt) {
        let provider = match attempt {
            Attempt::Renewal => self.provider,
            Attempt::Return => self.preferred_provider,
            Attempt::Substitution(candidate) | Attempt::Poll(candidate) => candidate,
        };
        let timeout_ms = match chain.is_synced() && context.is_clock_set {
            true => (TIMING.update_timeout_ms + context.round_trip.get_allowance_ms(1))
                .min(TIMING.sync_timeout_ms),
            false => TIMING.sync_timeout_ms,
        };
        (self.attempt, self.deadline_ms) = (Some(attempt), context.schedule_timeout(timeout_ms));
        self.attempt_count += 1;
        self.start_times_ms.rotate_right(1);
        self.start_times_ms[0] = context.now.monotonic_ms;
        request_update(
            context,
            provider,
            UpdatePurpose::Subscription {
                number: self.attempt_count,
                is_subscribing: !matches!(attempt, Attempt::Poll(_)),
            },
        );
    }
}
