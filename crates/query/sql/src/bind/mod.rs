//! From PostgreSQL's parse tree to typed expressions and relations, by PostgreSQL's rules.
//!
//! A [`Binder`] serves one statement. It gives each column that the statement mentions a slot,
//! keeps a stack of scopes (`scope`) to resolve names in, learns the types of parameters from where
//! they stand (`coerce`), and notes which catalog entries it has used. Views are bound anew at each
//! mention. Subqueries in expressions, and the arms of set operations, are planned as soon as they
//! are bound; all else is planned as one relation at the end.
//!
//! The `position` of an error from here counts bytes, from one.
//!
//! Left out:  arrays of several dimensions, and system columns but `ctid` and `tableoid`.

mod access;
mod arguments;
mod call;
mod coerce;
mod collation;
mod compare;
mod corrected;
mod domain;
mod dumped;
mod expression;
mod former_nullif;
mod from;
mod grouping;
mod grouping_sets;
mod inline;
mod json;
mod literal;
mod locking;
mod mention;
mod output;
mod own_aggregate;
mod own_names;
mod record;
mod returning;
mod routine;
mod scope;
mod select;
mod set;
mod settings;
mod stored;
mod subquery;
mod subtable_rows;
mod subtables;
mod table;
mod table_function;
mod target;
mod variable;
mod window;
mod with;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::{Access, ColumnId, ColumnSet, Transaction};
use rookery_runtime::format::Format;
use rookery_syntax::ast::{Node, SelectStmt};
use rookery_value::{Error, Result, SqlState, Type};
use rustc_hash::FxHashMap;

pub use access::RowAge;
pub use compare::ExtensionOperator;
pub use domain::refuse_domain_parameters;
pub use expression::require_collatable;
pub use literal::Literal;
pub use mention::{Mention, Spread, Taken};
pub use returning::Returning;
pub use scope::{Clause, is_star};
pub use stored::{Provenance, Referred, Survey, Usage};
pub use target::Target;
pub use variable::{Variable, Variables};

use crate::Cache;
use crate::catalog::{Catalog, Lookups, Oid, Privileges};
use crate::execute::{Footprint, Shape};
use crate::expr::{Expr, Slot, SlotSet, Volatility};
use crate::plan::{
    CacheId, Claim, Contention, JoinKind, Plan, Planner, Query, Relation, Stage, TableRow,
};
use crate::system::{Field, Names};
use crate::tree;
use scope::{Referent, Scope};
use stored::Origin;

/// Planning, running and dropping a statement all recurse as deep as binding it did.
const DEPTH_MAX: usize = 1000;
/// Each join makes a plan one step deeper, however shallow its text.
const JOINS_MAX: usize = 400;
/// Nodes bound. A short text can stand for very many, by views that each use another twice.
const WORK_MAX: usize = 5_000_000;
const SLOTS_MAX: usize = 1 << 20;
/// The wire protocol counts parameters in 16 bits.
const PARAMETERS_MAX: usize = u16::MAX as usize;

