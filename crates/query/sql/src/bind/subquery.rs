//! Subqueries within expressions.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_syntax::ast::{Node, NodeEnum, SubLink, SubLinkType};
use rookery_value::{Error, Result, SqlState, Type};

use super::coerce::array_of;
use super::select::Select;
use super::{Binder, Clause, Located, fault};
use crate::expr::{Comparison, Expr, Op, Slot, SlotSet, Subquery, Yield};
use crate::plan::{Lookup, Plan, Relation};
use crate::tree;

/// What must be put in a slot first, if anything, and then the values of a row.
type Fields = (Option<(Slot, Expr)>, Vec<Expr>);

/// A subquery whose outputs have yet to be made into one value.
struct Inner {
    relation: Relation,
    outputs: Vec<Expr>,
    volatile: bool,
    /// Its [`tree::resolved_outline`], if it may have to be recognized as a key.
    outline: Option<String>,
}

impl Binder<'_> {
    pub(super) fn sublink(&mut self, link: &SubLink) -> Result<Expr> {
        self.sublink_as(link, false)
    }

    /// No value has two dimensions, but `ARRAY(SELECT array)` can be written `as_text`, which is what PostGraphile asks for.
    pub(super) fn sublink_as(&mut self, link: &SubLink, as_text: bool) -> Result<Expr> {
        let mut inner = self.inner(link, &[])?;
        let kind = link.sub_link_type();
        match kind {
            SubLinkType::ExistsSublink => {
                return Ok(self.subquery(inner, Yield::Exists, Type::Bool));
            }
            SubLinkType::AnySublink | SubLinkType::AllSublink => {
                return self.quantified(link, inner);
            }
            _ => {}
        }
        let Ok([output]) = <[Expr; 1]>::try_from(std::mem::take(&mut inner.outputs)) else {
            return fault(
                SqlState::SYNTAX_ERROR,
                link.location,
                "subquery must return only one column",
            );
        };
        let Expr { ty, typmod, declared, .. } = output;
        let expr = match kind {
            SubLinkType::ArraySublink
                if as_text && ty.is_array() && !crate::system::is_named(ty) =>
            {
                let rows = self.subquery(
                    inner,
                    Yield::Array(Expr::row(vec![output])),
                    array_of(Type::Record)?,
                );
                return self.function("_pg_text_of_arrays", vec![rows], &[]);
            }
            SubLinkType::ArraySublink => self.subquery(inner, Yield::Array(output), array_of(ty)?),
            _ => self.subquery(inner, Yield::Scalar(output), ty).declared_as(declared),
        };
        Ok(expr.with_typmod(typmod))
    }

    /// The values of `(a, b)` or of `(SELECT a, b ...)`.
    pub fn row(&mut self, node: &Node, hints: &[Type]) -> Result<Fields> {
        self.in_clause(Clause::Set, |binder| binder.fields(node, hints))
    }

    pub(super) fn fields(&mut self, node: &Node, hints: &[Type]) -> Result<Fields> {
        match &node.node {
            Some(NodeEnum::RowExpr(row)) => Ok((None, self.bind_all(&row.args)?)),
            Some(NodeEnum::SubLink(link)) if link.sub_link_type() == SubLinkType::ExprSublink => {
                let (inner, slot) = (self.inner(link, hints)?, self.new_slot());
                let field = |(position, output): (usize, &Expr)| {
                    let row = vec![Expr::slot(slot, Type::Record)];
                    Expr::apply(Op::Field(position), row, output.ty)
                        .collated(output.collation)
                        .declared_as(output.declared)
                        .at(link.location)
                };
                let fields = inner.outputs.iter().enumerate().map(field).collect();
                let row = Yield::Scalar(Expr::row(inner.outputs.clone()));
                Ok((Some((slot, self.subquery(inner, row, Type::Record))), fields))
            }
            _ => {
                Err(Error::unsupported("a source of several values other than ROW() or a subquery"))
            }
        }
    }

    fn inner(&mut self, link: &SubLink, hints: &[Type]) -> Result<Inner> {
        let clause = self.scope().clause;
        if clause.is_stored() {
            let message = format!("cannot use subquery in {}", clause.name().trim_end_matches('s'));
            return fault(SqlState::FEATURE_NOT_SUPPORTED, link.location, message);
        }
        let (volatiles, mentions) = (self.volatiles, self.writes_read.len());
        let may_be_key = self.scope().matches_keys && clause.sees_keys();
        let is_outermost_key = may_be_key && self.referents.is_none();
        if is_outermost_key {
            self.referents = Some(BTreeMap::new());
        }
        let Select { relation, mut outputs, .. } = self
            .refusing_recursion(Some("a subquery"), |binder| {
                binder.select(tree::select(&link.subselect)?)
            })?;
        self.has_nested_mention |= self.writes_read.len() > mentions;
        self.resolve_outputs(&mut outputs, hints)?;
        // Like the columns of a subquery in FROM.
        outputs.iter_mut().for_each(|output| output.expr.collation.is_explicit = false);
        let outputs = outputs.into_iter().map(|output| output.expr).collect();
        let meaning = |location| Some(format!("{:?}", self.referents.as_ref()?.get(&location)?));
        let outline = may_be_key.then(|| tree::resolved_outline(link, meaning)).transpose()?;
        self.referents.take_if(|_| is_outermost_key);
        Ok(Inner { relation, outputs, volatile: self.volatiles > volatiles, outline })
    }

    fn subquery(&mut self, inner: Inner, yields: Yield, ty: Type) -> Expr {
        let output = match &yields {
            Yield::Exists => None,
            Yield::Scalar(item) | Yield::Array(item) | Yield::Set { item, .. } => Some(item),
        };
        let is_test = matches!(yields, Yield::Exists | Yield::Set { .. });
        let is_steady = !inner.volatile && !inner.relation.is_volatile();
        let relation = (is_test && is_steady).then(|| inner.relation.clone());
        let lacks_collation =
            inner.relation.lacks_collation() || output.is_some_and(Expr::lacks_collation);
        let (plan, free) = self.plan_for(inner.relation, output, output.is_none());
        // As in PostgreSQL, one that is not correlated runs once, whatever it calls.
        let volatile = inner.volatile && !free.is_empty();
        let (free, cache) = (free.into_iter().collect(), self.planner.new_cache());
        // Such a one passes for steady, so its twin would be computed in its place.
        let original = match inner.outline.filter(|_| volatile == inner.volatile) {
            Some(outline) => *self.scope_mut().subqueries.entry(outline).or_insert(cache),
            None => cache,
        };
        let collation = output.map(|output| output.collation).unwrap_or_default();
        let subquery =
            Subquery { plan, yields, free, volatile, lacks_collation, cache, original, relation };
        Expr::apply(Op::Subquery(Arc::new(subquery)), Vec::new(), ty).collated(collation)
    }

    /// A plan that fills what `outputs` read, and the slots of outer queries that either reads.
    pub(super) fn plan_for<'e>(
        &mut self,
        relation: Relation,
        outputs: impl IntoIterator<Item = &'e Expr>,
        limited: bool,
    ) -> (Plan, SlotSet) {
        let (mut needed, mut lookups) = (SlotSet::new(), Vec::new());
        for output in outputs {
            output.add_slots(&mut needed);
            lookups.extend(Lookup::within(output).into_iter().filter(|_| !relation.is_volatile()));
        }
        let defines = relation.defines();
        let (free, carried) =
            (&(&needed - &defines) | &relation.free(), Vec::from_iter(&needed & &defines));
        let plan = self.planner.plan(relation, needed, limited);
        (self.planner.read_ahead(plan, lookups, &carried), free)
    }

    /// IN, ANY and ALL. The subquery becomes an array, and a sorted one where it is searched.
    fn quantified(&mut self, link: &SubLink, mut inner: Inner) -> Result<Expr> {
        let node = tree::given(link.testexpr.as_deref())?;
        let tested = match &node.node {
            Some(NodeEnum::RowExpr(row)) => self.bind_all(&row.args)?,
            _ => vec![self.bind(node)?],
        };
        if tested.len() != inner.outputs.len() || tested.is_empty() {
            let amount = if tested.len() < inner.outputs.len() { "many" } else { "few" };
            return fault(
                SqlState::SYNTAX_ERROR,
                link.location,
                format!("subquery has too {amount} columns"),
            );
        }
        let symbol = self.names().operator(&tree::names(&link.oper_name)).at(link.location)?;
        let symbol = symbol.unwrap_or("=");

        let all = link.sub_link_type() == SubLinkType::AllSublink;
        let (mut tests, mut lefts, mut rights) = (Vec::new(), Vec::new(), Vec::new());
        for (left, right) in tested.into_iter().zip(std::mem::take(&mut inner.outputs)) {
            let (test, [left, right]) = self.test(symbol, left, right).at(link.location)?;
            tests.push(test);
            lefts.push(left);
            rights.push(right);
        }
        let searching = Op::Compare(if all { Comparison::NotEqual } else { Comparison::Equal });
        let row = tests.len() > 1;
        let [left, right] =
            [lefts, rights].map(|mut side| if row { Expr::row(side) } else { side.remove(0) });
        if tests.iter().all(|test| *test == searching) {
            let set = self.subquery(inner, Yield::Set { item: right, row }, Type::Unknown);
            return Ok(
                Expr::apply(Op::InSorted { row }, vec![left, set], Type::Bool).negated_if(all)
            );
        }
        if row {
            return Err(Error::unsupported(format!("comparing rows by {symbol} with ANY or ALL")));
        }
        let array = self.subquery(inner, Yield::Array(right), Type::Unknown);
        let test = Box::new(tests.remove(0));
        Ok(Expr::apply(Op::Quantified { test, all }, vec![left, array], Type::Bool))
    }
}
