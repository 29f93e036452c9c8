//! From a schema and a trace of its transactions to a layout. It knows nothing of the cluster, and
//! no table or column by name. The same request always gives the same cut.
//!
//! 1. The `trace` is decoded into `evidence`: rows, their key-like values, and who touched them.
//! 2. Columns are `kin` if a foreign key joins them or their values are equal within transactions.
//! 3. Each column, and each start of a primary key, is tried as the root of a `plan`, which seats
//!    every table: by columns that are kin to the root, beside its parent, copied, or by a root of
//!    its own.
//! 4. The best few plans have their families put in a `graph` and dealt out (`deal`): by hash, by
//!    load, by ranges, by mending the present layout, and by METIS.
//! 5. The `judge` prices each on the last part of the trace, which none was cut from. The cheapest
//!    wins, or the simplest on a tie (`search`), and the `explanation` says why.
//!
//! Left out: the families of a map are taken to be of one size in bytes, and the cutter reads no
//! rows, so it follows foreign keys only through rows that some traced transaction has touched.

mod deal;
mod evidence;
mod explanation;
mod graph;
mod judge;
mod kin;
mod plan;
pub mod schema;
mod search;
pub mod trace;

use rookery_layout::Scheme;
use serde::{Deserialize, Serialize};

pub use explanation::{Crossing, Explanation, Rival, TableNote};
pub use judge::Figures;

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub schema: schema::Schema,
    /// One from each node that has any.
    pub traces: Vec<trace::Trace>,
    pub present: Scheme,
    pub goal: Goal,
    /// METIS is C, and has been known to crash. Whoever survives that can ask again without it.
    pub with_metis: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Goal {
    /// Keep the present scheme, and say how it does on the latest of the trace.
    Review,
    /// From 2 to [`Scheme::PARTITIONS_MAX`].
    Partitions(usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// Its partitions are numbered from zero, and stand for the present ones followed by new ones.
    pub scheme: Scheme,
    /// Whether that is another than the present one.
    pub is_new: bool,
    pub explanation: Explanation,
}

pub fn cut(request: &Request) -> Cut {
    let cut = match request.goal {
        Goal::Review => search::review(request),
        Goal::Partitions(partitions) => search::run(request, partitions),
    };
    assert_eq!(cut.scheme.check(), Ok(()));
    cut
}
