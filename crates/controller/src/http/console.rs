//! The web console: static files, embedded in the binary, that call the REST API.

use crate::Controller;
use axum::{
    Router,
    http::header::{
        CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY,
        X_CONTENT_TYPE_OPTIONS,
    },
    response::Redirect,
    routing::get,
};
use std::sync::Arc;

/// The page runs only its own scripts, calls only its own origin, and cannot be framed.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! embed_files {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../console/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = &embed_files!(
    "index.html",
    "icon.svg",
    "console.css",
    "dialog.css",
    "history.css",
    "api.js",
    "branches.js",
    "compare.js",
    "connection.js",
    "dialog.js",
    "differences.js",
    "dom.js",
    "events.js",
    "format.js",
    "heading.js",
    "history.js",
    "lifecycle.js",
    "lineage.js",
    "main.js",
    "restore.js",
    "rows.js",
    "statistics.js",
    "time.js",
    "timeline.js",
    "undo.js",
    "view.js"
);

fn get_content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    }
}

pub fn build_routes() -> Router<Arc<Controller>> {
    let redirect = get(async || Redirect::temporary("console/"));
    let router = Router::new()
        .route("/", redirect.clone())
        .route("/console", redirect);
    FILES.iter().fold(router, |router, &(name, contents)| {
        let headers = [
            (CONTENT_TYPE, get_content_type(name)),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            (CACHE_CONTROL, "no-cache"),
        ];
        let path = format!("/console/{}", name.trim_end_matches("index.html"));
        router.route(&path, get(async move || (headers, contents)))
    })
}
