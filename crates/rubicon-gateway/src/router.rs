//! Passes each request to the gRPC or the HTTP service.

use std::sync::Arc;

use axum::{
    Router,
    body::Body,
    extract::Request,
    http::{Method, header::ORIGIN},
    response::{IntoResponse, Response},
};
use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use metrics::Counter;
use rubicon_listener::{Handler, call_router, is_grpc_request};

use crate::{Gateway, grpc, http};

struct Services {
    gateway: Gateway,
    grpc_router: Router,
    http_router: Router,
    grpc_requests: Counter,
    http_requests: Counter,
}

pub(crate) fn create_handler(gateway: Gateway) -> Handler {
    let create_counter =
        |protocol| metrics::counter!("rubicon_gateway_requests_total", "protocol" => protocol);
    let services = Services {
        grpc_router: grpc::create_router(gateway.clone()),
        http_router: http::create_router(gateway.clone()),
        gateway,
        grpc_requests: create_counter("grpc"),
        http_requests: create_counter("http"),
    };
    Arc::new(move |request| services.handle_request(request))
}

impl Services {
    /// Needs the request's caller to be the current one.
    fn handle_request(&self, request: Request) -> BoxFuture<'static, Response> {
        let is_grpc = is_grpc_request(request.headers());
        match is_grpc {
            true => self.grpc_requests.increment(1),
            false => self.http_requests.increment(1),
        }
        match self.gateway.0.limits.admit_request() {
            Ok(None) => self.route_request(request, is_grpc),
            Ok(Some(permit)) => (self.route_request(request, is_grpc))
                .inspect(move |_| drop(permit))
                .boxed(),
            Err(refusal) if is_grpc => ready(refusal.into_http()).boxed(),
            Err(refusal) => {
                let mut response = http::ApiError::from(refusal).into_response();
                if request.method() == Method::HEAD {
                    *response.body_mut() = Body::empty();
                }
                ready(response).boxed()
            }
        }
    }

    /// A wallet's payments and balance reads skip the routers, each of whose layers boxes a future.
    fn route_request(&self, request: Request, is_grpc: bool) -> BoxFuture<'static, Response> {
        let needs_cors = request.headers().contains_key(ORIGIN);
        let is_plain_post = request.method() == Method::POST && !needs_cors;
        if !is_grpc
            && !needs_cors
            && let Some(response) = http::handle_account_read(&self.gateway, &request)
        {
            return response.boxed();
        }
        match (is_grpc, request.uri().path()) {
            (true, grpc::SUBMIT_PAYMENT_PATH) if is_plain_post && !is_compressed(&request) => {
                grpc::handle_submission(self.gateway.clone(), request.into_body()).boxed()
            }
            (true, grpc::GET_ACCOUNT_PATH) => {
                let mut service = grpc::create_service(self.gateway.clone());
                let response = tower::Service::call(&mut service, request);
                response.map(|Ok(response)| response.map(Body::new)).boxed()
            }
            (false, http::SUBMIT_PATH) if is_plain_post => {
                http::handle_submission(self.gateway.clone(), request).boxed()
            }
            (true, _) => call_router(&self.grpc_router, request),
            (false, _) => call_router(&self.http_router, request),
        }
    }
}

fn is_compressed(request: &Request) -> bool {
    (request.headers().get("grpc-encoding")).is_some_and(|encoding| encoding != "identity")
}
