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
mod codec;
pub mod credential;
mod epochs;
mod error;
pub mod evidence;
mod hedging;
mod history;
pub mod json;
mod key_file;
mod locator;
mod pay;
mod proof;
pub mod proto;
mod reads;
mod routing;
mod server;
mod settlement;
mod status;
mod stream;
mod subscription;
mod summary;

pub use client::{Client, DEFAULT_API_URL, READ_TIMEOUT};
pub use clock::get_unix_time_ms;
pub use error::ClientError;
pub use evidence::{ClaimedBlock, ProofError, Verifier};
pub use key_file::{KeyFileError, is_key_file_exposed, read_key_file, write_key_file};
pub use locator::parse_field;
pub use pay::{PayOptions, SentPayment};
pub use proof::{Claim, Proof};
pub use routing::RoutingReceiver;
pub use stream::{PaymentSender, ResultReceiver, StreamOptions, Submission};
pub use subscription::Subscription;
pub use tonic::Code;
