//! SQL over a [`rookery_kv::Transaction`]: the catalog, and the binding, planning and running of
//! statements. It knows nothing of Raft, sockets or nodes, and reads no clock.
//!
//! State lives for three different spans, and a [`Context`] borrows one of each for a request:
//! a [`Cache`] for the tenant, a [`TransactionState`] for the transaction, and a [`Session`] that
//! travels with the request. [`Context::prepare`] turns a statement into a [`Prepared`] plan,
//! and [`Context::execute`] runs it. Beginning and ending transactions is the caller's business.
//!
//! After an error, roll back to a [`Savepoint`] or drop the transaction: a statement does not
//! undo itself.

pub mod activity;
mod advisory;
mod assumed_role;
mod bind;
mod cache;
pub mod catalog;
mod context;
mod copy;
mod ddl;
mod domain;
mod error;
mod execute;
mod explain;
mod expr;
mod kept_labels;
mod logins;
mod notification;
mod outcome;
mod plan;
mod prepared;
mod revocation;
mod role;
mod routine;
mod scheme;
mod sequence;
mod session;
mod standing;
mod statistics;
pub mod stream;
mod system;
mod terms;
mod tid;
mod tree;
mod variants;
mod write;

pub use advisory::AdvisoryLock;
pub use cache::Cache;
pub use context::{Context, Reliance, Savepoint, TransactionState, may_show_catalog};
pub use copy::{CopyIn, CopyOut};
pub use ddl::{
    DdlContinuation, Leftover, leftover_schemas, remove_temporary, sequence_rules, stores,
    temporary_stores,
};
pub use error::{kv_error, memory_error};
pub use execute::{EarlierRows, SpillQueue, evaluate_fragment};
pub use logins::Logins;
pub use notification::Notification;
pub use outcome::{Outcome, Portal, Tag};
pub use prepared::{OutputColumn, Prepared};
pub use revocation::CatalogVersion;
pub use role::{Identity, RoleLogin, SERVER_DATE_STYLE, SetRole};
pub use scheme::resolve_layout;
pub use session::{DescribedSetting, Drawn, Session};
pub use standing::Standing;
pub use system::is_named;
