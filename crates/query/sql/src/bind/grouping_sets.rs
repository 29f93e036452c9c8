//! GROUPING SETS, ROLLUP and CUBE, as one ordinary grouping.
//!
//! Each input row is joined to a list of the sets, and grouped by its set and by its keys, of which
//! those that are not in the set are made NULL. An empty set must give a group even of no rows, so an
//! empty input is padded with one row, which no aggregate sees.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_syntax::ast::{GroupingSet, GroupingSetKind, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type};

use super::select::Projection;
use super::{Binder, Clause, fault, too_complex};
use crate::expr::{Expr, Op, Slot, SlotSet, Volatility};
use crate::plan::{FrameEdge, Grouping, JoinKind, Output, Relation, Stage, Step, Values, Window};
use crate::tree::each;

/// As in PostgreSQL.
const SETS_MAX: usize = 4096;
const GROUPING_ARGUMENTS_MAX: usize = 31;
/// The list of sets says of each key whether each set has it.
const FLAGS_MAX: usize = 1 << 18;

/// Places in the list of all keys.
type Set = BTreeSet<usize>;

/// A GROUP BY clause.
pub(super) struct GroupBy {
    pub keys: Vec<Expr>,
    pub sets: Vec<Set>,
}

/// A row for each set.
struct SetList {
    relation: Relation,
    number: Expr,
    is_empty: Expr,
    /// Whether it has each key.
    flags: Vec<Expr>,
    /// Of each call of GROUPING.
    values: Vec<Expr>,
}

impl GroupBy {
    pub fn is_plain(&self) -> bool {
        self.sets.len() == 1
    }
}

