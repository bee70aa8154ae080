//! The interface between the network logic and TCP or the simulated fabric.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;
use rubicon_types::{NodeEntry, NodeId, PublicKey};

use crate::Lane;

/// The maximum length of a record, the unit of encryption and of one socket write.
pub(crate) const MAX_RECORD_BYTES: usize = 128 << 10;

/// Spare capacity that lets a transport append to a record without reallocating.
pub(crate) const RECORD_TRAILER_BYTES: usize = 16;

/// How to reach and authenticate one peer.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct PeerAddress {
    pub(crate) id: NodeId,
    pub(crate) public_key: PublicKey,
    pub(crate) host_and_port: String,
}

/// What a dialer says about itself. The handshake proves only that it holds `public_key`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct DialerClaim {
    pub(crate) id: NodeId,
    pub(crate) lane: Lane,
    pub(crate) public_key: PublicKey,
}

/// Opens authenticated connections.
pub(crate) trait Dialer: Send + Sync {
    fn dial<'a>(
        &'a self,
        peer: &'a PeerAddress,
        lane: Lane,
    ) -> BoxFuture<'a, io::Result<RecordStream>>;

    /// The key with which process `id` signs on this transport.
    fn get_public_key(&self, _id: NodeId, entry: &NodeEntry) -> PublicKey {
        entry.public_key
    }
}

/// A reliable, ordered, authenticated stream of records in each direction.
pub(crate) struct RecordStream {
    pub(crate) reader: Box<dyn RecordReader>,
    pub(crate) writer: Box<dyn RecordWriter>,
}

pub(crate) trait RecordReader: Send {
    /// Returns the next record. The end of the stream is an error.
    fn read_record(&mut self) -> BoxFuture<'_, io::Result<Vec<u8>>>;
}

pub(crate) trait RecordWriter: Send {
    fn write_record(&mut self, record: Vec<u8>) -> BoxFuture<'_, io::Result<()>>;

    /// Whether each record costs a system call and a packet.
    fn has_cost_per_record(&self) -> bool {
        false
    }
}

pub(crate) fn create_invalid_data_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}
