//! The API's description in OpenAPI 3.1, made from the table of routes.

use std::sync::LazyLock;

use aide::openapi::{OpenApi, ReferenceOr, SecurityScheme};
use aide::operation::{ParamLocation, parameters_from_schema};
use aide::transform::{TransformOpenApi, TransformOperation, TransformPathItem};
use axum::Json;
use schemars::json_schema;

use super::routes;
use crate::api::Failure;

const TOKEN: &str = "token";
const OPTIONS: &str = "With `?cell=N`, a call that names no database is answered in that cell. With \
                       `If-Match: \"ID\"`, one that changes a database is refused with 412 unless that \
                       has this `id`. So it cannot reach a later one of the same name, however long \
                       a proxy holds it back. A drop or a rewind is refused with 428 without it. To a purge or an \
                       undrop it also says which of the dropped databases of that name is meant.";
const FAILURES: &str = "A status from 400 to 499 means that nothing changed. After 503 the call may \
                        or may not have been carried out, and is safe to repeat.";

/// Says in a few words what a route is for, which also names it in generated clients.
/// Its handler's types say the rest.
pub fn does(summary: &'static str) -> impl Fn(TransformOperation) -> TransformOperation {
    let words = summary.split([' ', '-']).map(|word| word.replace(['\'', ','], "").to_lowercase());
    let id = Vec::from_iter(words).join("_");
    move |operation| operation.summary(summary).id(&id)
}

pub fn description() -> &'static OpenApi {
    static DESCRIPTION: LazyLock<OpenApi> = LazyLock::new(|| {
        let mut api = OpenApi::default();
        let guarded = routes::guarded().with_path_items(need_token);
        _ = guarded.merge(routes::open()).finish_api_with(&mut api, introduce);
        declare_path_parameters(&mut api);
        api
    });
    &DESCRIPTION
}

fn need_token(path: TransformPathItem) -> TransformPathItem {
    path.security_requirement(TOKEN)
}

fn introduce(api: TransformOpenApi) -> TransformOpenApi {
    let bearer = SecurityScheme::Http {
        scheme: "bearer".into(),
        bearer_format: None,
        description: Some(
            "What `rookery init`, `rookery local up` or `rookery token create` printed".into(),
        ),
        extensions: Default::default(),
    };
    api.title("Rookery")
        .version(env!("CARGO_PKG_VERSION"))
        .summary("Databases and the fleet that they run on. Every node answers every call.")
        .description(OPTIONS)
        .security_scheme(TOKEN, bearer)
        .default_response_with::<Json<Failure>, _>(|response| response.description(FAILURES))
}

/// A handler's `Path<String>` does not know its name, but the route's `{name}` does.
fn declare_path_parameters(api: &mut OpenApi) {
    for (path, item) in api.paths.iter_mut().flat_map(|paths| &mut paths.paths) {
        let ReferenceOr::Item(item) = item else { continue };
        for name in path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}')) {
            let text = json_schema!({"properties": {name: {"type": "string"}}, "required": [name]});
            let declared = aide::generate::in_context(|context| {
                parameters_from_schema(context, text, ParamLocation::Path)
            });
            item.parameters.extend(declared.into_iter().map(ReferenceOr::Item));
        }
    }
}
