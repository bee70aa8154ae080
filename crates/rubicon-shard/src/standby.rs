//! When a collator that does not own the shard asks for it.

use rubicon_types::TICK_MS;

use crate::{action::Action, context::Context};

/// Just before a tick, the last master block's slices have arrived.
const ATTESTATION_OFFSET_MS: u64 = TICK_MS - TICK_MS / 8;

#[derive(Default)]
pub(crate) struct Standby {
    attested_tick_ms: u64,
}

impl Standby {
    /// Tells the master chain, once per tick, when collator `index` should take the shard: because
    /// it is the preferred owner and has caught up, or because it has inbound data that the owner lacks.
    pub fn attest_readiness<B>(&mut self, context: &mut Context<B>, index: u16, height: u64) {
        let tick_ms = context.now.tick_ms();
        context.poll_chain_time(tick_ms + TICK_MS + ATTESTATION_OFFSET_MS);
        if self.attested_tick_ms == tick_ms
            || !context.poll_chain_time(tick_ms + ATTESTATION_OFFSET_MS)
        {
            return;
        }
        self.attested_tick_ms = tick_ms;
        let (entry, complete_master_height) =
            (context.get_entry(), context.inbound.complete_master_height);
        let is_on_time = context.master.time_ms <= entry.header.chain_time_ms + TICK_MS;
        if is_on_time
            && (context.master).accepts_readiness(
                index,
                context.config.shard,
                height,
                complete_master_height,
            )
        {
            context.push_action(Action::SubmitReadiness {
                term: entry.term,
                height,
                complete_master_height,
            });
        }
    }
}
