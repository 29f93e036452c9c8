//! Stored expressions, spelled as PostgreSQL spells them: `(price > (0)::numeric)` for `price > 0`.
//!
//! Migration tools compare and parse this text. It is made from the parse tree, with the types
//! that the binder finds for each node. Rarer forms are shown as they were written.
//!
//! A dump is made of it too. So what was spelled is bound again, and if that is not the expression
//! that is stored, the whole is shown as it was written.

mod rare;

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_function::quote_identifier;
use rookery_syntax::Statement;
use rookery_syntax::ast::{
    self, AExprKind, BoolExprType, CoercionForm, MinMaxOp, Node, NodeEnum, NullTestType, a_const,
};
use rookery_value::cast;
use rookery_value::{Error, Result, Type, Typmod};

use super::class::Attribute;
use super::explicit::explicit;
use super::{is_named, operator, relation_of};
use crate::Context;
use crate::bind::{Binder, Bound, Clause, ExtensionOperator};
use crate::catalog::{Catalog, Entry, Form, Formula, Oid, Relation, Routine, Table};
use crate::ddl::formula;
use crate::expr::{Expr, Kind, Op};
use crate::tree::{self, each};

/// Each node is bound afresh with all beneath it, so the work grows with the square of the depth.
/// An expression that would take more is shown as it was written.
const NODES_BOUND_MAX: u32 = 50_000;

/// What stands for a `pg_node_tree`: the type that a bare literal takes, and the expressions.
pub(super) fn stored(sql: &str, ty: Type) -> String {
    stored_with(sql, (ty, Typmod::NONE))
}

pub(super) fn stored_with(sql: &str, (ty, typmod): (Type, Typmod)) -> String {
    format!("{}/{}:{sql}", ty.oid(), typmod.0)
}

/// `pg_get_expr`. With `pretty`, only the parentheses that are needed.
pub(super) fn spell(context: &Context<'_>, relation: Oid, stored: &str, pretty: bool) -> String {
    let parts = stored.split_once(':').and_then(|(bare, sql)| {
        let (oid, typmod) = bare.split_once('/')?;
        Some(((Type::from_oid(oid.parse().ok()?)?, Typmod(typmod.parse().ok()?)), sql))
    });
    let Some((bare, sql)) = parts else { return stored.to_owned() };
    let of_domain = context.catalog().domain(relation).map(|it| it.as_table());
    let table = match context.catalog().relation(relation) {
        Some(Relation::Table(table)) => Some(table),
        _ => of_domain.as_ref(),
    };
    let subject = Subject { context, form: &Form::Expression(table.cloned(), bare) };
    context.names().with_type_names(&subject.spelled(sql, Style::of(pretty)))
}

/// The WHEN of a trigger.
pub(super) fn condition(context: &Context<'_>, table: &Table, sql: &str, pretty: bool) -> String {
    let subject = Subject { context, form: &Form::Condition(table) };
    context.names().with_type_names(&subject.spelled(sql, Style::of(pretty)))
}

/// A formula of `table` with its types written out, and with enums by their oids still.
pub fn typed(context: &Context<'_>, table: &Arc<Table>, sql: &str, bare: (Type, Typmod)) -> String {
    Subject { context, form: &Form::Expression(Some(table.clone()), bare) }
        .spelled(sql, Style::Typed)
}

impl Catalog {
    /// The relation, enum or schema that must exist for a value of `regclass` or its kin to name anything.
    pub(crate) fn owner_of(&self, ty: Type, oid: Oid) -> Option<Oid> {
        match ty {
            Type::Regclass => self.relation(oid).map(Relation::oid),
            Type::Regnamespace => matches!(self.entry(oid)?, Entry::Schema(_)).then_some(oid),
            Type::Regproc | Type::Regprocedure => self.routine(oid).map(|own| own.oid),
            Type::Regtype => match self.enumeration(Type::from_oid(oid.0)?) {
                Some(own) => Some(own.oid),
                None => self.relation(relation_of(oid)).map(Relation::oid),
            },
            _ => None,
        }
    }
}

