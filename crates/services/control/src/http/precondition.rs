//! `If-Match`, by which a call says which database of a name it means (ORDER-6).

use aide::OperationInput;
use aide::generate::GenContext;
use aide::openapi::Operation;
use aide::operation::{ParamLocation, add_parameters, parameters_from_schema};
use axum::extract::{FromRequestParts, Request};
use axum::http::header;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use schemars::json_schema;

use super::relay::database_in;
use crate::orders::MEANT;
use crate::{Error, Result};

/// As in HTTP, the id may be in quotes, and `*` is any. A restore names its source.
pub async fn heed(request: Request, next: Next) -> Response {
    let meant = request.headers().get(header::IF_MATCH).filter(|it| *it != "*");
    match meant.filter(|_| database_in(request.uri()).is_some() || request.uri() == "/v1/restores")
    {
        Some(meant) => {
            let id = String::from_utf8_lossy(meant.as_bytes()).trim_matches('"').to_owned();
            MEANT.scope(id, next.run(request)).await
        }
        None => next.run(request).await,
    }
}

/// A handler that takes this is not run without the header. A proxy can hold a call back until the
/// name has passed on, and no node can tell that from a call that means the new database.
pub struct IfMatch;

impl<S: Sync> FromRequestParts<S> for IfMatch {
    type Rejection = Error;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<IfMatch> {
        head.headers.contains_key(header::IF_MATCH).then_some(IfMatch).ok_or_else(|| {
            Error::Unidentified(
                "a drop or a rewind needs the database's `id` in If-Match, or `*` for whichever has \
                 the name when the call arrives"
                    .into(),
            )
        })
    }
}

impl OperationInput for IfMatch {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        let description =
            "The database's `id`, or `*` for whichever has the name. A purge needs the `id`.";
        let schema = json_schema!({
            "properties": {"If-Match": {"type": "string", "description": description}},
            "required": ["If-Match"]
        });
        let parameters = parameters_from_schema(context, schema, ParamLocation::Header);
        add_parameters(context, operation, parameters);
    }
}
