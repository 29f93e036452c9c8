//! The web console: the files in `web/`, compiled into the binary and served beside the API.
//!
//! The files are the same for everyone and say nothing of any cluster, so they need no token. All
//! that the pages show, they fetch from the API with the token that they were given. They can do
//! nothing that `curl` cannot, and the browser is told to let them reach no other host.
//!
//! Start at `web/main.js`. There is no build step: `vendor/` has the libraries, ready to serve.

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;

const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'";

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's path, type and text.
const FILES: &[(&str, &str, &str)] = &[
    ("", HTML, include_str!("../web/index.html")),
    ("style.css", "text/css", include_str!("../web/style.css")),
    ("rook.svg", "image/svg+xml", include_str!("../web/rook.svg")),
    ("libraries.js", SCRIPT, include_str!("../vendor/libraries.js")),
    ("aborts.js", SCRIPT, include_str!("../web/aborts.js")),
    ("api.js", SCRIPT, include_str!("../web/api.js")),
    ("backups.js", SCRIPT, include_str!("../web/backups.js")),
    ("charts.js", SCRIPT, include_str!("../web/charts.js")),
    ("database.js", SCRIPT, include_str!("../web/database.js")),
    ("databases.js", SCRIPT, include_str!("../web/databases.js")),
    ("dialogs.js", SCRIPT, include_str!("../web/dialogs.js")),
    ("fleet.js", SCRIPT, include_str!("../web/fleet.js")),
    ("format.js", SCRIPT, include_str!("../web/format.js")),
    ("main.js", SCRIPT, include_str!("../web/main.js")),
    ("packing.js", SCRIPT, include_str!("../web/packing.js")),
    ("parts.js", SCRIPT, include_str!("../web/parts.js")),
    ("sessions.js", SCRIPT, include_str!("../web/sessions.js")),
];

pub fn router() -> Router {
    let to_console = get(async || Redirect::temporary("/console/"));
    let entrances = Router::new().route("/", to_console.clone()).route("/console", to_console);
    FILES.iter().fold(entrances, |router, &(path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(&format!("/console/{path}"), get(async move || (headers, text)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_file_that_a_page_names_is_served() {
        let named = FILES.iter().flat_map(|(_, _, text)| text.split("\"./").skip(1));
        let named: Vec<_> = named.filter_map(|rest| Some(rest.split_once('"')?.0)).collect();
        assert!(named.len() >= FILES.len());
        for name in named {
            assert!(FILES.iter().any(|(path, ..)| *path == name), "{name} is not served");
        }
    }
}
