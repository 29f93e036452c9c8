//! Prepared statements, whether from a Parse message or from PREPARE.
//!
//! A session keeps only a statement's text and description. Plans are the leader's, shared by all
//! sessions and found by text, so a failover loses nothing that the client prepared. If a literal in it
//! depends on the time or on a setting, the session also keeps how that was read, and sends it with each run.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rookery_backend::protocol::{
    self, Arguments, Description, PortalId, Progress, Query, Reading, Work,
};
use rookery_backend::settings::Settings;
use rookery_backend::wire::Column;
use rookery_budget::prefetch::Lines;
use rookery_runtime::UnixMicros;
use rookery_syntax::{Class, Excerpt, Statement};
use rookery_value::{Error, Result, SqlState, Type};

use crate::outcome::Ending;
use crate::session::Session;
use crate::statements::by_name::ByName;
use crate::statements::command::{Wanted, is_remote};
use crate::statements::pipeline::Next;

/// What one session's statements may take, each counted as its text and `ENTRY_BYTES`.
const STATEMENTS_BYTES_MAX: usize = 256 << 20;
const ENTRY_BYTES: usize = 4 << 10;

pub struct Prepared {
    pub text: Arc<str>,
    pub class: Class,
    /// One for each parameter. Those that the client left open are inferred.
    pub declared: Vec<Option<Type>>,
    /// With the shape of its columns. From then on, neither may change.
    described: OnceLock<(Description, u64)>,
    /// Never set for a statement that has needed none.
    reading: OnceLock<Mutex<Option<Box<Reading>>>>,
    /// If it was run without being described: the settings then, and the start of that transaction.
    first_run: OnceLock<(Settings, UnixMicros)>,
}

impl Prepared {
    pub fn new(statement: &Statement, mut declared: Vec<Option<Type>>) -> Arc<Prepared> {
        let Statement { text, class, parameter_count, .. } = statement;
        if is_remote(class) || matches!(class, Class::DeclareCursor { .. }) {
            declared.resize(declared.len().max(*parameter_count), None);
        }
        let (text, class) = (text.clone(), class.clone());
        let (described, reading, first_run) = Default::default();
        Arc::new(Prepared { text, class, declared, described, reading, first_run })
    }

    pub fn description(&self) -> Option<&Description> {
        self.described.get().map(|(description, _)| description)
    }

    pub fn columns(&self) -> Option<&[Column]> {
        self.description()?.columns.as_deref()
    }

    pub fn query<'a>(&'a self, arguments: Arguments<'a>) -> Query<'a> {
        let (declared, shape) = match self.described.get() {
            Some((known, shape)) => {
                // A domain is described as the type beneath it, but the leader must still check its values.
                let kept = |(at, &ty): (usize, &Type)| {
                    let declared = self.declared.get(at).copied().flatten();
                    declared
                        .filter(|it| it.enumeration().is_some() && ty.relation().is_none())
                        .or(Some(ty))
                };
                (known.parameters.iter().enumerate().map(kept).collect(), Some(*shape))
            }
            None => (self.declared.iter().copied().collect(), None),
        };
        // A cursor's query has the reading of its DECLARE, if that was prepared.
        let arguments = match self.reading.get().and_then(|reading| reading.lock().clone()) {
            Some(reading) if !matches!(arguments, Arguments::Prepared(..)) => {
                Arguments::Prepared(reading, Box::new(arguments))
            }
            _ => arguments,
        };
        Query { text: &self.text, declared, arguments, shape }
    }

    /// Call it with [`Session::reading`] after each description or run, even one that has failed.
    pub fn keep_reading(&self, reading: Option<Box<Reading>>) {
        if reading.is_some() {
            *self.reading.get_or_init(Mutex::default).lock() = reading;
        }
    }

    pub fn bytes(&self) -> usize {
        ENTRY_BYTES + self.text.len() + size_of_val(&self.declared[..])
    }
}

#[derive(Default)]
pub struct Statements {
    by_name: ByName<Arc<Prepared>>,
    bytes: usize,
}

impl Statements {
    pub fn lines(&self) -> Option<Lines> {
        self.by_name.lines()
    }

    pub fn get(&self, name: &str) -> Result<&Arc<Prepared>> {
        let missing = |message| Error::new(SqlState::INVALID_SQL_STATEMENT_NAME, message);
        self.by_name.get(name).ok_or_else(|| match name {
            "" => missing("unnamed prepared statement does not exist".to_owned()),
            // By this routine a driver knows to prepare it again.
            _ => missing(format!("prepared statement \"{name}\" does not exist"))
                .with_routine("FetchPreparedStatement"),
        })
    }

