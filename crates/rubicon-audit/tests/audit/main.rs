//! The audit passes records of the real engine, and fails altered ones.

mod altered_answers;
mod altered_blocks;
mod chain;
mod clean;
mod record;
mod record_directory;