/// Puts names in place of the oids that stand for relations and their kin in stored SQL. `literals`
/// are from binding it.
pub(super) fn name_oids(
    context: &Context<'_>,
    sql: &mut String,
    literals: Vec<(i32, Expr)>,
) -> Result<()> {
    let named = literals.into_iter().filter(|(_, literal)| is_named(literal.ty));
    for (location, literal) in named.collect::<BTreeMap<_, _>>().into_iter().rev() {
        let Some(place) = formula::literal_at(sql, location) else { continue };
        let value = match (&literal.kind, literal.as_apply()) {
            (Kind::Constant(value), _) => value.clone(),
            (_, Some((_, [Expr { kind: Kind::Constant(text), .. }]))) => {
                context.cast_names(text, Type::Text, literal.ty)?
            }
            _ => continue,
        };
        let mut text = Vec::new();
        context.write_text(&value, literal.ty, &mut text);
        sql.replace_range(place, &formula::quoted(&String::from_utf8_lossy(&text)));
    }
    Ok(())
}

/// Where expressions stand.
#[derive(Clone, Copy)]
struct Subject<'a, 'c> {
    context: &'a Context<'c>,
    form: &'a Form<'a>,
}

impl<'a> Subject<'a, '_> {
    /// One that reads a text as the session would.
    fn binder(self) -> Binder<'a> {
        let names = super::Names { has_catalog_first: true, ..self.context.names() };
        Binder::new(names, &[]).for_form(self.form)
    }

    fn stored_binder(self) -> Binder<'a> {
        Binder::of_stored(self.context.catalog(), self.form)
    }

    /// The type that a bare literal takes.
    fn bare(self) -> (Type, Typmod) {
        if let Form::Expression(_, bare) = self.form { *bare } else { (Type::Bool, Typmod::NONE) }
    }

    fn bind(self, mut binder: Binder<'_>, node: &Node) -> Result<(Expr, Bound)> {
        let expr = match binder.expr(node, Clause::Check)? {
            expr if expr.ty == Type::Unknown => {
                binder.convert_with(expr, self.bare().0, self.bare().1)?
            }
            expr => expr,
        };
        Ok((expr, binder.finish()?))
    }

    fn spelled(self, sql: &str, style: Style) -> String {
        let sql = explicit(self.context.names(), self.form, sql);
        self.list(&sql, style).unwrap_or(sql)
    }

    fn list(self, sql: &str, style: Style) -> Result<String> {
        let (statement, mut spelled) = (parse(sql)?, Vec::new());
        for target in each!(ResTarget in targets(&statement)) {
            let node = tree::given(target.val.as_deref())?;
            let stored = self.bind(self.stored_binder(), node)?.0;
            let mut speller = Speller {
                context: self.context,
                binder: self.stored_binder(),
                style,
                nodes_bound: 0,
            };
            let faithful = speller.whole(node, self.bare()).and_then(|text| self.named(&text)).ok();
            spelled.push(match faithful.filter(|(_, expr)| expr.is_equivalent(&stored)) {
                Some((text, _)) => text,
                None => self.named(&format!("({})", as_written(node, Grip::None)?.0))?.0,
            });
        }
        Ok(spelled.join(", "))
    }

    /// An expression's text with no oids in it, and what it means.
    fn named(self, text: &str) -> Result<(String, Expr)> {
        let node = |select: &str| formula::parse_expression(&select["SELECT ".len()..]);
        let mut select =
            operator::qualify(self.context.names(), format!("SELECT {text}"), |select| {
                self.binder()
                    .extension_operators(|binder| binder.expr(&node(select)?, Clause::Check))
            })?;
        let (expr, bound) = self.bind(self.binder(), &node(&select)?)?;
        name_oids(self.context, &mut select, bound.relative_literals)?;
        Ok((select.split_off("SELECT ".len()), expr))
    }
}

/// The column of an index that holds a formula.
pub(super) fn as_attribute(
    context: &Context<'_>,
    table: &Arc<Table>,
    formula: &Formula,
) -> Attribute<'static> {
    let form = Form::Expression(Some(table.clone()), (Type::Text, Typmod::NONE));
    let mut binder = Binder::of_stored(context.catalog(), &form);
    let output = parse(&formula.sql)
        .and_then(|statement| binder.outputs(targets(&statement), Clause::Index));
    match output.ok().and_then(|mut outputs| outputs.pop()) {
        Some(output) => Attribute {
            typmod: output.expr.typmod,
            collation: output.expr.own_collation(context.catalog()).map(String::from),
            ..Attribute::plain(output.name.replace("?column?", "expr"), output.expr.ty)
        },
        None => Attribute::plain("expr", Type::Text),
    }
}

