//! The key and index under which a process connects.

use rubicon_types::{Hash, NodeId, SecretKey};

/// The identity of the local process within a chain.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Peers of another chain cannot connect.
    pub chain_id: Hash,
    /// The local process's index in the topology.
    pub local_id: NodeId,
    /// The secret key for the local process's `public_key` in the topology.
    pub secret_key: SecretKey,
}
