//! One admission actor for each shard that a collator holds.

use std::sync::Arc;

use rubicon_consensus::MasterChain;
use rubicon_engine::Application;
use rubicon_replica::{Replicas, ShardHandle};
use rubicon_runtime::Runtime;
use rubicon_types::{Genesis, ShardId};
use tokio::sync::watch;

use crate::{forwarders::SharedForwarders, handle::Admission};

/// The admissions of one process. The default has none. Cloning is cheap.
#[derive(Clone)]
pub struct Admissions<A: Application>(watch::Sender<Vec<Admission<A>>>);

impl<A: Application> Default for Admissions<A> {
    fn default() -> Self {
        Self(watch::Sender::default())
    }
}

impl<A: Application> Admissions<A> {
    /// Starts an actor for each of `replicas`, now and whenever they change.
    pub fn start(
        runtime: &Runtime,
        genesis: Arc<Genesis>,
        replicas: &Replicas<A>,
        master: MasterChain,
    ) -> Self {
        let (admissions, mut handles) = (Self::default(), replicas.watch_handles());
        let (running, actor_runtime) = (admissions.clone(), runtime.clone());
        let forwarders = Arc::new(SharedForwarders::default());
        let update_actors = move |handles: &[ShardHandle<A>]| {
            let obtain_actor = |shard: &ShardHandle<A>| {
                (running.find_admission(shard.shard()))
                    .filter(|admission| admission.shard().is_same_replica(shard))
                    .unwrap_or_else(|| {
                        Admission::start(
                            actor_runtime.clone(),
                            genesis.clone(),
                            shard.clone(),
                            master.clone(),
                            forwarders.clone(),
                        )
                    })
            };
            running
                .0
                .send_replace(handles.iter().map(obtain_actor).collect());
        };
        update_actors(&handles.borrow());
        runtime.spawn("admissions", async move {
            while handles.changed().await.is_ok() {
                update_actors(&handles.borrow());
            }
        });
        admissions
    }

    /// The admissions in shard order.
    pub fn list_admissions(&self) -> Vec<Admission<A>> {
        self.0.borrow().clone()
    }

    /// The admission of `shard`, if the process holds it.
    pub fn find_admission(&self, shard: ShardId) -> Option<Admission<A>> {
        (self.0.borrow().iter())
            .find(|admission| admission.shard().shard() == shard)
            .cloned()
    }
}