/// Whether it needs no parentheses as a part of an index.
pub(super) fn is_call(formula: &Formula) -> bool {
    parse(&formula.sql).is_ok_and(|statement| {
        let mut nodes =
            each!(ResTarget in targets(&statement)).map(|target| tree::inner(&target.val));
        matches!(
            nodes.next(),
            Some(Some(NodeEnum::FuncCall(_) | NodeEnum::CoalesceExpr(_) | NodeEnum::MinMaxExpr(_)))
        )
    })
}

fn parse(sql: &str) -> Result<Arc<Statement>> {
    rookery_syntax::parse(&format!("SELECT {sql}"))
}

fn targets(statement: &Statement) -> &[Node] {
    if let Some(NodeEnum::SelectStmt(select)) = &statement.tree { &select.target_list } else { &[] }
}

struct Speller<'a, 'c> {
    context: &'a Context<'c>,
    binder: Binder<'a>,
    style: Style,
    nodes_bound: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Style {
    Plain,
    Pretty,
    /// The rarer forms get their types too. It is not for showing.
    Typed,
}

impl Style {
    fn of(pretty: bool) -> Style {
        if pretty { Style::Pretty } else { Style::Plain }
    }
}

/// Text without any parentheses around the whole, and how tightly it holds together.
struct Phrase(String, Grip);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Grip {
    /// Always in parentheses.
    None,
    Or,
    And,
    Not,
    Operator,
    Sum,
    Product,
    /// Never in parentheses.
    Whole,
}

impl Speller<'_, '_> {
    fn whole(&mut self, node: &Node, (ty, typmod): (Type, Typmod)) -> Result<String> {
        let phrase = match self.bound(node)?.ty {
            Type::Unknown if ty == Type::Interval => self.literal(node, ty, typmod)?,
            Type::Unknown => self.literal(node, ty, Typmod::NONE)?,
            _ => self.phrase(node)?,
        };
        Ok(self.within(phrase, Grip::None))
    }

    fn bound(&mut self, node: &Node) -> Result<Expr> {
        let expr = self.binder.expr(node, Clause::Check)?;
        self.nodes_bound = self.nodes_bound.saturating_add(expr.size());
        if self.nodes_bound > NODES_BOUND_MAX {
            return Err(Error::unsupported("spelling so large an expression"));
        }
        Ok(expr)
    }

    /// The phrase in a place where those of less than `least` grip would fall apart.
    fn within(&self, Phrase(text, grip): Phrase, least: Grip) -> String {
        if grip == Grip::Whole || self.style == Style::Pretty && grip >= least {
            text
        } else {
            format!("({text})")
        }
    }

    /// The node as a value of type `to`.
    fn converted(&mut self, node: &Node, to: Type) -> Result<Phrase> {
        match self.bound(node)?.ty {
            Type::Unknown => self.literal(node, to, Typmod::NONE),
            ty if ty == to => self.phrase(node),
            _ => self.phrase(node).map(|phrase| self.cast(phrase, to.format(Typmod::NONE))),
        }
    }

    fn cast(&self, phrase: Phrase, to: String) -> Phrase {
        let text = self.within(phrase, Grip::Whole);
        Phrase(
            if self.style == Style::Pretty {
                format!("{text}::{to}")
            } else {
                format!("({text})::{to}")
            },
            Grip::Whole,
        )
    }

    fn literal(&mut self, node: &Node, ty: Type, typmod: Typmod) -> Result<Phrase> {
        let expr = self.bound(node)?;
        let expr = self.binder.convert_with(expr, ty, typmod)?;
        let (mut text, name) = (Vec::new(), ty.format(typmod));
        match (&expr.kind, &node.node) {
            (Kind::Constant(value), _) if !value.is_null() => {
                self.context.write_text(value, ty, &mut text)
            }
            (
                _,
                Some(NodeEnum::AConst(ast::AConst {
                    val: Some(a_const::Val::Sval(written)), ..
                })),
            ) => {
                text.extend(written.sval.bytes());
            }
            _ => return Ok(Phrase(format!("NULL::{name}"), Grip::Whole)),
        }
        let text = String::from_utf8_lossy(&text);
        let is_unsigned = text.starts_with(|first: char| first.is_ascii_digit());
        let spelled = match ty {
            Type::Bool => (text == "t").to_string(),
            Type::Int4 if is_unsigned => text.into(),
            Type::Numeric if is_unsigned && text.contains('.') && typmod.is_none() => text.into(),
            _ => format!("'{}'::{name}", text.replace('\'', "''")),
        };
        Ok(Phrase(spelled, Grip::Whole))
    }

