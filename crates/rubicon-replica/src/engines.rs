//! Selects the engine for a block, by the epoch and the revision that are in force for it.

use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_engine::{Application, Engine, EngineOf, create_revised_engine};
use rubicon_master::MasterState;
use rubicon_types::{BaseConfig, ShardId};

use crate::process::Process;

/// An epoch, and the master height of a revision.
type EngineKey = (u32, Option<u64>);

pub(crate) struct EngineSelector<A: Application> {
    application: A,
    process: Arc<Process>,
    shard: ShardId,
    /// Decodes and applies commit records, which depends on no revision.
    pub record_engine: Arc<EngineOf<A>>,
    /// The last engine that was used, with its key.
    cached_engine: Mutex<(EngineKey, Arc<EngineOf<A>>)>,
}

impl<A: Application> EngineSelector<A> {
    pub fn new(application: &A, process: Arc<Process>, shard: ShardId) -> Self {
        let config = &process.master.get_state().config.to_unrevised_config();
        let engine = Arc::new(Engine::new(
            application.create_executor(config),
            shard,
            config,
        ));
        Self {
            application: application.clone(),
            process,
            shard,
            record_engine: engine.clone(),
            cached_engine: Mutex::new(((config.epoch, None), engine)),
        }
    }

    /// The engine that plans and executes a new block whose parent has `parent_master_ref`. `None`
    /// while the local master chain is below that height, because a revision may be unknown.
    pub fn get_engine(&self, parent_master_ref: u64) -> Option<Arc<EngineOf<A>>> {
        let master = self.process.master.get_state();
        (parent_master_ref <= master.height)
            .then(|| self.select_engine(&master, &master.config, parent_master_ref))
    }

    /// Like [`Self::get_engine`], for a block of `epoch`, whose protocol version may be older.
    pub fn get_epoch_engine(&self, epoch: u32, parent_master_ref: u64) -> Option<Arc<EngineOf<A>>> {
        let master = self.process.master.get_state();
        let config = &self.process.master.finality().get_epoch(epoch)?.config;
        (parent_master_ref <= master.height)
            .then(|| self.select_engine(&master, config, parent_master_ref))
    }

    /// The engine of the latest known revision.
    pub fn get_latest_engine(&self) -> Arc<EngineOf<A>> {
        let master = self.process.master.get_state();
        self.select_engine(&master, &master.config, u64::MAX)
    }

    fn select_engine(
        &self,
        master: &MasterState,
        config: &BaseConfig,
        master_height: u64,
    ) -> Arc<EngineOf<A>> {
        let revision = master.revisions.find_revision(master_height);
        let key = (
            config.epoch,
            revision.map(|revision| revision.master_height),
        );
        let mut cached = self.cached_engine.lock();
        if cached.0 != key {
            let (application, revisions) = (&self.application, &master.revisions);
            let engine =
                create_revised_engine(application, self.shard, config, revisions, master_height);
            *cached = (key, Arc::new(engine));
        }
        cached.1.clone()
    }
}
