//! The decisions of the fetcher. This module has no I/O.
//!
//! There is one hedging rule: a request is overdue after the provider's queueing allowance, plus its
//! measured latency, plus twice the time that the link needs for the bulk bytes ahead of the response.

mod link;
mod peers;
mod search;

use std::time::Duration;

pub(crate) use link::{LinkEstimate, TransferStart};
pub(crate) use peers::{PeerTable, Provider};
pub(crate) use search::Search;

/// The timeout of a request. A bulk request gets its transfer time in addition.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a healthy provider may take to start its response to a live request.
pub const LIVE_QUEUEING_ALLOWANCE: Duration = Duration::from_millis(150);

/// The scheduler's view of a [`Demand`](crate::Demand).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestClass {
    Live,
    Stored,
    Bulk,
}

impl RequestClass {
    /// How long a healthy provider may take to start its response.
    pub fn get_queueing_allowance_ms(self) -> u64 {
        match self {
            Self::Live => LIVE_QUEUEING_ALLOWANCE.as_millis() as u64,
            // Above the time for which a provider queues a request for old data.
            Self::Stored | Self::Bulk => 350,
        }
    }
}
