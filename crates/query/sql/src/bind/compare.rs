//! Operators, and the forms that are built of them: IN, BETWEEN, ANY, and comparisons of rows.

use rookery_function::resolve_operator;
use rookery_syntax::ast::{AExpr, AExprKind, Node, NodeEnum, SubLinkType};
use rookery_value::cast::{self, CastContext};
use rookery_value::{Category, Error, MICROS_PER_DAY, Result, SqlState, Type, Value};

use super::coerce::array_of;
use super::collation::is_call_of;
use super::dumped::without_arrays;
use super::scope::Clause;
use super::{Binder, Located, fault};
use crate::expr::{Expr, Kind, Op};
use crate::system::oid_of_operator_function;
use crate::tree;

/// Ordering rows takes a number of comparisons that grows with the square of their width.
const ORDERED_FIELDS_MAX: usize = 100;

/// The page of a literal such as `'(7,0)'::tid`. DuckDB reads a table in ranges between those.
/// A `ctid` here is a key, and every row counts as lying in the first page. So each is in just one range.
fn start_of_page(node: &Node) -> Option<u32> {
    let Some(NodeEnum::TypeCast(cast)) = &node.node else { return None };
    let Some(NodeEnum::AConst(constant)) = tree::inner(&cast.arg) else { return None };
    let Some(rookery_syntax::ast::a_const::Val::Sval(text)) = &constant.val else { return None };
    let page = text.sval.strip_prefix('(')?.strip_suffix(",0)")?.parse().ok();
    page.filter(|_| cast.type_name.as_ref().is_some_and(|it| tree::names(&it.names) == ["tid"]))
}

/// A node that applies an operator which, in PostgreSQL, is in an extension's schema.
pub struct ExtensionOperator {
    pub node: NodeEnum,
    pub location: usize,
    pub extension: &'static str,
    /// That of each operator which it applies, in order. A built-in one has none.
    pub applied: Vec<Option<&'static str>>,
}

impl ExtensionOperator {
    /// The extension that has the operators on these types. Those on arrays are built in.
    pub fn owner(operands: &[Type]) -> Option<&'static str> {
        let has_array = operands.iter().any(|ty| ty.element().and_then(Type::extension).is_some());
        operands.iter().find_map(|ty| ty.extension()).filter(|_| !has_array)
    }
}

