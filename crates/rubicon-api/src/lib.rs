//! What the servers and clients of the Rubicon Pay API share: messages, evidence and credentials.

mod codec;
pub mod credential;
mod durable_file;
mod entry;
pub mod entry_id;
mod error;
pub mod evidence;
#[cfg(feature = "payments")]
pub mod executed_entry;
mod framing;
mod key_file;
mod locator;
mod methods;
pub mod proto;
mod proxy_errors;
pub mod read_token;
pub mod response_budget;
mod restart_epoch;
mod summary;
mod time;

pub use codec::{create_unary_response, read_unary_request};
pub use durable_file::{AtomicFile, sync_parent_directory, write_atomically};
pub use error::{ClientError, ResumePoint};
pub use framing::{MESSAGE_HEADER_BYTES, MessageParser};
pub use key_file::{KeyFileError, is_key_file_exposed, read_key_file, write_key_file};
pub use locator::{Refusal, parse_field};
pub use methods::{METHOD_LIMITS, MethodLimits};
pub use restart_epoch::{check_restart_epoch, create_history_request};
pub use time::{READ_TIMEOUT, get_unix_time_ms};
pub use tonic::Code;
