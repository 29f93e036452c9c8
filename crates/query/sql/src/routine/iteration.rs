//! Loops and cursors. A query is read to its end before its first row is used, and spills if it is large.
//! One that locks rows or calls a volatile function is read only as far as PostgreSQL would have read it.

use rookery_syntax::plpgsql::{
    Depth, Iteration, Motion, Opening, Source, Sql, Step, Target, VariableId,
};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::Datum;
use super::interpreter::{Flow, Interpreter};
use super::query::Rows;
use super::suspension::{self, Place};
use crate::expr::Collation;
use crate::{Context, SpillQueue};

/// How many rows PostgreSQL fetches for a `FOR`, at first and then each time.
const FIRST_BATCH_ROWS: i64 = 10;
const BATCH_ROWS: i64 = 50;

pub(super) struct Cursor {
    query: Rows,
    /// The work that the call had done by then. It is closed if the block that opened it is rolled back.
    pub opened: u64,
    has_ended: bool,
    /// It has only the rows that a FOR had left at a COMMIT.
    is_held: bool,
    /// The rows that have been read, and how many they are.
    all: SpillQueue,
    count: i64,
    /// Zero is before the first row.
    position: i64,
    /// The rows after the first so many.
    rest: Option<(i64, SpillQueue)>,
}

impl Cursor {
    fn new(query: Rows, opened: u64) -> Cursor {
        let (has_ended, is_held, all, count, position, rest) = Default::default();
        Cursor { query, opened, has_ended, is_held, all, count, position, rest }
    }

    /// Reads the query until it has given `count` rows in all.
    async fn read_to(&mut self, count: i64, context: &mut Context<'_>) -> Result<()> {
        while self.count < count && !self.has_ended {
            self.query.expect((count - self.count) as usize);
            let row = self.query.next(context).await?;
            self.has_ended = row.is_none();
            let Some(row) = row else { break };
            self.all.push(&row, context).await?;
            if let Some((_, rest)) = &mut self.rest {
                rest.push(&row, context).await?;
            }
            self.count += 1;
        }
        Ok(())
    }

    async fn move_to(&mut self, position: i64) -> Result<Option<Vec<Value>>> {
        self.position = position.clamp(0, self.count + 1);
        if !(1..=self.count).contains(&position) {
            return Ok(None);
        }
        self.rest.take_if(|rest| rest.0 >= position);
        let ((taken, rest), mut row) =
            (self.rest.get_or_insert_with(|| (0, self.all.clone())), None);
        while *taken < position {
            (row, *taken) = (rest.pop().await?, *taken + 1);
        }
        Ok(row)
    }
}

