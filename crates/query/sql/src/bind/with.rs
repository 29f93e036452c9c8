//! WITH queries.
//!
//! One that is free of side effects and is mentioned once is put in place of that mention, so that
//! conditions reach its indexes. The mentions of any other share one run of it, since two runs may
//! break ties differently. Only NOT MATERIALIZED lets the first of several have a run of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_syntax::ast::{
    CommonTableExpr, CteMaterialize, NodeEnum, SelectStmt, SetOperation, WithClause,
};
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type};
use serde::Serialize;

use super::from::rename;
use super::select::{Select, comparable};
use super::set::has_own_clauses;
use super::{Binder, fault};
use crate::ddl::formula;
use crate::expr::{Expr, Op, Slot, SlotSet};
use crate::plan::{CacheId, JoinKind, Output, Recursion, Relation, Replay, Shared, Step};
use crate::tree::{self, each};
use crate::write::Write;

/// The guesses at the rows of one round of a recursion, and of all its rounds or of a write.
const ROUND_ROWS: f64 = 10.0;
const UNKNOWN_ROWS: f64 = 100.0;
/// Each lookup of a name walks them all.
const QUERIES_PER_WITH_MAX: usize = 1000;

pub(super) struct Cte {
    pub name: String,
    /// Their names and types.
    columns: Vec<Output>,
    state: State,
    /// How much deeper a plan gets where it is mentioned.
    depth: usize,
}

enum State {
    /// Its own text is being bound, and may not mention it here.
    Open,
    /// `select` is there until its first mention takes it.
    Inlined {
        select: Option<Box<Select>>,
        text: Box<SelectStmt>,
    },
    Shared {
        shared: Arc<Shared>,
        cache: CacheId,
        is_unread: bool,
    },
    /// Within its recursive arm, it stands for the rows of the last round.
    Work {
        cache: CacheId,
        round: Slot,
        is_unread: bool,
    },
    Written(CacheId),
}