impl Binder<'_> {
    /// Those in the text that `bind` binds, each after those within it.
    pub fn extension_operators<T>(
        mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Vec<ExtensionOperator>> {
        self.extension_operators = Some(Vec::new());
        bind(&mut self)?;
        Ok(self.extension_operators.unwrap_or_default())
    }

    // Not inlined: a copy of a node would enlarge each frame of the binder's recursion.
    #[inline(never)]
    pub(super) fn note_extension_operator(&mut self, node: &Node, first: usize) {
        let applied = self.applied_extensions.split_off(first);
        let Some(extension) = applied.iter().rev().find_map(|it| *it) else { return };
        let (node, location) = match &node.node {
            Some(node @ NodeEnum::AExpr(operation)) => (node, operation.location),
            Some(node @ NodeEnum::SubLink(link)) => (node, link.location),
            Some(node @ NodeEnum::CaseExpr(case)) => (node, case.location),
            _ => return,
        };
        if let (Some(found), None, Ok(location)) =
            (&mut self.extension_operators, &self.view, usize::try_from(location))
        {
            found.push(ExtensionOperator { node: node.clone(), location, extension, applied });
        }
    }

    fn note_applied(&mut self, extension: Option<&'static str>, symbol: &str, operands: &[Type]) {
        if extension.is_some() {
            self.require_executable(|| oid_of_operator_function(symbol, operands));
        }
        if self.extension_operators.is_some() {
            self.applied_extensions.push(extension);
        }
    }

    pub(super) fn operation(&mut self, node: &AExpr) -> Result<Expr> {
        let symbol = self.names().operator(&tree::names(&node.name)).at(node.location)?;
        let symbol = symbol.unwrap_or_default();
        let right = tree::given(node.rexpr.as_deref())?;
        let Some(left) = node.lexpr.as_deref() else {
            let operand = self.bind(right)?;
            return self.operator(symbol, vec![operand], node.location);
        };
        match node.kind() {
            AExprKind::AexprOpAny => self.quantify(symbol, left, right, false),
            AExprKind::AexprOpAll => self.quantify(symbol, left, right, true),
            AExprKind::AexprDistinct => self.is_distinct(left, right),
            AExprKind::AexprNotDistinct => Ok(self.is_distinct(left, right)?.negated_if(true)),
            AExprKind::AexprNullif => {
                let (left, right) = (self.bind(left)?, self.bind(right)?);
                let is_moment = |ty| matches!(ty, Type::Date | Type::Timestamp | Type::Timestamptz);
                let is_mixed = left.ty != right.ty && is_moment(left.ty) && is_moment(right.ty);
                if is_mixed && self.nullif_keeps_its_type()? && !self.widens_nullif() {
                    return self.nullif_of_moments(left, right);
                }
                let (equal, mut sides) = self.test("=", left.clone(), right)?;
                // What stands for a moment in a comparison must not become the result.
                if left.ty.category() == Category::DateTime && sides[0].ty != left.ty {
                    sides[0] = match sides[0].ty.category() {
                        Category::DateTime => {
                            self.coerce(left, sides[0].ty, CastContext::Implicit)?
                        }
                        _ => {
                            return Err(Error::unsupported(
                                "NULLIF of a date beyond the last timestamp",
                            ));
                        }
                    };
                }
                let (ty, typmod) = (sides[0].ty, sides[0].typmod);
                if is_mixed {
                    self.note_usage(node.location, || super::Usage::WideNullif(ty));
                }
                Ok(Expr::apply(Op::NullIf(Box::new(equal)), sides.into(), ty).with_typmod(typmod))
            }
            AExprKind::AexprIn => Ok(self.in_list(left, items(right))?.negated_if(symbol == "<>")),
            AExprKind::AexprBetween => self.between(left, items(right), false),
            AExprKind::AexprBetweenSym => self.between(left, items(right), true),
            AExprKind::AexprNotBetween => {
                Ok(self.between(left, items(right), false)?.negated_if(true))
            }
            AExprKind::AexprNotBetweenSym => {
                Ok(self.between(left, items(right), true)?.negated_if(true))
            }
            _ => self.binary(symbol, left, right),
        }
    }

    /// They are compared as the wider type, which must not become the result's.
    fn nullif_of_moments(&mut self, left: Expr, right: Expr) -> Result<Expr> {
        self.computed_once(left, |binder, left| {
            let equal = binder.operator("=", vec![left.clone(), right], -1)?;
            let null = Expr::null_like(std::slice::from_ref(&left));
            Ok(Expr::apply(Op::Case, vec![equal, null, left.clone()], left.ty).typed_like(&left))
        })
    }

    pub(super) fn operator(
        &mut self,
        symbol: &str,
        operands: Vec<Expr>,
        location: i32,
    ) -> Result<Expr> {
        if let ("=", [ctid, tid]) = (symbol, &operands[..])
            && self.is_ctid_and_tid(ctid, tid)
        {
            let tid = self.coerce(tid.clone(), Type::Text, CastContext::Implicit)?;
            let key = crate::expr::Effect::call("_pg_key_of_tid", vec![tid], Type::Bytea);
            return self.operator(symbol, vec![ctid.clone(), key], location);
        }
        let types: Vec<_> =
            operands.iter().map(|operand| self.learnt(operand.clone()).ty).collect();
        operands
            .iter()
            .try_for_each(|operand| self.refuse_ctid_literal(operand, operands.iter()))?;
        if let ("#=", [row, fields]) = (symbol, &operands[..])
            && row.ty.is_row()
        {
            self.require_executable(|| oid_of_operator_function(symbol, &[row.ty, Type::Hstore]));
            return self.with_hstore_fields(row.clone(), fields.clone()).at(location);
        }
        let is_match = matches!(symbol, "~~" | "!~~" | "~" | "!~");
        if is_match && types == [Type::Unknown, Type::Citext] {
            let tested = self.coerce(operands[0].clone(), Type::Citext, CastContext::Implicit)?;
            return self.operator(symbol, vec![tested, operands[1].clone()], location);
        }
        let ignores_case = is_match && types[0] == Type::Citext;
        let symbol = if ignores_case { &format!("{symbol}*") } else { symbol };
        let mut call = resolve_operator(symbol, &types).at(location)?;
        if let Some(extension) = rookery_function::extension::of_operator(&call)
            && !self.names().is_of_stored_text()
            && self.catalog.extension_named(extension.name, self.lookups).is_none()
        {
            let message = format!("operator does not exist: {} {symbol} {}", types[0], types[1]);
            let hint = format!("The extension \"{}\" has it.", extension.name);
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message).with_hint(hint))
                .at(location);
        }
        // As casts, the operands are no more volatile than their own types make them.
        if (symbol, call.result) == ("||", Type::Text) && call.arguments != [Type::Text; 2] {
            call = resolve_operator(symbol, &[Type::Text; 2])?;
        }
        if let [left, right] = &operands[..] {
            refuse_dissimilar_rows(self.catalog, left, right).at(location)?;
            if call.comparison().is_some()
                && call.arguments[0].category() == Category::DateTime
                && types[0] != types[1]
                && !types.contains(&Type::Unknown)
                && operands.iter().any(is_beyond_timestamps)
            {
                let seconds = operands
                    .into_iter()
                    .map(|operand| self.local_epoch(operand))
                    .collect::<Result<_>>()?;
                return self.operator(symbol, seconds, location);
            }
        }
        let (operands, ty) = (self.convert_for(&mut call, operands)?, call.result);
        // Text joined to a value is as immutable as that value's cast to text.
        if symbol == "||" && ty == Type::Text && call.arguments != [Type::Text; 2] {
            let texts = self.convert_all(operands, &[Type::Text; 2])?;
            return self.operator(symbol, texts, location);
        }
        // In PostgreSQL, `citext` has its own operators for patterns.
        let taken = match types[..] {
            _ if !symbol.ends_with("~*") => &call.arguments[..],
            [Type::Citext, Type::Citext | Type::Unknown] => &[Type::Citext; 2],
            [Type::Citext, _] => &[Type::Citext, Type::Text],
            _ => &call.arguments[..],
        };
        let extension = rookery_function::extension::of_operator(&call)
            .map(|extension| extension.name)
            .or(ExtensionOperator::owner(taken));
        self.note_applied(extension, symbol, taken);
        self.collated_operation(call, operands)
    }

    /// The seconds from 1970 to a date or a local time, a scale on which all of them fit.
    fn local_epoch(&mut self, moment: Expr) -> Result<Expr> {
        let local = if moment.ty == Type::Date {
            moment
        } else {
            self.coerce(moment, Type::Timestamp, CastContext::Assignment)?
        };
        self.function("extract", vec![Expr::constant("epoch".into(), Type::Text), local], &[])
    }

    /// An operator that gives a boolean, apart from its operands.
    pub(super) fn test(
        &mut self,
        symbol: &str,
        left: Expr,
        right: Expr,
    ) -> Result<(Op, [Expr; 2])> {
        let applied = self.operator(symbol, vec![left, right], -1)?;
        match applied.as_apply() {
            Some((op, [left, right])) if applied.ty == Type::Bool => {
                Ok((op.clone(), [left.clone(), right.clone()]))
            }
            _ => {
                let message =
                    format!("operator {symbol} must yield type boolean, not type {}", applied.ty);
                Err(Error::new(SqlState::DATATYPE_MISMATCH, message))
            }
        }
    }

    fn binary(&mut self, symbol: &str, left: &Node, right: &Node) -> Result<Expr> {
        let is_subquery = matches!(
            &right.node,
            Some(NodeEnum::SubLink(link)) if link.sub_link_type() == SubLinkType::ExprSublink
        );
        if !is_row(left) || !(is_row(right) || is_subquery) {
            let operands = vec![self.bind(left)?, self.bind(right)?];
            return self.operator(symbol, operands, -1);
        }
        let ((_, left), (first, right)) = (self.fields(left, &[])?, self.fields(right, &[])?);
        let compared = self.compare_rows(symbol, pairs(left, right)?)?;
        Ok(match first {
            Some((slot, row)) => Expr::apply(Op::Let(slot), vec![row, compared], Type::Bool),
            None => compared,
        })
    }

    /// A volatile field is computed once, though an ordering compares it twice.
    fn compare_rows(&mut self, symbol: &str, mut pairs: Vec<[Expr; 2]>) -> Result<Expr> {
        // A check has no slots, and may call nothing whose effects would show a second computation.
        let is_plain = ["=", "<>"].contains(&symbol) || self.scope().clause == Clause::Check;
        let repeated = if is_plain { 0 } else { pairs.len() - 1 };
        // A field is not computed at all if the fields before it decide.
        let is_volatile = |at: &usize| pairs[*at].iter().any(Expr::is_volatile);
        let strictly = symbol.trim_end_matches('=');
        if pairs.len() <= ORDERED_FIELDS_MAX
            && let Some(at) = (1..repeated).find(is_volatile)
        {
            self.count_join()?;
            let rest = pairs.split_off(at);
            let rest = self.compare_rows(symbol, rest)?;
            return self.computing_once(pairs, at, |binder, pairs| {
                let decisive = binder.compare_fields(strictly, pairs.clone())?;
                let tied = Expr::junction(Op::And, vec![binder.compare_fields("=", pairs)?, rest]);
                Ok(Expr::junction(Op::Or, vec![decisive, tied]))
            });
        }
        self.computing_once(pairs, repeated, |binder, pairs| binder.compare_fields(symbol, pairs))
    }

    /// Puts the volatile fields of the first `repeated` pairs in slots, for the expression that `body` makes.
    fn computing_once(
        &mut self,
        mut pairs: Vec<[Expr; 2]>,
        repeated: usize,
        body: impl FnOnce(&mut Self, Vec<[Expr; 2]>) -> Result<Expr>,
    ) -> Result<Expr> {
        let mut drawn = Vec::new();
        for field in pairs[..repeated].iter_mut().flatten().filter(|field| field.is_volatile()) {
            // Like a join, each makes the plan deeper than its text.
            self.count_join()?;
            let slot = self.new_slot();
            drawn.push((slot, std::mem::replace(field, field.in_slot(slot))));
        }
        let within =
            |body, (slot, field)| Expr::apply(Op::Let(slot), vec![field, body], Type::Bool);
        Ok(drawn.into_iter().rev().fold(body(self, pairs)?, within))
    }

    /// `(a, b) < (x, y)` becomes `a < x OR (a = x AND b < y)`, whose arms an index can answer.
    fn compare_fields(&mut self, symbol: &str, pairs: Vec<[Expr; 2]>) -> Result<Expr> {
        let mut compare = |symbol, pair: &[Expr; 2]| self.operator(symbol, pair.to_vec(), -1);
        let strictly = match symbol {
            "=" | "<>" => {
                let terms =
                    pairs.iter().map(|pair| compare(symbol, pair)).collect::<Result<_>>()?;
                return Ok(Expr::junction(if symbol == "=" { Op::And } else { Op::Or }, terms));
            }
            _ if pairs.len() > ORDERED_FIELDS_MAX => {
                return Err(super::too_complex("the rows to compare are too wide"));
            }
            "<" | "<=" => "<",
            ">" | ">=" => ">",
            _ => return Err(Error::unsupported(format!("comparing rows by {symbol}"))),
        };
        let (mut arms, mut equal) = (Vec::new(), Vec::new());
        for (position, pair) in pairs.iter().enumerate() {
            let mut decisive =
                compare(if position + 1 == pairs.len() { symbol } else { strictly }, pair)?;
            // It fails if it is reached, and AND goes on after a NULL.
            if position > 0 && is_call_of("_pg_uncollated", &decisive) {
                let operands =
                    vec![Expr::junction(Op::And, equal.clone()), decisive, Expr::null(Type::Bool)];
                decisive = Expr::apply(Op::Case, operands, Type::Bool);
            }
            arms.push(Expr::junction(Op::And, [&equal[..], &[decisive]].concat()));
            equal.push(compare("=", pair)?);
        }
        Ok(Expr::junction(Op::Or, arms))
    }

    fn is_distinct(&mut self, left: &Node, right: &Node) -> Result<Expr> {
        let pairs = match is_row(left) && is_row(right) {
            true => pairs(self.fields(left, &[])?.1, self.fields(right, &[])?.1)?,
            false => vec![[self.bind(left)?, self.bind(right)?]],
        };
        let differ = |pair: [Expr; 2]| match pair {
            [other, null] | [null, other] if matches!(null.kind, Kind::Constant(Value::Null)) => {
                Ok(Expr::apply(Op::IsNotNull, vec![other], Type::Bool))
            }
            [left, right] => {
                let (equal, sides) = self.test("=", left, right)?;
                Ok(without_arrays(Expr::apply(
                    Op::Distinct(Box::new(equal)),
                    sides.into(),
                    Type::Bool,
                )))
            }
        };
        Ok(Expr::junction(Op::Or, pairs.into_iter().map(differ).collect::<Result<_>>()?))
    }

    fn in_list(&mut self, left: &Node, list: &[Node]) -> Result<Expr> {
        if is_row(left) || list.len() == 1 {
            let arms = list.iter().map(|item| self.binary("=", left, item));
            return Ok(Expr::junction(Op::Or, arms.collect::<Result<_>>()?));
        }
        let tested = self.bind(left)?;
        let list = list.iter().map(|item| self.bind(item)).collect::<Result<Vec<_>>>()?;
        self.refuse_ctid_literal(&tested, list.iter())?;
        // As in PostgreSQL, an item that reads a column has no part in choosing a common type.
        let is_shared = |item: &Expr| {
            item.slots().is_empty() || self.level_of(&item.slots()) + 1 < self.scopes.len()
        };
        let is_alike = |item: &Expr| [tested.ty, Type::Unknown].contains(&item.ty);
        if list.iter().all(is_shared) || list.iter().all(is_alike) && !tested.is_volatile() {
            return self.in_common_type(tested, list);
        }
        let (mut shared, mut lone): (Vec<_>, Vec<_>) = list.into_iter().partition(is_shared);
        if shared.len() == 1 {
            lone.append(&mut shared);
        }
        let mut arms = Vec::new();
        if !shared.is_empty() {
            arms.push(self.in_common_type(tested.clone(), shared)?);
        }
        for item in lone {
            arms.push(self.operator("=", vec![tested.clone(), item], -1)?);
        }
        Ok(Expr::junction(Op::Or, arms))
    }

    fn in_common_type(&mut self, tested: Expr, list: Vec<Expr>) -> Result<Expr> {
        let types = std::iter::once(&tested).chain(&list).map(|expr| expr.ty);
        let common = cast::common_type("IN", types).ok();
        let equal = common.and_then(|common| resolve_operator("=", &[tested.ty, common]).ok());
        let (Some(common), Some(equal)) =
            (common, equal.filter(|call| call.comparison().is_some()))
        else {
            let arms =
                list.into_iter().map(|item| self.operator("=", vec![tested.clone(), item], -1));
            return Ok(Expr::junction(Op::Or, arms.collect::<Result<_>>()?));
        };
        self.note_applied(ExtensionOperator::owner(&equal.arguments), "=", &equal.arguments);
        let mut operands = vec![self.coerce(tested, equal.arguments[0], CastContext::Implicit)?];
        for item in list {
            let item = self.coerce(item, common, CastContext::Implicit)?;
            operands.push(self.coerce(item, equal.arguments[1], CastContext::Implicit)?);
        }
        let constant = |item: &Expr| {
            if let Kind::Constant(value) = &item.kind { Some(value.clone()) } else { None }
        };
        let Some(mut set) = operands[1..].iter().map(constant).collect::<Option<Vec<_>>>() else {
            return Ok(Expr::apply(Op::In, operands, Type::Bool));
        };
        set.sort();
        set.dedup();
        let set = Expr::constant(Value::array(equal.arguments[1], set), Type::Unknown);
        Ok(Expr::apply(Op::InSorted { row: false }, vec![operands.swap_remove(0), set], Type::Bool))
    }

    /// As in PostgreSQL, each comparison computes its operands anew, volatile ones too.
    fn between(&mut self, tested: &Node, bounds: &[Node], symmetric: bool) -> Result<Expr> {
        let [low, high] = bounds else { return tree::given(None) };
        if let (Some(first), Some(end), false) =
            (start_of_page(low), start_of_page(high), symmetric)
            && matches!(tested.node, Some(NodeEnum::ColumnRef(_)))
            && let row = self.bind(tested)?
            && self.table_of_ctid(&row).is_some()
        {
            return self.operator(
                if first == 0 && end > 0 { "=" } else { "<>" },
                vec![row.clone(), row],
                -1,
            );
        }
        let nodes = [tested, low, high];
        let mut bound = None;
        if !is_row(tested) || symmetric {
            let volatiles = self.volatiles;
            let operands = [self.bind(tested)?, self.bind(low)?, self.bind(high)?];
            // Copies of a subquery would share its result.
            let is_shared = self.volatiles > volatiles && operands.iter().any(Expr::has_subquery);
            bound = (!is_shared).then_some(operands);
        }
        let mut compare = |symbol, at: usize| match &bound {
            Some(operands) => {
                self.operator(symbol, vec![operands[0].clone(), operands[at].clone()], -1)
            }
            None => self.binary(symbol, tested, nodes[at]),
        };
        let mut within = |low, high| {
            Ok(Expr::junction(Op::And, vec![compare(">=", low)?, compare("<=", high)?]))
        };
        let forward = within(1, 2);
        if symmetric { Ok(Expr::junction(Op::Or, vec![forward?, within(2, 1)?])) } else { forward }
    }

    /// ANY or ALL of an array.
    fn quantify(&mut self, symbol: &str, left: &Node, right: &Node, all: bool) -> Result<Expr> {
        let (left, array) = (self.bind(left)?, self.bind(right)?);
        self.refuse_ctid_literal(&left, [&array].into_iter())?;
        let element = match array.ty.element() {
            Some(element) => element,
            None if array.ty == Type::Unknown => Type::Unknown,
            None => {
                return fault(
                    SqlState::WRONG_OBJECT_TYPE,
                    -1,
                    "op ANY/ALL (array) requires array on right side",
                );
            }
        };
        let (test, [left, item]) = self
            .test(symbol, left, Expr::null(element).collated(array.collation))
            .map_err(|mut error| {
                if error.state == SqlState::DATATYPE_MISMATCH {
                    error.state = SqlState::WRONG_OBJECT_TYPE;
                }
                error
            })?;
        if item.as_nullable_row().is_some() {
            return Err(super::collation::unordered_rows());
        }
        if let Some((_, [text, Expr { kind: Kind::Constant(Value::Text(locale)), .. }])) =
            item.as_apply()
        {
            let array = self.coerce(array, array_of(text.ty)?, CastContext::Implicit)?;
            let keys = super::collation::localized("_pg_sort_keys", array, locale)?;
            return Ok(Expr::apply(
                Op::Quantified { test: Box::new(test), all },
                vec![left, keys],
                Type::Bool,
            ));
        }
        let array = match element != Type::Unknown && cast::is_relabel(element, item.ty) {
            true => array,
            false => self.coerce(array, array_of(item.ty)?, CastContext::Implicit)?,
        };
        let is_keyed = super::collation::is_call_of("_pg_order_keys", &item);
        let array = if is_keyed { self.with_order_keys(array)? } else { array };
        Ok(Expr::apply(Op::Quantified { test: Box::new(test), all }, vec![left, array], Type::Bool))
    }
}

