//! The `rubicon-gateway` crate.
