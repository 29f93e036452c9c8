//! What a statement knows of its connection. It travels with each request, since the connection
//! is at a gateway and the statement runs at a leader that may change.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_value::{Notice, Settings, Timestamp};
use serde::{Deserialize, Serialize};

use crate::catalog::Oid;

/// A statement that has more to remark than this is no longer being read.
const NOTICES_MAX: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Session {
    pub database: Arc<str>,
    pub user: Arc<str>,
    /// Schema names, unquoted.
    pub search_path: Arc<[String]>,
    /// The time zone, and the start of the transaction.
    pub settings: Settings,
    /// Settings as text by lower-case name, for `current_setting`.
    pub variables: Arc<BTreeMap<String, String>>,
    pub statement_start: Timestamp,
    pub read_only: bool,
    /// Whether the statement stands between BEGIN and COMMIT, or among others in one query.
    pub in_block: bool,
    /// Give a fresh one with each request.
    pub random_seed: u64,

    /// In and out: keep it for the next request.
    pub drawn: Drawn,

    /// Out: what `set_config` did, in order.
    pub changes: Vec<SettingChange>,
    /// Out.
    pub notices: Vec<Notice>,
}

/// What `currval` and `lastval` remember.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drawn {
    pub(crate) values: BTreeMap<Oid, i64>,
    pub(crate) last: Option<Oid>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingChange {
    pub name: String,
    pub value: String,
    pub local: bool,
}

impl Session {
    pub(crate) fn notify(&mut self, notice: Notice) {
        if self.notices.len() < NOTICES_MAX {
            self.notices.push(notice);
        }
    }
}
