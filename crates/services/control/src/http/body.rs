//! The bodies of requests and of failures, and how each is described.

use aide::generate::GenContext;
use aide::openapi::Operation;
use aide::{OperationInput, OperationOutput};
use axum::Json;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use schemars::JsonSchema;
use serde::de::DeserializeOwned;

use crate::Error;
use crate::api::Failure;

/// JSON, whatever the content type says, since `curl -d` says the wrong one.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Response;

    async fn from_request(request: Request, state: &S) -> Result<Body<T>, Response> {
        let bytes = Bytes::from_request(request, state).await.map_err(|refusal| {
            (refusal.status(), Json(Failure { error: refusal.body_text() })).into_response()
        })?;
        // The audit log goes by the names of fields, and serde would also take a list of their values,
        // or skip a field that the audit log cannot read.
        if bytes.trim_ascii_start().starts_with(b"[") || str::from_utf8(&bytes).is_err() {
            return Err(
                Error::Invalid("the body must be a JSON object in UTF-8".into()).into_response()
            );
        }
        match Json::from_bytes(&bytes) {
            Ok(Json(value)) => Ok(Body(value)),
            Err(refusal) => Err(Error::Invalid(refusal.body_text()).into_response()),
        }
    }
}

impl<T: JsonSchema> OperationInput for Body<T> {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        Json::<T>::operation_input(context, operation);
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self {
            Error::Invalid(_) => StatusCode::BAD_REQUEST,
            Error::Forbidden(_) => StatusCode::FORBIDDEN,
            Error::NotFound(_) => StatusCode::NOT_FOUND,
            Error::Refused(_) | Error::Full(_) => StatusCode::CONFLICT,
            Error::Mismatch(_) => StatusCode::PRECONDITION_FAILED,
            Error::Unidentified(_) => StatusCode::PRECONDITION_REQUIRED,
            Error::Moved(_) => StatusCode::MISDIRECTED_REQUEST,
            Error::Unavailable(_) | Error::Abandoned(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(Failure { error: self.to_string() })).into_response()
    }
}

/// Any call may fail, so `openapi` says so once for all of them.
impl OperationOutput for Error {
    type Inner = Failure;
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::api::OrderBackup;

    #[test]
    fn a_body_that_the_audit_log_cannot_read_is_refused() {
        let is_taken = |body: &'static [u8]| {
            let request = Request::new(body.into());
            Body::<OrderBackup>::from_request(request, &()).now_or_never().unwrap().is_ok()
        };
        assert!(is_taken(b"{\"force\": true, \"x\": \"a\"}"));
        assert!(!is_taken(b"{\"force\": true, \"x\": \"\xff\"}"));
    }
}
