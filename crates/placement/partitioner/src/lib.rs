//! From a schema and a trace of its transactions to a layout. It knows nothing of the cluster, and
//! no table or column by name. The same request always gives the same cut.
//!
//! 1. The `trace` is decoded into `evidence`: rows, their key-like values, and who touched them.
//! 2. Columns are `kin` if a foreign key joins them or their values are equal within transactions
//!    and of the same `domains`.
//!    If they lead to parents that the trace has not shown, the cutter stops to ask for those.
//! 3. Each column, and each start of a primary key, is tried as the root of a `plan`, which seats
//!    every table: by columns that are kin to the root, beside its parent, copied, where it is made, or by a root of
//!    its own.
//! 4. The best few plans have their families put in a `graph` and dealt out (`deal`): by hash, by
//!    load, by ranges, by mending the present layout, and by METIS, with or without the `summary` of earlier traces.
//! 5. The `judge` prices each on the last part of the trace, which none was cut from. The cheapest
//!    wins, or the simplest on a tie (`search`), and the `explanation` says why.
//!
//! Left out: the families of a map are taken to be of one size in bytes.

mod columns;
mod deal;
mod domains;
mod evidence;
mod explanation;
pub mod folding;
mod graph;
mod judge;
mod kin;
mod plan;
pub mod schema;
mod search;
mod sketch;
mod summary;
pub mod trace;

use rookery_kv::IndexId;
use rookery_layout::Scheme;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use evidence::Evidence;
pub use explanation::{Crossing, Explanation, Rival, TableNote};
pub use judge::Figures;
pub use sketch::{Sketch, SketchedRow};
pub use summary::GraphSummary;

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub schema: schema::Schema,
    /// One from each node that has any.
    pub traces: Vec<trace::Trace>,
    /// What was read for an earlier [`Answer::Wants`]. A row that is not there is empty.
    pub rows: Vec<(RowKey, ByteBuf)>,
    pub may_want: bool,
    pub present: Scheme,
    pub goal: Goal,
    /// METIS is C, and has been known to crash. Whoever survives that can ask again without it.
    pub with_metis: bool,
    /// As the last cut left it. It never leaves the node, and goes to a child process beside the rest.
    #[serde(skip)]
    pub summary: GraphSummary,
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
    /// Only of a review.
    pub sketch: Option<Sketch>,
    /// For the next [`Request`], unless that is to stay as it was.
    #[serde(skip)]
    pub summary: Option<GraphSummary>,
}

pub type RowKey = (IndexId, ByteBuf);

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Cut(Box<Cut>),
    /// Traced rows name these parents, which no traced transaction has touched. Ask again with them.
    Wants(Vec<RowKey>),
}

pub fn answer(request: &Request) -> Answer {
    let evidence = Evidence::new(&request.schema, &request.traces, &request.rows);
    let cut = match request.goal {
        Goal::Review => search::review(request, &evidence),
        Goal::Partitions(partitions) => search::run(request, &evidence, partitions),
    };
    cut.map_or_else(Answer::Wants, |cut| {
        assert_eq!(cut.scheme.check(), Ok(()));
        Answer::Cut(cut.into())
    })
}
