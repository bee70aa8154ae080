//! The `rubicon-audit` crate.
