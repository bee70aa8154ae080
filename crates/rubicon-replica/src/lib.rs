//! The `rubicon-replica` crate.