impl Binder<'_> {
    /// The WITH of a `statement` that writes.
    pub fn with(&mut self, with: Option<&WithClause>, statement: &impl Serialize) -> Result<()> {
        self.with_queries(with, statement, self.scopes.len() == 1)
    }

    /// Hands over the writing WITH queries that nothing has read, if this is the whole statement.
    pub fn take_unread_writes(&mut self) -> Vec<Arc<Write>> {
        let is_top = self.scopes.len() == 1;
        let is_unread = |(cache, _): &mut (CacheId, _)| is_top && !self.writes_read.contains(cache);
        self.shape.writes.extract_if(.., is_unread).map(|(_, write)| write).collect()
    }

    /// PostgreSQL runs a WITH query that writes when it is first read, and at the end the others, last first.
    /// Only the arms of a set operation are sure to be read in the order of their text.
    pub fn order_writes(&mut self, has_arms: bool) {
        let first_mention = |cache| self.writes_read.iter().position(|it| *it == cache);
        let writes = &mut self.shape.writes;
        let unread = Vec::from_iter(writes.extract_if(.., |it| first_mention(it.0).is_none()));
        if has_arms && !self.has_nested_mention {
            writes.sort_by_key(|it| first_mention(it.0));
        }
        writes.extend(unread.into_iter().rev());
    }

    pub(super) fn with_queries(
        &mut self,
        with: Option<&WithClause>,
        statement: &impl Serialize,
        is_top: bool,
    ) -> Result<()> {
        let Some(with) = with else { return Ok(()) };
        if with.ctes.len() > QUERIES_PER_WITH_MAX {
            return Err(super::too_complex("the WITH clause has too many queries"));
        }
        let mut mentions = BTreeMap::<String, usize>::new();
        for name in tree::bare_names(statement, 1)? {
            *mentions.entry(name).or_default() += 1;
        }
        for cte in in_order_of_use(with)? {
            let name = cte.ctename.clone();
            if !with.recursive {
                // Its text can mention only the queries before it.
                for name in tree::bare_names(cte, 0)? {
                    mentions.entry(name).and_modify(|count| *count -= 1);
                }
            }
            let is_repeated = mentions.get(&name).is_some_and(|&count| count > 1);
            if self.scope().ctes.iter().any(|other| other.name == name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return fault(SqlState::DUPLICATE_ALIAS, cte.location, message);
            }
            if cte.search_clause.is_some() || cte.cycle_clause.is_some() {
                return Err(Error::unsupported("SEARCH or CYCLE"));
            }
            // Without RECURSIVE, its own name means whatever it meant before.
            let own_name = if with.recursive { name.clone() } else { String::new() };
            let open = Cte { name: own_name, columns: Vec::new(), state: State::Open, depth: 0 };
            self.scope_mut().ctes.push(open);
            let outer_deepest = std::mem::replace(&mut self.deepest, self.depth);
            let (mut columns, state) = self.define(cte, with.recursive, is_repeated, is_top)?;
            let depth = std::mem::replace(&mut self.deepest, outer_deepest) - self.depth;
            rename(&mut columns, &cte.aliascolnames, "WITH query", &name)?;
            self.scope_mut().ctes.pop();
            self.scope_mut().ctes.push(Cte { name, columns, state, depth });
        }
        self.has_nested_mention |= !self.writes_read.is_empty();
        Ok(())
    }

    fn define(
        &mut self,
        cte: &CommonTableExpr,
        recursive: bool,
        is_repeated: bool,
        is_top: bool,
    ) -> Result<(Vec<Output>, State)> {
        let text = match tree::given(tree::inner(&cte.ctequery))? {
            NodeEnum::SelectStmt(text) => text,
            _ if !is_top => {
                let message =
                    "WITH clause containing a data-modifying statement must be at the top level";
                return fault(SqlState::FEATURE_NOT_SUPPORTED, cte.location, message);
            }
            statement => {
                let write = self.in_new_scope(|binder| crate::write::bind(binder, statement))?;
                let (columns, cache) = (write.outputs().to_vec(), self.planner.new_cache());
                self.shape.writes.push((cache, Arc::new(write)));
                self.writes = true;
                return Ok((columns, State::Written(cache)));
            }
        };
        let volatiles = self.volatiles;
        let recursion = match recursive && text.op() == SetOperation::SetopUnion {
            true => self.nested(1, 1, |binder| binder.recursion(cte, text, volatiles))?,
            false => None,
        };
        let is_recursive = recursion.is_some();
        let mut select = recursion.map_or_else(|| self.select(text), Ok)?;
        self.resolve_outputs(&mut select.outputs, &[])?;
        let (columns, volatile) = (select.outputs.clone(), self.volatiles > volatiles);
        // Its mentions must all share the one mention that a recursion may have of itself.
        let reads_recursion =
            self.recursions().any(|(_, round, _)| select.relation.free().contains(&round));
        let is_materialized = match cte.ctematerialized() {
            CteMaterialize::Always => true,
            CteMaterialize::Never => false,
            _ => is_repeated,
        };
        if volatile || is_recursive || reads_recursion || is_materialized {
            return Ok((columns, self.share(select, volatile)));
        }
        Ok((columns, State::Inlined { select: Some(Box::new(select)), text: text.clone() }))
    }

    fn share(&mut self, select: Select, volatile: bool) -> State {
        let (query, mut free) = self.plan_select(select);
        self.has_volatile_with |= volatile;
        // It must run again for each outer row, even one with the same values as the last.
        if volatile && !free.is_empty() {
            let (round, mut outer) = match self.scope_mut().round.take() {
                Some(known) => known,
                None => (self.new_slot(), SlotSet::new()),
            };
            outer.extend(free.iter().filter(|&&slot| slot != round));
            free.insert(round);
            self.scope_mut().round = Some((round, outer));
        }
        let shared = Arc::new(Shared { query, free: free.into_iter().collect() });
        State::Shared { shared, cache: self.planner.new_cache(), is_unread: true }
    }

    /// What must run before the query that the present scope's WITH belongs to, if anything.
    pub(super) fn take_round(&mut self) -> Option<Relation> {
        let (round, outer) = self.scope_mut().round.take()?;
        let outer = outer.into_iter().map(|slot| Expr::slot(slot, Type::Unknown)).collect();
        Some(Relation::unit().compute(vec![(round, Expr::apply(Op::NewRound, outer, Type::Int8))]))
    }

    /// Binds a union whose second arm may mention it. Gives nothing if it turns out not to.
    fn recursion(
        &mut self,
        cte: &CommonTableExpr,
        text: &SelectStmt,
        volatiles: usize,
    ) -> Result<Option<Select>> {
        let (level, work, round) =
            (self.scopes.len() - 1, self.planner.new_cache(), self.new_slot());
        let (mut arms, before) = self.in_new_scope(|binder| {
            binder.with_queries(text.with_clause.as_ref(), text, false)?;
            let mut initial = binder.select(tree::given(text.larg.as_deref())?)?;
            binder.resolve_outputs(&mut initial.outputs, &[])?;
            let own = tree::given(binder.scopes[level].ctes.last_mut())?;
            own.columns.clone_from(&initial.outputs);
            // The later arm may give values that are not of the first's domains.
            own.columns.iter_mut().for_each(|it| it.expr.declared = None);
            rename(&mut own.columns, &cte.aliascolnames, "WITH query", &cte.ctename)?;
            own.state = State::Work { cache: work, round, is_unread: true };
            let step = binder.select(tree::given(text.rarg.as_deref())?)?;
            Ok((vec![initial, step], binder.take_round()))
        })?;
        let own = tree::given(self.scopes[level].ctes.last_mut())?;
        if let State::Work { is_unread: true, .. } = std::mem::replace(&mut own.state, State::Open)
        {
            return Ok(None);
        }
        if has_own_clauses(text) {
            return Err(Error::unsupported(
                "ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query",
            ));
        }
        let initial = arms[0].outputs.clone();
        let outputs = self.unify_arms("UNION", &mut arms)?;
        for ((first, overall), number) in initial.iter().zip(&outputs).zip(1..) {
            let [first_type, overall_type] =
                [first, overall].map(|o| o.expr.ty.format(o.expr.typmod));
            if first_type != overall_type {
                let message = format!(
                    "recursive query \"{}\" column {number} has type {first_type} in non-recursive \
                     term but type {overall_type} overall",
                    cte.ctename
                );
                return fault(SqlState::DATATYPE_MISMATCH, first.expr.location, message);
            }
            if !text.all {
                comparable(overall.expr.clone())?;
            }
        }
        let (mut arms, mut free) = self.plan_arms(arms);
        free.remove(&round);
        let (step, initial, distinct) = (arms.remove(1), arms.remove(0), !text.all);
        let step = |slots| {
            Step::Recursion(Arc::new(Recursion { initial, step, distinct, work, round, slots }))
        };
        let select = self.source(outputs, UNKNOWN_ROWS, free, self.volatiles > volatiles, step);
        Ok(Some(select.after(before)))
    }

    /// The recursions whose later arms are being bound: each one's name, round, and whether it is yet to be mentioned.
    fn recursions(&self) -> impl Iterator<Item = (&str, Slot, bool)> {
        self.scopes.iter().flat_map(|scope| &scope.ctes).filter_map(|cte| match cte.state {
            State::Work { round, is_unread, .. } => Some((&*cte.name, round, is_unread)),
            _ => None,
        })
    }

    /// Binds what may be a `place` where fewer rows in a round can give more in the next, so that a recursion might never end.
    pub(super) fn refusing_recursion<T>(
        &mut self,
        place: Option<&str>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let unread: SlotSet = self.recursions().filter(|it| it.2).map(|it| it.1).collect();
        let bound = bind(self)?;
        let mentioned =
            self.recursions().find(|(_, round, is_unread)| !is_unread && unread.contains(round));
        let Some((place, (name, ..))) = place.zip(mentioned) else { return Ok(bound) };
        let message =
            format!("recursive reference to query \"{name}\" must not appear within {place}");
        Err(Error::new(SqlState::INVALID_RECURSION, message))
    }

    /// The rows of the WITH query of that name, if one is in sight.
    pub(super) fn cte(&mut self, name: &str) -> Result<Option<Select>> {
        let found = self.scopes.iter().enumerate().rev().find_map(|(level, scope)| {
            Some((level, scope.ctes.iter().position(|cte| cte.name == name)?))
        });
        let Some((level, position)) = found else { return Ok(None) };
        self.nested(self.scopes[level].ctes[position].depth, 1, |_| Ok(()))?;
        if let State::Inlined { select: None, .. } = self.scopes[level].ctes[position].state {
            self.bind_again(level, position)?;
        }
        let cte = &mut self.scopes[level].ctes[position];
        let columns = cte.columns.clone();
        let mut replay = Replay {
            name: name.to_owned(),
            cache: CacheId(0),
            shared: None,
            is_first: false,
            slots: Vec::new(),
        };
        let (rows, free) = match &mut cte.state {
            State::Inlined { select, .. } => {
                return Ok(select.take().map(|select| Select { outputs: columns, ..*select }));
            }
            State::Shared { shared, cache, is_unread } => {
                (replay.cache, replay.shared) = (*cache, Some(shared.clone()));
                replay.is_first = std::mem::take(is_unread);
                (shared.query.plan.rows, shared.free.iter().copied().collect())
            }
            State::Work { cache, round, is_unread: is_unread @ true } => {
                (replay.cache, *is_unread) = (*cache, false);
                (ROUND_ROWS, SlotSet::from([*round]))
            }
            State::Written(cache) if !columns.is_empty() => {
                replay.cache = *cache;
                self.writes_read.push(*cache);
                (UNKNOWN_ROWS, SlotSet::new())
            }
            state => return Err(state.refusal(name)),
        };
        let step = |slots| Step::Replay(Arc::new(Replay { slots, ..replay }));
        // Kept rows are the same each time, whatever made them.
        Ok(Some(self.source(columns, rows, free, false, step)))
    }

    /// A second mention needs slots of its own, so the text is bound again where it was written.
    fn bind_again(&mut self, level: usize, position: usize) -> Result<()> {
        let inner_scopes = self.scopes.split_off(level + 1);
        let mut hidden = self.scope_mut().ctes.split_off(position);
        let select = match &hidden[0].state {
            State::Inlined { text, .. } => self.without_tables(|binder| binder.select(text)),
            _ => tree::given(None),
        };
        let state = select.and_then(|mut select| {
            for (output, column) in select.outputs.iter_mut().zip(&hidden[0].columns) {
                output.expr =
                    self.coerce(output.expr.clone(), column.expr.ty, CastContext::Implicit)?;
            }
            Ok(self.share(select, false))
        });
        let outcome = state.map(|state| hidden[0].state = state);
        self.scope_mut().ctes.append(&mut hidden);
        self.scopes.extend(inner_scopes);
        outcome
    }
}

