//! The explorer's static files.

use axum::{
    Router,
    http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    routing::{MethodRouter, get},
};

use crate::Gateway;

const SCRIPT: &str = "text/javascript; charset=utf-8";

fn serve_asset(content_type: &'static str, contents: &'static str) -> MethodRouter<Gateway> {
    let policy = "default-src 'self'; img-src data:";
    get((
        [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, policy),
        ],
        contents,
    ))
}

pub(super) fn create_router() -> Router<Gateway> {
    Router::new()
        .route(
            "/",
            serve_asset("text/html; charset=utf-8", include_str!("index.html")),
        )
        .route(
            "/explorer/style.css",
            serve_asset("text/css", include_str!("style.css")),
        )
        .route(
            "/explorer/elements.js",
            serve_asset(SCRIPT, include_str!("elements.js")),
        )
        .route(
            "/explorer/overview.js",
            serve_asset(SCRIPT, include_str!("overview.js")),
        )
        .route(
            "/explorer/pages.js",
            serve_asset(SCRIPT, include_str!("pages.js")),
        )
        .route(
            "/explorer/requests.js",
            serve_asset(SCRIPT, include_str!("requests.js")),
        )
}