impl Binder<'_> {
    pub(super) fn group_by(
        &mut self,
        nodes: &[Node],
        is_distinct: bool,
        outputs: &mut [Output],
    ) -> Result<GroupBy> {
        let mut clause = GroupBy { keys: Vec::new(), sets: vec![Set::new()] };
        if each!(GroupingSet in nodes).next().is_some() {
            // Two outputs that compute the same are separate keys if the clause names both, since a set
            // may have one without the other. A constant is a key only where it is named.
            let named = self.outputs_grouped_by(nodes, outputs)?;
            for &place in &named {
                let first = outputs.iter().position(|output| output.expr == outputs[place].expr);
                if is_constant(&outputs[place].expr) {
                    self.tell_outputs_apart(&first.into_iter().chain([place]).collect(), outputs)?;
                }
            }
            self.tell_outputs_apart(&named, outputs)?;
        }
        for node in nodes {
            let more = self.sets_of(node, &mut clause.keys, outputs)?;
            clause.sets = product(&clause.sets, &more)?;
        }
        let mut seen = BTreeSet::new();
        clause.sets.retain(|set| !is_distinct || seen.insert(set.clone()));
        Ok(clause)
    }

    /// The places of the outputs that a GROUP BY clause names.
    pub(super) fn outputs_grouped_by(
        &mut self,
        nodes: &[Node],
        outputs: &[Output],
    ) -> Result<BTreeSet<usize>> {
        let (mut unseen, mut named) = (Vec::from_iter(nodes), BTreeSet::new());
        while let Some(node) = unseen.pop() {
            match &node.node {
                Some(NodeEnum::GroupingSet(set)) => unseen.extend(&set.content),
                Some(NodeEnum::RowExpr(row)) => unseen.extend(&row.args),
                _ if let Some(position) =
                    self.output_meant(node, Clause::GroupBy, "GROUP BY", outputs)? =>
                {
                    _ = named.insert(position)
                }
                Some(NodeEnum::ColumnRef(reference)) => {
                    let column = self.column(reference)?;
                    named.extend(outputs.iter().position(|output| output.expr == column.expr));
                }
                _ => {}
            }
        }
        Ok(named)
    }

    fn sets_of(
        &mut self,
        node: &Node,
        keys: &mut Vec<Expr>,
        outputs: &mut [Output],
    ) -> Result<Vec<Set>> {
        let Some(NodeEnum::GroupingSet(list @ GroupingSet { content, .. })) = &node.node else {
            let own = self.group_keys(std::slice::from_ref(node), outputs)?;
            let place = |key: Expr| {
                keys.iter()
                    .position(|other| *other == key && other.has_traits_of(&key))
                    .unwrap_or_else(|| {
                        keys.push(key);
                        keys.len() - 1
                    })
            };
            return Ok(vec![own.into_iter().map(place).collect()]);
        };
        let mut sets =
            if list.kind() == GroupingSetKind::GroupingSetSets { vec![] } else { vec![Set::new()] };
        for item in content {
            let own = self.nested(1, 1, |binder| binder.sets_of(item, keys, outputs))?;
            match list.kind() {
                GroupingSetKind::GroupingSetRollup => sets.insert(0, &sets[0] | &own[0]),
                GroupingSetKind::GroupingSetCube => {
                    sets = product(&sets, &[own[0].clone(), Set::new()])?
                }
                _ => sets.extend(own),
            }
            admit(&sets, 1)?;
        }
        Ok(sets)
    }

    /// `GROUPING(a, b)`, which is filled in once the keys are known.
    pub(super) fn grouping_call(&mut self, nodes: &[Node]) -> Result<Expr> {
        let clause = self.scope().clause;
        if !matches!(clause, Clause::Select | Clause::Having | Clause::OrderBy | Clause::Window) {
            let message = format!("grouping operations are not allowed in {}", clause.name());
            return Err(Error::new(SqlState::GROUPING_ERROR, message));
        }
        if nodes.len() > GROUPING_ARGUMENTS_MAX {
            return Err(Error::new(
                SqlState::TOO_MANY_ARGUMENTS,
                "GROUPING must have fewer than 32 arguments",
            ));
        }
        let arguments = self.bind_all(nodes)?;
        if self.level_of(&arguments.iter().flat_map(Expr::slots).collect()) + 1 < self.scopes.len()
        {
            return Err(Error::unsupported("GROUPING of an outer query's keys"));
        }
        let same =
            self.scope().groupings.iter().find(|call| call.1 == arguments).map(|call| call.0);
        let slot = same.unwrap_or_else(|| self.new_slot());
        self.scope_mut().groupings.extend(same.is_none().then_some((slot, arguments)));
        Ok(Expr::slot(slot, Type::Int4))
    }

    /// Each call of GROUPING, with its value in each set.
    pub(super) fn grouping_values(&mut self, clause: &GroupBy) -> Result<Vec<(Slot, Vec<Expr>)>> {
        let calls = std::mem::take(&mut self.scope_mut().groupings);
        let place = |argument: &Expr| match argument.place_among(clause.keys.iter()) {
            Some(place) => Ok(place),
            None => fault(
                SqlState::GROUPING_ERROR,
                argument.location,
                "arguments to GROUPING must be grouping expressions of the associated query level",
            ),
        };
        let values = |(slot, arguments): (Slot, Vec<Expr>)| {
            let places = arguments.iter().map(place).collect::<Result<Vec<_>>>()?;
            let bits = |set: &Set| {
                places.iter().fold(0, |bits, at| bits << 1 | i32::from(!set.contains(at)))
            };
            Ok((
                slot,
                clause
                    .sets
                    .iter()
                    .map(|set| Expr::constant(bits(set).into(), Type::Int4))
                    .collect(),
            ))
        };
        calls.into_iter().map(values).collect()
    }

    /// Groups `input`, and has what comes after use the keys as each set shows them.
    pub(super) fn group_by_sets(
        &mut self,
        input: Relation,
        clause: &GroupBy,
        groupings: Vec<(Slot, Vec<Expr>)>,
        having: &mut Option<Expr>,
        projection: &mut Projection,
    ) -> Result<Relation> {
        let is_real = Expr::slot(self.new_slot(), Type::Bool);
        let marked =
            input.compute(is_real.slots().into_iter().map(|slot| (slot, truth(true))).collect());
        let SetList { relation: list, number, is_empty, flags, values } =
            self.list_sets(clause, &groupings)?;
        let kept = Expr::junction(Op::Or, vec![is_real.clone(), is_empty]);
        let rows = Relation::unit().join(JoinKind::Left, marked, Vec::new()).join(
            JoinKind::Inner,
            list,
            vec![kept],
        );

        let (mut computed, mut pairs) = (Vec::new(), Vec::new());
        for (key, flag) in clause.keys.iter().zip(flags) {
            let slot = self.new_slot();
            computed.push((
                slot,
                Expr::apply(Op::Case, vec![flag, key.clone(), Expr::null(key.ty)], key.ty),
            ));
            pairs.push((key.clone(), key.in_slot(slot)));
        }
        let keys = pairs.iter().map(|pair| pair.1.clone()).chain([number]).collect();
        // A constant means itself wherever else it is written.
        for (constant, shown) in pairs.extract_if(.., |pair| is_constant(&pair.0)) {
            let Projection { outputs, order, distinct_on } = &mut *projection;
            let outputs = outputs.iter_mut().map(|output| &mut output.expr);
            let others = order.iter_mut().map(|key| &mut key.expr).chain(distinct_on);
            let others = others.chain(self.scope_mut().windows.iter_mut().flat_map(window_keys));
            let is_key = |expr: &&mut Expr| **expr == constant;
            for expr in outputs.filter(is_key).take(1).chain(others.filter(is_key)) {
                expr.kind = shown.kind.clone();
            }
        }
        pairs.extend(
            groupings
                .iter()
                .zip(values)
                .map(|(call, value)| (Expr::slot(call.0, Type::Int4), value)),
        );
        let scope = self.scope_mut();
        let of_keys =
            &clause.keys.iter().flat_map(Expr::slots).collect::<SlotSet>() & &rows.defines();
        for expr in projection.exprs_mut().chain(having).chain(scope.exprs_mut()) {
            *expr = expr.replacing(&pairs);
            if expr.reads_any(&of_keys) {
                return Err(Error::unsupported("a subquery that reads a key of a grouping set"));
            }
        }
        let mut calls = std::mem::take(&mut scope.aggregates);
        for (_, call) in &mut calls {
            call.filter = Some(Expr::junction(
                Op::And,
                [is_real.clone()].into_iter().chain(call.filter.take()).collect(),
            ));
        }
        Ok(rows.compute(computed).then(Stage::Group(Grouping { keys, calls })))
    }

    fn list_sets(&mut self, clause: &GroupBy, groupings: &[(Slot, Vec<Expr>)]) -> Result<SetList> {
        if clause.sets.len() * (clause.keys.len() + groupings.len()) > FLAGS_MAX {
            return Err(too_complex("the grouping sets have too many keys"));
        }
        let row = |(number, set): (usize, &Set)| -> Vec<Expr> {
            let own = [Expr::constant((number as i64).into(), Type::Int8), truth(set.is_empty())];
            let flags = (0..clause.keys.len()).map(|place| truth(set.contains(&place)));
            own.into_iter()
                .chain(flags)
                .chain(groupings.iter().map(|call| call.1[number].clone()))
                .collect()
        };
        let rows: Vec<_> = clause.sets.iter().enumerate().map(row).collect();
        let outputs = rows[0].iter().map(|expr| Output {
            name: String::new(),
            expr: expr.clone(),
            origin: None,
        });
        let (outputs, count) = (outputs.collect(), rows.len() as f64);
        let list = self.source(outputs, count, SlotSet::new(), false, |slots| {
            Step::Values(Arc::new(Values { rows, slots }))
        });
        let mut columns = list.outputs.into_iter().map(|output| output.expr);
        let [number, is_empty] =
            [(); 2].map(|()| columns.next().expect("each row starts with these two"));
        let flags = columns.by_ref().take(clause.keys.len()).collect();
        Ok(SetList { relation: list.relation, number, is_empty, flags, values: columns.collect() })
    }
}

