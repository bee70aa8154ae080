//! Fetches final data from peers. A caller names the providers, sends the request and validates the
//! response; the [`Fetcher`] decides whom to ask, when to ask another, and how much may be in flight.
//!
//! The decisions are in `scheduler`, which has no I/O. [`snapshot`] downloads a shard's state with them.

mod fetcher;
mod scheduler;
pub mod snapshot;

pub use fetcher::{Admission, Demand, FetchError, Fetcher, Missing, Reservation};
pub use scheduler::{LIVE_QUEUEING_ALLOWANCE, REQUEST_TIMEOUT};
