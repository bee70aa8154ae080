//! The explorer's static files.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    routing::get,
};

use crate::Gateway;

/// Pairs the URL path of each named file of this directory with its contents.
macro_rules! include_assets {
    ($($name:literal),*) => {
        [("/", include_str!("index.html")), $((concat!("/explorer/", $name), include_str!($name))),*]
    };
}

pub(super) fn create_router() -> Router<Gateway> {
    let assets = include_assets!(
        "account_page.js",
        "block_page.js",
        "components.js",
        "elements.js",
        "formats.js",
        "navigation.js",
        "overview.js",
        "payment_page.js",
        "requests.js",
        "sections.js",
        "shard_page.js",
        "status.js",
        "style.css",
        "supply_page.js"
    );
    (assets.into_iter()).fold(Router::new(), |router, (path, contents)| {
        let content_type = match path.rsplit_once('.') {
            Some((_, "js")) => "text/javascript; charset=utf-8",
            Some((_, "css")) => "text/css",
            _ => "text/html; charset=utf-8",
        };
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, contents)))
    })
}
