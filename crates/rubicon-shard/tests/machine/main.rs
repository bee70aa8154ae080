//! The state machine's decisions, with scripted events.

mod builds;
mod epochs;
mod fixture;
mod outcomes;
mod owner;
mod standby;
mod sync;
mod votes;
