//! What a statement knows of its connection. The connection is at a gateway and the statement at
//! a leader that may change, so all of this travels with each request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_value::Notice;
use serde::{Deserialize, Serialize};

use crate::catalog::Oid;

pub trait Session: rookery_function::Context + Send + Sync {
    /// Schema names, unquoted.
    fn search_path(&self) -> &Arc<[String]>;

    /// The name and the value of each, as SHOW ALL gives them.
    fn all_settings(&self) -> Vec<(&str, &str)>;

    fn is_read_only(&self) -> bool;

    /// Whether the statement stands between BEGIN and COMMIT, or among others in one query.
    fn in_block(&self) -> bool;

    fn notify(&mut self, notice: Notice);

    /// To be kept for the next request.
    fn drawn(&mut self) -> &mut Drawn;

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
}

/// What `currval` and `lastval` remember.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drawn {
    pub(crate) values: BTreeMap<Oid, i64>,
    pub(crate) last: Option<Oid>,
}