    fn phrase(&mut self, node: &Node) -> Result<Phrase> {
        let expr = self.bound(node)?;
        match tree::given(node.node.as_ref())? {
            NodeEnum::AConst(_) => self.literal(node, expr.ty, Typmod::NONE),
            NodeEnum::TypeCast(_)
                if self.style == Style::Typed
                    && matches!(expr.as_apply(), Some((Op::Domain(_), _))) =>
            {
                self.rare(node, Grip::None)
            }
            NodeEnum::AExpr(it)
                if self.style == Style::Typed
                    && matches!(tree::inner(&it.lexpr), Some(NodeEnum::RowExpr(_))) =>
            {
                self.rare(node, Grip::None)
            }
            NodeEnum::TypeCast(cast) => self.written_cast(cast, &expr),
            NodeEnum::AExpr(operation) => self.operation(node, operation),
            NodeEnum::BoolExpr(logic) => self.logic(logic),
            NodeEnum::NullTest(test) => {
                let tested = self.phrase(tree::given(test.arg.as_deref())?)?;
                let not = if test.nulltesttype() == NullTestType::IsNull { "" } else { " NOT" };
                Ok(Phrase(
                    format!("{} IS{not} NULL", self.within(tested, Grip::Whole)),
                    Grip::Operator,
                ))
            }
            NodeEnum::FuncCall(call) if call.funcformat() != CoercionForm::CoerceSqlSyntax => {
                let operands = expr.as_apply().map_or(&[][..], |(_, operands)| operands);
                let is_named = each!(NamedArgExpr in call.args).next().is_some();
                let name = match tree::names(&call.funcname)[..] {
                    [pin, name] if pin.starts_with(Routine::PINNED_SCHEMA) => {
                        format!("{pin}.{}", quote_identifier(name))
                    }
                    ["pg_catalog", name] if self.is_hidden(name, operands) => {
                        format!("pg_catalog.{}", quote_identifier(name))
                    }
                    ref path => quote_identifier(path.last().unwrap_or(&"")).into(),
                };
                let is_variadic = expr.as_invocation().is_some_and(|it| it.routine.is_variadic());
                if operands.len() != call.args.len() || is_named || is_variadic {
                    return self.rare(node, Grip::Whole);
                }
                let arguments =
                    self.arguments(&call.args, operands.iter().map(|operand| operand.ty))?;
                Ok(Phrase(format!("{name}({arguments})"), Grip::Whole))
            }
            NodeEnum::FuncCall(call) => self.keyword_call(node, call, &expr),
            NodeEnum::CoalesceExpr(pick) => self.alike("COALESCE(", &pick.args, expr.ty, ")"),
            NodeEnum::MinMaxExpr(pick) if pick.op() == MinMaxOp::IsGreatest => {
                self.alike("GREATEST(", &pick.args, expr.ty, ")")
            }
            NodeEnum::MinMaxExpr(pick) => self.alike("LEAST(", &pick.args, expr.ty, ")"),
            NodeEnum::AArrayExpr(array) => {
                self.alike("ARRAY[", &array.elements, tree::given(expr.ty.element())?, "]")
            }
            NodeEnum::SqlvalueFunction(_) => {
                self.rare(node, Grip::Whole).map(|p| Phrase(p.0.to_uppercase(), p.1))
            }
            NodeEnum::ColumnRef(_) | NodeEnum::CaseExpr(_) => self.rare(node, Grip::Whole),
            _ => self.rare(node, Grip::None),
        }
    }

