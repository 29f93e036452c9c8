//! Expressions, apart from operators (`compare`), calls (`call`) and subqueries (`subquery`).

use rookery_syntax::ast::{
    self, BoolExprType, BoolTestType, MinMaxOp, Node, NodeEnum, NullTestType, a_const,
};
use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Result, SqlState, Type, Typmod, Value};

use super::coerce::array_of;
use super::dumped::without_arrays;
use super::output::refuse_if_too_wide;
use super::scope::is_star;
use super::select::comparable;
use super::{Binder, Clause, Located, PARAMETERS_MAX, Taken, Usage, WORK_MAX, fault, too_complex};
use crate::catalog::Oid;
use crate::expr::{Comparison, Expr, Kind, Op};
use crate::plan::Output;
use crate::system::Field;
use crate::tree::{self, each};

impl Binder<'_> {
    /// It may be of unknown type: pass it to `assign` or `coerce`.
    pub fn expr(&mut self, node: &Node, clause: Clause) -> Result<Expr> {
        self.in_clause(clause, |binder| binder.bind(node))
    }

    pub fn condition(&mut self, node: &Node, clause: Clause) -> Result<Expr> {
        let expr = self.expr(node, clause)?;
        let construct = match clause {
            Clause::JoinOn => "JOIN/ON",
            Clause::Check => "CHECK",
            Clause::Index => "WHERE",
            _ => clause.name(),
        };
        self.demand(expr, Type::Bool, construct)
    }

    /// The WHERE of ON CONFLICT that picks a partial index.
    pub fn arbiter_condition(&mut self, node: &Node) -> Result<Expr> {
        self.scope_mut().takes_parameters = true;
        let condition = self.condition(node, Clause::Index);
        self.scope_mut().takes_parameters = false;
        condition
    }

    pub(super) fn bind(&mut self, node: &Node) -> Result<Expr> {
        let outer = self.applied_extensions.len();
        let expr = self.nested(1, 1, |binder| binder.dispatch(tree::given(node.node.as_ref())?))?;
        if self.applied_extensions.len() > outer {
            self.note_extension_operator(node, outer);
        }
        // BETWEEN and its kin use an operand twice, so nesting them doubles the work each time.
        if expr.size() as usize > WORK_MAX {
            return Err(too_complex("the expression is too large"));
        }
        self.shape.nodes = self.shape.nodes.max(self.work).max(expr.size() as usize);
        Ok(expr)
    }

    /// Binds where nothing else will give a literal its type.
    pub(super) fn typed(&mut self, node: &Node) -> Result<Expr> {
        let expr = self.bind(node)?;
        self.known(expr)
    }

    /// Binds a list, in which `table.*` stands for its columns.
    pub(super) fn bind_all(&mut self, nodes: &[Node]) -> Result<Vec<Expr>> {
        let mut exprs = Vec::with_capacity(nodes.len());
        for node in nodes {
            match &node.node {
                Some(NodeEnum::ColumnRef(reference)) if is_star(reference) => {
                    let columns = self.spread_star(reference).at(reference.location)?;
                    exprs.extend(columns.into_iter().map(|column| column.expr));
                    refuse_if_too_wide(exprs.len())?;
                }
                Some(NodeEnum::AIndirection(path))
                    if let [Node { node: Some(NodeEnum::AStar(_)) }] = path.indirection[..] =>
                {
                    let row = self.child(&path.arg)?;
                    for field in self.mention_selection(&path.arg, |it| it.fields_of(&row, "*"))? {
                        self.note_use(field.origin);
                        exprs.push(field.expr);
                    }
                    refuse_if_too_wide(exprs.len())?;
                }
                _ => exprs.push(self.bind(node)?),
            }
        }
        Ok(exprs)
    }

    /// One item of VALUES, which is several if it ends in `.*`.
    pub fn listed(&mut self, node: &Node) -> Result<Vec<Expr>> {
        self.in_clause(Clause::Values, |binder| binder.bind_all(std::slice::from_ref(node)))
    }

    pub(super) fn child(&mut self, node: &Option<Box<Node>>) -> Result<Expr> {
        self.bind(tree::given(node.as_deref())?)
    }

    fn dispatch(&mut self, node: &NodeEnum) -> Result<Expr> {
        let (expr, location) = match node {
            NodeEnum::AConst(node) => (constant(node), node.location),
            NodeEnum::ColumnRef(node) => {
                (self.column(node).map(|column| column.expr), node.location)
            }
            NodeEnum::ParamRef(node) => (self.parameter(node.number), node.location),
            NodeEnum::TypeCast(node) => (self.type_cast(node), node.location),
            NodeEnum::AExpr(node) => (self.operation(node), node.location),
            NodeEnum::BoolExpr(node) => (self.logic(node), node.location),
            NodeEnum::NullTest(node) => (self.null_test(node), node.location),
            NodeEnum::BooleanTest(node) => (self.boolean_test(node), node.location),
            NodeEnum::FuncCall(node) => (self.call(node), node.location),
            NodeEnum::SqlvalueFunction(node) => (self.keyword_function(node), node.location),
            NodeEnum::SubLink(node) => {
                (self.unlocked(|binder| binder.sublink(node)), node.location)
            }
            NodeEnum::CaseExpr(node) => (self.case(node), node.location),
            NodeEnum::CoalesceExpr(node) => {
                (self.pick(Op::Coalesce, "COALESCE", &node.args), node.location)
            }
            NodeEnum::MinMaxExpr(node) if node.op() == MinMaxOp::IsGreatest => (
                self.pick(Op::Greatest, "GREATEST", &node.args).and_then(comparable),
                node.location,
            ),
            NodeEnum::MinMaxExpr(node) => {
                (self.pick(Op::Least, "LEAST", &node.args).and_then(comparable), node.location)
            }
            NodeEnum::AArrayExpr(node) => (self.array(node, None), node.location),
            NodeEnum::RowExpr(node) => (self.row_value(&node.args), node.location),
            NodeEnum::AIndirection(node) => (self.indirection(node), -1),
            NodeEnum::CollateClause(node) => (self.collate(node), node.location),
            NodeEnum::SetToDefault(node) => {
                return fault(
                    SqlState::SYNTAX_ERROR,
                    node.location,
                    "DEFAULT is not allowed in this context",
                );
            }
            NodeEnum::GroupingFunc(node) => (self.grouping_call(&node.args), node.location),
            NodeEnum::CurrentOfExpr(_) => return Err(Error::unsupported("WHERE CURRENT OF")),
            NodeEnum::XmlExpr(_) | NodeEnum::XmlSerialize(_) => {
                return Err(Error::unsupported("XML"));
            }
            _ if let Some(own) = self.own_call_in_place_of(node, Self::own_call)? => (Ok(own), -1),
            NodeEnum::MergeSupportFunc(node) => (self.merge_action(), node.location),
            _ => (self.json(node), -1),
        };
        // An expression is pointed at by its leftmost token, and an error in it by its operator.
        let expr = expr.at(location)?;
        let first = expr.as_apply().and_then(|(_, operands)| operands.first());
        let starts = [location, expr.location, first.map_or(-1, |operand| operand.location)];
        Ok(expr.at(starts.into_iter().filter(|&start| start >= 0).min().unwrap_or(-1)))
    }

    fn parameter(&mut self, number: i32) -> Result<Expr> {
        let number = usize::try_from(number).unwrap_or(0);
        if let Some(variable) =
            self.variables.as_ref().and_then(|_| self.variable(None, &format!("${number}")))
        {
            return Ok(variable);
        }
        if !(1..=PARAMETERS_MAX).contains(&number)
            || self.variables.is_some()
            || self.scope().clause.is_stored() && !self.scope().takes_parameters
        {
            return Err(Error::new(
                SqlState::UNDEFINED_PARAMETER,
                format!("there is no parameter ${number}"),
            ));
        }
        self.parameters.resize(self.parameters.len().max(number), None);
        Ok(self.learnt(Expr::new(Kind::Parameter(number - 1), Type::Unknown)))
    }

    fn logic(&mut self, logic: &ast::BoolExpr) -> Result<Expr> {
        let (op, title) = match logic.boolop() {
            BoolExprType::AndExpr => (Op::And, "AND"),
            BoolExprType::OrExpr => (Op::Or, "OR"),
            _ => (Op::Not, "NOT"),
        };
        let mut terms = Vec::with_capacity(logic.args.len());
        for node in &logic.args {
            let term = self.bind(node)?;
            let term = self.demand(term, Type::Bool, title)?;
            match term.as_apply() {
                Some((Op::Or, arms)) if op == Op::Or => terms.extend_from_slice(arms),
                _ => terms.push(term),
            }
        }
        Ok(Expr::apply(op, terms, Type::Bool))
    }

    fn null_test(&mut self, test: &ast::NullTest) -> Result<Expr> {
        let (tested, null) = (self.child(&test.arg)?, test.nulltesttype() == NullTestType::IsNull);
        let op = match tested.ty {
            Type::Record | Type::Row(_) => Op::FieldsAre { null },
            _ if null => Op::IsNull,
            _ => Op::IsNotNull,
        };
        Ok(Expr::apply(op, vec![tested], Type::Bool))
    }

    fn boolean_test(&mut self, test: &ast::BooleanTest) -> Result<Expr> {
        let (title, truth, negated) = match test.booltesttype() {
            BoolTestType::IsTrue => ("IS TRUE", Some(true), false),
            BoolTestType::IsNotTrue => ("IS NOT TRUE", Some(true), true),
            BoolTestType::IsFalse => ("IS FALSE", Some(false), false),
            BoolTestType::IsNotFalse => ("IS NOT FALSE", Some(false), true),
            BoolTestType::IsUnknown => ("IS UNKNOWN", None, false),
            _ => ("IS NOT UNKNOWN", None, true),
        };
        let tested = self.child(&test.arg)?;
        let sides =
            vec![self.demand(tested, Type::Bool, title)?, Expr::constant(truth.into(), Type::Bool)];
        let distinct = Op::Distinct(Box::new(Op::Compare(Comparison::Equal)));
        Ok(Expr::apply(distinct, sides, Type::Bool).negated_if(!negated))
    }

    fn case(&mut self, case: &ast::CaseExpr) -> Result<Expr> {
        let subject = case.arg.as_deref().map(|node| self.typed(node)).transpose()?;
        let bind = |binder: &mut Self, subject: Option<Expr>| {
            // ELSE comes first in deciding the type.
            let (mut conditions, mut results) = (Vec::new(), vec![Expr::null(Type::Unknown)]);
            for arm in each!(CaseWhen in case.args) {
                let mut condition = binder.child(&arm.expr)?;
                if let Some(subject) = &subject {
                    condition = without_arrays(binder.operator(
                        "=",
                        vec![subject.clone(), condition],
                        arm.location,
                    )?);
                }
                conditions.push(binder.demand(condition, Type::Bool, "CASE/WHEN")?);
                results.push(binder.child(&arm.result)?);
            }
            if case.defresult.is_some() {
                results[0] = binder.child(&case.defresult)?;
            }
            let mut results = binder.unify("CASE", results)?;
            let (like, otherwise) = (Expr::null_like(&results), results.remove(0));
            let arms = conditions.into_iter().zip(results).flat_map(<[Expr; 2]>::from);
            Ok(Expr::apply(Op::Case, arms.chain([otherwise]).collect(), like.ty).typed_like(&like))
        };
        let expr = match subject {
            Some(subject) => {
                self.computed_once(subject, |binder, subject| bind(binder, Some(subject)))?
            }
            None => bind(self, None)?,
        };
        self.refuse_sets(expr, "CASE")
    }

    /// Builds something that uses `value` several times.
    pub(super) fn computed_once(
        &mut self,
        value: Expr,
        build: impl FnOnce(&mut Self, Expr) -> Result<Expr>,
    ) -> Result<Expr> {
        // A check has no slots.
        if !value.is_volatile() || self.scope().clause == Clause::Check {
            return build(self, value);
        }
        let slot = self.new_slot();
        let body = build(self, value.in_slot(slot))?;
        Ok(Expr::apply(Op::Let(slot), vec![value, body.clone()], body.ty).typed_like(&body))
    }

    fn pick(&mut self, op: Op, title: &str, nodes: &[Node]) -> Result<Expr> {
        let branches = nodes.iter().map(|node| self.bind(node)).collect::<Result<_>>()?;
        let mut branches = self.unify(title, branches)?;
        if op == Op::Coalesce {
            return self.refuse_sets(Expr::among(op, branches), title);
        }
        if self.lacks_collation(&branches) {
            let operands = vec![
                self.function("num_nonnulls", branches.clone(), &[])?,
                Expr::constant(1.into(), Type::Int4),
            ];
            let (compares, first) =
                (self.operator(">", operands, -1)?, Expr::among(Op::Coalesce, branches));
            let (ty, failure) = (first.ty, super::collation::uncollated(vec![first.clone()])?);
            return Ok(Expr::apply(Op::Case, vec![compares, failure, first], ty));
        }
        let like = self.tag(&mut branches)?;
        if like.is_some() {
            self.rank_ties(&op, &mut branches)?;
        }
        self.untagged(Expr::among(op, branches), like)
    }

    /// A set-returning function runs beforehand, so it cannot be left unrun on a condition.
    fn refuse_sets(&self, expr: Expr, construct: &str) -> Result<Expr> {
        if self.scope().reads_set(&expr) {
            let message = format!("set-returning functions are not allowed in {construct}");
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Ok(expr)
    }

    /// `element` is given if the array is about to be cast.
    pub(super) fn array(
        &mut self,
        array: &ast::AArrayExpr,
        element: Option<(Type, Typmod)>,
    ) -> Result<Expr> {
        // An array of empty arrays is empty, and has no dimension.
        let written =
            if element.is_some() && has_no_items(array) { &[][..] } else { &array.elements };
        if element.is_some() && each!(AArrayExpr in written).next().is_some() {
            return Err(Error::unsupported("an array of several dimensions"));
        }
        let items = written.iter().map(|node| self.bind(node)).collect::<Result<Vec<_>>>()?;
        items
            .iter()
            .filter(|item| item.ty.is_array())
            .try_for_each(|item| array_of(item.ty).map(drop))?;
        let items = match element {
            Some((ty, typmod)) => {
                let items = items.into_iter().map(|item| self.convert_with(item, ty, typmod));
                items.collect::<Result<_>>()?
            }
            None if items.is_empty() => {
                let error = Error::new(
                    SqlState::INDETERMINATE_DATATYPE,
                    "cannot determine type of empty array",
                );
                return Err(error.with_hint(
                    "Explicitly cast to the desired type, for example ARRAY[]::integer[].",
                ));
            }
            None => self.unify("ARRAY", items)?,
        };
        let element = element.map_or_else(|| items[0].ty, |(ty, _)| ty);
        Ok(Expr::apply(Op::Array(element), items, array_of(element)?))
    }

    fn row_value(&mut self, nodes: &[Node]) -> Result<Expr> {
        let fields = self.bind_all(nodes)?;
        Ok(Expr::row(fields.into_iter().map(|field| self.known(field)).collect::<Result<_>>()?))
    }

    fn indirection(&mut self, path: &ast::AIndirection) -> Result<Expr> {
        let mut expr = self.child(&path.arg)?;
        if (expr.ty.element().is_some() || expr.ty == Type::Hstore)
            && each!(AIndices in path.indirection.get(1..2).unwrap_or_default()).next().is_some()
        {
            return Err(Error::unsupported("an array of several dimensions"));
        }
        for step in &path.indirection {
            self.descend(1)?;
            expr = match &step.node {
                Some(NodeEnum::AIndices(indices)) => self.subscript(expr, indices)?,
                Some(NodeEnum::String(name)) => {
                    let ty = expr.ty;
                    let field =
                        self.mention_selection(&path.arg, |binder| binder.field(expr, &name.sval));
                    field.or_else(|error| {
                        self.refuse_call_as_field(&name.sval, ty).and(Err(error))
                    })?
                }
                _ => return Err(Error::unsupported("selecting every field of a row")),
            };
        }
        Ok(expr)
    }

    pub(super) fn field(&mut self, row: Expr, name: &str) -> Result<Expr> {
        let found = self.fields_of(&row, name)?.into_iter().find(|field| field.name == name);
        self.note_use(found.as_ref().and_then(|field| field.origin));
        let message = format!("could not identify column \"{name}\" in record data type");
        found.map_or_else(
            || fault(SqlState::UNDEFINED_COLUMN, row.location, message),
            |field| Ok(field.expr),
        )
    }

    /// The fields of a row that is not put together in this statement, if they are known.
    pub(super) fn declared_fields(&mut self, row: &Expr) -> Result<Option<Vec<Field>>> {
        self.rely_on_type(row.ty);
        let of_set = || self.fields.get(&row.as_slot()?).filter(|it| !it.is_empty()).cloned();
        let of_call = || match row.as_apply() {
            Some((Op::Effect(effect), _)) if row.ty == Type::Record => {
                let columns = effect.as_ref().columns.iter();
                Some(columns.map(|&(name, ty)| Field::new(name, ty)).collect())
            }
            _ => row.as_invocation()?.fields.clone(),
        };
        Ok(self
            .fields_of_variable(row)?
            .or_else(|| self.catalog.fields(row.ty))
            .or_else(of_call)
            .or_else(of_set))
    }

    /// The fields of a row, for `.asked`.
    pub(super) fn fields_of(&mut self, row: &Expr, asked: &str) -> Result<Vec<Output>> {
        self.mention_fields(row.location);
        let field = |name: &str, expr| Output { name: name.to_owned(), expr, origin: None };
        match (row.as_apply(), self.declared_fields(row)?) {
            _ if !row.ty.is_row() => {
                let message = format!(
                    "column notation .{asked} applied to type {}, which is not a composite type",
                    row.ty
                );
                fault(SqlState::WRONG_OBJECT_TYPE, row.location, message)
            }
            _ if let Some((row, presence)) = row.as_nullable_row() => {
                let guarded = |field: Output| Output {
                    expr: field.expr.unless_null(presence.clone()),
                    ..field
                };
                Ok(self.fields_of(row, asked)?.into_iter().map(guarded).collect())
            }
            (Some((Op::Row { names: Some(names), .. }, fields)), _)
                if let Some((source, columns)) = self.declared_columns_of(names) =>
            {
                let is_asked = |name: &str| asked == "*" || name == asked;
                let then = columns.iter().map(|column| (&*column.name, &column.expr));
                let now = names.iter().map(|name| &**name).zip(fields);
                if !then.filter(|it| is_asked(it.0)).eq(now.filter(|it| is_asked(it.0))) {
                    self.mention_taken(source, Taken::ByPlace);
                }
                Ok(columns)
            }
            (Some((Op::Row { names: Some(names), .. }, operands)), _) => Ok(names
                .iter()
                .zip(operands)
                .map(|(name, expr)| field(name, expr.clone()))
                .collect()),
            (Some((Op::Row { names: None, .. }, operands)), _) => {
                let numbered =
                    |(at, it): (usize, &Expr)| field(&Field::name_at(None, at), it.clone());
                Ok(operands.iter().enumerate().map(numbered).collect())
            }
            (_, Some(fields)) => {
                if let Type::Row(oid) = row.ty {
                    self.note_usage(-1, || match asked {
                        "*" => Usage::AllFields(Oid(oid)),
                        name => Usage::Field(Oid(oid), name.to_owned()),
                    });
                }
                let width = fields.len();
                let of_row = |(at, it): (usize, Field)| field(&it.name, it.of(row, (at, width)));
                Ok(fields.into_iter().enumerate().map(of_row).collect())
            }
            _ => Err(Error::unsupported("selecting a field of this row")),
        }
    }

    fn subscript(&mut self, container: Expr, indices: &ast::AIndices) -> Result<Expr> {
        let (ty, typmod, location) = (container.ty, container.typmod, container.location);
        let Some(element) = ty.element() else {
            if ty == Type::Jsonb && !indices.is_slice {
                return self.json_subscript(container, indices);
            }
            if ty == Type::Hstore {
                return self.hstore_subscript(container, indices);
            }
            // A name is also its characters, counted from zero.
            if ty == Type::Name && !indices.is_slice {
                let operands =
                    vec![self.child(&indices.uidx)?, Expr::constant(1.into(), Type::Int4)];
                let (one, start) = (operands[1].clone(), self.operator("+", operands, location)?);
                let character = self.function("substr", vec![container, start, one], &[])?;
                return self.coerce(character, Type::Char, CastContext::Explicit);
            }
            let message =
                format!("cannot subscript type {ty} because it does not support subscripting");
            return fault(SqlState::DATATYPE_MISMATCH, location, message);
        };
        let mut bound = |node: &Option<Box<Node>>, otherwise: i32| match node {
            None => Ok(Expr::constant(otherwise.into(), Type::Int4)),
            Some(node) => {
                let expr = self.bind(node)?;
                let location = expr.location;
                self.coerce(expr, Type::Int4, CastContext::Assignment).or_else(|error| match error
                    .state
                {
                    SqlState::CANNOT_COERCE => fault(
                        SqlState::DATATYPE_MISMATCH,
                        location,
                        "array subscript must have type integer",
                    ),
                    _ => Err(error),
                })
            }
        };
        let expr = if indices.is_slice {
            let operands =
                vec![container, bound(&indices.lidx, i32::MIN)?, bound(&indices.uidx, i32::MAX)?];
            Expr::apply(Op::Slice, operands, array_of(element)?)
        } else {
            without_arrays(Expr::apply(
                Op::Subscript,
                vec![container, bound(&indices.uidx, 0)?],
                element,
            ))
        };
        Ok(expr.with_typmod(typmod))
    }

    fn hstore_subscript(&mut self, pairs: Expr, indices: &ast::AIndices) -> Result<Expr> {
        if indices.is_slice {
            return Err(Error::unsupported("a slice of an hstore"));
        }
        let key = self.child(&indices.uidx)?;
        let key = self.demand(key, Type::Text, "an hstore subscript")?;
        let fetch = rookery_function::resolve_operator("->", &[Type::Hstore, Type::Text])?;
        Ok(Expr::apply(fetch.into(), vec![pairs, key], Type::Text))
    }

    fn json_subscript(&mut self, document: Expr, indices: &ast::AIndices) -> Result<Expr> {
        let step = self.typed(tree::given(indices.uidx.as_deref())?)?;
        if ![Type::Int4, Type::Text]
            .iter()
            .any(|&ty| cast::allowed(step.ty, ty, CastContext::Implicit))
        {
            let message = format!("subscript type {} is not supported", step.ty);
            return fault(SqlState::DATATYPE_MISMATCH, step.location, message);
        }
        self.json_step(document, step)
    }

    /// Whether a step is a key or a position depends on the document, and not on its own type.
    pub(super) fn json_step(&mut self, document: Expr, step: Expr) -> Result<Expr> {
        let step = self.coerce(step, Type::Text, CastContext::Explicit)?;
        self.function("jsonb_extract_path", vec![document, step], &[])
    }
}

