//! The API's Protobuf codec, which counts a request's payments before decoding it.
//!
//! An empty payment has 2 encoded bytes and 32 decoded ones, so a limit on the encoded size alone would
//! let one request allocate over 64 MB. Every other request is small; see `methods.rs`.

use std::{
    any::{Any, TypeId},
    marker::PhantomData,
};

use bytes::Buf;
use prost::{
    Message,
    encoding::{DecodeContext, decode_key, skip_field},
};
use tonic::{
    Status, Streaming,
    body::Body,
    codec::{BufferSettings, Codec, DecodeBuf, Decoder, EncodeBody, EncodeBuf, Encoder},
    codegen::{http, tokio_stream},
    metadata::GRPC_CONTENT_TYPE,
};
use tonic_prost::{ProstCodec, ProstDecoder};

use crate::proto::{MAX_REQUEST_BYTES, SubmitRequest};

const MAX_PAYMENTS_PER_REQUEST: usize = 65_536;
/// The number of `SubmitRequest.payments`.
const PAYMENTS_FIELD: u32 = 3;
/// Room for the other fields' values for each payment.
const MAX_OTHER_FIELD_BYTES: usize = 24 * MAX_PAYMENTS_PER_REQUEST;
/// Each call allocates two buffers, which grow as needed, and a waiting payment keeps one. tonic's have 8 KiB.
const INITIAL_BUFFER_BYTES: usize = 256;
/// The encoded messages from which a stream yields a chunk; tonic's default.
const YIELD_THRESHOLD_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct ApiCodec<T, U>(ProstCodec<T, U>);

/// Sizes the buffer first, so that a large message is copied once.
pub(crate) struct ApiEncoder<T>(PhantomData<T>);

pub(crate) struct ApiDecoder<U>(ProstDecoder<U>);

impl<T: Message + 'static, U: Message + Default + 'static> Codec for ApiCodec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ApiEncoder<T>;
    type Decoder = ApiDecoder<U>;

    fn encoder(&mut self) -> Self::Encoder {
        ApiEncoder(PhantomData)
    }

    fn decoder(&mut self) -> Self::Decoder {
        ApiDecoder(self.0.decoder())
    }
}

impl<T: Message> Encoder for ApiEncoder<T> {
    type Item = T;
    type Error = Status;

    fn encode(&mut self, message: T, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.reserve(message.encoded_len());
        message.encode_raw(buffer);
        Ok(())
    }

    fn buffer_settings(&self) -> BufferSettings {
        BufferSettings::new(INITIAL_BUFFER_BYTES, YIELD_THRESHOLD_BYTES)
    }
}

impl<U: Message + Default + 'static> Decoder for ApiDecoder<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        if TypeId::of::<U>() == TypeId::of::<SubmitRequest>() {
            // The buffer is contiguous, so its chunk is the whole message.
            check_field_counts(buffer.chunk())?;
        }
        let message = self.0.decode(buffer)?;
        let request = (message.as_ref()).and_then(|message| (message as &dyn Any).downcast_ref());
        request.map_or(Ok(()), check_sequence_count)?;
        Ok(message)
    }

    fn buffer_settings(&self) -> BufferSettings {
        BufferSettings::new(INITIAL_BUFFER_BYTES, YIELD_THRESHOLD_BYTES)
    }
}

/// Reads the only message of an uncompressed request, as tonic's server does.
pub async fn read_unary_request<T: Message + Default + 'static>(body: Body) -> Result<T, Status> {
    let decoder = ApiCodec::<(), T>::default().decoder();
    let mut messages = Streaming::new_request(decoder, body, None, Some(MAX_REQUEST_BYTES));
    let message =
        (messages.message().await?).ok_or_else(|| Status::internal("Missing request message."))?;
    match messages.message().await? {
        None => Ok(message),
        Some(_) => Err(Status::internal("More than one request message.")),
    }
}

/// Creates the successful response of a unary call, as tonic's server does.
pub fn create_unary_response<T: Message + 'static>(message: T) -> http::Response<Body> {
    let (encoder, messages) = (ApiEncoder(PhantomData), tokio_stream::once(Ok(message)));
    let body = EncodeBody::new_server(encoder, messages, None, Default::default(), None);
    let mut response = http::Response::new(Body::new(body));
    (response.headers_mut()).insert(http::header::CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

/// A payment without its entry in `min_next_sequences` could supersede its predecessors.
fn check_sequence_count(request: &SubmitRequest) -> Result<(), Status> {
    match (request.min_next_sequences.len(), request.payments.len()) {
        (count @ 1.., payment_count) if count != payment_count => {
            Err(Status::invalid_argument(format!(
                "min_next_sequences has {count} entries; expected 0, or {payment_count} as in payments"
            )))
        }
        _ => Ok(()),
    }
}

fn check_field_counts(mut message: &[u8]) -> Result<(), Status> {
    let (mut payment_count, mut other_bytes) = (0, 0);
    while let remaining_bytes @ 1.. = message.len() {
        let field = decode_key(&mut message).and_then(|(field, wire_type)| {
            skip_field(wire_type, field, &mut message, DecodeContext::default()).map(|()| field)
        });
        match field.map_err(|error| Status::invalid_argument(error.to_string()))? {
            PAYMENTS_FIELD => payment_count += 1,
            _ => other_bytes += remaining_bytes - message.len(),
        }
        if payment_count > MAX_PAYMENTS_PER_REQUEST || other_bytes > MAX_OTHER_FIELD_BYTES {
            return Err(Status::invalid_argument(format!(
                "the request has entries for over {MAX_PAYMENTS_PER_REQUEST} payments"
            )));
        }
    }
    Ok(())
}
