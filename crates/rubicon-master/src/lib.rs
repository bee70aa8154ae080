//! The `rubicon-master` crate.
