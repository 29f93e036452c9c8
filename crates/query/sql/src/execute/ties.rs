//! Reading a sorted input one run of ties at a time, for a step that holds each run back.

use rookery_value::{Result, Value};

use super::{Cursor, Frame, refill};
use crate::context::Context;
use crate::expr::{Expr, Slot};

pub(super) struct Ties {
    input: Cursor,
    /// Of the present run, and of the last row read.
    key: Vec<Value>,
    last_key: Vec<Value>,
    /// The carried slots of the row that ended the last run, until it is given. The input goes on from them too.
    ahead: Vec<Value>,
    is_ahead: bool,
}

impl Ties {
    pub fn new(input: Cursor) -> Ties {
        Ties { input, key: Vec::new(), last_key: Vec::new(), ahead: Vec::new(), is_ahead: false }
    }

    pub fn states(&self) -> &[Value] {
        self.input.operator.states()
    }

    pub fn has_ended(&self) -> bool {
        self.input.has_ended
    }

    /// Says false once at the end of each run of rows that are equal in `keys`.
    #[inline]
    pub async fn next(
        &mut self,
        (keys, carried): (&[Expr], &[Slot]),
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<bool> {
        if std::mem::take(&mut self.is_ahead) {
            frame.fill(carried, self.ahead.drain(..));
            return Ok(true);
        }
        let found = self.input.next(context, frame).await?;
        if !found || keys.is_empty() {
            return Ok(found);
        }
        refill(&mut self.last_key, keys, context, frame).await?;
        self.is_ahead = !self.key.is_empty() && self.key != self.last_key;
        std::mem::swap(&mut self.key, &mut self.last_key);
        if self.is_ahead {
            self.ahead.extend(frame.copies(carried));
        }
        Ok(!self.is_ahead)
    }
}
