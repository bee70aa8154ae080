//! The `rubicon-simulation` crate.