pub struct Binder<'a> {
    catalog: &'a Catalog,
    search_path: &'a [String],
    lookups: &'a Lookups,
    database: Option<&'a str>,
    /// Within stored SQL: what its text speaks of.
    view: Option<Arc<Origin>>,
    /// What is found in a view's own text, if anyone has asked.
    mentions: Option<BTreeMap<usize, Mention>>,
    /// Noted along with those, by location.
    usages: Vec<(i32, Usage)>,
    /// The nodes of the text that apply an extension's operator, if anyone has asked.
    extension_operators: Option<Vec<ExtensionOperator>>,
    /// Meanwhile, for each operator that the node being bound has applied, the extension that has it.
    applied_extensions: Vec<Option<&'static str>>,
    /// Within a subquery that may be a key: the column that each reference means, by its location.
    referents: Option<BTreeMap<i32, Referent>>,
    planner: Planner<'a>,
    /// The innermost is last. There is always one, for the clauses of INSERT, UPDATE and DELETE.
    has_catalog_first: bool,
    scopes: Vec<Scope>,
    parameters: Vec<Option<Type>>,
    /// The position of the first parameter that stands for one of `literals`, if any may.
    first_literal: Option<usize>,
    /// Each with its place among them.
    literals: FxHashMap<Literal, usize>,
    shape: Shape,
    unpopulated: Option<String>,
    relations: BTreeSet<Oid>,
    subtables: BTreeSet<Oid>,
    /// The first slots of the partitioned tables that were named with ONLY.
    only: BTreeSet<Slot>,
    columns: BTreeSet<(Oid, ColumnId)>,
    relative_literals: Vec<(i32, Expr)>,
    /// The writing WITH queries that have been mentioned.
    writes_read: Vec<CacheId>,
    /// The fields of the rows that set-returning functions leave in slots.
    fields: BTreeMap<Slot, Vec<Field>>,
    /// The slots that hold a `ctid` which the statement names, each with its table.
    ctids: BTreeMap<Slot, Oid>,
    variables: Option<Arc<Variables>>,
    /// If the aggregate being bound picks among sort keys: a NULL like what they stand for.
    tagged: Option<Expr>,
    nullifs: former_nullif::Nullifs,
    authority: access::Authority,
    nests: Nests,
    format: Format,
    writes: bool,
    declines_to_wait: bool,
    effects: bool,
    moves_sequences: bool,
    default_sequences: Vec<Oid>,
    /// Counts the volatile things bound, so that a caller can tell whether a part has any.
    volatiles: usize,
    /// Its rows are kept, so what reads them is not volatile, but the calls are made as they are read.
    has_volatile_with: bool,
    /// A WITH query that writes is mentioned in another, or in a subquery.
    has_nested_mention: bool,
    /// It binds the body of a function, for another binder.
    is_inlining: bool,
    inlines_left: usize,
    depth: usize,
    deepest: usize,
    joins: usize,
    work: usize,
}

/// What other statements may do within this one, and what they must not disturb.
#[derive(Default)]
struct Nests {
    /// Functions or triggers may write before it has read all its rows.
    may_write: bool,
    /// A STABLE function may read any table, and must see what this statement does.
    may_read: bool,
    /// The tenant's functions that it calls, but for the VOLATILE ones.
    not_volatile: BTreeSet<Oid>,
    has_triggers: bool,
    tables_read: BTreeSet<Oid>,
    tables_written: BTreeSet<Oid>,
}

/// What binding found out about a whole statement.
pub struct Bound {
    /// For the first privilege that its role lacks.
    denial: Option<Error>,
    pub tables_read: BTreeSet<Oid>,
    /// A table whose policies it is held to.
    filtered: Option<Oid>,
    pub shape: Shape,
    pub parameters: Vec<Type>,
    /// A run takes their values after those of the parameters.
    pub literals: Vec<Literal>,
    /// The catalog entries that it relies on.
    pub relations: Vec<Oid>,
    /// Those beneath its partitioned tables, which need no locks (SUB-2).
    pub subtables: Vec<Oid>,
    /// With their subtables.
    pub tables_written: Vec<Oid>,
    /// A materialized view that it reads, and that has yet to be filled.
    unpopulated: Option<String>,
    /// The columns that its own text names. Those of a view are numbered from one.
    pub columns: Vec<(Oid, ColumnId)>,
    /// The quoted literals whose meaning depends on the session or the catalog, by location.
    /// A NULL among them stands for the name of a type, and an oid of type `void` for that of a function.
    pub relative_literals: Vec<(i32, Expr)>,
    /// Whether a query in it takes write locks, or writes.
    pub writes: bool,
    /// Whether it locks rows with NOWAIT or SKIP LOCKED.
    pub declines_to_wait: bool,
    /// Whether it calls a function that needs the transaction.
    pub effects: bool,
    /// Whether it locks rows, or calls a volatile function.
    pub is_volatile: bool,
    /// Whether it calls `nextval` or `setval`.
    pub moves_sequences: bool,
    /// Those that the defaults of serial and identity columns draw from.
    pub default_sequences: Vec<Oid>,
    /// Whether it may show how large relations are.
    pub shows_sizes: bool,
    /// Whether it reads or writes the rows of any.
    pub uses_tables: bool,
    pub doubts: crate::plan::Doubts,
    pub feedback: Arc<crate::plan::Feedback>,
    /// The rows of the tables that it searches with SKIP LOCKED.
    pub searched: BTreeSet<rookery_kv::IndexId>,
}

