//! The `rubicon-types` crate.
