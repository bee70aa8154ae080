//! What a caller may read on a port that requires read tokens. `docs/operations/privacy.md` states the rules.

use std::sync::{Arc, OnceLock};

use axum::http::HeaderValue;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use rubicon_api::{
    evidence::Evidence,
    get_unix_time_ms,
    proto::PaymentTrace,
    read_token::{ReadScope, ReadToken},
};
use rubicon_types::{Address, decode, encode};
use tonic::Status;

use crate::{Caller, Peers};

/// A request's `Authorization` header. Requests of one connection share it, and its signature check.
pub(crate) struct Authorization {
    pub header: HeaderValue,
    token: OnceLock<Result<Arc<ReadToken>, String>>,
}

impl Authorization {
    pub fn new(header: &HeaderValue) -> Self {
        Self {
            // A clone would keep the connection's read buffer.
            header: HeaderValue::from_bytes(header.as_bytes()).expect("it is a header's value"),
            token: OnceLock::new(),
        }
    }

    fn verify_token(&self, peers: &Peers) -> Result<Arc<ReadToken>, String> {
        let verify = || {
            let (_, text) = (self.header.to_str().ok())
                .and_then(|value| value.split_once(' '))
                .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
                .ok_or("the Authorization header is not `Bearer TOKEN`")?;
            let keys = &peers.topology.read_token_keys;
            ReadToken::verify(text.trim(), &peers.chain_id, keys).map(Arc::new)
        };
        self.token.get_or_init(verify).clone()
    }
}

/// The reads that a caller may make. Without a token it is unrestricted.
#[derive(Clone)]
pub struct ReadAccess(Option<Arc<ReadToken>>);

fn describe_denial(subject: impl std::fmt::Display) -> Status {
    Status::permission_denied(format!("the read token's scope does not cover {subject}"))
}

fn parse_address(bytes: &[u8]) -> Option<Address> {
    bytes.try_into().ok().map(Address)
}

impl ReadAccess {
    /// The access of the [current caller](Caller::current), so only a handler itself may call this.
    /// It fails with `UNAUTHENTICATED` if the port requires a token, and the request has no valid one.
    pub fn authenticate_caller() -> Result<Self, Status> {
        let caller = Caller::current();
        let peers = caller.connection.port.get_private_peers();
        let Some(peers) = peers.filter(|_| !caller.is_topology_process()) else {
            return Ok(Self(None));
        };
        let authorization = caller.authorization.as_ref().ok_or_else(|| {
            Status::unauthenticated(
                "this read needs a token from the chain's operator; send `Authorization: Bearer TOKEN`, or set RUBICON_TOKEN",
            )
        })?;
        let token = (authorization.verify_token(peers)).map_err(Status::unauthenticated)?;
        let access = Self(Some(token));
        access.check_expiry().map(|()| access)
    }

    /// Authenticates the current caller, and fails unless it may read the account with the bytes `address`.
    pub fn authorize_account(address: &[u8]) -> Result<Self, Status> {
        let access = Self::authenticate_caller()?;
        // The handler reports a malformed address.
        match parse_address(address).filter(|address| !access.allows_account(address)) {
            Some(address) => Err(describe_denial(format_args!("account {address}"))),
            None => Ok(access),
        }
    }

    /// Authenticates the current caller for an export. Headers are public.
    pub fn authorize_export(is_header_only: bool) -> Result<Self, Status> {
        if is_header_only {
            return Ok(Self(None));
        }
        let access = Self::authenticate_caller()?;
        match access.get_scope() {
            ReadScope::All => Ok(access),
            _ => Err(describe_denial("all accounts, which a block can contain")),
        }
    }

