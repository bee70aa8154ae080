//! The messages, client and server generated from `proto/rubicon.proto`.

#![allow(missing_docs, clippy::doc_lazy_continuation)]

tonic::include_proto!("rubicon.v1");

/// The encoded `FileDescriptorSet` of the API, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("rubicon_descriptors");

/// The largest request that a server decodes.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;

/// The largest response that a client must decode: an exported block with its trace.
pub const MAX_RESPONSE_BYTES: usize = 256 << 20;
