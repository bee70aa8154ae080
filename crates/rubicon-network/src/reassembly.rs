//! The memory budget of the frames that have partly arrived.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::MAX_MESSAGE_BYTES;
use crate::channel::count_dropped_message;

const MAX_UNFINISHED_BYTES: usize = 4 * MAX_MESSAGE_BYTES;

/// The close signals of the connections with an unfinished frame, each with the bytes received of it.
#[derive(Default)]
pub(crate) struct ReassemblyBudget(Mutex<Vec<(Arc<Notify>, usize)>>);

impl ReassemblyBudget {
    /// Records that the connection with `close_signal` holds `byte_count` bytes. Over the budget, the connection that
    /// holds the most is closed, so that no peer can displace a smaller frame than its own.
    pub(crate) fn set_usage(&self, close_signal: &Arc<Notify>, byte_count: usize) {
        let mut usages = self.0.lock();
        usages.retain(|(other, _)| !Arc::ptr_eq(other, close_signal));
        if byte_count > 0 {
            let index = usages.partition_point(|(_, other_bytes)| *other_bytes < byte_count);
            usages.insert(index, (Arc::clone(close_signal), byte_count));
        }
        let total_bytes: usize = usages.iter().map(|(_, byte_count)| byte_count).sum();
        if let Some((largest, _)) = usages.pop_if(|_| total_bytes > MAX_UNFINISHED_BYTES) {
            count_dropped_message("reassembly_full");
            largest.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io, time::Duration};

    use bytes::Bytes;
    use futures::{FutureExt, future::BoxFuture};
    use rubicon_runtime::{SimulatedProcess, simulate};
    use rubicon_types::NodeId;

    use super::*;
    use crate::connection::Direction;
    use crate::frame::{Frame, FrameEncoder, FrameKind};
    use crate::simulated::Fabric;
    use crate::transport::{MAX_RECORD_BYTES, RecordReader, RecordStream, RecordWriter};
    use crate::{Channel, Lane, Network};

    /// Sends the first records of a frame of the maximum size, and then nothing.
    #[derive(Default)]
    struct StalledPeer {
        encoder: FrameEncoder,
        record_count: usize,
    }

    impl RecordReader for StalledPeer {
        fn read_record(&mut self) -> BoxFuture<'_, io::Result<Vec<u8>>> {
            let Some(record_count) = self.record_count.checked_sub(1) else {
                return std::future::pending().boxed();
            };
            self.record_count = record_count;
            let mut record = vec![0, 0];
            self.encoder.fill_record(&mut record, || {
                let payload = Bytes::from(vec![0; MAX_MESSAGE_BYTES]);
                Some(Frame::new(FrameKind::Response, Channel::ShardData, payload))
            });
            async { Ok(record) }.boxed()
        }
    }

    impl RecordWriter for StalledPeer {
        fn write_record(&mut self, _: Vec<u8>) -> BoxFuture<'_, io::Result<()>> {
            async { Ok(()) }.boxed()
        }
    }

    /// Returns a function that tells whether the new connection is still open.
    fn connect_peer(network: &Network, peer: u16, sent_mib: usize) -> impl Fn() -> bool {
        let endpoint = &network.endpoint;
        let peer = endpoint.get_peer(NodeId(peer)).unwrap();
        let stream = RecordStream {
            reader: Box::new(StalledPeer {
                record_count: (sent_mib << 20) / MAX_RECORD_BYTES,
                ..StalledPeer::default()
            }),
            writer: Box::new(StalledPeer::default()),
        };
        peer.get_link(Lane::Bulk)
            .add_connection(endpoint, Direction::Accepted, stream);
        move || peer.get_link(Lane::Bulk).is_connected()
    }

    #[test]
    fn largest_frame_is_dropped_over_the_budget_and_the_others_at_their_deadlines() {
        simulate(1, |context| async move {
            let process = SimulatedProcess::start(&context);
            let runtime = process.runtime();
            let network = Fabric::new(7).start_node(&runtime, NodeId(0));
            let peers: Vec<_> = (1..)
                .zip([50, 60, 50, 50, 50, 1])
                .map(|(peer, sent_mib)| connect_peer(&network, peer, sent_mib))
                .collect();
            for (delay_s, expected) in [
                (15, [true, false, true, true, true, true]),
                (5, [true, false, true, true, true, false]),
                (420, [false; 6]),
            ] {
                runtime.sleep(Duration::from_secs(delay_s)).await;
                let actual: Vec<_> = peers.iter().map(|is_open| is_open()).collect();
                assert_eq!(actual, expected);
            }
            assert!(network.endpoint.reassembly.0.lock().is_empty());
        });
    }
}
