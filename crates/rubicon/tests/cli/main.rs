//! The `rubicon` executable as its users run it. Most tests start a cluster of real processes.

mod alerts;
mod archive;
mod bench;
mod client_shares;
mod clocks;
mod closed_output;
mod common;
mod delegation;
mod devnet;
mod exports;
mod feed;
mod genesis;
mod indexer;
mod integrator;
mod lying_servers;
mod members;
mod migration;
mod money;
mod operations;
mod paused_readers;
mod pay_once;
mod payment_order;
mod payment_records;
mod private_reads;
mod proxies;
mod reconfigure;
mod recovery;
mod restores;
mod saved_epochs;
#[cfg(target_os = "linux")]
mod stalls;
mod tls;
mod unworkable_input;
