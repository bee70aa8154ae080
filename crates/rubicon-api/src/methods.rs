//! The request limits of every gRPC method. A port refuses a method that is not listed here.

use tonic::Status;

use crate::proto::MAX_REQUEST_BYTES;

/// What one request message of a method may cost before its handler runs.
#[derive(Debug, PartialEq, Eq)]
pub struct MethodLimits {
    /// The last part of the method's path.
    pub name: &'static str,
    /// The largest encoded message. A larger one is refused at its header.
    pub max_request_bytes: usize,
    /// The memory of a message per encoded byte: its buffer, and the worst case once decoded.
    pub memory_factor: usize,
    /// Whether a call has many request messages.
    pub has_request_stream: bool,
}

/// A decoder's buffer grows by doubling, and `bytes` fields point into it.
const FLAT_FACTOR: usize = 2;
/// An empty list entry has 2 encoded bytes and up to 64 decoded ones, and a gateway copies the list.
const LIST_FACTOR: usize = 96;
/// Room for addresses, numbers, a cursor and a reference.
const QUERY_BYTES: usize = 4 << 10;
/// Room for one external of any application.
const PAYMENT_BYTES: usize = 128 << 10;

/// The limits of every method.
pub const METHOD_LIMITS: &[MethodLimits] = &[
    // The codec bounds the number of payments, and with it the decoded size.
    MethodLimits::for_stream("Submit", MAX_REQUEST_BYTES),
    MethodLimits::for_stream("WatchFeed", MAX_REQUEST_BYTES),
    MethodLimits::for_stream("ServerReflectionInfo", QUERY_BYTES),
    MethodLimits::for_call("SubmitPayment", PAYMENT_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetStatus", PAYMENT_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetReceipt", PAYMENT_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetSettlement", 140 << 10, LIST_FACTOR / 2),
    MethodLimits::for_call("GetTrace", 20 << 10, LIST_FACTOR),
    // An empty committee has a sixth of its decoded size.
    MethodLimits::for_call("SubmitConfigChange", 1 << 20, 8),
    MethodLimits::for_call("GetAccount", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetAccounts", QUERY_BYTES, LIST_FACTOR / 2),
    MethodLimits::for_call("GetChainInfo", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetEpochStarts", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetStallReasons", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("WatchRouting", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("ExportBlocks", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetMasterBlock", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetStatement", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("WatchAccount", QUERY_BYTES, FLAT_FACTOR),
    MethodLimits::for_call("GetIndexerStatus", QUERY_BYTES, FLAT_FACTOR),
];

impl MethodLimits {
    const fn for_call(name: &'static str, max_request_bytes: usize, memory_factor: usize) -> Self {
        Self {
            name,
            max_request_bytes,
            memory_factor,
            has_request_stream: false,
        }
    }

    const fn for_stream(name: &'static str, max_request_bytes: usize) -> Self {
        Self {
            has_request_stream: true,
            ..Self::for_call(name, max_request_bytes, FLAT_FACTOR)
        }
    }

    /// The limits of the method at the URL path `path`.
    pub fn find(path: &str) -> Result<&'static Self, Status> {
        let name = path.rsplit('/').next().unwrap_or_default();
        (METHOD_LIMITS.iter().find(|method| method.name == name))
            .ok_or_else(|| Status::unimplemented(format!("no method has the path {path}")))
    }

    /// Refuses a message of `byte_count` bytes if it is too large.
    pub fn check_request_size(&self, byte_count: usize) -> Result<(), Status> {
        if byte_count > self.max_request_bytes {
            return Err(Status::invalid_argument(format!(
                "the {} request has {byte_count} bytes; the limit is {}",
                self.name, self.max_request_bytes
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_method_of_the_service_has_limits() {
        let lines = include_str!("../proto/rubicon.proto").lines();
        let declarations =
            lines.filter_map(|line| line.trim().strip_prefix("rpc ")?.split_once('('));
        let mut method_count = 0;
        for (name, arguments) in declarations {
            let method = MethodLimits::find(&format!("/rubicon.v1.Rubicon/{name}")).unwrap();
            assert_eq!(method.has_request_stream, arguments.starts_with("stream "));
            method_count += 1;
        }
        // Reflection is a service of its own.
        assert_eq!(method_count, METHOD_LIMITS.len() - 1);
    }
}
