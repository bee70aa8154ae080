//! The `rubicon-bench` crate.