    /// The literals of each are read again when it next runs.
    pub fn forget_readings(&self) {
        self.by_name.values().filter_map(|it| it.reading.get()).for_each(|it| *it.lock() = None);
    }

    pub fn insert(&mut self, name: String, prepared: Arc<Prepared>) -> Result<()> {
        if self.by_name.get(&name).is_some() {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        let bytes = self.bytes + name.len() + prepared.bytes();
        if bytes > STATEMENTS_BYTES_MAX {
            let message = "too many prepared statements; close those that are no longer used";
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.bytes = bytes;
        self.by_name.insert(name, prepared);
        Ok(())
    }

    pub fn unnamed(&self) -> Option<Arc<Prepared>> {
        self.by_name.get("").cloned()
    }

    /// Only for one that there has been room for.
    pub fn set_unnamed(&mut self, unnamed: Option<Arc<Prepared>>) {
        self.remove("");
        if let Some(unnamed) = unnamed {
            self.bytes += unnamed.bytes();
            self.by_name.insert(String::new(), unnamed);
        }
    }

    pub fn remove(&mut self, name: &str) {
        if let Some(prepared) = self.by_name.remove(name) {
            self.bytes -= name.len() + prepared.bytes();
        }
    }

    /// Returns the command's tag.
    pub fn deallocate(&mut self, name: Option<&str>) -> Result<&'static str> {
        let Some(name) = name else {
            let unnamed = self.by_name.remove("");
            *self = Statements::default();
            unnamed.map_or(Ok(()), |unnamed| self.insert(String::new(), unnamed))?;
            return Ok("DEALLOCATE ALL");
        };
        self.get(name)?;
        self.remove(name);
        Ok("DEALLOCATE")
    }
}

impl Session {
    async fn ask_description(
        &mut self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<Description> {
        self.run_queued(Next::More).await?;
        let work = Work::Describe { text, declared: declared.to_vec() };
        let mut reply = Box::pin(self.ask_leader(work, Vec::new(), Ending::AsFound)).await?;
        // That is no fault of any Parse or Bind before it.
        reply.effects.rejected = false;
        match self.absorb(reply)? {
            Progress::Described(description) => Ok(description),
            _ => Err(Error::internal("the leader did not describe the statement")),
        }
    }

    pub fn present_reading(&self, basis: u64, labels: Option<&str>) -> Reading {
        let transaction_start = self.block.start.unwrap_or(self.statement_start);
        Reading {
            settings: self.settings.current().for_reading(labels),
            transaction_start,
            basis: Some(basis),
        }
    }

    /// Before a statement runs whose Parse left its work to the first run. No leader has said whether it
    /// needs a reading, so it gets one if it runs again under other settings or in a later transaction.
    pub fn note_undescribed_run(&self, prepared: &Prepared) {
        let (settings, start) =
            (self.settings.current(), self.block.start.unwrap_or(self.statement_start));
        let Some((former, transaction_start)) = prepared.first_run.get() else {
            // One that is queued may yet change the settings.
            if self.queued.is_empty() {
                prepared.first_run.get_or_init(|| (settings.clone(), start));
            }
            return;
        };
        if (former, *transaction_start) != (settings, start) {
            let reading = Reading {
                settings: former.for_input(),
                transaction_start: *transaction_start,
                basis: None,
            };
            prepared.reading.get_or_init(|| Mutex::new(Some(Box::new(reading))));
        }
    }

    /// Finds out a statement's parameters and columns, which for most costs a round trip, once.
    pub async fn learn<'a>(&mut self, prepared: &'a Prepared) -> Result<&'a Description> {
        if let Some(description) = prepared.description() {
            return Ok(description);
        }
        let Prepared { text, class, declared, described, .. } = prepared;
        self.reading = None;
        let description = match class {
            _ if is_remote(class) => self.ask_description(text, declared).await?,
            Class::DeclareCursor { query, .. } => {
                let inner = self.ask_description(&query.text, declared).await;
                Description { columns: None, ..inner.map_err(|error| locate(error, query))? }
            }
            _ => {
                let parameters = declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect();
                Description { parameters, columns: None }
            }
        };
        prepared.keep_reading(self.reading.take());
        let shape = protocol::shape(description.columns.as_deref().unwrap_or_default());
        Ok(&described.get_or_init(|| (description, shape)).0)
    }

