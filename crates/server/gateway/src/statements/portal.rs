//! Portals and cursors, which are one thing with two ways in.
//!
//! A portal's rows wait at the leader, inside the transaction. A cursor WITH HOLD outlives that,
//! and one with SCROLL goes backward, so their rows are brought here when they are declared.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use rookery_backend::protocol::{self, Arguments, PortalId, Progress, Query, Work};
use rookery_backend::settings::Settings;
use rookery_backend::wire::{Formats, Preface};
use rookery_syntax::{Class, Direction, Excerpt};
use rookery_value::{Error, Result, SqlState, Text};

use crate::outcome::Ending;
use crate::session::Session;
use crate::statements::by_name::ByName;
use crate::statements::command::{Wanted, is_remote};
use crate::statements::held::{Held, Restyling};
use crate::statements::prepared::Prepared;

const PORTALS_MAX: usize = 4096;
/// What one session's portals may hold: their statements, arguments and held rows.
const PORTALS_BYTES_MAX: usize = 512 << 20;

pub struct Portal {
    pub prepared: Arc<Prepared>,
    pub formats: Formats,
    pub rows: Rows,
    /// How many savepoints there were when it was opened. `None` once its transaction has committed.
    pub depth: Option<usize>,
    /// It returns rows, and the leader has yet to be asked to open it.
    pub may_be_query: bool,
    /// A Describe message is to be answered when the portal runs.
    pub owes_description: bool,
    /// How many rows FETCH, MOVE and Execute have gone past, unless it scrolls.
    pub passed: u64,
    /// The one that it was completed with.
    pub tag: Option<Text>,
    /// Whether PostgreSQL too would refuse to go backward. Without NO SCROLL it can, for most queries.
    pub is_no_scroll: bool,
}

pub enum Rows {
    /// Not yet run, with its arguments.
    Bound(Binding),
    AtLeader(PortalId),
    Held(Held),
    Spent,
    /// Running, or stopped by an error, after which it must not pass for spent.
    Broken,
}

impl Portal {
    pub fn is_unrun(&self) -> bool {
        matches!(self.rows, Rows::Bound(..))
    }

    pub fn argument_bytes(&self) -> usize {
        if let Rows::Bound(binding) = &self.rows { binding.bytes() } else { 0 }
    }

    fn bytes(&self) -> usize {
        self.prepared.bytes()
            + match &self.rows {
                Rows::Bound(..) => self.argument_bytes(),
                Rows::Held(held) => held.bytes,
                Rows::AtLeader(_) | Rows::Spent | Rows::Broken => 0,
            }
    }
}

/// The arguments of a Bind message, which the leader reads when the portal first runs.
pub struct Binding {
    pub values: Vec<Option<Bytes>>,
    pub formats: Formats,
    /// Those to read them by, unless it runs before anything can change them.
    pub settings: Option<Settings>,
}

impl Binding {
    pub fn arguments(&self) -> Arguments<'_> {
        let encoded = self.values.iter().map(|bytes| bytes.as_deref().map(serde_bytes::Bytes::new));
        let bound = Arguments::Bound(encoded.collect(), self.formats.clone());
        match &self.settings {
            Some(settings) => Arguments::BoundUnder(settings.clone(), Box::new(bound)),
            None => bound,
        }
    }

    pub fn bytes(&self) -> usize {
        self.values.iter().flatten().map(Bytes::len).sum()
    }
}

#[derive(Default)]
pub struct Portals {
    by_name: ByName<Portal>,
    ids_given: u64,
}

impl Portals {
    pub fn new_id(&mut self) -> PortalId {
        self.ids_given += 1;
        PortalId(self.ids_given)
    }

    pub fn get(&self, name: &str) -> Result<&Portal> {
        self.by_name.get(name).ok_or_else(|| missing(name))
    }

    pub fn get_mut(&mut self, name: &str) -> Result<&mut Portal> {
        self.by_name.get_mut(name).ok_or_else(|| missing(name))
    }

    fn held(&mut self, name: &str) -> Option<&mut Held> {
        if let Rows::Held(held) = &mut self.by_name.get_mut(name)?.rows { Some(held) } else { None }
    }