    /// Returns a function that removes from the evidence of a `Submit` stream the accounts that the current
    /// caller may not read. An expired payment's signature is not checked, so anyone could get its sender's.
    pub fn create_evidence_filter() -> impl Fn(Bytes) -> Bytes + Clone + Send + use<> {
        let access = Self::authenticate_caller().ok();
        move |bytes: Bytes| {
            if bytes.is_empty() || access.as_ref().is_some_and(|access| access.0.is_none()) {
                return bytes;
            }
            let mut evidence: Evidence = decode(&bytes).unwrap_or_default();
            if evidence.accounts.is_empty() {
                return bytes;
            }
            let access = access
                .as_ref()
                .filter(|access| access.check_expiry().is_ok());
            evidence.accounts.retain_mut(|block| {
                (block.accounts).retain(|(address, _)| {
                    access.is_some_and(|access| access.allows_account(address))
                });
                !block.accounts.is_empty()
            });
            encode(&evidence).into()
        }
    }

    fn get_scope(&self) -> &ReadScope {
        self.0
            .as_ref()
            .map_or(&ReadScope::All, |token| &token.scope)
    }

    fn check_expiry(&self) -> Result<(), Status> {
        match self.0.as_ref().map(|token| token.expires_at_ms) {
            Some(time_ms) if time_ms <= get_unix_time_ms() => Err(Status::unauthenticated(
                format!("the read token has expired; its expires_at_ms is {time_ms}"),
            )),
            _ => Ok(()),
        }
    }

    /// Whether the caller may read every account.
    pub fn allows_all(&self) -> bool {
        *self.get_scope() == ReadScope::All
    }

    /// Whether the caller may read the account `address`.
    pub fn allows_account(&self, address: &Address) -> bool {
        self.get_scope().contains(address)
    }

    /// Fails unless the caller may read the feed of the ascending `addresses`, or of all accounts for `None`.
    pub fn check_feed(&self, addresses: Option<&[Address]>) -> Result<(), Status> {
        let is_allowed = match (self.get_scope(), addresses) {
            (ReadScope::All, _) => true,
            (_, None) => false,
            (scope @ ReadScope::Feed(_), Some(addresses)) => {
                *scope == ReadScope::for_feed(addresses)
            }
            (scope, Some(addresses)) => addresses.iter().all(|address| scope.contains(address)),
        };
        is_allowed
            .then_some(())
            .ok_or_else(|| describe_denial("the accounts of this feed"))
    }

    /// The error for a payment that the caller may not read.
    pub fn describe_foreign_payment() -> Status {
        describe_denial("this payment")
    }

    /// Fails unless the encoded `evidence` of a status is only about senders that the caller may read.
    pub fn check_evidence(&self, evidence: &[u8]) -> Result<(), Status> {
        if self.allows_all() || evidence.is_empty() {
            return Ok(());
        }
        let is_allowed = decode(evidence).is_ok_and(|evidence: Evidence| {
            let leaves = evidence.outcomes.iter().flat_map(|block| &block.leaves);
            let accounts = evidence.accounts.iter().flat_map(|block| &block.accounts);
            (leaves.map(|(_, leaf)| &leaf.sender))
                .chain(accounts.map(|(address, _)| address))
                .all(|address| self.allows_account(address))
        });
        is_allowed
            .then_some(())
            .ok_or_else(Self::describe_foreign_payment)
    }

    /// Removes the messages of other accounts from `trace`, and fails if that leaves none of its entries.
    pub fn filter_trace(&self, mut trace: PaymentTrace) -> Result<PaymentTrace, Status> {
        if self.allows_all() {
            return Ok(trace);
        }
        let is_allowed = |bytes: &[u8]| {
            parse_address(bytes).is_some_and(|address| self.allows_account(&address))
        };
        trace.entries.retain(|entry| is_allowed(&entry.account));
        (trace.related_entries)
            .retain(|entry| is_allowed(&entry.account) || is_allowed(&entry.counterparty));
        trace.pending.retain(|message| is_allowed(&message.account));
        match trace.entries.is_empty() {
            true => Err(Self::describe_foreign_payment()),
            false => Ok(trace),
        }
    }

    /// Replaces each of `items` with an error once the token has expired.
    pub fn limit_stream<T, E: From<Status>, S: Stream<Item = Result<T, E>>>(
        self,
        items: S,
    ) -> impl Stream<Item = Result<T, E>> + use<T, E, S> {
        items.map(move |item| self.check_expiry().map_err(E::from).and(item))
    }
}
