//! The JSON forms of the API, shared by the gateway and the command line.
//!
//! Amounts are decimal strings, addresses are Bech32m, and other bytes are hexadecimal.

mod account;
mod block;
mod payment;
mod result;
mod status;

pub use account::{AccountJson, EntryJson, StatementJson, TraceJson};
pub use block::BlockJson;
pub use payment::{Amount, ForwardingJson, PaymentJson, TransferJson};
pub use result::ResultJson;
pub use status::{ChainStatusJson, ShardStatusJson};
