//! The Rubicon Pay API definition and its Rust SDK.

pub mod proto;
