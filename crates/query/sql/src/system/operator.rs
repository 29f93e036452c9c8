//! The operators of extensions, written with their schema where the search path would not find them.
//!
//! A dump is restored with an empty search path. PostgreSQL would then take `mail = 'a'` for a
//! comparison of text, so it is written `mail OPERATOR(public.=) 'a'`. A form that has no place for a
//! schema, such as BETWEEN, is first written as the comparisons that it stands for.

use rookery_syntax::ast::{AExpr, AExprKind, Node, NodeEnum, SubLink, SubLinkType};
use rookery_value::Result;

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
        for ExtensionOperator { node, location, extension } in find(&select)?.into_iter().rev() {
            let Some(prefix) = names.extension_prefix(extension) else { continue };
            let new = match &node {
                _ if edits.iter().any(|edit| edit.0.contains(&location)) => None,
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
        if link.sub_link_type() == SubLinkType::AllSublink { "ALL" } else { "ANY" },
        formula::restate(tree::select(&link.subselect)?.clone())?,
    )))
}

fn operand(node: &Node) -> Result<String> {
    let text = expression_text(node)?;
    let is_whole = matches!(node.node, Some(NodeEnum::ColumnRef(_) | NodeEnum::AConst(_)));
    Ok(if is_whole { text } else { format!("({text})") })
}
