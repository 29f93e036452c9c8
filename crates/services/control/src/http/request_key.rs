//! `Idempotency-Key`, by which a call that makes something can be repeated.

use std::convert::Infallible;

use aide::OperationInput;
use aide::generate::GenContext;
use aide::openapi::Operation;
use aide::operation::{ParamLocation, add_parameters, parameters_from_schema};
use axum::extract::FromRequestParts;
use axum::http::HeaderValue;
use axum::http::request::Parts;
use schemars::json_schema;

use crate::api::REQUEST_KEY_HEADER;

pub struct RequestKey(Option<HeaderValue>);

impl RequestKey {
    pub fn bytes(&self) -> Option<&[u8]> {
        self.0.as_ref().map(HeaderValue::as_bytes)
    }
}

impl<S: Sync> FromRequestParts<S> for RequestKey {
    type Rejection = Infallible;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<RequestKey, Infallible> {
        Ok(RequestKey(head.headers.get(REQUEST_KEY_HEADER).cloned()))
    }
}

impl OperationInput for RequestKey {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        let description = "Any unguessable text. A call that is repeated with it gets the first one's \
                           answer, and does nothing more.";
        let schema = json_schema!({
            "properties": {"Idempotency-Key": {"type": "string", "description": description}}
        });
        let parameters = parameters_from_schema(context, schema, ParamLocation::Header);
        add_parameters(context, operation, parameters);
    }
}
