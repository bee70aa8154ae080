//! The Rubicon Pay API definition and its Rust SDK.
//!
//! ```no_run
//! # async fn run(recipient: rubicon_types::Address) -> Result<(), Box<dyn std::error::Error>> {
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
//! For high rates, use [`Client::connect_direct`] and [`Client::open_stream`].

mod client;
mod clock;
mod epochs;
pub mod evidence;
mod hedging;
mod history;
pub mod json;
mod pay;
mod proof;
mod reads;
mod routing;
mod server;
mod settlement;
mod status;
mod stream;
mod subscription;

pub use client::{Client, DEFAULT_API_URL};
pub use evidence::{ClaimedBlock, ProofError, Verifier};
pub use pay::{PayOptions, SentPayment};
pub use proof::{Claim, Proof};
pub use routing::RoutingReceiver;
pub use rubicon_api::{
    ClientError, Code, KeyFileError, READ_TIMEOUT, get_unix_time_ms, is_key_file_exposed,
    parse_field, proto, read_key_file, write_key_file,
};
pub use stream::{PaymentSender, ResultReceiver, StreamOptions, Submission};
pub use subscription::{ExportBudget, Subscription};
