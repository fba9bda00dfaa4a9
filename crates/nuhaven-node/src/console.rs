//! The operator console: static files that call the HTTP API with the user's token.

use axum::http::header;
use axum::{Router, routing::get};

/// Trusted Types make the browser refuse every conversion of a string to markup or script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
     img-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
     require-trusted-types-for 'script'; trusted-types 'none'";

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, content type and content.
const ASSETS: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../console/assets/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../console/assets/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../console/assets/icon.svg")),
    ("/console/api.js", JAVASCRIPT, include_str!("../console/assets/api.js")),
    ("/console/composer.js", JAVASCRIPT, include_str!("../console/assets/composer.js")),
    ("/console/dom.js", JAVASCRIPT, include_str!("../console/assets/dom.js")),
    ("/console/feed.js", JAVASCRIPT, include_str!("../console/assets/feed.js")),
    ("/console/health.js", JAVASCRIPT, include_str!("../console/assets/health.js")),
    ("/console/main.js", JAVASCRIPT, include_str!("../console/assets/main.js")),
    ("/console/message.js", JAVASCRIPT, include_str!("../console/assets/message.js")),
];

pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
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
