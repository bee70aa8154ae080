//! Passes each request to the gRPC or the HTTP service.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::Request,
    http::{Method, header::ORIGIN},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, future::BoxFuture};
use metrics::Counter;
use rubicon_listener::is_grpc_request;
use tower::{ServiceExt, service_fn};

use crate::{Gateway, grpc, http};

struct Services {
    gateway: Gateway,
    grpc_router: Router,
    http_router: Router,
    grpc_requests: Counter,
    http_requests: Counter,
}

pub(crate) fn create_router(gateway: Gateway) -> Router {
    let create_counter =
        |protocol| metrics::counter!("rubicon_gateway_requests_total", "protocol" => protocol);
    let services = Arc::new(Services {
        grpc_router: grpc::create_router(gateway.clone()),
        http_router: http::create_router(gateway.clone()),
        gateway,
        grpc_requests: create_counter("grpc"),
        http_requests: create_counter("http"),
    });
    Router::new().fallback_service(service_fn(move |request| services.handle_request(request)))
}

impl Services {
    /// Needs the request's caller to be the current one.
    fn handle_request(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        let is_grpc = is_grpc_request(request.headers());
        match is_grpc {
            true => self.grpc_requests.increment(1),
            false => self.http_requests.increment(1),
        }
        let admission = (self.gateway.0.limits.admit_request())
            .map(|permit| (permit, self.route_request(request, is_grpc)));
        async move {
            match admission {
                Ok((_permit, response)) => response.await,
                Err(refusal) if is_grpc => Ok(refusal.into_http()),
                Err(refusal) => Ok(http::ApiError::from(refusal).into_response()),
            }
        }
    }

    /// A wallet's payments and balance reads skip the routers, each of whose layers boxes a future.
    fn route_request(
        &self,
        request: Request,
        is_grpc: bool,
    ) -> BoxFuture<'static, Result<Response, Infallible>> {
        let needs_cors = request.headers().contains_key(ORIGIN);
        let is_plain_post = request.method() == Method::POST && !needs_cors;
        if !is_grpc
            && !needs_cors
            && let Some(response) = http::handle_account_read(&self.gateway, &request)
        {
            return response.map(Ok).boxed();
        }
        match (is_grpc, request.uri().path()) {
            (true, grpc::SUBMIT_PAYMENT_PATH | grpc::GET_ACCOUNT_PATH) => {
                let mut service = grpc::create_service(self.gateway.clone());
                let response = tower::Service::call(&mut service, request);
                response
                    .map(|result| result.map(|response| response.map(Body::new)))
                    .boxed()
            }
            (false, http::SUBMIT_PATH) if is_plain_post => {
                http::handle_submission(self.gateway.clone(), request)
                    .map(Ok)
                    .boxed()
            }
            (true, _) => self.grpc_router.clone().oneshot(request).boxed(),
            (false, _) => self.http_router.clone().oneshot(request).boxed(),
        }
    }
}
