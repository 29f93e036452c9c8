//! Computing expressions that may have to wait: for a subquery, or for the transaction.

use futures::future::BoxFuture;
use rookery_function::Effort;
use rookery_value::{Result, Value};
use smallvec::SmallVec;

use super::eval::pass_over;
use super::{Expr, Op};
use crate::context::Context;
use crate::execute::Frame;

impl Expr {
    #[inline]
    pub async fn value(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Value> {
        context.take_turns(0).await;
        match self.as_apply() {
            Some((op, operands)) if !self.is_pure() => op.perform(operands, context, frame).await,
            Some(_) => self.eval(context, frame),
            // Whoever asks for it may well hash, compare or copy it.
            None => self.eval(context, frame).and_then(|it| pass_over(&it, context).map(|()| it)),
        }
    }

    /// [`Expr::value`], unless that might wait. It has then done nothing.
    #[inline]
    pub fn value_now(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<Value>> {
        match self.as_slot() {
            Some(slot) if Effort::steps_over(&frame[slot]) == 0 => Ok(Some(frame[slot].clone())),
            _ => self.compute_now(context, frame),
        }
    }

    fn compute_now(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<Value>> {
        match self.as_apply() {
            _ if context.is_turn_over(0) => Ok(None),
            None => {
                self.eval(context, frame).and_then(|it| pass_over(&it, context).map(|()| Some(it)))
            }
            Some(_) if self.is_pure() => self.eval(context, frame).map(Some),
            Some((Op::Subquery(subquery), _)) => Ok(subquery.recall(frame)),
            Some((op @ (Op::InSorted { .. } | Op::Not | Op::Compare(_)), operands))
                if !self.is_volatile() =>
            {
                let values = operands.iter().map(|operand| operand.value_now(context, frame));
                let values = values.collect::<Result<Option<SmallVec<[Value; 2]>>>>()?;
                values.map(|values| op.apply(&values, context)).transpose()
            }
            Some(_) => Ok(None),
        }
    }

    /// Whether it is true, and not false or NULL.
    #[inline]
    pub async fn holds(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        Ok(matches!(self.value(context, frame).await?, Value::Bool(true)))
    }
}

impl Op {
    fn perform<'a>(
        &'a self,
        operands: &'a [Expr],
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<Value>> {
        Box::pin(async move {
            match (self, operands) {
                (Op::Subquery(subquery), _) => subquery.run(context, frame).await,
                (Op::Unchanged(rows), [key]) => {
                    let Value::Bytea(key) = key.eval(context, frame)? else {
                        return Ok(Value::Null);
                    };
                    let row = (*rows, &key[..]);
                    Ok(context.is_unchanged(frame.snapshot.as_deref(), row).await?.into())
                }
                (Op::NewRound, _) => Ok(frame.new_round()),
                (Op::Let(slot), [value, body]) => {
                    frame[*slot] = value.value(context, frame).await?;
                    body.value(context, frame).await
                }
                (Op::And | Op::Or, _) => {
                    let decisive = *self == Op::Or;
                    let mut otherwise = Value::Bool(!decisive);
                    for term in operands {
                        match term.value(context, frame).await?.as_bool() {
                            Some(truth) if truth == decisive => return Ok(Value::Bool(decisive)),
                            Some(_) => {}
                            None => otherwise = Value::Null,
                        }
                    }
                    Ok(otherwise)
                }
                (Op::Case, [arms @ .., otherwise]) => {
                    for [condition, result] in arms.as_chunks().0 {
                        if condition.holds(context, frame).await? {
                            return result.value(context, frame).await;
                        }
                    }
                    otherwise.value(context, frame).await
                }
                (Op::Coalesce, _) => {
                    for operand in operands {
                        let value = operand.value(context, frame).await?;
                        if !value.is_null() {
                            return Ok(value);
                        }
                    }
                    Ok(Value::Null)
                }
                _ => {
                    let mut values = Vec::with_capacity(operands.len());
                    for operand in operands {
                        values.push(operand.value(context, frame).await?);
                    }
                    match self {
                        Op::Effect(effect) => effect.perform(&values, context).await,
                        Op::Fold(fold) => fold.run(&values[0], &values[1], context, frame).await,
                        _ => self.call(values, context, frame).await,
                    }
                }
            }
        })
    }

    /// For one that is pure, or a function of the tenant's own.
    pub(super) async fn call(
        &self,
        values: Vec<Value>,
        context: &mut Context<'_>,
        frame: &Frame,
    ) -> Result<Value> {
        match self {
            Op::Routine(call) => call.run(values, context, frame.snapshot.clone()).await,
            _ => self.apply(&values, context),
        }
    }
}