    /// Refuses a new portal whose name is taken, or that with `bytes` would be one too many.
    fn check_room(&self, name: &str, bytes: usize) -> Result<()> {
        if self.by_name.get(name).is_some() {
            let message = format!("cursor \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_CURSOR, message));
        }
        self.check_size(bytes)
    }

    pub fn check_size(&self, bytes: usize) -> Result<()> {
        let bytes = bytes + self.by_name.values().map(Portal::bytes).sum::<usize>();
        if self.by_name.len() == PORTALS_MAX || bytes > PORTALS_BYTES_MAX {
            let message = "this session's open cursors are too many, or hold too many rows";
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    pub fn insert(&mut self, name: String, portal: Portal) -> Result<()> {
        self.check_room(&name, portal.bytes())?;
        self.by_name.insert(name, portal);
        Ok(())
    }

    pub fn take_unnamed(&mut self) -> Option<Box<Portal>> {
        self.by_name.remove("").map(Box::new)
    }

    pub fn put_back_unnamed(&mut self, portal: Portal) {
        self.by_name.insert(String::new(), portal);
    }

    /// After a portal has run, unless it closed itself. `rest` holds its remaining rows.
    pub fn park(&mut self, name: &str, rest: Option<PortalId>) {
        if let Some(portal) = self.by_name.get_mut(name) {
            portal.rows = rest.map_or(Rows::Spent, Rows::AtLeader);
        }
    }

    /// What was opened under a released savepoint now belongs to the one before it.
    pub fn release(&mut self, depth: usize) {
        for portal in self.by_name.values_mut() {
            portal.depth = portal.depth.min(Some(depth));
        }
    }

    /// Between transactions, whether there is a cursor WITH HOLD.
    pub fn holds_rows(&self) -> bool {
        self.by_name.values().any(|portal| matches!(portal.rows, Rows::Held(_)))
    }

    pub fn end_transaction(&mut self, committed: bool) {
        self.by_name.retain(|portal| {
            let is_new = portal.depth.take().is_some();
            matches!(&portal.rows, Rows::Held(held) if held.outlives) && (committed || !is_new)
        });
    }
}

pub fn cannot_run(name: &str) -> Error {
    let message = format!("portal \"{name}\" cannot be run");
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

fn missing(name: &str) -> Error {
    Error::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}

impl Session {
    pub fn close_portal(&mut self, name: &str) {
        if let Some(Portal { rows: Rows::AtLeader(id), .. }) = self.portals.by_name.remove(name) {
            self.remote.backlog.closed.push(id);
        }
    }

    pub fn close_portals(&mut self, closes: impl Fn(&Portal) -> bool) {
        self.portals.by_name.retain(|portal| {
            if let (true, Rows::AtLeader(id)) = (closes(portal), &portal.rows) {
                self.remote.backlog.closed.push(*id);
            }
            !closes(portal)
        });
    }

    /// Call it before a statement that may write. A query shows the database as it was at its Bind,
    /// and the leader can see to that only for those that it has heard of.
    pub async fn open_bound_portals(&mut self, is_wanted: fn(&str) -> bool) -> Result<()> {
        let waiting = (self.portals.by_name.iter())
            .filter(|(name, portal)| portal.may_be_query && portal.is_unrun() && is_wanted(name));
        let names = Vec::from_iter(waiting.map(|(name, _)| name.to_owned()));
        for name in names {
            let unvouched_parse = self.unvouched_parse.take();
            Box::pin(self.open_bound_portal(&name)).await?;
            self.unvouched_parse = unvouched_parse;
        }
        Ok(())
    }

    async fn open_bound_portal(&mut self, name: &str) -> Result<()> {
        let id = self.portals.new_id();
        let portal = self.portals.get_mut(name)?;
        let prepared = portal.prepared.clone();
        let Rows::Bound(binding) = std::mem::replace(&mut portal.rows, Rows::Broken) else {
            return Err(cannot_run(name));
        };
        let work = Work::Open(prepared.query(binding.arguments()), id);
        let progress = self.step(work, Ending::Stay).await;
        prepared.keep_reading(self.reading.take());
        let progress = progress?;
        let portal = self.portals.get_mut(name)?;
        portal.may_be_query = false;
        portal.rows = match progress {
            Progress::Suspended { .. } => Rows::AtLeader(id),
            _ => Rows::Bound(binding),
        };
        Ok(())
    }

    /// CLOSE. Returns its tag.
    pub fn close_cursor(&mut self, name: Option<&str>) -> Result<&'static str> {
        let Some(name) = name else {
            self.close_portals(|_| true);
            return Ok("CLOSE CURSOR ALL");
        };
        self.portals.get(name)?;
        self.close_portal(name);
        Ok("CLOSE CURSOR")
    }

    /// DECLARE, whose own parameters in `outer` are those of the query inside. Returns its tag.
    pub async fn declare(
        &mut self,
        name: &str,
        excerpt: &Excerpt,
        outer: Query<'_>,
        binary: bool,
        mut held: Option<Held>,
    ) -> Result<&'static str> {
        self.portals.check_room(name, 0)?;
        let prepared = self.prepare_excerpt(excerpt, outer.declared.to_vec()).await?;
        let (id, formats) = (self.portals.new_id(), Formats::new(&[binary.into()])?);
        let limit = Some(if held.is_some() { protocol::Output::HELD } else { 0 });
        let wanted = Wanted { formats: formats.clone(), preface: Preface::Nothing, limit };
        let mut work = Work::Execute(prepared.query(outer.arguments), wanted.of(id));

        loop {
            let start = self.client.output.len();
            let progress = self.step(work, Ending::Stay).await;
            let mut messages = self.client.output.split_off(start);
            while let Some(message) = next_message(&mut messages) {
                match held.as_mut().filter(|_| message.starts_with(b"D")) {
                    Some(held) => held.push(message.freeze()),
                    None => self.client.output.extend_from_slice(&message),
                }
            }
            if !matches!(progress?, Progress::BatchFull) {
                break;
            }
            self.portals.check_room(name, held.as_ref().map_or(0, |held| held.bytes))?;
            self.watch().check()?;
            work = Work::Continue;
        }
        let rows = held.map_or(Rows::AtLeader(id), Rows::Held);
        let depth = Some(self.block.depth());
        let portal = Portal {
            prepared,
            formats,
            rows,
            depth,
            may_be_query: false,
            owes_description: false,
            passed: 0,
            tag: None,
            is_no_scroll: true,
        };
        self.portals.insert(name.to_owned(), portal).map(|()| "DECLARE CURSOR")
    }

    /// Runs the portal of a FETCH or a SHOW to its end, as PostgreSQL does, and holds its rows for
    /// Execute messages that have a limit.
    pub async fn run_and_hold(
        &mut self,
        name: &str,
        prepared: &Prepared,
        query: Query<'_>,
        wanted: Wanted,
    ) -> Result<()> {
        let (start, mut held) =
            (self.client.output.len(), Held::new(false, false, self.settings.current().clone()));
        self.withholds_rows = true;
        let ran = self.run(&prepared.class, query, &prepared.text, wanted, false).await;
        self.withholds_rows = false;
        let mut messages = self.client.output.split_off(start);
        while let Some(message) = next_message(&mut messages) {
            match message[0] {
                b'D' => held.push(message.freeze()),
                b'C' => {}
                _ => self.client.output.extend_from_slice(&message),
            }
        }
        ran?;
        self.portals.check_size(held.bytes)?;
        self.portals.get_mut(name).map(|portal| portal.rows = Rows::Held(held))
    }

    /// FETCH, or MOVE if `skip`. Returns the number of rows. If it fails, a cursor whose rows are
    /// here stays where it was, and any other cannot be run again.
    pub async fn fetch(
        &mut self,
        name: &str,
        direction: Direction,
        count: i64,
        formats: Formats,
        skip: bool,
    ) -> Result<u64> {
        let start = self.portals.held(name).map(|held| held.position);
        let fetched = self.move_cursor(name, direction, count, formats, skip).await;
        if let (Err(_), Some(start), Some(held)) = (&fetched, start, self.portals.held(name)) {
            held.position = start;
        }
        fetched
    }

    async fn move_cursor(
        &mut self,
        name: &str,
        direction: Direction,
        count: i64,
        formats: Formats,
        skip: bool,
    ) -> Result<u64> {
        let portal = self.portals.get(name)?;
        // Its rows may be held, but nothing describes them.
        if matches!(portal.prepared.class, Class::Fetch { .. } | Class::Show(_)) {
            return Err(Error::unsupported("FETCH from the portal of a session command"));
        }
        if matches!(&portal.rows, Rows::Held(held) if held.scrolls) {
            return self.fetch_held(name, (direction, count), &formats, skip);
        }
        let ahead = match direction {
            Direction::Backward => count.saturating_neg(),
            Direction::Absolute => count.saturating_sub_unsigned(portal.passed),
            Direction::Forward | Direction::Relative => count,
        };
        let Ok(mut wanted @ 1..) = u64::try_from(ahead) else {
            let state = match portal.is_no_scroll {
                true => SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                false => SqlState::FEATURE_NOT_SUPPORTED,
            };
            let error = Error::new(state, "cursor can only scan forward");
            return Err(error.with_hint("Declare it with SCROLL option to enable backward scan."));
        };
        if matches!(direction, Direction::Absolute | Direction::Relative) {
            self.advance(name, Some(wanted - 1), Formats::default(), true).await?;
            wanted = 1;
        }
        let count = self.advance(name, Some(wanted), formats, skip).await?;
        let portal = self.portals.get_mut(name)?;
        portal.passed = portal.passed.saturating_add(ahead.unsigned_abs());
        Ok(count)
    }

    fn fetch_held(
        &mut self,
        name: &str,
        (direction, count): (Direction, i64),
        formats: &Formats,
        skip: bool,
    ) -> Result<u64> {
        let portal = self.portals.get_mut(name)?;
        let Rows::Held(held) = &mut portal.rows else { return Err(cannot_run(name)) };
        let width = portal.prepared.columns().map_or(0, <[_]>::len);
        if !skip && (0..width).any(|at| formats.is_binary(at) != portal.formats.is_binary(at)) {
            return Err(Error::unsupported(
                "changing the format of a cursor with SCROLL or WITH HOLD",
            ));
        }
        let columns = portal.prepared.columns().filter(|_| !skip);
        let restyling = Restyling::between(&held.settings, self.settings.current())?.zip(columns);
        let (start, output) = (held.position, &mut self.client.output);
        let sent = held.fetch(direction, count).try_fold(0, |sent, row| {
            rookery_budget::check()?;
            match &restyling {
                Some((restyling, columns)) => restyling.write(row, columns, formats, output)?,
                None => output.extend_from_slice(if skip { &[] } else { row }),
            }
            Ok(sent + 1)
        });
        sent.inspect_err(|_| held.position = start)
    }

    /// Sends or skips up to `limit` of a portal's rows, and returns how many there were.
    pub async fn advance(
        &mut self,
        name: &str,
        limit: Option<u64>,
        formats: Formats,
        skip: bool,
    ) -> Result<u64> {
        let new_id = self.portals.new_id();
        let portal = self.portals.get_mut(name)?;
        if let Rows::Held(_) = portal.rows {
            return match limit.and_then(|limit| i64::try_from(limit).ok()).unwrap_or(i64::MAX) {
                0 => Ok(0),
                count => self.fetch_held(name, (Direction::Forward, count), &formats, skip),
            };
        }
        let prepared = portal.prepared.clone();
        if !is_remote(&prepared.class) && !matches!(portal.rows, Rows::Spent) {
            return Err(Error::unsupported("FETCH from the portal of a session command"));
        }
        let output =
            |portal| protocol::Output { portal, limit, formats, preface: Preface::Nothing, skip };
        let rows = std::mem::replace(&mut portal.rows, Rows::Broken);
        let (id, work) = match &rows {
            Rows::Bound(binding) => {
                let query = prepared.query(binding.arguments());
                (new_id, Work::Execute(query, output(new_id)))
            }
            Rows::AtLeader(id) => (*id, Work::Fetch(output(*id))),
            Rows::Spent => {
                portal.rows = Rows::Spent;
                return Ok(0);
            }
            Rows::Held(_) | Rows::Broken => return Err(cannot_run(name)),
        };
        if let Work::Execute(..) = work {
            self.open_bound_portals(|_| true).await?;
        }
        let progress = self.step(work, Ending::Stay).await;
        prepared.keep_reading(self.reading.take());
        let (count, rest) = match self.stream(progress?, Ending::Stay).await? {
            Progress::Suspended { rows } => (rows, Some(id)),
            Progress::Done { rows, .. } => (rows, None),
            _ => return Err(Error::internal("the leader did not finish the fetch")),
        };
        self.portals.park(name, rest);
        Ok(count)
    }
}

/// Splits the first off a series of our own whole messages.
fn next_message(messages: &mut BytesMut) -> Option<BytesMut> {
    let length = messages.get(1..5)?.get_u32() as usize;
    Some(messages.split_to(1 + length))
}