    /// Whether the search path has a function of the tenant's own that takes just these.
    fn is_hidden(&self, name: &str, operands: &[Expr]) -> bool {
        let types = || operands.iter().map(|it| crate::catalog::DeclaredType::Type(it.ty));
        self.context.names().routines_at(&[name]).iter().any(|it| it.has_inputs(types()))
    }

    /// A call that has a syntax of its own. Those that are written as operators bring parentheses.
    fn keyword_call(&mut self, node: &Node, call: &ast::FuncCall, whole: &Expr) -> Result<Phrase> {
        let text = match (tree::names(&call.funcname).pop(), &call.args[..], whole.as_apply()) {
            (Some("timezone"), [zone, time], Some((_, [bound_zone, bound_time]))) => {
                let (time, zone) =
                    (self.converted(time, bound_time.ty)?, self.converted(zone, bound_zone.ty)?);
                format!(
                    "{} AT TIME ZONE {}",
                    self.within(time, Grip::Whole),
                    self.within(zone, Grip::Whole)
                )
            }
            (Some("timezone" | "overlaps" | "is_normalized"), ..) => self.rare(node, Grip::None)?.0,
            _ => return self.rare(node, Grip::Whole),
        };
        Ok(Phrase(format!("({text})"), Grip::Whole))
    }

    fn written_cast(&mut self, cast: &ast::TypeCast, whole: &Expr) -> Result<Phrase> {
        let (node, name) = (tree::given(cast.arg.as_deref())?, whole.ty.format(whole.typmod));
        if let (Some(NodeEnum::AArrayExpr(array)), Some(element)) = (&node.node, whole.ty.element())
        {
            let closing = if array.elements.is_empty() || !whole.typmod.is_none() {
                format!("]::{name}")
            } else {
                "]".into()
            };
            return self.alike("ARRAY[", &array.elements, element, &closing);
        }
        match self.bound(node)? {
            inner if inner.ty == Type::Unknown => self.literal(node, whole.ty, whole.typmod),
            inner if (inner.ty, inner.typmod) == (whole.ty, whole.typmod) => self.phrase(node),
            _ => self.phrase(node).map(|phrase| self.cast(phrase, name)),
        }
    }

    fn arguments(&mut self, nodes: &[Node], types: impl Iterator<Item = Type>) -> Result<String> {
        let mut spelled = Vec::new();
        for (node, ty) in nodes.iter().zip(types) {
            let phrase = self.converted(node, ty)?;
            spelled.push(self.within(phrase, Grip::None));
        }
        Ok(spelled.join(", "))
    }

    /// Items of one type.
    fn alike(&mut self, opening: &str, nodes: &[Node], ty: Type, closing: &str) -> Result<Phrase> {
        Ok(Phrase(
            format!("{opening}{}{closing}", self.arguments(nodes, std::iter::repeat(ty))?),
            Grip::Whole,
        ))
    }

    fn logic(&mut self, logic: &ast::BoolExpr) -> Result<Phrase> {
        let terms = logic.args.iter().map(|node| self.converted(node, Type::Bool));
        let mut terms = terms.collect::<Result<Vec<_>>>()?;
        Ok(match logic.boolop() {
            BoolExprType::AndExpr => self.junction(terms, Grip::And),
            BoolExprType::OrExpr => self.junction(terms, Grip::Or),
            _ => Phrase(
                format!("NOT {}", self.within(tree::given(terms.pop())?, Grip::Operator)),
                Grip::Not,
            ),
        })
    }

    fn junction(&self, terms: Vec<Phrase>, grip: Grip) -> Phrase {
        let terms: Vec<_> = terms.into_iter().map(|term| self.within(term, grip)).collect();
        Phrase(terms.join(if grip == Grip::And { " AND " } else { " OR " }), grip)
    }

