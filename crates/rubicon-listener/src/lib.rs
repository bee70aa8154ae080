//! The API and admin ports of every role: limits, deadlines, authentication, TLS and draining.
//!
//! An [`Acceptor`] serves a router. It charges every request, body and response to the port's byte
//! budgets, and also what a handler receives from other servers, so handlers need no accounting for those.
//! It refuses a gRPC method that [`rubicon_api::METHOD_LIMITS`] lacks. A handler bounds anything else that it
//! keeps with a [`Limit`], with [`Caller::reserve_bytes`] or with [`UnansweredPayments`]. It passes every
//! response stream through [`Permit::attach`] or [`produce_in_task`].
//! It asks [`ReadAccess`] before it reads an account, a payment or a block.
//!
//! `docs/operations/overload.md` states the limits, and who is refused or disconnected at one.

mod acceptor;
mod caller;
mod connection;
mod large_answer;
mod limit;
mod producer;
mod proxies;
mod read_access;
mod request_body;
mod response_body;
mod shared_writes;
mod shares;
mod streams;
mod tls;
mod unanswered;

pub use acceptor::{Acceptor, Handler, Peers, PortConfig, bind_listener, call_router};
pub use caller::{Caller, WorkGuard};
pub use connection::{SMALL_REQUEST_BYTES, is_grpc_request};
pub use limit::{Limit, Permit, report_refusal};
pub use producer::produce_in_task;
pub use proxies::TrustedProxies;
pub use read_access::ReadAccess;
pub use tls::{Certificate, TlsConfig, TlsError};
pub use unanswered::UnansweredPayments;
