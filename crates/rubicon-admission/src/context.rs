//! What the parts of one shard's admission share.

use std::sync::Arc;

use rubicon_consensus::MasterChain;
use rubicon_engine::Application;
use rubicon_replica::ShardHandle;
use rubicon_runtime::Runtime;
use rubicon_types::{BaseConfig, Genesis, Hash};

use crate::forwarders::SharedForwarders;

pub(crate) struct AdmissionContext<A: Application> {
    pub runtime: Runtime,
    pub genesis: Arc<Genesis>,
    /// The configuration of the epoch in which the process runs.
    pub config: Arc<BaseConfig>,
    pub chain_id: Hash,
    pub shard: ShardHandle<A>,
    pub master: MasterChain,
    pub forwarders: Arc<SharedForwarders>,
}
