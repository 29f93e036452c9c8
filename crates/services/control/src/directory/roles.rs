//! The jobs that a directory's leader has besides keeping its records.
//!
//! Each is a type, so that a call from one job into another names it. All can use the directory.

use std::ops::Deref;

use super::DirectoryLeader;

macro_rules! role {
    ($(#[$doc:meta])* $name:ident, $accessor:ident) => {
        $(#[$doc])*
        #[derive(Clone)]
        pub(super) struct $name(DirectoryLeader);

        impl Deref for $name {
            type Target = DirectoryLeader;

            fn deref(&self) -> &DirectoryLeader {
                &self.0
            }
        }

        impl DirectoryLeader {
            pub(super) fn $accessor(&self) -> $name {
                $name(self.clone())
            }
        }
    };
}

role! {
    /// Measures the cell, and packs, splits and moves its tenants: see `autopilot`.
    Autopilot, autopilot
}

role! {
    /// Keeps the histories and the bills: see `watching`.
    Monitoring, monitoring
}

role! {
    /// Decides what concerns the whole fleet, or takes that over from a lost cell: see `root`.
    RootLeader, as_root
}

impl DirectoryLeader {
    pub(super) fn is_root(&self) -> bool {
        self.agent().root() == self.cell()
    }
}
