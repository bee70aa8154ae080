//! `SubmitPayment` calls that skip tonic's generated service.

use axum::{
    body::{Body, HttpBody},
    http::{HeaderMap, Request},
};
use bytes::Bytes;
use rubicon_gateway::GatewayConfig;
use tonic::{
    Code, Status,
    transport::{Channel, Endpoint},
};
use tower::ServiceExt;

use crate::{
    mock::{start_collators, wait_for},
    start_gateway,
};

/// Returns the headers without the date and the length, followed by the trailers, and the data.
async fn send_call(channel: &Channel, header: (&str, &str), body: &[u8]) -> (HeaderMap, Vec<u8>) {
    let request = Request::post("/rubicon.v1.Rubicon/SubmitPayment")
        .header("content-type", "application/grpc")
        .header(header.0, header.1)
        .body(tonic::body::Body::new(Body::from(body.to_vec())));
    let response = wait_for(channel.clone().oneshot(request.unwrap())).await;
    let (head, body) = response.unwrap().into_parts();
    let (mut headers, mut data, mut body) = (head.headers, Vec::new(), Box::pin(body));
    while let Some(frame) = std::future::poll_fn(|context| body.as_mut().poll_frame(context)).await
    {
        let frame = frame.unwrap();
        data.extend(frame.data_ref().unwrap_or(&Bytes::new()));
        headers.extend(frame.into_trailers().unwrap_or_default());
    }
    headers.remove("date");
    headers.remove("content-length");
    (headers, data)
}

#[tokio::test]
async fn direct_path_answers_like_the_generated_service() {
    const EMPTY_MESSAGE: [u8; 5] = [0; 5];
    let (chain_info, _collators) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let endpoint = Endpoint::try_from(format!("http://{address}")).unwrap();
    let channel = endpoint.connect().await.unwrap();
    let get_code = |headers: &HeaderMap| Status::from_header_map(headers).unwrap().code();
    for (name, body, expected_code) in [
        ("malformed payment", &EMPTY_MESSAGE[..], Code::Ok),
        ("other chain", &[0, 0, 0, 0, 3, 10, 1, 7], Code::Ok),
        ("no message", &[], Code::Internal),
        ("two messages", &EMPTY_MESSAGE.repeat(2), Code::Internal),
        ("truncated", &[0, 0, 0, 0, 3, 10], Code::Internal),
        ("trailing byte", &[0; 6], Code::Internal),
        ("invalid Protobuf", &[0, 0, 0, 0, 1, 255], Code::Internal),
        ("compression flag", &[1, 0, 0, 0, 0], Code::Internal),
        ("1 MiB", &[0, 0, 16, 0, 0], Code::InvalidArgument),
    ] {
        let direct = send_call(&channel, ("grpc-encoding", "identity"), body).await;
        // A request with an origin passes through the routers.
        let generated = send_call(&channel, ("origin", "https://shop.example"), body).await;
        assert_eq!(direct, generated, "{name}");
        assert_eq!(get_code(&direct.0), expected_code, "{name}");
    }
    let (headers, _) = send_call(&channel, ("grpc-encoding", "gzip"), &EMPTY_MESSAGE).await;
    assert_eq!(get_code(&headers), Code::Unimplemented);
}