/// PostgreSQL runs each copy of a subquery by itself, so one that reads no column counts too.
pub(super) fn is_constant(key: &Expr) -> bool {
    let is_fixed = match key.volatility() {
        Volatility::Immutable => true,
        Volatility::Stable => key.any_subquery(&|_| true),
        Volatility::Volatile => false,
    };
    is_fixed && key.slots().is_empty()
}

/// Its order is left out if an edge of its frame is computed from that.
fn window_keys(window: &mut Window) -> impl Iterator<Item = &mut Expr> {
    let is_free =
        ![&window.start, &window.end].iter().any(|it| matches!(it, FrameEdge::Key { .. }));
    let order = window.order.iter_mut().filter(move |_| is_free).map(|key| &mut key.expr);
    window.partition.iter_mut().chain(order)
}

fn truth(truth: bool) -> Expr {
    Expr::constant(truth.into(), Type::Bool)
}

fn product(left: &[Set], right: &[Set]) -> Result<Vec<Set>> {
    admit(left, right.len())?;
    Ok(left.iter().flat_map(|left| right.iter().map(move |right| left | right)).collect())
}

fn admit(sets: &[Set], times: usize) -> Result<()> {
    if sets.len() * times > SETS_MAX {
        return Err(too_complex(&format!("too many grouping sets present (maximum {SETS_MAX})")));
    }
    Ok(())
}