    fn operation(&mut self, node: &Node, operation: &ast::AExpr) -> Result<Phrase> {
        use AExprKind::*;
        let symbol = tree::names(&operation.name).pop().unwrap_or_default();
        let (Some(left), Some(right)) = (operation.lexpr.as_deref(), operation.rexpr.as_deref())
        else {
            return self.rare(node, Grip::None);
        };
        let items =
            if let Some(NodeEnum::List(list)) = &right.node { &list.items[..] } else { &[] };
        match (operation.kind(), items) {
            (AexprOp | AexprLike | AexprIlike, _) => self.binary(left, symbol, right),
            (AexprIn, [only]) => self.binary(left, symbol, only),
            (AexprIn, _) => self.membership(left, symbol, items),
            (AexprOpAny | AexprOpAll, _) => {
                let (tested, array) = (self.bound(left)?.ty, self.bound(right)?.ty);
                let [tested, item] =
                    operand_types(symbol, tested, array.element().unwrap_or(array))?;
                let (left, right) = (
                    self.converted(left, tested)?,
                    self.converted(right, tree::given(item.array())?)?,
                );
                let symbol = self.qualified(symbol, [tested, item]);
                Ok(self.quantified(left, &symbol, operation.kind() == AexprOpAll, right))
            }
            (AexprBetween, [low, high]) => {
                let terms = vec![self.binary(left, ">=", low)?, self.binary(left, "<=", high)?];
                Ok(self.junction(terms, Grip::And))
            }
            (AexprNotBetween, [low, high]) => {
                let terms = vec![self.binary(left, "<", low)?, self.binary(left, ">", high)?];
                Ok(self.junction(terms, Grip::Or))
            }
            _ => self.rare(node, Grip::None),
        }
    }

    fn binary(&mut self, left: &Node, symbol: &str, right: &Node) -> Result<Phrase> {
        let types = operand_types(symbol, self.bound(left)?.ty, self.bound(right)?.ty)?;
        let (grip, leasts) = match symbol {
            "+" | "-" => (Grip::Sum, [Grip::Sum, Grip::Product]),
            "*" | "/" | "%" => (Grip::Product, [Grip::Product, Grip::Whole]),
            _ => (Grip::Operator, [Grip::Whole; 2]),
        };
        let (left, right) = (self.converted(left, types[0])?, self.converted(right, types[1])?);
        let symbol = self.qualified(symbol, types);
        Ok(Phrase(
            format!("{} {symbol} {}", self.within(left, leasts[0]), self.within(right, leasts[1])),
            grip,
        ))
    }

    /// IN is ANY of an array.
    fn membership(&mut self, left: &Node, symbol: &str, items: &[Node]) -> Result<Phrase> {
        let types = std::iter::once(left).chain(items).map(|node| Ok(self.bound(node)?.ty));
        let types = types.collect::<Result<Vec<_>>>()?;
        let common = cast::common_type("IN", types.iter().copied())?;
        let [tested, item] = operand_types(symbol, types[0], common)?;
        let mut array = self.alike("ARRAY[", items, common, "]")?;
        if item != common {
            array = self.cast(array, format!("{item}[]"));
        }
        let left = self.converted(left, tested)?;
        Ok(self.quantified(left, &self.qualified(symbol, [tested, item]), symbol == "<>", array))
    }

    /// An operator, with its schema if it is an extension's that the search path does not find.
    fn qualified(&self, symbol: &str, types: [Type; 2]) -> String {
        let call = rookery_function::resolve_operator(symbol, &types).ok();
        let own = call.and_then(|call| Some(rookery_function::extension::of_operator(&call)?.name));
        let prefix = own
            .or(ExtensionOperator::owner(&types))
            .and_then(|it| self.context.names().extension_prefix(it));
        prefix.map_or(symbol.to_owned(), |prefix| format!("OPERATOR({prefix}{symbol})"))
    }

    fn quantified(&self, left: Phrase, symbol: &str, all: bool, array: Phrase) -> Phrase {
        let (left, array) = (self.within(left, Grip::Whole), self.within(array, Grip::Whole));
        Phrase(format!("{left} {symbol} {} ({array})", if all { "ALL" } else { "ANY" }), Grip::None)
    }
}

/// PostgreSQL has an operator for each pair of integers, where we may widen one.
fn operand_types(symbol: &str, left: Type, right: Type) -> Result<[Type; 2]> {
    if left.is_integer() && right.is_integer() {
        return Ok([left, right]);
    }
    if left == Type::Citext && right == Type::Unknown && symbol.contains('~') {
        return Ok([left; 2]);
    }
    let call = rookery_function::resolve_operator(symbol, &[left, right])?;
    tree::given(call.arguments.try_into().ok())
}

fn as_written(node: &Node, grip: Grip) -> Result<Phrase> {
    Ok(Phrase(formula::expression_text(node)?, grip))
}