/// Under RECURSIVE a query may mention later ones, which must then be bound before it.
fn in_order_of_use(with: &WithClause) -> Result<Vec<&CommonTableExpr>> {
    let written = each!(CommonTableExpr in with.ctes).map(|cte| &**cte);
    if !with.recursive || with.ctes.len() == 1 {
        return Ok(written.collect());
    }
    let mut unbound: BTreeSet<&str> = written.clone().map(|cte| &*cte.ctename).collect();
    let (mut waiting, mut ordered) = (Vec::new(), Vec::new());
    for cte in written {
        let names = formula::relation_names(cte)?.into_iter();
        let others = names.filter(|(schema, name)| schema.is_empty() && *name != cte.ctename);
        waiting.push((cte, others.map(|(_, name)| name).collect::<BTreeSet<_>>()));
    }
    while !waiting.is_empty() {
        // What looks like a cycle may be a name that an inner WITH hides, so binding decides.
        let ready =
            waiting.iter().position(|(_, uses)| !uses.iter().any(|name| unbound.contains(&**name)));
        let (cte, _) = waiting.remove(ready.unwrap_or(0));
        unbound.remove(&*cte.ctename);
        ordered.push(cte);
    }
    Ok(ordered)
}

impl Select {
    /// Itself, with the one row of `before` filled in at the start of each run.
    pub(super) fn after(self, before: Option<Relation>) -> Select {
        let Some(before) = before else { return self };
        Select { relation: before.join(JoinKind::Inner, self.relation, Vec::new()), ..self }
    }
}

impl State {
    fn refusal(&self, name: &str) -> Error {
        let reference = format!("recursive reference to query \"{name}\" must");
        match self {
            State::Written(_) => {
                let message = format!("WITH query \"{name}\" does not have a RETURNING clause");
                Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            }
            State::Work { .. } => Error::new(
                SqlState::INVALID_RECURSION,
                format!("{reference} not appear more than once"),
            ),
            _ => {
                let message = format!("{reference} appear only after UNION, in its recursive term");
                Error::new(SqlState::INVALID_RECURSION, message)
            }
        }
    }
}
