//! The page's files, which are part of the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Clients choose the names of topics and subscriptions, so nothing but these files may run or be fetched.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! served {
    ($name:literal, $kind:literal) => {
        served!(concat!("/console/", $name) => $name, $kind)
    };
    ($path:expr => $name:literal, $kind:literal) => {
        ($path, concat!($kind, "; charset=utf-8"), include_str!(concat!("../page/", $name)))
    };
}

const FILES: [(&str, &str, &str); 14] = [
    served!("/" => "index.html", "text/html"),
    served!("console.css", "text/css"),
    served!("mark.svg", "image/svg+xml"),
    served!("main.js", "text/javascript"),
    served!("dom.js", "text/javascript"),
    served!("format.js", "text/javascript"),
    served!("chart.js", "text/javascript"),
    served!("overview.js", "text/javascript"),
    served!("takeovers.js", "text/javascript"),
    served!("topic.js", "text/javascript"),
    served!("whole.js", "text/javascript"),
    served!("topics.js", "text/javascript"),
    served!("message.js", "text/javascript"),
    served!("services.js", "text/javascript"),
];

pub fn routes() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}
