//! The operators of extensions, written with their schema where the search path would not find them.
//!
//! A dump is restored with an empty search path. PostgreSQL would then take `mail = 'a'` for a
//! comparison of text, so it is written `mail OPERATOR(public.=) 'a'`. A form that has no place for a
//! schema, such as BETWEEN, is first written as the comparisons that it stands for. Where that would compute an
//! operand twice, as in NULLIF, both are put in arrays: those compare their items by the type's own order, on any path.

use rookery_syntax::ast::{AExpr, AExprKind, CaseExpr, Node, NodeEnum, SubLink, SubLinkType};
use rookery_value::{Error, Result};

use super::Names;
use crate::bind::ExtensionOperator;
use crate::ddl::formula::{self, expression_text};
use crate::tree::{self, each};

/// `select` must be as the deparser writes it, wherever `find` finds an operator.
pub(super) fn qualify(
    names: Names<'_, '_>,
    mut select: String,
    find: impl Fn(&str) -> Result<Vec<ExtensionOperator>>,
) -> Result<String> {
    loop {
        let mut edits = Vec::<(std::ops::Range<usize>, String)>::new();
        // The outermost come first. Those within them wait for the next round.
        for ExtensionOperator { node, location, extension, applied } in
            find(&select)?.into_iter().rev()
        {
            let Some(prefix) = names.extension_prefix(extension) else { continue };
            let new = match &node {
                _ if edits.iter().any(|edit| edit.0.contains(&location)) => None,
                NodeEnum::CaseExpr(case) => Some(Arrays { names, applied }.case(case)?),
                other if let Some(new) = (Arrays { names, applied }).comparison(other)? => {
                    Some(new)
                }
                NodeEnum::AExpr(node) => operation(node, &prefix, extension)?,
                NodeEnum::SubLink(link) => quantified(link, &prefix)?,
                _ => None,
            };
            let Some(new) = new else { continue };
            let old = expression_text(&Node { node: Some(node) })?;
            let mut places = select.match_indices(&old).map(|(start, _)| start..start + old.len());
            edits
                .push((tree::given(places.find(|it| it.contains(&location)))?, format!("({new})")));
        }
        if edits.is_empty() {
            return Ok(select);
        }
        edits.sort_by_key(|edit| edit.0.start);
        edits.into_iter().rev().for_each(|(place, text)| select.replace_range(place, &text));
    }
}

/// Writes a node with the operands of its extensions' operators in arrays.
struct Arrays<'a> {
    names: Names<'a, 'a>,
    /// See [`ExtensionOperator::applied`].
    applied: Vec<Option<&'static str>>,
}

