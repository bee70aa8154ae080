//! The `rubicon-collator` crate.
