//! One connection: reading, coalesced writing and detection of a silent peer.
//!
//! Every record starts with a [`RecordHeader`]. A record with data asks for a reply if nothing has
//! arrived for [`PING_INTERVAL_US`], and any record counts as that reply. An idle connection
//! therefore has no traffic and no timer.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rubicon_runtime::Runtime;
use rubicon_types::MonotonicUs;
use tokio::sync::Notify;

use crate::channel::{Lane, count_dropped_message};
use crate::frame::{Frame, FrameDecoder, FrameEncoder};
use crate::gate::{Budget, Rejection};
use crate::reassembly::ReassemblyBudget;
use crate::transport::{RecordReader, RecordStream, RecordWriter};

const PING_INTERVAL_US: u64 = 1_000_000;
/// After this long without a reply the peer is reported unreachable.
pub(crate) const REPLY_TIMEOUT_US: u64 = 700_000;
/// After this long without a reply, or with a blocked write, the connection is closed. Redialing
/// recovers from a partition sooner than TCP's exponential retransmission back-off.
const CLOSE_TIMEOUT_US: u64 = 3_500_000;

/// An unfinished frame has this long, plus [`FRAME_US_PER_BYTE`] for each byte that has arrived.
const FRAME_TIMEOUT_US: u64 = 10_000_000;
const FRAME_US_PER_BYTE: u64 = 8;

/// A connection is read at up to 50,000 records and frames per second.
const READ_INTERVAL_US: u64 = 20;
/// Rejected frames are read at up to 500 per second and 4 MB/s. TCP then slows their sender down.
const REJECTION_INTERVAL_US: u64 = 2_000;
const REJECTED_BYTES_PER_US: u64 = 4;
/// Bounds the wake-ups of a reader that is over its budget.
const MIN_READ_PAUSE: Duration = Duration::from_millis(20);

/// A shorter bulk record first waits for the frames of the tasks that are ready. All shards of a process
/// ask the same peers for their slices at the same moment.
const MIN_UNDELAYED_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Dialed,
    Accepted,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct RecordHeader {
    is_reply_requested: bool,
    /// The sender's incarnation, in its first record only.
    incarnation: Option<u64>,
}

/// The link that a connection serves.
pub(crate) trait ConnectionOwner: Sync {
    /// Returns the next frame that `connection` should write.
    fn dequeue_frame(&self, connection: &Arc<Connection>, now_us: MonotonicUs) -> Option<Frame>;
    /// Whether input is to be discarded.
    fn is_partitioned(&self) -> bool;
    /// A record has arrived. The first one has the peer's `incarnation`.
    fn handle_record(&self, incarnation: Option<u64>);
    /// Returns an error if the peer itself broke a limit of the channel table.
    fn handle_frame(&self, frame: Frame) -> Result<(), Rejection>;
    /// A reply is overdue by [`REPLY_TIMEOUT_US`].
    fn handle_silence(&self, now_us: MonotonicUs);
}

/// What a running connection uses of its process and link.
pub(crate) struct ConnectionContext<'a> {
    pub(crate) runtime: &'a Runtime,
    pub(crate) incarnation: u64,
    pub(crate) lane: Lane,
    pub(crate) reassembly: &'a ReassemblyBudget,
    /// Counts the bytes sent to the peer's site.
    pub(crate) site_sent_bytes: &'a AtomicU64,
    pub(crate) owner: &'a dyn ConnectionOwner,
}

pub(crate) struct Connection {
    pub(crate) direction: Direction,
    state: Mutex<ConnectionState>,
    writer_signal: Notify,
    ping_signal: Notify,
    close_signal: Arc<Notify>,
}

#[derive(Default)]
struct ConnectionState {
    peer_incarnation: Option<u64>,
    next_ping_at_us: MonotonicUs,
    /// The send time of the oldest ping since the last received record.
    unanswered_since_us: Option<MonotonicUs>,
    /// Whether a record is written even without data, as a reply or a keepalive.
    is_record_due: bool,
}

impl Connection {
    pub(crate) fn new(direction: Direction) -> Arc<Self> {
        Arc::new(Self {
            direction,
            state: Mutex::default(),
            writer_signal: Notify::new(),
            ping_signal: Notify::new(),
            close_signal: Arc::default(),
        })
    }

    pub(crate) fn wake_writer(&self) {
        self.writer_signal.notify_one();
    }

    pub(crate) fn send_keepalive(&self) {
        self.state.lock().is_record_due = true;
        self.wake_writer();
    }

    pub(crate) fn close(&self) {
        self.close_signal.notify_one();
    }

    pub(crate) fn has_other_incarnation(&self, incarnation: u64) -> bool {
        let peer_incarnation = self.state.lock().peer_incarnation;
        peer_incarnation.is_some_and(|known| known != incarnation)
    }

