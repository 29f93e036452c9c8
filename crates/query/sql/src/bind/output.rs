//! Select lists, and what their columns are called.

use rookery_syntax::ast::{AExprKind, MinMaxOp, Node, NodeEnum, SqlValueFunctionOp, SubLinkType};
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type};

use super::scope::is_star;
use super::{Binder, Clause, Located, Usage};
use crate::catalog::Oid;
use crate::plan::Output;
use crate::system;
use crate::tree::{self, each};

/// As in PostgreSQL, and so within what the wire protocol can count.
const OUTPUTS_MAX: usize = 1664;
const NAMELESS: &str = "?column?";

impl Binder<'_> {
    /// Binds a RETURNING list.
    pub fn outputs(&mut self, targets: &[Node], clause: Clause) -> Result<Vec<Output>> {
        let mut outputs = self.in_clause(clause, |binder| binder.select_list(targets))?;
        self.resolve_outputs(&mut outputs, &[])?;
        Ok(outputs)
    }

    /// A literal among them may still be of unknown type.
    pub(super) fn select_list(&mut self, targets: &[Node]) -> Result<Vec<Output>> {
        let mut outputs = Vec::with_capacity(targets.len());
        for target in each!(ResTarget in targets) {
            let node = tree::given(target.val.as_deref())?;
            let name = match &*target.name {
                "" => self.implied_name(node, target.location),
                alias => alias.to_owned(),
            };
            match &node.node {
                Some(NodeEnum::ColumnRef(reference)) if is_star(reference) => {
                    let columns = self.spread_star(reference).at(target.location)?;
                    let placed =
                        |column: Output| Output { expr: column.expr.at(target.location), ..column };
                    outputs.extend(columns.into_iter().map(placed));
                }
                Some(NodeEnum::ColumnRef(reference)) => {
                    outputs.push(Output { name, ..self.column(reference)? });
                }
                Some(NodeEnum::AIndirection(path))
                    if let [Node { node: Some(NodeEnum::AStar(_)) }] = path.indirection[..] =>
                {
                    let row = self.child(&path.arg)?;
                    for field in self.mention_selection(&path.arg, |it| it.fields_of(&row, "*"))? {
                        self.note_use(field.origin);
                        outputs.push(field);
                    }
                }
                _ => outputs.push(Output { name, expr: self.bind(node)?, origin: None }),
            }
            refuse_if_too_wide(outputs.len())?;
        }
        Ok(outputs)
    }

    /// In stored SQL, a cast to one of the tenant's own types has that one's oid for a name.
    fn implied_name(&mut self, node: &Node, location: i32) -> String {
        let (written, names) = (name_of(node), self.all_names());
        let is_reference = matches!(node.node, Some(NodeEnum::ColumnRef(_)));
        let oid = written.parse().ok().map(Oid).filter(|_| !is_reference);
        let name = oid.and_then(|oid| names.type_name(oid)).unwrap_or_else(|| written.to_owned());
        self.note_usage(location, || Usage::Output { name: name.clone(), is_reference });
        name
    }

    /// Gives each output of unknown type the type at its place in `hints`, or else text.
    pub(super) fn resolve_outputs(&mut self, outputs: &mut [Output], hints: &[Type]) -> Result<()> {
        for (position, output) in outputs.iter_mut().enumerate() {
            output.expr = match hints.get(position) {
                Some(&ty) if output.expr.ty == Type::Unknown => {
                    self.coerce(output.expr.clone(), ty, CastContext::Assignment)?
                }
                _ => self.known(output.expr.clone())?,
            };
            self.rely_on_catalog_if(system::depends_on_catalog(output.expr.ty));
        }
        Ok(())
    }
}

pub(super) fn refuse_if_too_wide(columns: usize) -> Result<()> {
    if columns > OUTPUTS_MAX {
        let message = format!("target lists can have at most {OUTPUTS_MAX} entries");
        return Err(Error::new(SqlState::TOO_MANY_COLUMNS, message));
    }
    Ok(())
}

/// What a column is called that has no alias.
pub(super) fn name_of(node: &Node) -> &str {
    match (own_name(node), &node.node) {
        (Some(name), _) => name,
        (None, Some(NodeEnum::TypeCast(cast))) => {
            cast.type_name.as_ref().and_then(|name| last_name(&name.names)).unwrap_or(NAMELESS)
        }
        (None, Some(NodeEnum::AIndirection(path))) => path.arg.as_deref().map_or(NAMELESS, name_of),
        (None, Some(NodeEnum::CaseExpr(_))) => "case",
        (None, _) => NAMELESS,
    }
}

fn last_name(nodes: &[Node]) -> Option<&str> {
    tree::names(nodes).pop()
}

/// A name that survives a cast or a CASE around it.
fn own_name(node: &Node) -> Option<&str> {
    use SqlValueFunctionOp::*;
    Some(match node.node.as_ref()? {
        NodeEnum::ColumnRef(reference) => last_name(&reference.fields)?,
        NodeEnum::AIndirection(path) => {
            last_name(&path.indirection).or_else(|| own_name(path.arg.as_ref()?))?
        }
        NodeEnum::FuncCall(call) => last_name(&call.funcname)?,
        NodeEnum::TypeCast(cast) => own_name(cast.arg.as_ref()?)?,
        NodeEnum::CollateClause(collate) => own_name(collate.arg.as_ref()?)?,
        NodeEnum::CaseExpr(case) => own_name(case.defresult.as_ref()?)?,
        NodeEnum::AExpr(expr) if expr.kind() == AExprKind::AexprNullif => "nullif",
        NodeEnum::AArrayExpr(_) => "array",
        NodeEnum::RowExpr(_) => "row",
        NodeEnum::GroupingFunc(_) => "grouping",
        NodeEnum::CoalesceExpr(_) => "coalesce",
        NodeEnum::MinMaxExpr(expr) if expr.op() == MinMaxOp::IsGreatest => "greatest",
        NodeEnum::MinMaxExpr(_) => "least",
        NodeEnum::SubLink(link) => match link.sub_link_type() {
            SubLinkType::ExistsSublink => "exists",
            SubLinkType::ArraySublink => "array",
            SubLinkType::ExprSublink => {
                let mut select = tree::select(&link.subselect).ok()?;
                while let Some(left) = &select.larg {
                    select = left;
                }
                match each!(ResTarget in select.target_list).next() {
                    None => "column1",
                    Some(target) if target.name.is_empty() => name_of(target.val.as_ref()?),
                    Some(target) => &target.name,
                }
            }
            _ => return None,
        },
        NodeEnum::SqlvalueFunction(function) => match function.op() {
            SvfopCurrentDate => "current_date",
            SvfopCurrentTime | SvfopCurrentTimeN => "current_time",
            SvfopCurrentTimestamp | SvfopCurrentTimestampN => "current_timestamp",
            SvfopLocaltime | SvfopLocaltimeN => "localtime",
            SvfopLocaltimestamp | SvfopLocaltimestampN => "localtimestamp",
            SvfopCurrentRole => "current_role",
            SvfopCurrentUser => "current_user",
            SvfopUser => "user",
            SvfopSessionUser => "session_user",
            SvfopCurrentCatalog => "current_catalog",
            SvfopCurrentSchema => "current_schema",
            SqlvalueFunctionOpUndefined => return None,
        },
        NodeEnum::MergeSupportFunc(_) => "merge_action",
        other => super::json::name_of(other)?,
    })
}
