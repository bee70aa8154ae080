//! The JSON forms of the API, shared by the gateway and the command line.
//!
//! Amounts are decimal strings, addresses are Bech32m, and other bytes are hexadecimal.

mod account;
mod block;
mod delegated;
pub(crate) mod integer;
mod payment;
mod result;
mod statement;
mod status;
mod supply;

pub use account::AccountJson;
pub use block::BlockJson;
pub use delegated::{
    AuthorizeJson, CaptureJson, FreezeJson, GrantJson, GrantTermsJson, HoldJson, RefundJson,
    RevokeJson, VoidJson,
};
pub use payment::{
    Amount, ForwardingJson, KeySetJson, PaymentJson, SignerJson, TransferJson, format_reference,
};
pub use result::ResultJson;
pub use statement::{EntryJson, FeedPageJson, StatementJson, TraceJson};
pub use status::{ArchiverStatusJson, ChainStatusJson, IndexerStatusJson, ShardStatusJson};
pub use supply::SupplyJson;