impl Bound {
    /// Call it before each run.
    #[inline]
    pub fn require_access(&self, context: &crate::Context<'_>) -> Result<()> {
        match (&self.denial, self.filtered) {
            (Some(denial), _) => Err(denial.clone()),
            (_, Some(table))
                if context.session.setting("row_security").as_deref() == Some("off") =>
            {
                let table = context.catalog().title(table);
                Err(crate::role::denied(format!(
                    "query would be affected by row-level security policy for {table}"
                )))
            }
            _ => Ok(()),
        }
    }

    pub fn require_populated(&self) -> Result<()> {
        let Some(name) = &self.unpopulated else { return Ok(()) };
        let message = format!("materialized view \"{name}\" has not been populated");
        Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Use the REFRESH MATERIALIZED VIEW command."))
    }
}

/// The FROM of an UPDATE, or the USING of a DELETE.
pub struct Sources(Option<Relation>);

impl Sources {
    pub fn is_volatile(&self) -> bool {
        self.0.as_ref().is_some_and(Relation::is_volatile)
    }
}

impl<'a> Binder<'a> {
    pub fn note_default_sequence(&mut self, sequence: Oid) {
        if !self.default_sequences.contains(&sequence) {
            self.default_sequences.push(sequence);
        }
    }

    /// `parameters` has the types that the client declared, and may stop short.
    pub fn new(names: Names<'a, 'a>, parameters: &[Option<Type>]) -> Binder<'a> {
        let Names { catalog, search_path, lookups, database, format, role, has_catalog_first } =
            names;
        // A client declares a row type by an oid that could be an enum's.
        let meant = |ty: Type| match catalog.domain_of(ty) {
            Some(domain) if ty.is_array() => domain.value.ty.array().unwrap_or(ty),
            Some(domain) => domain.value.ty,
            None => ty.enumeration().and_then(|_| names.type_of(Oid(ty.oid()))).unwrap_or(ty),
        };
        Binder {
            catalog,
            search_path,
            lookups,
            database,
            has_catalog_first,
            view: None,
            mentions: None,
            usages: Vec::new(),
            extension_operators: None,
            applied_extensions: Vec::new(),
            referents: None,
            planner: Planner::new(None),
            scopes: vec![Scope::default()],
            parameters: parameters
                .iter()
                .map(|ty| ty.filter(|&ty| ty != Type::Unknown).map(meant))
                .collect(),
            first_literal: None,
            literals: FxHashMap::default(),
            shape: Shape::default(),
            unpopulated: None,
            relations: parameters
                .iter()
                .filter_map(|&ty| Some(catalog.domain_of(ty?)?.oid))
                .collect(),
            columns: BTreeSet::new(),
            subtables: BTreeSet::new(),
            only: BTreeSet::new(),
            relative_literals: Vec::new(),
            writes_read: Vec::new(),
            fields: BTreeMap::new(),
            ctids: BTreeMap::new(),
            variables: None,
            nests: Nests::default(),
            tagged: None,
            nullifs: Default::default(),
            authority: access::Authority::of(role),
            format,
            writes: false,
            declines_to_wait: false,
            effects: false,
            moves_sequences: false,
            default_sequences: Vec::new(),
            volatiles: 0,
            has_volatile_with: false,
            has_nested_mention: false,
            is_inlining: false,
            inlines_left: inline::INLINED_MAX,
            depth: 0,
            deepest: 0,
            joins: 0,
            work: 0,
        }
    }

    /// Lets the planner see how large the tables are, and what is known of their values.
    /// That is for a statement which will run, so privileges and policies count from here on.
    pub fn knowing(mut self, kv: &'a dyn Transaction, cache: &'a Cache) -> Binder<'a> {
        self.authority.is_enforced = true;
        Binder { planner: Planner::new(Some((kv, cache))), ..self }
    }

    /// And what is known of the runs that the plan is for.
    pub fn given(
        self,
        evidence: crate::plan::Evidence,
        statement: &rookery_syntax::Statement,
    ) -> Binder<'a> {
        let dice = crate::plan::Dice::for_statement(&statement.text);
        Binder { planner: self.planner.given(evidence, dice), ..self }
    }

    pub fn catalog(&self) -> &'a Catalog {
        self.catalog
    }

    pub fn note_cascade(&mut self) {
        self.shape.may_cascade = true;
    }

    /// Notes that one more part of the statement writes `table`.
    pub fn note_target(&mut self, table: Oid) {
        self.shape.targets.push(self.catalog.root_of(table));
        let (tree, catalog) = (self.catalog.tree_of(table), self.catalog);
        self.subtables.extend(&tree[1..]);
        self.nests.tables_written.extend(&tree);
        for trigger in tree.iter().flat_map(|&it| &catalog.table(it).triggers) {
            self.nests.has_triggers = true;
            self.nests.may_write |= trigger.is_before || trigger.uses().count() > 1;
            let mut routines = trigger.uses().filter_map(|oid| self.catalog.routine(oid));
            self.nests.may_read |= routines.any(|it| it.volatility == Volatility::Stable);
        }
    }

    pub fn note_read(&mut self, table: Oid) {
        self.nests.tables_read.extend(self.catalog.tree_of(table));
    }

    /// NEST-1 and NEST-5, in `crate::routine`.
    fn footprint(&self) -> Option<Footprint> {
        let Nests { may_write, may_read, has_triggers, tables_read, .. } = &self.nests;
        // The AFTER triggers of a query's WITH, and of its cascades, fire before the query has ended.
        let may_write =
            *may_write || self.catalog.may_have_triggers && !self.shape.writes.is_empty();
        // A STABLE function may call a VOLATILE one, which sees what the statement has written so far.
        let may_write = may_write || *may_read && !self.shape.targets.is_empty();
        let read = tables_read.iter().filter(|_| may_write);
        (may_write || *has_triggers).then(|| Footprint {
            tables: tables_read.iter().chain(&self.nests.tables_written).copied().collect(),
            indexes: read.flat_map(|&table| self.catalog.table(table).stores()).collect(),
            has_all_indexes: may_write && *may_read,
            is_cursor: false,
        })
    }

    /// How many of the WITH queries that write have been mentioned so far.
    pub fn writes_mentioned(&self) -> usize {
        self.shape.writes.iter().filter(|(cache, _)| self.writes_read.contains(cache)).count()
    }

    /// Binds and plans a query, which does not see the tables of the present scope. An output of
    /// unknown type takes the type at its place in `hints`, or else is text.
    pub fn query(&mut self, select: &SelectStmt, hints: &[Type]) -> Result<Query> {
        let is_top = self.scopes.len() == 1;
        let mut select = self.without_tables(|binder| binder.select_at(select, is_top))?;
        self.resolve_outputs(&mut select.outputs, hints)?;
        Ok(self.plan_select(select).0)
    }

    pub fn from(&mut self, items: &[Node]) -> Result<Sources> {
        self.bind_from_list(items).map(Sources)
    }

    /// Plans the rows that an UPDATE or a DELETE changes. Each comes once, with the `needed` slots
    /// filled and locked, and with `writes` locked for writing.
    pub fn plan_target(
        &mut self,
        target: &TableRow,
        sources: Sources,
        filter: Option<Expr>,
        needed: &SlotSet,
        writes: ColumnSet,
        commands: &[Privileges],
    ) -> Result<Plan> {
        let mut relation = self.permitted_rows(target, commands)?;
        if let Some(sources) = sources.0 {
            if !sources.free().is_disjoint(&target.slots()) {
                let message = format!(
                    "invalid reference to FROM-clause entry for table \"{}\"",
                    target.table.name
                );
                return fault(SqlState::INVALID_COLUMN_REFERENCE, -1, message);
            }
            relation = relation.join(JoinKind::Inner, sources, Vec::new());
        }
        let access = Access::new(ColumnSet::NONE, writes);
        let claim = Claim { row: target.clone(), access, contention: Contention::Wait, once: true };
        let relation = relation.filter(filter).then(Stage::Lock(vec![claim]));
        Ok(self.planner.plan(relation, needed.clone(), false))
    }

    /// Readies a MERGE's source for giving no row. The expression is then NULL. The target must be last in the scope.
    pub fn mark_sources(&mut self, sources: Sources) -> Result<(Sources, Option<Expr>)> {
        let (marker, count) = (self.new_slot(), self.scope().items.len() - 1);
        let marked = self
            .make_nullable(tree::given(sources.0)?, 0..count)
            .compute(vec![(marker, Expr::constant(true.into(), Type::Bool))]);
        Ok((Sources(Some(marked)), Some(Expr::slot(marker, Type::Bool))))
    }

    pub fn seeing_only_target<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        self.seeing_from(self.scope().items.len() - 1, bind)
    }

    /// Plans the rows of a MERGE's source, each with the rows of `target` that it matches or with NULLs.
    pub fn plan_matches(
        &mut self,
        target: &TableRow,
        (sources, is_full): (Sources, bool),
        on: &Expr,
        needed: SlotSet,
        select: Privileges,
    ) -> Result<Plan> {
        let relation = tree::given(sources.0)?.join(
            if is_full { JoinKind::Full } else { JoinKind::Left },
            self.permitted_rows(target, &[select])?,
            on.conjuncts(),
        );
        Ok(self.planner.plan(relation, needed, false))
    }

    /// For one that runs within `count` others, and so has less of the stack.
    pub fn within_binders(self, count: u32) -> Self {
        Binder { depth: DEPTH_MAX - (DEPTH_MAX / 2).unbounded_shr(count), ..self }
    }

    pub fn finish(mut self) -> Result<Bound> {
        self.rely_on_catalog_if(self.planner.reads_catalog);
        if crate::routine::may_reach_effects(self.catalog, &self.nests.not_volatile) {
            (self.effects, self.nests.may_write, self.nests.may_read) = (true, true, true);
        }
        self.shape.footprint = self.footprint();
        self.shape.skips_changed_rows =
            self.shape.has_untested_claims && self.nests.may_write && self.shape.targets.is_empty();
        self.shape.has_plain_subqueries =
            !(self.shape.targets.is_empty() || self.writes || self.effects);
        for ty in self.parameters.clone().into_iter().flatten() {
            self.rely_on_type(ty);
        }
        let typed = |(position, ty): (usize, &Option<Type>)| {
            ty.ok_or_else(|| {
                let message =
                    format!("could not determine data type of parameter ${}", position + 1);
                Error::new(SqlState::INDETERMINATE_DATATYPE, message)
            })
        };
        let literals =
            BTreeMap::from_iter(self.literals.into_iter().map(|(it, place)| (place, it)));
        Ok(Bound {
            denial: self.authority.denial,
            shows_sizes: self.planner.describes_relations || self.relations.contains(&Oid::HEAD),
            filtered: self.authority.filtered,
            uses_tables: !(self.nests.tables_read.is_empty() && self.shape.targets.is_empty()),
            tables_read: self.nests.tables_read,
            literals: literals.into_values().collect(),
            parameters: self.parameters.iter().enumerate().map(typed).collect::<Result<_>>()?,
            shape: self.shape,
            subtables: self.subtables.difference(&self.relations).copied().collect(),
            tables_written: self.nests.tables_written.into_iter().collect(),
            relations: self.relations.into_iter().collect(),
            unpopulated: self.unpopulated,
            columns: self.columns.into_iter().collect(),
            relative_literals: self.relative_literals,
            writes: self.writes,
            declines_to_wait: self.declines_to_wait,
            effects: self.effects,
            is_volatile: self.volatiles > 0,
            moves_sequences: self.moves_sequences,
            default_sequences: self.default_sequences,
            doubts: self.planner.doubts.into_inner(),
            feedback: self.planner.feedback,
            searched: self.planner.searched,
        })
    }

    /// The catalog and the search path that names are looked up in just now.
    fn names(&self) -> Names<'_, '_> {
        match self.view.as_deref() {
            Some(Origin { catalog, search_path, .. }) => {
                Names::of_stored_text(catalog, search_path)
            }
            None => self.all_names(),
        }
    }

    /// The same in the whole catalog, of which a view sees only the relations that it selects from.
    fn all_names(&self) -> Names<'_, '_> {
        let search_path = self.view.as_deref().map_or(self.search_path, |view| &view.search_path);
        let database = self.database.filter(|_| self.view.is_none());
        Names {
            catalog: self.catalog,
            search_path,
            lookups: self.lookups,
            database,
            has_catalog_first: self.has_catalog_first || database.is_none(),
            format: self.format,
            role: if database.is_some() {
                self.authority.current_user
            } else {
                crate::catalog::Roles::OWNER
            },
        }
    }

    /// They count as looked up too, for if binding fails and there is no [`Bound`] to list them.
    fn rely_on(&mut self, entries: impl IntoIterator<Item = Oid>) {
        for entry in entries {
            self.relations.insert(entry);
            self.lookups.note_entry(self.catalog, entry);
        }
    }

    /// Notes that the statement reads what any change of the schema might alter.
    fn rely_on_catalog_if(&mut self, it_does: bool) {
        self.relations.extend(it_does.then_some(Oid::HEAD));
    }

    fn new_slots(&mut self, count: usize) -> Slot {
        self.shape.slots += count;
        Slot((self.shape.slots - count) as u32)
    }

    pub fn new_slot(&mut self) -> Slot {
        self.new_slots(1)
    }

    /// Binds something that nests, within the limits on depth and on work.
    fn nested<T>(
        &mut self,
        depth: usize,
        work: usize,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer_depth = self.depth;
        self.descend(depth)?;
        self.work += work;
        if self.work > WORK_MAX || self.shape.slots > SLOTS_MAX {
            return Err(too_complex("the statement is too large"));
        }
        let bound = bind(self);
        self.depth = outer_depth;
        bound
    }

    /// Goes deeper until the enclosing call of `nested` returns.
    fn descend(&mut self, depth: usize) -> Result<()> {
        self.depth += depth;
        self.deepest = self.deepest.max(self.depth);
        if self.depth > DEPTH_MAX { Err(too_complex("stack depth limit exceeded")) } else { Ok(()) }
    }

    fn count_join(&mut self) -> Result<()> {
        self.joins += 1;
        if self.joins > JOINS_MAX {
            return Err(too_complex(&format!("a statement can have at most {JOINS_MAX} joins")));
        }
        Ok(())
    }
}

fn too_complex(message: &str) -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, message).with_hint("Split it into simpler ones.")
}

/// An error at a `location` of the parse tree.
fn fault<T>(state: SqlState, location: i32, message: impl Into<String>) -> Result<T> {
    Err(Error::new(state, message)).at(location)
}

/// For an error in text that the client did not send.
fn unplaced(mut error: Error) -> Error {
    error.position = None;
    error
}

trait Located {
    /// Gives an error this `location` of the parse tree, unless it has one.
    fn at(self, location: i32) -> Self;
}

impl<T> Located for Result<T> {
    fn at(self, location: i32) -> Self {
        self.map_err(|error| match u32::try_from(location) {
            Ok(offset) => error.with_position(offset + 1),
            Err(_) => error,
        })
    }
}
