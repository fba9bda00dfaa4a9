//! The operator console: static files that call the HTTP API with the user's token.

use axum::http::header;
use axum::{Router, routing::get};

/// Trusted Types make the browser refuse every conversion of a string to markup or script, except through the
/// two policies of `markup.js`.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
     img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
     require-trusted-types-for 'script'; trusted-types escaped-text attached-xml";

/// Path, content type and content.
type Asset = (&'static str, &'static str, &'static str);

macro_rules! include_scripts {
    ($($name:literal),*) => {
        &[$((
            concat!("/console/", $name, ".js"),
            "text/javascript; charset=utf-8",
            include_str!(concat!("../console/assets/", $name, ".js")),
        )),*]
    };
}

const DOCUMENTS: &[Asset] = &[
    ("/", "text/html; charset=utf-8", include_str!("../console/assets/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../console/assets/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../console/assets/icon.svg")),
];
const SCRIPTS: &[Asset] = include_scripts![
    "alert",
    "anchor",
    "api",
    "attributes",
    "caption",
    "checkpoint",
    "checks",
    "composer",
    "compression",
    "content",
    "currency",
    "document",
    "dom",
    "draft",
    "entries",
    "entry",
    "feed",
    "filter",
    "focus",
    "follower",
    "format",
    "health",
    "history",
    "latest",
    "main",
    "map",
    "markup",
    "message",
    "outbox",
    "payload",
    "quote",
    "receipts",
    "search",
    "shapes",
    "state",
    "storage",
    "thread",
    "title"
];

pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    DOCUMENTS.iter().chain(SCRIPTS).fold(Router::new(), |router, &(path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
