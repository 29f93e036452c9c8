//! Subqueries within expressions. One runs again only when an outer value that it reads has changed.

use std::collections::BTreeSet;

use rookery_value::{Error, Result, SqlState, Value};

use super::frame::Charge;
use super::{Appetite, Frame};
use crate::context::Context;
use crate::expr::{Expr, Subquery, Yield, holds_null};

impl Subquery {
    /// Its value, if it need not run again.
    pub fn recall(&self, frame: &mut Frame) -> Option<Value> {
        frame.recall::<(Value, Charge)>(self.cache, &self.free).map(|kept| kept.0.clone())
    }

    pub async fn run(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Value> {
        if let Some(value) = self.recall(frame) {
            return Ok(value);
        }
        let mut charge = Charge::default();
        // A count of rows that others are adding to would otherwise deadlock with their own counts.
        let is_plain = std::mem::take(&mut frame.next_subquery_is_plain);
        if is_plain {
            context.kv.set_plain_read(true);
        }
        let value = self.compute(&mut charge, context, frame).await;
        if is_plain {
            context.kv.set_plain_read(false);
            frame.next_subquery_is_plain = true;
        }
        let value = value?;
        if !self.volatile {
            frame.keep(self.cache, &self.free, (value.clone(), charge));
        }
        Ok(value)
    }

    async fn compute(
        &self,
        charge: &mut Charge,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Value> {
        match &self.yields {
            Yield::Exists => {
                Ok(self.plan.open_for(Appetite::AtMost(1)).next(context, frame).await?.into())
            }
            Yield::Scalar(expr) => self.scalar(expr, context, frame).await,
            Yield::Array(expr) => self.array(expr, charge, context, frame).await,
            Yield::Set { item, row } => self.set(item, *row, charge, context, frame).await,
        }
    }

    async fn scalar(
        &self,
        expr: &Expr,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Value> {
        let mut cursor = self.plan.open();
        if !cursor.next(context, frame).await? {
            return Ok(Value::Null);
        }
        let value = expr.value(context, frame).await?;
        if cursor.next(context, frame).await? {
            let message = "more than one row returned by a subquery used as an expression";
            return Err(Error::new(SqlState::CARDINALITY_VIOLATION, message));
        }
        Ok(value)
    }

    async fn array(
        &self,
        expr: &Expr,
        charge: &mut Charge,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Value> {
        let (mut cursor, mut items) = (self.plan.open(), Vec::new());
        while cursor.next(context, frame).await? {
            let item = expr.value(context, frame).await?;
            charge.add(frame, item.memory_bytes())?;
            items.push(item);
        }
        Ok(Value::array(expr.ty, items))
    }

    /// Sorted, with the items that hold a NULL last.
    async fn set(
        &self,
        expr: &Expr,
        is_row: bool,
        charge: &mut Charge,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Value> {
        let (mut cursor, mut items) = (self.plan.open(), BTreeSet::new());
        while cursor.next(context, frame).await? {
            let item = expr.value(context, frame).await?;
            let bytes = item.memory_bytes();
            if items.insert((holds_null(&item, is_row), item)) {
                charge.add(frame, 2 * bytes)?;
            }
        }
        Ok(Value::array(expr.ty, items.into_iter().map(|(_, item)| item).collect()))
    }
}
