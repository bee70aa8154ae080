//! The indexer: a cache of the archive that answers questions about the history of some shards.
//!
//! It follows the master chain in height order. It reads every listed shard block from the
//! replicas or the archive, re-plans those of its own shards to get their traces, and turns these
//! into rows. Nothing is stored only here, so the database has no journal: after a crash it resumes
//! from its last checkpoint, and if it is damaged it is deleted and rebuilt.
//!
//! | Module | Job |
//! |---|---|
//! | `indexer`, `clock` | Open, run and rebuild the database; correct the clock |
//! | `follower`, `prefetch`, `source`, `inbound`, `ingest`, `references` | Turn final blocks into rows |
//! | `fork`, `retention`, `balances` | Halt on a fork, expire old blocks, derive balances |
//! | `repair`, `skip` | Build damaged or skipped partitions in parallel |
//! | `gaps`, `dropped` | Track missing history, save the payments that a recovery undoes |
//! | `database`, `checkpoints`, `keys`, `rows`, `pages`, `tip` | Store rows |
//! | `reader`, `evidence`, `statement`, `cursor`, `trace`, `export` | Answer queries |
//! | `scan`, `message_rows` | List executed messages from the archive alone |
//! | `offline`, `master_blocks` | Show a recovery what the index holds |
//! | `service` | The gRPC calls |
//! | `legacy` | Reads the blocks of earlier protocol versions, and moves the history of a 0.3.0 indexer to the archive |

mod balances;
mod checkpoints;
mod clock;
mod cursor;
mod database;
mod dropped;
mod error;
mod evidence;
mod export;
mod export_source;
mod follower;
mod fork;
mod gaps;
mod inbound;
mod indexer;
mod ingest;
mod keys;
mod legacy;
mod master_blocks;
mod message_rows;
mod offline;
mod pages;
mod prefetch;
mod reader;
mod references;
mod repair;
mod retention;
mod rows;
mod scan;
mod service;
mod skip;
mod source;
mod statement;
mod tip;
mod trace;

pub use error::IndexerError;
pub use indexer::{DEFAULT_PARTITION_DURATION, Indexer, IndexerConfig};
pub use master_blocks::IndexedMasterBlock;
pub use message_rows::{BlockMessages, MessageRow};
pub use offline::IndexSnapshot;
pub use scan::ArchiveScanner;

type ArchiveReader = rubicon_archive::ArchiveReader<rubicon_ledger::PaymentsApplication>;
type History = rubicon_archive::History<rubicon_ledger::PaymentsApplication>;
