//! What every statement asks of a leader, and what seldom changes. It is read without the leader's
//! mutex, which would otherwise be taken twice as often, and is written under it.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use rookery_kv::SchemaVersion;

use crate::leader::Shared;

/// Aligned so that it shares no cache line with anything that is often written.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct LeaderAtomics {
    deposed: AtomicBool,
    draining: AtomicBool,
    entangled: AtomicBool,
    moving: AtomicBool,
    /// A prepared transaction has yet to apply a change of the catalog.
    schema_is_due: AtomicBool,
    schema: AtomicU64,
}

impl LeaderAtomics {
    /// Call it after changing any of these, before the mutex is let go.
    pub fn post(&self, shared: &Shared) {
        let entangled =
            !shared.layout.is_whole() || !shared.prepared.is_empty() || shared.state.is_folding();
        for (flag, value) in [
            (&self.deposed, shared.deposed),
            (&self.draining, shared.drain.askers > 0),
            (&self.entangled, entangled),
            (&self.moving, shared.state.shadowing.is_some()),
            (&self.schema_is_due, shared.prepared.values().any(|it| it.changes_schema)),
        ] {
            if flag.load(Acquire) != value {
                flag.store(value, Release);
            }
        }
        self.advance_schema(shared.state.schema);
    }

    pub fn advance_schema(&self, schema: SchemaVersion) {
        if self.schema() < schema {
            self.schema.fetch_max(schema.0, Release);
        }
    }

    pub fn is_deposed(&self) -> bool {
        self.deposed.load(Acquire)
    }

    pub fn is_draining(&self) -> bool {
        self.draining.load(Acquire)
    }

    pub fn is_entangled(&self) -> bool {
        self.entangled.load(Acquire)
    }

    pub fn is_moving(&self) -> bool {
        self.moving.load(Acquire)
    }

    pub fn is_schema_due(&self) -> bool {
        self.schema_is_due.load(Acquire)
    }

    pub fn schema(&self) -> SchemaVersion {
        SchemaVersion(self.schema.load(Acquire))
    }
}
