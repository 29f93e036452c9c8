//! The forms that are shown as they were written. Before a column changes its type, their parts get their types too.

use rookery_syntax::ast::{AExprKind, Node, NodeEnum};
use rookery_value::{Result, Type};

use super::{Grip, Phrase, Speller, Style, as_written, operand_types};
use crate::ddl::formula::parse_expression;
use crate::tree;

impl Speller<'_, '_> {
    pub(super) fn rare(&mut self, node: &Node, grip: Grip) -> Result<Phrase> {
        if self.style != Style::Typed {
            return as_written(node, grip);
        }
        let (whole, mut node) = (self.bound(node)?, node.clone());
        match tree::given(node.node.as_mut())? {
            NodeEnum::CaseExpr(case) => {
                for arm in &mut case.args {
                    let Some(NodeEnum::CaseWhen(arm)) = &mut arm.node else { continue };
                    match (case.arg.clone(), &mut arm.expr) {
                        (Some(mut tested), Some(value)) => self.type_pair(&mut tested, value)?,
                        (_, condition) => {
                            self.type_part(condition.as_deref_mut(), Some(Type::Bool))?
                        }
                    }
                    self.type_part(arm.result.as_deref_mut(), Some(whole.ty))?;
                }
                self.type_part(case.arg.as_deref_mut(), None)?;
                self.type_part(case.defresult.as_deref_mut(), Some(whole.ty))?;
            }
            NodeEnum::AExpr(it) => {
                match (it.kind(), it.lexpr.as_deref_mut(), it.rexpr.as_deref_mut()) {
                    (AExprKind::AexprSimilar, left, _) => self.type_part(left, None)?,
                    (_, Some(left), Some(right)) => self.type_pair(left, right)?,
                    (_, _, only) => self.type_part(only, None)?,
                }
            }
            NodeEnum::FuncCall(call) => {
                let is_in_order = tree::each!(NamedArgExpr in call.args).next().is_none()
                    && whole.as_invocation().is_none_or(|it| !it.routine.is_variadic());
                let operands = whole
                    .as_apply()
                    .map(|it| it.1)
                    .filter(|it| is_in_order && it.len() == call.args.len());
                for (at, argument) in call.args.iter_mut().enumerate() {
                    match &mut argument.node {
                        Some(NodeEnum::NamedArgExpr(named)) => {
                            self.type_part(named.arg.as_deref_mut(), None)?
                        }
                        // It may stand for a keyword, as in EXTRACT.
                        Some(NodeEnum::AConst(_))
                            if operands.is_some_and(|it| it[at].ty == Type::Text) => {}
                        _ => self.type_part(Some(argument), operands.map(|it| it[at].ty))?,
                    }
                }
            }
            NodeEnum::RowExpr(row) => {
                row.args.iter_mut().try_for_each(|it| self.type_part(Some(it), None))?
            }
            NodeEnum::BooleanTest(test) => {
                self.type_part(test.arg.as_deref_mut(), Some(Type::Bool))?
            }
            NodeEnum::CollateClause(it) => self.type_part(it.arg.as_deref_mut(), None)?,
            NodeEnum::TypeCast(it) => self.type_part(it.arg.as_deref_mut(), None)?,
            NodeEnum::AIndirection(path) => {
                self.type_part(path.arg.as_deref_mut(), None)?;
                for step in &mut path.indirection {
                    let Some(NodeEnum::AIndices(it)) = &mut step.node else { continue };
                    self.type_part(it.lidx.as_deref_mut(), None)?;
                    self.type_part(it.uidx.as_deref_mut(), None)?;
                }
            }
            _ => {}
        }
        as_written(&node, grip)
    }

    /// Writes out the types within a part, and its conversion if it is taken as another.
    fn type_part(&mut self, part: Option<&mut Node>, taken_as: Option<Type>) -> Result<()> {
        let Some(part) = part else { return Ok(()) };
        let ty = taken_as.unwrap_or(self.bound(part)?.ty);
        if ty != Type::Unknown {
            *part = parse_expression(&self.converted(part, ty)?.0)?;
        }
        Ok(())
    }

    /// For two that are compared. The second may be a list.
    fn type_pair(&mut self, left: &mut Node, right: &mut Node) -> Result<()> {
        match (&mut left.node, &mut right.node) {
            (Some(NodeEnum::RowExpr(left)), Some(NodeEnum::RowExpr(right))) => left
                .args
                .iter_mut()
                .zip(&mut right.args)
                .try_for_each(|(left, right)| self.type_pair(left, right)),
            (_, Some(NodeEnum::List(list))) => {
                list.items
                    .iter_mut()
                    .try_for_each(|item| self.type_pair(&mut left.clone(), item))?;
                self.type_part(Some(left), None)
            }
            (_, Some(NodeEnum::AConst(null))) if null.isnull => self.type_part(Some(left), None),
            _ => {
                let types = operand_types("=", self.bound(left)?.ty, self.bound(right)?.ty)?;
                self.type_part(Some(left), Some(types[0]))?;
                self.type_part(Some(right), Some(types[1]))
            }
        }
    }
}