    /// The columns of a statement that the gateway runs, which depend on the session as it is now.
    pub fn own_columns(&self, class: &Class) -> Result<Option<Vec<Column>>> {
        let of = |prepared: &Prepared| prepared.columns().map(<[_]>::to_vec);
        Ok(match class {
            Class::Show(name) => Some(self.settings.show_columns(name.as_deref())?),
            Class::Execute { name, .. } => {
                self.statements.get(name).ok().and_then(|found| of(found))
            }
            Class::ExplainExecute { is_json, .. } => {
                let (name, typmod) = ("QUERY PLAN".to_owned(), rookery_value::Typmod::NONE);
                let ty = if *is_json { Type::Json } else { Type::Text };
                Some(vec![Column { name, ty, typmod, table: 0, attribute: 0 }])
            }
            Class::Fetch { cursor, returns_rows: true, .. } => {
                self.portals.get(cursor).ok().and_then(|portal| of(&portal.prepared))
            }
            _ => None,
        })
    }

    /// Prepares a statement that stands inside another.
    pub async fn prepare_excerpt(
        &mut self,
        excerpt: &Excerpt,
        declared: Vec<Option<Type>>,
    ) -> Result<Arc<Prepared>> {
        let statement = self.parse_text(&excerpt.text, rookery_syntax::parse).await?;
        let prepared = Prepared::new(&statement, declared);
        drop(statement);
        self.learn(&prepared).await.map_err(|error| locate(error, excerpt))?;
        Ok(prepared)
    }

    /// PREPARE. Returns its tag.
    pub async fn prepare(
        &mut self,
        name: &str,
        types: &[String],
        query: &Excerpt,
    ) -> Result<&'static str> {
        let mut declared = Vec::new();
        if !types.is_empty() {
            // Only the catalog can say what a type's name means.
            let nulls: Vec<_> = types
                .iter()
                .map(|ty| format!("CAST(NULL AS {ty}) AS {}", Class::PARAMETER_COLUMN))
                .collect();
            let description =
                self.ask_description(&format!("SELECT {}", nulls.join(", ")), &[]).await;
            let columns = description.map_err(unlocate)?.columns.unwrap_or_default();
            declared.extend(columns.iter().map(|column| Some(column.ty)));
        }
        let prepared = self.prepare_excerpt(query, declared).await?;
        self.statements.insert(name.to_owned(), prepared).map(|()| "PREPARE")
    }

    /// EXECUTE.
    pub async fn execute_prepared(
        &mut self,
        name: &str,
        explain: Option<&str>,
        arguments: &[String],
        wanted: Wanted,
        last: bool,
    ) -> Result<Option<PortalId>> {
        let mut prepared = self.statements.get(name)?.clone();
        if !is_remote(&prepared.class) {
            return Err(Error::unsupported("EXECUTE of a session command"));
        } else if let Some(preamble) = explain {
            let declared =
                self.learn(&prepared).await?.parameters.iter().copied().map(Some).collect();
            let whole =
                Excerpt { text: format!("{preamble} {}", prepared.text), characters_before: 0 };
            prepared = self.prepare_excerpt(&whole, declared).await.map_err(unlocate)?;
        }
        let types = &self.learn(&prepared).await?.parameters;
        if !types.is_empty() && types.len() != arguments.len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            let detail =
                format!("Expected {} parameters but got {}.", types.len(), arguments.len());
            return Err(Error::new(SqlState::SYNTAX_ERROR, message).with_detail(detail));
        }
        let cast = |(argument, ty): (_, &Type)| match ty.enumeration() {
            Some(_) => format!("CAST(({argument}) AS {ty})"),
            // A table may hide it.
            None if Type::from_name(ty.name()).is_some_and(|it| it.extension().is_none()) => {
                format!("CAST(({argument}) AS pg_catalog.\"{}\")", ty.name())
            }
            None => format!("CAST(({argument}) AS \"{}\")", ty.name()),
        };
        let casts: Vec<_> = arguments.iter().zip(types).map(cast).collect();
        let row = format!("SELECT {}", casts.join(", "));
        let query = prepared.query(Arguments::Selected(&row));
        let ran = self.run_at_leader(query, wanted, last).await;
        prepared.keep_reading(self.reading.take());
        ran.map_err(unlocate)
    }
}

fn locate(mut error: Error, excerpt: &Excerpt) -> Error {
    let before = excerpt.characters_before.try_into().unwrap_or(u32::MAX);
    error.position = error.position.map(|position| position.saturating_add(before));
    error
}

/// For an error in a text other than the one that the client sent.
fn unlocate(mut error: Error) -> Error {
    error.position = None;
    error
}
