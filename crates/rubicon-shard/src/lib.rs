//! The decisions of a shard replica, free of I/O, clocks, locks and tasks.