/// Whether it has nothing but arrays that have none.
fn has_no_items(array: &ast::AArrayExpr) -> bool {
    let is_empty =
        |node: &Node| matches!(&node.node, Some(NodeEnum::AArrayExpr(it)) if has_no_items(it));
    array.elements.iter().all(is_empty)
}

fn constant(constant: &ast::AConst) -> Result<Expr> {
    let (value, ty) = match &constant.val {
        None => (Value::Null, Type::Unknown),
        Some(a_const::Val::Ival(int)) => (int.ival.into(), Type::Int4),
        Some(a_const::Val::Fval(number)) => match number.fval.parse::<i64>() {
            Ok(int) if i32::try_from(int).is_ok() => (int.into(), Type::Int4),
            Ok(int) => (int.into(), Type::Int8),
            Err(_) => (Value::Numeric(number.fval.parse()?), Type::Numeric),
        },
        Some(a_const::Val::Boolval(truth)) => (truth.boolval.into(), Type::Bool),
        Some(a_const::Val::Sval(text)) => (Value::text(&text.sval), Type::Unknown),
        Some(a_const::Val::Bsval(bits)) => (rookery_value::bits::parse(&bits.bsval)?, Type::Bit),
    };
    Ok(Expr::constant(value, ty))
}

pub fn require_collatable(ty: Type) -> Result<()> {
    if !ty.element().unwrap_or(ty).is_string() {
        let message = format!("collations are not supported by type {ty}");
        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
    }
    Ok(())
}