impl Arrays<'_> {
    /// An operand of the comparison at `position`.
    fn array(&self, position: usize, operand: &str) -> Option<String> {
        let extension = (*self.applied.get(position)?)?;
        // An extension that compares has one type, which has its name.
        let prefix = self.names.extension_prefix(extension).unwrap_or_default();
        Some(format!("ARRAY[{operand}::{prefix}{extension}]"))
    }

    /// The same, where NULL stays NULL.
    fn wrap(&self, position: usize, operand: String) -> String {
        let arrays = self.array(position, &operand).zip(self.array(position, "NULL"));
        arrays.map_or(operand, |(array, null)| format!("NULLIF({array}, {null})"))
    }

    fn list(&self, operands: Vec<String>) -> String {
        // An ordering compares each pair twice.
        let stride = self.applied.len() / operands.len();
        let wrapped = operands.into_iter().enumerate().map(|(at, it)| self.wrap(at * stride, it));
        Vec::from_iter(wrapped).join(", ")
    }

    fn row(&self, fields: &[Node]) -> Result<String> {
        Ok(format!("ROW({})", self.list(fields.iter().map(operand).collect::<Result<_>>()?)))
    }

    fn with_subquery(&self, fields: &[Node], operator: &str, link: &SubLink) -> Result<String> {
        let names = Vec::from_iter((1..=fields.len()).map(|number| format!("column{number}")));
        let (query, aliases) =
            (formula::restate(tree::select(&link.subselect)?.clone())?, names.join(", "));
        let (row, outputs) = (self.row(fields)?, self.list(names));
        Ok(format!("{row} {operator} (SELECT {outputs} FROM ({query}) compared({aliases}))"))
    }

    /// `None` if the node has a place for a schema.
    fn comparison(&self, node: &NodeEnum) -> Result<Option<String>> {
        let text = match node {
            NodeEnum::AExpr(node) if let (Some(left), Some(right)) = (&node.lexpr, &node.rexpr) => {
                let sides = || {
                    Ok::<_, Error>([self.wrap(0, operand(left)?), self.wrap(0, operand(right)?)])
                };
                match (node.kind(), fields(left), &right.node) {
                    (AExprKind::AexprNullif, ..) => {
                        let [left, right] =
                            [left, right].map(|it| tree::given(self.array(0, &operand(it)?)));
                        format!("(NULLIF({}, {}))[1]", left?, right?)
                    }
                    (kind @ (AExprKind::AexprDistinct | AExprKind::AexprNotDistinct), left, _) => {
                        let differ = |(left, right)| {
                            Ok(format!("{} IS DISTINCT FROM {}", operand(left)?, operand(right)?))
                        };
                        let test = match left.zip(fields(right)) {
                            Some((left, right)) => left
                                .iter()
                                .zip(right)
                                .map(differ)
                                .collect::<Result<Vec<_>>>()?
                                .join(" OR "),
                            None if matches!(right.node, Some(NodeEnum::RowExpr(_))) => {
                                return Ok(None);
                            }
                            None => sides()?.join(" IS DISTINCT FROM "),
                        };
                        if kind == AExprKind::AexprDistinct {
                            test
                        } else {
                            format!("NOT ({test})")
                        }
                    }
                    (AExprKind::AexprOp, Some(left), Some(NodeEnum::SubLink(link))) => {
                        self.with_subquery(left, tree::given(tree::names(&node.name).pop())?, link)?
                    }
                    _ => return Ok(None),
                }
            }
            NodeEnum::SubLink(link)
                if let Some(left) = link.testexpr.as_deref().and_then(fields) =>
            {
                let symbol = tree::names(&link.oper_name).pop().unwrap_or("=");
                self.with_subquery(left, &format!("{symbol} {}", quantifier(link)), link)?
            }
            _ => return Ok(None),
        };
        expression_text(&formula::parse_expression(&text)?).map(Some)
    }

    fn case(&self, case: &CaseExpr) -> Result<String> {
        let subject = operand(tree::given(case.arg.as_deref())?)?;
        let is_uniform = self.applied.iter().all(|it| *it == self.applied[0]);
        let mut text = format!(
            "CASE {}",
            if is_uniform { self.wrap(0, subject.clone()) } else { String::new() }
        );
        for arm in each!(CaseWhen in case.args) {
            let [value, result] =
                [&arm.expr, &arm.result].map(|it| operand(tree::given(it.as_deref())?));
            let test =
                if is_uniform { self.wrap(0, value?) } else { format!("{subject} = {}", value?) };
            text += &format!(" WHEN {test} THEN {}", result?);
        }
        if let Some(otherwise) = &case.defresult {
            text += &format!(" ELSE {}", operand(otherwise)?);
        }
        expression_text(&formula::parse_expression(&(text + " END"))?)
    }
}

/// Those of a row that is written out, without a `*`.
fn fields(node: &Node) -> Option<&[Node]> {
    let Some(NodeEnum::RowExpr(row)) = &node.node else { return None };
    let ends = each!(ColumnRef in row.args)
        .map(|it| &it.fields)
        .chain(each!(AIndirection in row.args).map(|it| &it.indirection));
    let has_star = ends.flatten().any(|it| matches!(it.node, Some(NodeEnum::AStar(_))));
    (!has_star).then_some(&row.args)
}

fn quantifier(link: &SubLink) -> &'static str {
    if link.sub_link_type() == SubLinkType::AllSublink { "ALL" } else { "ANY" }
}

