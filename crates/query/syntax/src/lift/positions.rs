//! Where a parameter means exactly what a literal does.
//!
//! This is a list of what is allowed, so unknown syntax is left alone. It enters conditions (WHERE
//! and ON), the rows of INSERT and the assignments of UPDATE. It never enters a select list, ORDER
//! BY, GROUP BY, HAVING, DISTINCT ON, RETURNING or a conflict target, where a literal may name a
//! column, decide a result's type, or have to match its twin elsewhere.

use std::collections::BTreeSet;

use crate::ast::{self, AExprKind, Node, NodeEnum, a_const};

/// The byte offsets of the constants that may become parameters.
pub(super) fn liftable(statement: &NodeEnum) -> BTreeSet<usize> {
    let mut found = Found::default();
    found.visit(statement);
    found.0
}

#[derive(Default)]
struct Found(BTreeSet<usize>);

impl Found {
    fn all<'a>(&mut self, nodes: impl IntoIterator<Item = &'a Node>) {
        for node in nodes.into_iter().filter_map(|node| node.node.as_ref()) {
            self.visit(node);
        }
    }

    fn one(&mut self, node: &Option<Box<Node>>) {
        self.all(node.as_deref());
    }

    fn visit(&mut self, node: &NodeEnum) {
        match node {
            NodeEnum::SelectStmt(select) => self.select(select),
            NodeEnum::InsertStmt(insert) => self.insert(insert),
            NodeEnum::UpdateStmt(update) => {
                self.with(&update.with_clause);
                self.all(update.target_list.iter().chain(&update.from_clause));
                self.one(&update.where_clause);
            }
            NodeEnum::DeleteStmt(delete) => {
                self.with(&delete.with_clause);
                self.all(&delete.using_clause);
                self.one(&delete.where_clause);
            }
            // It must show the plan that the statement would get.
            NodeEnum::ExplainStmt(explain) => self.one(&explain.query),
            NodeEnum::CommonTableExpr(table) => self.one(&table.ctequery),
            NodeEnum::RangeSubselect(table) => self.one(&table.subquery),
            NodeEnum::JoinExpr(join) => {
                self.all([&join.larg, &join.rarg, &join.quals].into_iter().flatten().map(|n| &**n));
            }
            NodeEnum::ResTarget(assignment) => self.one(&assignment.val),
            NodeEnum::SubLink(link) => self.one(&link.subselect),
            NodeEnum::AConst(constant) => self.0.extend(usize::try_from(constant.location)),
            NodeEnum::AExpr(operation) => self.operation(operation),
            NodeEnum::BoolExpr(logic) => self.all(&logic.args),
            NodeEnum::List(list) => self.all(&list.items),
            NodeEnum::AArrayExpr(array) => self.all(&array.elements),
            NodeEnum::CoalesceExpr(coalesce) => self.all(&coalesce.args),
            NodeEnum::CaseExpr(case) => {
                self.all(&case.args);
                self.one(&case.defresult);
            }
            NodeEnum::CaseWhen(arm) => {
                self.one(&arm.expr);
                self.one(&arm.result);
            }
            // A string may name a sequence or a unit, or go to a function of any type.
            NodeEnum::FuncCall(call) => self.all(call.args.iter().filter(|node| !is_string(node))),
            NodeEnum::TypeCast(cast) if is_plain_cast(cast) => self.one(&cast.arg),
            _ => {}
        }
    }

    fn with(&mut self, clause: &Option<ast::WithClause>) {
        self.all(clause.iter().flat_map(|clause| &clause.ctes));
    }

    fn select(&mut self, select: &ast::SelectStmt) {
        self.with(&select.with_clause);
        self.all(&select.from_clause);
        self.one(&select.where_clause);
        for side in [&select.larg, &select.rarg].into_iter().flatten() {
            self.select(side);
        }
    }

    fn insert(&mut self, insert: &ast::InsertStmt) {
        self.with(&insert.with_clause);
        if let Some(NodeEnum::SelectStmt(source)) = inner(&insert.select_stmt) {
            self.all(&source.values_lists);
            self.select(source);
        }
        if let Some(conflict) = &insert.on_conflict_clause {
            self.all(&conflict.target_list);
            self.one(&conflict.where_clause);
        }
    }

    fn operation(&mut self, operation: &ast::AExpr) {
        let sides = [inner(&operation.lexpr), inner(&operation.rexpr)];
        match operation.kind() {
            // `1 = 0` and `1 / 0` are decided, or fail, before any row is read.
            AExprKind::AexprOp if sides.iter().flatten().all(|side| is_constant(side)) => {}
            AExprKind::AexprOp | AExprKind::AexprOpAny | AExprKind::AexprOpAll => {
                for side in sides.into_iter().flatten() {
                    match side {
                        NodeEnum::RowExpr(row) => self.all(&row.args),
                        side => self.visit(side),
                    }
                }
            }
            // The left side is compared several times, and a string there may take several types.
            AExprKind::AexprIn | AExprKind::AexprBetween | AExprKind::AexprNotBetween => {
                self.one(&operation.rexpr);
            }
            // Among the rest is LIKE, whose pattern may choose an index.
            _ => {}
        }
    }
}

fn inner(node: &Option<Box<Node>>) -> Option<&NodeEnum> {
    node.as_ref()?.node.as_ref()
}

fn is_constant(node: &NodeEnum) -> bool {
    matches!(node, NodeEnum::AConst(_))
}

fn is_string(node: &Node) -> bool {
    matches!(
        &node.node,
        Some(NodeEnum::AConst(ast::AConst { val: Some(a_const::Val::Sval(_)), .. }))
    )
}

/// Not `date '...'`, whose string is syntax; nor a cast to an interval, whose fields steer how a
/// literal is read; nor one to `regclass` and its kin, which look a literal up while binding.
fn is_plain_cast(cast: &ast::TypeCast) -> bool {
    let name = cast.type_name.as_ref().and_then(|name| name.names.last()?.node.as_ref());
    let Some(NodeEnum::String(name)) = name else { return false };
    cast.location >= 0 && name.sval != "interval" && !name.sval.starts_with("reg")
}
