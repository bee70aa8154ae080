//! The `rubicon-deploy` crate.
