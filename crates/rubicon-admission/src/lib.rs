//! The `rubicon-admission` crate.
