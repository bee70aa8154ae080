//! The state machine's decisions, with scripted events.

mod builds;
mod early_master_ref;
mod epochs;
mod fixture;
mod outcomes;
mod owner;
mod standby;
mod support;
mod sync;
mod votes;