    /// Serves the connection until it ends, and returns the reason.
    pub(crate) async fn run(
        self: &Arc<Self>,
        context: &ConnectionContext<'_>,
        stream: RecordStream,
    ) -> io::Error {
        let error = tokio::select! {
            biased;
            () = self.close_signal.notified() => io::Error::other("replaced, or over the reassembly budget"),
            Err(error) = self.run_reader(context, stream.reader) => error,
            Err(error) = self.run_writer(context, stream.writer) => error,
            error = self.run_watchdog(context) => error,
        };
        context.reassembly.set_usage(&self.close_signal, 0);
        error
    }

    async fn run_reader(
        self: &Arc<Self>,
        context: &ConnectionContext<'_>,
        mut reader: Box<dyn RecordReader>,
    ) -> io::Result<Infallible> {
        let mut decoder = FrameDecoder::new(context.lane);
        let received_bytes = metrics::counter!("rubicon_network_received_bytes_total");
        let mut frame_started_at_us: Option<MonotonicUs> = None;
        let mut budget = Budget::default();
        loop {
            let record = match frame_started_at_us.zip(decoder.get_unfinished_bytes()) {
                Some((started_at_us, byte_count)) => {
                    let allowed_us = FRAME_TIMEOUT_US + byte_count as u64 * FRAME_US_PER_BYTE;
                    read_record_before(context.runtime, &mut *reader, started_at_us + allowed_us)
                        .await?
                }
                None => reader.read_record().await?,
            };
            let was_unfinished = frame_started_at_us.is_some();
            received_bytes.increment(record.len() as u64);
            let mut input = &record[..];
            let header = RecordHeader::deserialize(&mut input)?;
            let is_partitioned = context.owner.is_partitioned();
            if !is_partitioned {
                self.handle_header(context, &header);
            }
            pace_reader(context.runtime, &mut budget, READ_INTERVAL_US).await;
            while let Some(frame) = decoder.decode_frame(&mut input)? {
                frame_started_at_us = None;
                let (mut interval_us, byte_count) = (READ_INTERVAL_US, frame.payload.len() as u64);
                if !is_partitioned && let Err(rejection) = context.owner.handle_frame(frame) {
                    count_dropped_message(rejection.get_label());
                    interval_us = REJECTION_INTERVAL_US + byte_count / REJECTED_BYTES_PER_US;
                }
                pace_reader(context.runtime, &mut budget, interval_us).await;
            }
            if let Some(byte_count) = decoder.get_unfinished_bytes() {
                frame_started_at_us.get_or_insert_with(|| context.runtime.monotonic_us());
                context.reassembly.set_usage(&self.close_signal, byte_count);
            } else if was_unfinished {
                context.reassembly.set_usage(&self.close_signal, 0);
            }
        }
    }

    fn handle_header(&self, context: &ConnectionContext<'_>, header: &RecordHeader) {
        let mut state = self.state.lock();
        state.next_ping_at_us = context.runtime.monotonic_us() + PING_INTERVAL_US;
        state.unanswered_since_us = None;
        state.is_record_due |= header.is_reply_requested;
        // One connection is one run, so it cannot pass for two processes with one key.
        let incarnation = header
            .incarnation
            .filter(|_| state.peer_incarnation.is_none());
        state.peer_incarnation = state.peer_incarnation.or(incarnation);
        drop(state);
        if header.is_reply_requested {
            self.wake_writer();
        }
        context.owner.handle_record(incarnation);
    }

    async fn run_writer(
        self: &Arc<Self>,
        context: &ConnectionContext<'_>,
        mut writer: Box<dyn RecordWriter>,
    ) -> io::Result<Infallible> {
        let mut encoder = FrameEncoder::default();
        let mut incarnation = Some(context.incarnation);
        let sent_bytes = metrics::counter!("rubicon_network_sent_bytes_total");
        loop {
            let now_us = context.runtime.monotonic_us();
            let Some(mut record) =
                self.build_record(context.owner, &mut encoder, incarnation, now_us)
            else {
                self.writer_signal.notified().await;
                continue;
            };
            if context.lane == Lane::Bulk
                && record.len() < MIN_UNDELAYED_BYTES
                && writer.has_cost_per_record()
            {
                yield_to_ready_tasks().await;
                encoder.fill_record(&mut record, || context.owner.dequeue_frame(self, now_us));
            }
            incarnation = None;
            sent_bytes.increment(record.len() as u64);
            (context.site_sent_bytes).fetch_add(record.len() as u64, Ordering::Relaxed);
            let timeout = Duration::from_micros(CLOSE_TIMEOUT_US);
            let result = context
                .runtime
                .timeout(timeout, writer.write_record(record))
                .await;
            result.ok_or_else(|| create_timeout_error("write"))??;
            for progress in encoder.finished.drain(..) {
                progress.record_written_copy(context.runtime.monotonic_us());
            }
        }
    }

