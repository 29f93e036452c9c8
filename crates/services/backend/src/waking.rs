//! Doing what an idle tenant's first transaction would wait for, while its client is still busy with
//! the round trips before that. No answer depends on any of it.

use std::sync::Arc;

use rookery_kv::SchemaVersion;
use rookery_sql::Prepared;
use rookery_transaction::Leader;

/// A client that has a statement described is about to run it. `schema` is no later than its catalog.
pub(crate) fn reserve_sequences(leader: &Arc<Leader>, prepared: &Prepared, schema: SchemaVersion) {
    for (id, rule) in prepared.default_sequences() {
        if leader.layout().home() == leader.partition() {
            leader.reserve_ahead(id, rule, schema);
        }
    }
}
