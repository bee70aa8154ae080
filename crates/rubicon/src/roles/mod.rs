//! The roles that exist only for payments.

pub mod gateway;
pub mod indexer;
