//! Checks that a quorum had stored each shard block that became final without its tick votes (P6).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_master::{MasterBlock, compute_quorum};
use tracing::{Event, Subscriber, field::Field};
use tracing_subscriber::{Layer, layer::Context};

/// The validators that have logged each header hash as stored.
#[derive(Clone, Default)]
pub(crate) struct StoredBlockLog(Arc<Mutex<BTreeMap<String, BTreeSet<String>>>>);

impl StoredBlockLog {
    pub(crate) fn check_final_block(&self, block: &MasterBlock, validator_count: usize) {
        for (shard, hash) in block.list_optimistic_blocks() {
            let count = (self.0.lock().get(&hash.to_string())).map_or(0, BTreeSet::len);
            assert!(
                count >= compute_quorum(validator_count),
                "master block {} is final, but only {count} of {validator_count} validators have stored its block of shard {shard}",
                block.height
            );
        }
    }
}

impl<S: Subscriber> Layer<S> for StoredBlockLog {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut hash, mut validator) = (String::new(), String::new());
        event.record(
            &mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
                "hash" => hash = format!("{value:?}"),
                "validator" => validator = format!("{value:?}"),
                _ => {}
            },
        );
        self.0.lock().entry(hash).or_default().insert(validator);
    }
}
