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
//! For high rates, use [`Client::connect_direct`] and [`Client::open_stream`].

mod client;
mod confirmation;
pub mod credential;
mod error;
pub mod evidence;
mod history;
pub mod json;
mod key_file;
mod locator;
mod pay;
mod proof;
pub mod proto;
mod reads;
mod reported_heights;
mod reviewer;
mod routing;
mod server;
mod stream;
mod subscription;
mod summary;

pub use client::{Client, DEFAULT_API_URL, READ_TIMEOUT};
pub use error::ClientError;
pub use key_file::{KeyFileError, is_key_file_exposed, read_key_file, write_key_file};
pub use locator::parse_field;
pub use pay::{PayOptions, SentPayment, get_unix_time_ms};
pub use proof::{Claim, ClaimedBlock, Proof, ProofError, Verifier};
pub use routing::RoutingReceiver;
pub use stream::{PaymentSender, ResultReceiver, StreamOptions, Submission};
pub use subscription::Subscription;
pub use tonic::Code;
