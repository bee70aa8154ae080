//! The externals that admission has released and that wait for a block, in order.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use rubicon_engine::{Application, Executor, ExternalOf};
use rubicon_shard::{BlockSpace, Flush};

use crate::{batch::Batch, blocks::BlockStore};

pub(crate) struct Pool<A: Application> {
    shard: Arc<BlockStore<A>>,
    /// Each external with its term and the time of its release.
    entries: Mutex<VecDeque<(u64, u64, ExternalOf<A>)>>,
}

impl<A: Application> Pool<A> {
    pub fn new(shard: Arc<BlockStore<A>>) -> Self {
        Self {
            shard,
            entries: Mutex::default(),
        }
    }

    fn declare_work(&self, external: &ExternalOf<A>) -> u64 {
        self.shard.engine.executor().declare_external(external).work
    }

    pub fn push_externals(&self, term: u64, externals: Vec<ExternalOf<A>>) {
        let now_ms = self.shard.process.runtime.now_ms();
        (self.entries.lock()).extend(
            externals
                .into_iter()
                .map(|external| (term, now_ms, external)),
        );
    }

    pub fn return_batches(&self, term: u64, batches: &[Arc<Batch<A>>]) {
        let mut entries = self.entries.lock();
        for external in batches.iter().flat_map(|batch| &batch.externals).rev() {
            entries.push_front((term, 0, external.clone()));
        }
    }

    pub fn take_externals(&self, term: u64, mut space: BlockSpace) -> Flush<Batch<A>> {
        let (mut entries, mut externals, mut declared_work) = (self.entries.lock(), Vec::new(), 0);
        entries.retain(|(entry_term, ..)| *entry_term == term);
        while let Some((.., external)) = entries.pop_front_if(|(_, released_at_ms, external)| {
            *released_at_ms <= space.chain_time_ms
                && declared_work + self.declare_work(external) <= space.declared_work
                && external.as_ref().len() as u64 <= space.byte_count
        }) {
            declared_work += self.declare_work(&external);
            space.byte_count -= external.as_ref().len() as u64;
            externals.push(external);
        }
        let mut pool_work = entries
            .iter()
            .map(|entry| self.declare_work(&entry.2))
            .sum();
        let binding_limit = if pool_work > 0 { "block" } else { "none" };
        if !space.is_last_flush {
            pool_work +=
                self.shard.engine.limits().max_external_work - space.declared_work + declared_work;
        }
        (self.shard.status).send_modify(|status| status.pool_work = pool_work);
        Flush {
            batches: Batch::encode_all(&externals),
            declared_work,
            inbound_work_budget: u64::MAX,
            binding_limit,
        }
    }
}
