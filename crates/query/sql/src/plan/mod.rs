//! From what a query means ([`Relation`]) to how it is run ([`Plan`]).
//!
//! Every column that a statement mentions has its own *slot*, in one flat frame for the whole
//! run. A plan node does not hand rows to its parent: it leaves their values in the slots. So a
//! join copies nothing, and a correlated subquery, a lateral reference and the inner side of a
//! join are one thing: a plan that reads slots which someone else has filled. There is one join,
//! the nested loop. It is an index join when the inner side is a scan whose key reads the outer
//! slots, and a hash join when the inner side is [`Hashed`].
//!
//! Conditions are first rewritten (`simplify`). The planner then walks down the relation once (`planner`), taking along the conditions that may be
//! tested early, the slots that are needed above, and the order that would save a sort. `path`
//! chooses among a table's indexes, `scan` decides what to lock, `join_order` and `join` plan
//! the joins, and `semi_join` the subqueries among the conditions.
//!
//! A plan is right for any parameters, but may be made for some. `selectivity` estimates from the
//! size of each table and a sample of it (`crate::statistics`), and `feedback` checks the estimates.

mod append;
mod covered;
mod dice;
mod eager;
mod estimate;
mod feedback;
mod implication;
mod join;
mod join_order;
mod order;
mod path;
mod pattern;
mod planner;
mod ranking;
mod read_ahead;
mod relation;
mod scan;
mod selectivity;
mod semi_join;
mod simplify;
mod stage;
mod step;
mod subtables;
mod union;

pub use covered::Covered;
pub use dice::Dice;
pub use estimate::SKIPS_MAX;
pub use feedback::{Dive, Evidence, Feedback, Watch};
pub use path::{Choice, Edge, Path, Span};
pub use pattern::Pattern;
pub use planner::Planner;
pub use relation::{IndexShape, JoinKind, Relation, Source, TableRow, TableSource};
pub use selectivity::{Doubts, Question, Subject};
pub(crate) use simplify::is_null;
pub use stage::{
    AggregateCall, Claim, Contention, Exclusion, Expansion, FrameEdge, FrameUnit, Grouping, Limit,
    SetCall, SortKey, Stage, Window, WindowCall, WindowFunction,
};
pub use step::{
    Aggregation, Append, AtIdleWriter, CacheId, Combine, Computed, Consumer, FullJoin, Hashed,
    Join, Locks, Lookup, Output, Over, Pairing, Plan, Query, Recursion, Replay, RowLock, Rows,
    RowsKey, Scan, SearchOrder, Shared, Sort, Step, Values,
};
pub use subtables::{Arrangement, Positions, SubtableSources, Subtables};