fn operation(node: &AExpr, prefix: &str, extension: &str) -> Result<Option<String>> {
    use AExprKind::*;
    let [symbol] = tree::names(&node.name)[..] else { return Ok(None) };
    let (operator, right) =
        (format!("OPERATOR({prefix}{symbol})"), tree::given(node.rexpr.as_deref())?);
    let Some(left) = node.lexpr.as_deref() else {
        return Ok(Some(format!("{operator} {}", operand(right)?)));
    };
    let items = if let Some(NodeEnum::List(list)) = &right.node { &list.items[..] } else { &[] };
    let (tested, list) = (operand(left)?, items.iter().map(operand).collect::<Result<Vec<_>>>()?);
    let within = |low, high| format!("{tested} >= {low} AND {tested} <= {high}");
    let either = |one, other| format!("{} OR {}", within(one, other), within(other, one));
    let (quantifier, junction) = if symbol == "<>" { ("ALL", " AND ") } else { ("ANY", " OR ") };
    let comparisons = match (node.kind(), &list[..]) {
        (AexprOp, _) if let Some(NodeEnum::RowExpr(left)) = &left.node => match &right.node {
            Some(NodeEnum::RowExpr(right)) if left.args.len() == right.args.len() => {
                by_fields(&left.args, symbol, &right.args)?
            }
            _ => return Ok(None),
        },
        (AexprOp | AexprLike | AexprIlike | AexprSimilar, _) => {
            return Ok(Some(format!("{tested} {operator} {}", operand(right)?)));
        }
        (kind @ (AexprOpAny | AexprOpAll), _) => {
            let quantifier = if kind == AexprOpAll { "ALL" } else { "ANY" };
            return Ok(Some(format!("{tested} {operator} {quantifier} ({})", operand(right)?)));
        }
        // An extension that compares has one type, which has its name.
        (AexprIn, _) if each!(AConst in items).count() == items.len() => {
            let array = format!("ARRAY[{}]::{prefix}{extension}[]", list.join(", "));
            return Ok(Some(format!("{tested} {operator} {quantifier} ({array})")));
        }
        (AexprIn, _) => {
            Vec::from_iter(list.iter().map(|it| format!("{tested} {symbol} {it}"))).join(junction)
        }
        (AexprBetween, [low, high]) => within(low, high),
        (AexprNotBetween, [low, high]) => format!("NOT ({})", within(low, high)),
        (AexprBetweenSym, [one, other]) => either(one, other),
        (AexprNotBetweenSym, [one, other]) => format!("NOT ({})", either(one, other)),
        _ => return Ok(None),
    };
    expression_text(&formula::parse_expression(&comparisons)?).map(Some)
}

/// A comparison of two rows, as comparisons of their fields.
fn by_fields(left: &[Node], symbol: &str, right: &[Node]) -> Result<String> {
    let mut rest = String::new();
    for (left, right) in left.iter().zip(right).rev() {
        let (left, right) = (operand(left)?, operand(right)?);
        rest = match symbol {
            _ if rest.is_empty() => format!("{left} {symbol} {right}"),
            "=" => format!("{left} = {right} AND {rest}"),
            "<>" => format!("{left} <> {right} OR {rest}"),
            _ => format!("{left} {} {right} OR {left} = {right} AND ({rest})", &symbol[..1]),
        };
    }
    Ok(rest)
}

/// IN, ANY or ALL of a subquery.
fn quantified(link: &SubLink, prefix: &str) -> Result<Option<String>> {
    let symbol = match (tree::inner(&link.testexpr), &tree::names(&link.oper_name)[..]) {
        (None | Some(NodeEnum::RowExpr(_)), _) | (_, [_, _, ..]) => return Ok(None),
        (_, name) => name.first().copied().unwrap_or("="),
    };
    Ok(Some(format!(
        "{} OPERATOR({prefix}{symbol}) {} ({})",
        operand(tree::given(link.testexpr.as_deref())?)?,
        quantifier(link),
        formula::restate(tree::select(&link.subselect)?.clone())?,
    )))
}

fn operand(node: &Node) -> Result<String> {
    let text = expression_text(node)?;
    let is_whole = matches!(node.node, Some(NodeEnum::ColumnRef(_) | NodeEnum::AConst(_)));
    Ok(if is_whole { text } else { format!("({text})") })
}