    /// Returns the next record, or `None` if there is no data and no empty record is due.
    fn build_record(
        self: &Arc<Self>,
        owner: &dyn ConnectionOwner,
        encoder: &mut FrameEncoder,
        incarnation: Option<u64>,
        now_us: MonotonicUs,
    ) -> Option<Vec<u8>> {
        let header = RecordHeader {
            is_reply_requested: now_us >= self.state.lock().next_ping_at_us,
            incarnation,
        };
        let mut record = rubicon_types::encode(&header);
        let header_length = record.len();
        encoder.fill_record(&mut record, || owner.dequeue_frame(self, now_us));
        let mut state = self.state.lock();
        if !std::mem::take(&mut state.is_record_due) && record.len() == header_length {
            return None;
        }
        if header.is_reply_requested {
            state.next_ping_at_us = now_us + PING_INTERVAL_US;
            state.unanswered_since_us.get_or_insert(now_us);
            self.ping_signal.notify_one();
        }
        Some(record)
    }

    async fn run_watchdog(&self, context: &ConnectionContext<'_>) -> io::Error {
        loop {
            let Some(since_us) = self.state.lock().unanswered_since_us else {
                self.ping_signal.notified().await;
                continue;
            };
            let now_us = context.runtime.monotonic_us();
            let silence_us = now_us - since_us;
            if silence_us >= CLOSE_TIMEOUT_US {
                return create_timeout_error("ping");
            }
            if silence_us >= REPLY_TIMEOUT_US {
                context.owner.handle_silence(now_us);
            }
            let delay_us = REPLY_TIMEOUT_US - silence_us % REPLY_TIMEOUT_US;
            context.runtime.sleep(Duration::from_micros(delay_us)).await;
        }
    }
}

/// Moves the calling task to the end of the run queue. Tokio's `yield_now` would also wait for later tasks.
async fn yield_to_ready_tasks() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// Charges `interval_us` to a connection's `budget`, and waits while that is negative.
async fn pace_reader(runtime: &Runtime, budget: &mut Budget, interval_us: u64) {
    let now_us = runtime.monotonic_us();
    budget.charge(now_us, interval_us);
    if let delay_us @ 1.. = budget.get_delay_us(now_us) {
        runtime
            .sleep(Duration::from_micros(delay_us).max(MIN_READ_PAUSE))
            .await;
    }
}

async fn read_record_before(
    runtime: &Runtime,
    reader: &mut dyn RecordReader,
    deadline_us: MonotonicUs,
) -> io::Result<Vec<u8>> {
    let timeout = Duration::from_micros(deadline_us.saturating_sub(runtime.monotonic_us()));
    let record = runtime.timeout(timeout, reader.read_record()).await;
    record.unwrap_or_else(|| {
        count_dropped_message("frame_timeout");
        Err(io::ErrorKind::TimedOut.into())
    })
}

fn create_timeout_error(operation: &str) -> io::Error {
    let message = format!("{operation} timed out after {CLOSE_TIMEOUT_US} us");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::BoxFuture};
    use rubicon_types::NodeId;
    use tokio::sync::mpsc;

    use super::*;
    use crate::Channel;
    use crate::simulated::Fabric;

    const FRAME_COUNT: usize = 8;

    struct SilentReader;

    impl RecordReader for SilentReader {
        fn read_record(&mut self) -> BoxFuture<'_, io::Result<Vec<u8>>> {
            std::future::pending().boxed()
        }
    }

    /// Reports the number of payloads in each record.
    struct CountingWriter(mpsc::UnboundedSender<usize>);

    impl RecordWriter for CountingWriter {
        fn write_record(&mut self, record: Vec<u8>) -> BoxFuture<'_, io::Result<()>> {
            let payloads = record.windows(7).filter(|bytes| bytes == b"payload");
            let _ = self.0.send(payloads.count());
            async { Ok(()) }.boxed()
        }

        fn has_cost_per_record(&self) -> bool {
            true
        }
    }

    /// With one thread, tokio runs a woken writer before the other ready tasks.
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn small_bulk_frames_of_ready_tasks_share_a_record() {
        let runtime = Runtime::for_tokio(1);
        let network = Fabric::new(2).start_node(&runtime, NodeId(0));
        let (sender, mut counts) = mpsc::unbounded_channel();
        let stream = RecordStream {
            reader: Box::new(SilentReader),
            writer: Box::new(CountingWriter(sender)),
        };
        let peer = network.endpoint.get_peer(NodeId(1)).unwrap();
        (peer.get_link(Lane::Bulk)).add_connection(&network.endpoint, Direction::Accepted, stream);
        let send = move || network.send(NodeId(1), Channel::Batch, "payload".into());
        send();
        while counts.recv().await == Some(0) {}
        tokio::spawn(async move {
            for send in vec![send.clone(); FRAME_COUNT] {
                tokio::spawn(async move { send() });
            }
            std::future::pending::<()>().await
        });
        assert_eq!(counts.recv().await, Some(FRAME_COUNT));
    }
}
