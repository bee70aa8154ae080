//! The `rubicon-payments` crate.