/// Whether it is a constant that a cast to a timestamp, in some time zone, would not fit.
fn is_beyond_timestamps(moment: &Expr) -> bool {
    let instant = match moment.kind {
        Kind::Constant(Value::Date(date)) => date.midnight(),
        Kind::Constant(Value::Timestamp(local)) if moment.ty == Type::Timestamp => Ok(local),
        _ => return false,
    };
    instant.and_then(|it| it.plus_micros(-MICROS_PER_DAY)?.plus_micros(2 * MICROS_PER_DAY)).is_err()
}

/// Whole rows are compared as they are, with no casts of their fields.
fn refuse_dissimilar_rows(
    catalog: &crate::catalog::Catalog,
    left: &Expr,
    right: &Expr,
) -> Result<()> {
    let types = |row: &Expr| match row.as_apply() {
        Some((Op::Row { types, .. }, _)) => Some(types.to_vec()),
        _ => Some(catalog.fields(row.ty)?.iter().map(|it| it.ty).collect()),
    };
    let (Some(left), Some(right)) = (&types(left), &types(right)) else { return Ok(()) };
    if left.len() != right.len() && left.iter().zip(right).all(|(a, b)| a == b) {
        return Err(Error::unsupported("comparing rows with different numbers of columns"));
    }
    let Some(at) = left.iter().zip(right).position(|(left, right)| left != right) else {
        return Ok(());
    };
    // PostgreSQL fails only if the fields before are equal, which is not known yet.
    let state = if at == 0 { SqlState::DATATYPE_MISMATCH } else { SqlState::FEATURE_NOT_SUPPORTED };
    let (left, right, column) = (left[at], right[at], at + 1);
    Err(Error::new(
        state,
        format!(
            "cannot compare dissimilar column types {left} and {right} at record column {column}"
        ),
    ))
}

fn is_row(node: &Node) -> bool {
    matches!(node.node, Some(NodeEnum::RowExpr(_)))
}

fn items(node: &Node) -> &[Node] {
    if let Some(NodeEnum::List(list)) = &node.node { &list.items } else { &[] }
}

fn pairs(left: Vec<Expr>, right: Vec<Expr>) -> Result<Vec<[Expr; 2]>> {
    if left.len() != right.len() {
        return fault(SqlState::SYNTAX_ERROR, -1, "unequal number of entries in row expressions");
    }
    if left.is_empty() {
        return fault(SqlState::FEATURE_NOT_SUPPORTED, -1, "cannot compare rows of zero length");
    }
    Ok(left.into_iter().zip(right).map(Into::into).collect())
}
