//! The Rubicon Pay API definition and its Rust SDK.
//!
//! ```no_run
//! # async fn run(recipient: rubicon_client::Address) -> Result<(), Box<dyn std::error::Error>> {
//! let client = rubicon_client::Client::connect(rubicon_client::DEFAULT_API_URL).await?;
//! let key = rubicon_client::read_key_file("devnet/accounts/0.key".as_ref())?;
//! let sent = client.pay(&key, recipient, 250).await?;
//! println!("{} is {}", sent.payment.id(), sent.result.status().to_name());
//! # Ok(())
//! # }
//! ```
//!
//! Every final result and balance is checked against a final master block; see [`evidence`] and
//! [`Client::pin_chain`].
//! Another application than payments uses [`Client::submit_external`] and [`Client::get_account_state`].
//! For high rates, use [`Client::connect_direct`] and [`Client::open_stream`].

mod age;
mod checkpoint;
mod client;
mod clock;
mod collators;
mod delegation;
mod epochs;
pub mod evidence;
mod export;
mod external;
mod feed;
mod hedging;
mod history;
pub mod json;
mod legacy;
mod pay;
mod proof;
mod reads;
mod revisions;
mod routing;
mod sequences;
mod server;
mod settlement;
mod shared;
mod stall_reasons;
mod statement;
pub mod statement_text;
mod status;
mod stream;
mod submit;
mod subscription;

pub use bytes::Bytes;
pub use checkpoint::Checkpoint;
pub use client::{Client, DEFAULT_API_URL};
pub use delegation::{check_delegation, select_grant};
pub use evidence::{ClaimedBlock, ProofError, ProvedAccount, Verifier};
pub use external::{EncodedExternal, ProvedOutcome};
pub use feed::{AccountSet, FeedRequest, MAX_FEED_ACCOUNTS};
pub use pay::{PayOptions, SentPayment};
pub use proof::{Claim, Proof};
pub use routing::RoutingReceiver;
pub use rubicon_api::{
    ClientError, Code, KeyFileError, READ_TIMEOUT, ResumePoint, get_unix_time_ms,
    is_key_file_exposed, parse_field, proto, read_key_file, write_key_file,
};
pub use rubicon_ledger::{
    Account, AccountSigner, Action, ForwardingRule, KeySet, Outcome, PaymentContent, Recipient,
    SignedPayment,
};
pub use rubicon_master::{BlockSummary, FinalityProof, FinalityVerifier, MasterState, StateProof};
pub use rubicon_types::{
    AccountState, Address, BaseConfig, CreditSet, DecodeError, EpochConfig, Genesis, Hash, Header,
    OutcomeLeaf, PublicKey, SecretKey, ShardId, Signature,
};
pub use sequences::use_payment_sequence;
pub use stream::{
    PaymentSender, Predecessors, Reservation, ResultReceiver, SendQueue, StreamOptions, Submission,
};
pub use submit::{Resends, SubmitOptions};
pub use subscription::Subscription;