/// What a loop has yet to go through.
enum Remaining<'a> {
    While(Option<&'a Sql>),
    Range {
        counter: VariableId,
        next: i64,
        last: i64,
        by: i64,
    },
    Rows {
        targets: &'a [Target],
        cursor: Box<Cursor>,
        prefetches: bool,
    },
    /// The loop's body may move it too.
    Cursor(&'a [Target], VariableId),
    Items(&'a [Target], (Type, Option<Collation>), std::vec::IntoIter<Value>),
    /// What `Rows` or `Items` had left at a COMMIT, and whether those are items.
    Kept(&'a [Target], bool, std::vec::IntoIter<Datum>),
}

impl<'a> Remaining<'a> {
    fn at(place: Place, over: &'a Iteration) -> Result<Remaining<'a>> {
        Ok(match (place, over) {
            (Place::Here, Iteration::Forever) => Remaining::While(None),
            (Place::Here, Iteration::While(condition)) => Remaining::While(Some(condition)),
            (Place::Range { next, last, by }, &Iteration::Range { counter, .. }) => {
                Remaining::Range { counter, next, last, by }
            }
            (Place::Rest(rest), Iteration::Rows(targets, _)) => {
                Remaining::Kept(targets, false, rest.into_iter())
            }
            (Place::Rest(rest), Iteration::Items(targets, _)) => {
                Remaining::Kept(targets, true, rest.into_iter())
            }
            _ => return Err(suspension::lost()),
        })
    }
}

impl<'a> Interpreter<'a, '_> {
    /// Reads a loop's query to its end.
    async fn place_of(&mut self, remaining: Remaining<'a>) -> Result<Place> {
        let (mut cursor, is_taken) = match remaining {
            Remaining::While(_) => return Ok(Place::Here),
            Remaining::Range { next, last, by, .. } => return Ok(Place::Range { next, last, by }),
            Remaining::Kept(.., rest) => return Ok(Place::Rest(rest.collect())),
            Remaining::Items(_, (ty, collation), rest) => {
                return Ok(Place::Rest(rest.map(|it| Datum::part(it, ty, collation)).collect()));
            }
            Remaining::Rows { cursor, .. } => (*cursor, true),
            Remaining::Cursor(_, id) => (self.close(id)?, false),
        };
        if cursor.query.is_no_query {
            let message =
                "cannot perform transaction commands inside a cursor loop that is not read-only";
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        // Its functions would take the suspension for that of a procedure which they call.
        let suspension = self.context.state.suspension.take();
        cursor.read_to(i64::MAX, self.context).await?;
        self.context.state.suspension = suspension;
        let (mut rest, mut bytes) = (Vec::new(), 0);
        while let Some(row) = if is_taken {
            cursor.all.pop().await?
        } else {
            cursor.move_to(cursor.position + 1).await?
        } {
            bytes += row.iter().map(Value::memory_bytes).sum::<usize>();
            if bytes > suspension::BYTES_MAX {
                return Err(suspension::too_large());
            }
            rest.push(cursor.query.as_record(row)?);
        }
        Ok(Place::Rest(rest))
    }

    /// Opens the cursor of a FOR again, with the rows that it had left at a COMMIT.
    async fn hold(&mut self, id: VariableId, targets: &[Target], rest: Vec<Datum>) -> Result<()> {
        let sample = rest.first().or(targets.first().map(|it| &self.variables[it.variable]));
        let mut cursor = Cursor::new(Rows::like(sample.cloned()), 0);
        (cursor.has_ended, cursor.is_held, cursor.count) = (true, true, rest.len() as i64);
        for row in rest {
            let Value::Record(fields, _) = &row.value else { return Err(suspension::lost()) };
            let row = Vec::from_iter(fields.iter().map(|it| it.1.clone()));
            cursor.all.push(&row, self.context).await?;
        }
        self.cursors.insert(id, cursor);
        Ok(())
    }

    pub async fn repeat(
        &mut self,
        depth: Depth,
        over: &'a Iteration,
        body: &'a [Step],
    ) -> Result<Flow> {
        let (own_step, mut has_run) = (self.step, false);
        let mut remaining = match (self.path.pop(), over) {
            (Some(Place::Rest(rest)), Iteration::Cursor(targets, opening)) => {
                self.hold(opening.cursor, targets, rest).await?;
                Remaining::Cursor(targets, opening.cursor)
            }
            (Some(place), _) => Remaining::at(place, over)?,
            (None, _) => self.begin(over).await?,
        };
        let namings = self.context.state.namings.len();
        let flow = loop {
            self.step = own_step;
            if self.path.is_empty() && !self.advance(&mut remaining).await? {
                break Flow::Next;
            }
            has_run = true;
            if let Iteration::Items(targets, _) | Iteration::Rows(targets, _) = over {
                targets.iter().for_each(|it| self.heed_namings_since(namings, it.variable));
            }
            match self.steps(body).await? {
                Flow::Next => {}
                Flow::Continue(own) if own == depth => {}
                Flow::Exit(own) if own == depth => break Flow::Next,
                Flow::Suspend => {
                    let place = Box::pin(self.place_of(remaining)).await?;
                    return Ok(self.suspend(place));
                }
                flow => break flow,
            }
        };
        if let Remaining::Cursor(_, id) = remaining {
            self.cursors.remove(&id);
        }
        if !matches!(remaining, Remaining::While(_)) {
            self.set_found(has_run);
        }
        Ok(flow)
    }

    async fn begin(&mut self, over: &'a Iteration) -> Result<Remaining<'a>> {
        Ok(match over {
            Iteration::Forever => Remaining::While(None),
            Iteration::While(condition) => Remaining::While(Some(condition)),
            Iteration::Range { counter, from, to, by, is_reversed } => {
                let next = self.integer(from, "lower bound of FOR loop").await?;
                let last = self.integer(to, "upper bound of FOR loop").await?;
                let by = match by {
                    Some(by) => self.integer(by, "BY value of FOR loop").await?,
                    None => 1,
                };
                if by <= 0 {
                    let message = "BY value of FOR loop must be greater than zero";
                    return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
                }
                Remaining::Range {
                    counter: *counter,
                    next,
                    last,
                    by: if *is_reversed { -by } else { by },
                }
            }
            Iteration::Rows(targets, source) => {
                // PostgreSQL does not prefetch where the loop's body could commit.
                let routine = &self.call.routine;
                let is_function =
                    !routine.is_procedure && self.context.catalog().routine(routine.oid).is_some();
                let prefetches = is_function || self.context.session.in_block();
                Remaining::Rows {
                    targets,
                    cursor: Box::new(self.gather(source).await?),
                    prefetches,
                }
            }
            Iteration::Cursor(targets, opening) => {
                self.open(opening).await?;
                Remaining::Cursor(targets, opening.cursor)
            }
            Iteration::Items(targets, array) => match self.evaluate(array).await? {
                Datum { value: Value::Array(array), fields, .. } => Remaining::Items(
                    targets,
                    (array.element, fields.at(0)),
                    array.items.clone().into_iter(),
                ),
                Datum { value: Value::Null, .. } => {
                    let message = "FOREACH expression must not be null";
                    return Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
                }
                _ => {
                    let message = "FOREACH expression must yield an array";
                    return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
                }
            },
        })
    }

    /// Sets the variables for one more round, if there is one.
    async fn advance(&mut self, remaining: &mut Remaining<'a>) -> Result<bool> {
        match remaining {
            Remaining::While(None) => {}
            Remaining::While(Some(condition)) => return self.holds(condition).await,
            Remaining::Range { next, last, by, .. } if (*last - *next) * by.signum() < 0 => {
                return Ok(false);
            }
            Remaining::Range { counter, next, by, .. } => {
                self.variables[*counter] = Datum::new(*next, Type::Int4);
                *next += *by;
            }
            Remaining::Rows { targets, cursor, prefetches } => {
                if cursor.position == cursor.count {
                    let batch = if cursor.count == 0 { FIRST_BATCH_ROWS } else { BATCH_ROWS };
                    let wanted = cursor.count + if *prefetches { batch } else { 1 };
                    cursor.read_to(wanted, self.context).await?;
                }
                cursor.position += 1;
                let row = cursor.all.pop().await?;
                return self.take_row(targets, cursor, row).await;
            }
            Remaining::Cursor(targets, id) => {
                let mut cursor = self.close(*id)?;
                cursor.read_to(cursor.position + 1, self.context).await?;
                let row = cursor.move_to(cursor.position + 1).await?;
                let goes_on = self.take_row(targets, &mut cursor, row).await;
                self.cursors.insert(*id, cursor);
                return goes_on;
            }
            Remaining::Kept(targets, are_items, rest) => match (rest.next(), &targets[..]) {
                (None, _) => return Ok(false),
                (Some(item), [only]) if *are_items => self.assign(only, item).await?,
                (Some(row), _) => self.assign_row(targets, row).await?,
            },
            Remaining::Items(targets, (ty, collation), items) => {
                match (items.next().map(|it| Datum::part(it, *ty, *collation)), &targets[..]) {
                    (None, _) => return Ok(false),
                    (Some(item), [only]) => self.assign(only, item).await?,
                    (Some(item), _) => self.assign_row(targets, item).await?,
                }
            }
        }
        Ok(true)
    }

    /// A loop over no rows at all sets its variables to NULL.
    async fn take_row(
        &mut self,
        targets: &[Target],
        cursor: &mut Cursor,
        row: Option<Vec<Value>>,
    ) -> Result<bool> {
        let is_found = row.is_some();
        if is_found || cursor.count == 0 && !cursor.is_held {
            self.assign_row(targets, cursor.query.as_record(row.unwrap_or_default())?).await?;
        }
        Ok(is_found)
    }

    async fn integer(&mut self, sql: &Sql, role: &str) -> Result<i64> {
        let null =
            || Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, format!("{role} cannot be null"));
        self.evaluate_as(sql, Type::Int4).await?.as_int().ok_or_else(null)
    }

    async fn gather(&mut self, source: &Source) -> Result<Cursor> {
        let query = self.start(source).await?;
        if query.columns().is_none() {
            let message = "cannot open a statement that gives no rows as a cursor";
            return Err(Error::new(SqlState::INVALID_CURSOR_DEFINITION, message));
        }
        let mut cursor = Cursor::new(query, self.context.state.routine_work);
        if !cursor.query.make_cursor(self.context) {
            cursor.read_to(i64::MAX, self.context).await?;
        }
        Ok(cursor)
    }

    pub async fn open(&mut self, Opening { cursor, arguments, source }: &Opening) -> Result<()> {
        if self.cursors.contains_key(cursor) {
            let message =
                format!("cursor \"{}\" already in use", self.program.variables[*cursor].name);
            return Err(Error::new(SqlState::DUPLICATE_CURSOR, message));
        }
        for (variable, sql) in arguments {
            let datum = self.evaluate(sql).await?;
            self.assign(&Target { variable: *variable, path: Vec::new() }, datum).await?;
        }
        let opened = self.gather(source).await?;
        self.cursors.insert(*cursor, opened);
        Ok(())
    }

    pub fn close(&mut self, id: VariableId) -> Result<Cursor> {
        self.cursors.remove(&id).ok_or_else(|| {
            let message = format!("cursor \"{}\" does not exist", self.program.variables[id].name);
            Error::new(SqlState::INVALID_CURSOR_NAME, message)
        })
    }

    pub async fn fetch(
        &mut self,
        id: VariableId,
        motion: Motion,
        count: &Sql,
        into: &[Target],
    ) -> Result<()> {
        let count = self.integer(count, "relative or absolute cursor position").await?;
        let mut cursor = self.close(id)?;
        let from = cursor.position;
        if cursor.is_held && (motion == Motion::Absolute || count <= 0) {
            self.cursors.insert(id, cursor);
            return Err(Error::unsupported(
                "after a COMMIT, moving a loop's cursor other than forward",
            ));
        }
        let to = match motion == Motion::Absolute {
            false => from + count,
            true if count < 0 => {
                cursor.read_to(i64::MAX, self.context).await?;
                cursor.count + 1 + count
            }
            true => count,
        };
        cursor.read_to(to, self.context).await?;
        let row = cursor.move_to(to).await?;
        self.context.take_turns(if to > from { (to.min(cursor.count) - from).max(0) } else { from } as usize).await;
        self.row_count = match count {
            _ if motion != Motion::Through || count == 0 || !into.is_empty() => {
                row.is_some().into()
            }
            1.. => (to.min(cursor.count) - from).max(0) as u64,
            _ => (from - to.max(1)).max(0) as u64,
        };
        self.set_found(self.row_count > 0);
        let row = cursor.query.as_record(row.unwrap_or_default())?;
        self.cursors.insert(id, cursor);
        self.assign_row(into, row).await
    }
}
