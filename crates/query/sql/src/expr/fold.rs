//! Computing an aggregate of the tenant's own, from the rows of arguments that were gathered for a group.

use rookery_value::{Result, Value};

use super::{Op, Volatility};
use crate::context::Context;
use crate::execute::Frame;

/// Each op is a call of a function.
#[derive(PartialEq)]
pub struct Fold {
    pub step: Op,
    /// A row with a NULL is passed over. Without a first state, the first other row gives that.
    pub is_strict: bool,
    pub finish: Option<Op>,
    /// How many NULLs follow the state among the arguments of `finish`.
    pub extra: usize,
}

impl Fold {
    pub(super) fn volatility(&self) -> Volatility {
        self.finish.iter().map(Op::volatility).fold(self.step.volatility(), Ord::max)
    }

    pub(super) async fn run(
        &self,
        rows: &Value,
        initial: &Value,
        context: &mut Context<'_>,
        frame: &Frame,
    ) -> Result<Value> {
        let (mut state, mut has_begun) = (initial.clone(), !initial.is_null());
        for row in rows.as_array().into_iter().flat_map(|it| &it.items) {
            let Value::Record(fields, _) = row else { continue };
            context.take_turns(fields.len() + 1).await;
            let arguments = Vec::from_iter(
                [state.clone()].into_iter().chain(fields.iter().map(|it| it.1.clone())),
            );
            state = match &arguments[1..] {
                given if self.is_strict && given.iter().any(Value::is_null) => continue,
                [first, ..] if self.is_strict && !has_begun => first.clone(),
                _ => self.step.call(arguments, context, frame).await?,
            };
            has_begun = true;
        }
        let Some(finish) = &self.finish else { return Ok(state) };
        let arguments = [state].into_iter().chain(std::iter::repeat_n(Value::Null, self.extra));
        finish.call(arguments.collect(), context, frame).await
    }
}
