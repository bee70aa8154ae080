//! The decisions of a shard replica, free of I/O, clocks, locks and tasks.

pub mod mempool;
pub mod window;
