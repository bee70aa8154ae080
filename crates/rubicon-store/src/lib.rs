//! The `rubicon-store` crate.
