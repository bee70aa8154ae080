//! The window: how much work an owner may put into its next block.
//!
//! Signatures and execution are counted in one unit, the work unit of
//! [`Limits`](rubicon_types::Limits).
//!
//! 1. Each process measures the work that it can do per tick ([`Meter`]).
//! 2. It divides that capacity max-min fairly among its shards ([`Allocator`]). The result is one
//!    [`Grant`], which applies to each of them. [`GrantAnnouncer`] decides when it is sent.
//! 3. An owner takes the highest grant that its own process and a quorum allow ([`GrantTable`]).
//! 4. Its [`Window`] turns that grant, and the rate of its own link ([`UplinkMeter`]), into the limits of a block, and names the [`BindingLimit`].
//!
//! `journal/decisions/admission/one-window.md` records the alternatives.

mod allocator;
mod announcer;
mod binding_limit;
mod controller;
mod grant;
mod meter;
mod size;
mod uplink;

pub use allocator::Allocator;
pub use announcer::GrantAnnouncer;
pub use binding_limit::BindingLimit;
pub use controller::{InboundUsage, Window};
pub use grant::{Grant, GrantTable};
pub use meter::Meter;
pub use size::{FLUSH_COUNT, SIGNATURE_WORK, Size, compute_paced_fraction, list_flush_offsets_ms};
pub use uplink::UplinkMeter;
