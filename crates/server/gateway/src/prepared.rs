//! Prepared statements, whether from a Parse message or from PREPARE.
//!
//! A session keeps only a statement's text and description. Plans are the leader's, shared by all
//! sessions and found by text, so a failover loses nothing that the client prepared.

use std::sync::{Arc, OnceLock};

use rookery_backend::protocol::{self, Arguments, Description, PortalId, Progress, Query, Work};
use rookery_backend::wire::Column;
use rookery_syntax::{Class, Excerpt, Statement};
use rookery_value::{Error, Result, SqlState, Type};
use rustc_hash::FxHashMap;

use crate::command::{Wanted, is_remote};
use crate::outcome::Ending;
use crate::pipeline::Next;
use crate::session::Session;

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
}

impl Prepared {
    pub fn new(statement: &Statement, mut declared: Vec<Option<Type>>) -> Arc<Prepared> {
        let Statement { text, class, parameter_count, .. } = statement;
        if is_remote(class) || matches!(class, Class::DeclareCursor { .. }) {
            declared.resize(declared.len().max(*parameter_count), None);
        }
        let (text, class) = (text.clone(), class.clone());
        Arc::new(Prepared { text, class, declared, described: OnceLock::new() })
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
                (known.parameters.iter().copied().map(Some).collect(), Some(*shape))
            }
            None => (self.declared.iter().copied().collect(), None),
        };
        Query { text: &self.text, declared, arguments, shape }
    }

    pub fn bytes(&self) -> usize {
        ENTRY_BYTES + self.text.len() + size_of_val(&self.declared[..])
    }
}

#[derive(Default)]
pub struct Statements {
    by_name: FxHashMap<String, Arc<Prepared>>,
    bytes: usize,
}

impl Statements {
    pub fn get(&self, name: &str) -> Result<&Arc<Prepared>> {
        self.by_name.get(name).ok_or_else(|| {
            let message = match name {
                "" => "unnamed prepared statement does not exist".to_owned(),
                _ => format!("prepared statement \"{name}\" does not exist"),
            };
            Error::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
        })
    }

    pub fn insert(&mut self, name: String, prepared: Arc<Prepared>) -> Result<()> {
        if self.by_name.contains_key(&name) {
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
        match Box::pin(self.step(work, Ending::AsFound)).await? {
            Progress::Described(description) => Ok(description),
            _ => Err(Error::internal("the leader did not describe the statement")),
        }
    }

    /// Finds out a statement's parameters and columns, which for most costs a round trip, once.
    pub async fn learn<'a>(&mut self, prepared: &'a Prepared) -> Result<&'a Description> {
        if let Some(description) = prepared.description() {
            return Ok(description);
        }
        let Prepared { text, class, declared, described } = prepared;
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
            let nulls: Vec<_> = types.iter().map(|ty| format!("CAST(NULL AS {ty})")).collect();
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
        arguments: &[String],
        wanted: Wanted,
        last: bool,
    ) -> Result<Option<PortalId>> {
        let prepared = self.statements.get(name)?.clone();
        if !is_remote(&prepared.class) {
            return Err(Error::unsupported("EXECUTE of a session command"));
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
            None => format!("CAST(({argument}) AS \"{}\")", ty.name()),
        };
        let casts: Vec<_> = arguments.iter().zip(types).map(cast).collect();
        let row = format!("SELECT {}", casts.join(", "));
        let query = prepared.query(Arguments::Selected(&row));
        self.run_at_leader(query, wanted, last).await.map_err(unlocate)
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
