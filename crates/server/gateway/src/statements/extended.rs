//! The extended protocol: Parse, Bind, Describe, Execute and Close.
//!
//! Drivers send a statement's messages together, so each handler looks at what has already arrived
//! behind it. Parse and Describe leave their work to an Execute that follows, and an Execute that
//! Sync follows commits as well. So the whole series costs one round trip to the leader, and so does a
//! `pipeline` of them.

use bytes::BytesMut;
use pgwire::messages::data::ParameterDescription;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    PortalSuspended,
};
use rookery_backend::protocol::Work;
use rookery_backend::wire::{Formats, Preface};
use rookery_budget::prefetch::Lines;
use rookery_syntax::Class;
use rookery_value::{Error, Result, Type};

use crate::session::Session;
use crate::statements::command::{Wanted, is_remote};
use crate::statements::pipeline::{Next, Source};
use crate::statements::portal::{Binding, Portal, Rows, cannot_run};
use crate::statements::prepared::Prepared;
use crate::wire::client::violation;
use crate::wire::message::{self, Output};

const UNKNOWN_OID: u32 = 705;

impl Session {
    pub async fn parse(&mut self, body: BytesMut) -> Result<()> {
        message::string(message::string(&body)?.1)?;
        let Parse { name, query, type_oids, .. } = message::decode(body)?;
        let name = name.unwrap_or_default();
        if name.is_empty() {
            self.statements.remove("");
        }
        self.retirement.iter_mut().for_each(|it| it.note_statement_name(&name));
        self.checkout.note_statement_name(&name);
        self.show_running(&query);
        let statement = self.parse_new(&query, rookery_syntax::parse).await?;
        self.block.admit(&statement.class)?;
        let declared = type_oids.into_iter().map(declared_type).collect::<Result<_>>()?;
        let prepared = Prepared::new(&statement, declared);
        drop((statement, query));
        if name.is_empty() && is_remote(&prepared.class) && runs_unnamed(self.client.ahead()) {
            self.unvouched_parse = Some(self.client.output.len());
        } else {
            self.start_statement();
            self.learn(&prepared).await?;
        }
        self.statements.insert(name, prepared)?;
        self.client.output.send(ParseComplete::new());
        Ok(())
    }

    pub fn bind(&mut self, body: BytesMut) -> Result<()> {
        let bind: Bind = message::decode(body)?;
        let statement = bind.statement_name.unwrap_or_default();
        let prepared = self.statements.get(&statement)?;
        Lines::of_arc(prepared).prefetch_to_write();
        prepared.description().inspect(|it| Lines::of(&it.parameters[..]).prefetch());
        let prepared = prepared.clone();
        let (given, required) = (bind.parameters.len(), prepared.declared.len());
        let argument_formats = Formats::new(&bind.parameter_format_codes)?;
        argument_formats.check(given, "parameters")?;
        if given != required {
            return Err(violation(format!(
                "bind message supplies {given} parameters, \
                 but prepared statement \"{statement}\" requires {required}"
            )));
        }
        self.block.admit(&prepared.class)?;
        let formats = Formats::new(&bind.result_column_format_codes)?;
        if let Some(columns) = prepared.columns() {
            formats.check(columns.len(), "columns")?;
        }
        let name = bind.portal_name.unwrap_or_default();
        if name.is_empty() {
            self.close_portal("");
        }
        let is_early = !runs_next(&name, self.client.ahead());
        let settings = is_early.then(|| self.settings.current().for_binding());
        let rows =
            Rows::Bound(Binding { values: bind.parameters, formats: argument_formats, settings });
        let depth = Some(self.block.depth());
        self.portals.insert(
            name,
            Portal {
                may_be_query: prepared.class == Class::Run && prepared.columns().is_some(),
                prepared,
                formats,
                rows,
                depth,
                owes_description: false,
                passed: 0,
                tag: None,
                is_no_scroll: true,
            },
        )?;
        self.client.output.send(BindComplete::new());
        Ok(())
    }

    pub async fn describe(&mut self, body: BytesMut) -> Result<()> {
        let Describe { target_type, name, .. } = message::decode(body)?;
        let name = name.unwrap_or_default();
        let (prepared, formats) = match target_type {
            b'S' => (self.statements.get(&name)?.clone(), Formats::default()),
            b'P' => {
                let runs_next = runs_next(&name, self.client.ahead().take(1));
                let portal = self.portals.get_mut(&name)?;
                if runs_next && portal.prepared.description().is_none() && portal.is_unrun() {
                    portal.owes_description = true;
                    return Ok(());
                }
                (portal.prepared.clone(), portal.formats.clone())
            }
            _ => return Err(violation(format!("invalid DESCRIBE message subtype {target_type}"))),
        };
        if prepared.description().is_none() {
            self.block.admit(&prepared.class)?;
            self.start_statement();
        }
        let description = self.learn(&prepared).await?;
        // A statement that is queued may yet define the setting.
        if let Class::Show(_) = prepared.class {
            let rest = self.run_queued(Next::More).await?;
            self.remote.backlog.closed.extend(rest);
        }
        let own_columns = self.own_columns(&prepared.class)?;
        if target_type == b'S' {
            let oids = description.parameters.iter().map(|ty| ty.oid()).collect();
            self.client.output.send(ParameterDescription::new(oids));
        }
        let wanted = Wanted { formats, preface: Preface::DescriptionOrNoData, limit: None };
        self.send_preface(prepared.columns().or(own_columns.as_deref()), &wanted);
        Ok(())
    }

    pub async fn execute(&mut self, body: BytesMut) -> Result<()> {
        let Execute { name, max_rows, .. } = message::decode(body)?;
        let name = name.unwrap_or_default();
        let limit = u64::try_from(max_rows).ok().filter(|limit| *limit > 0);
        let portal = self.portals.get(&name)?;
        let prepared = portal.prepared.clone();
        let is_followed = name.is_empty() && is_statement(self.client.ahead());
        let joins = (is_followed || !self.queued.is_empty())
            && matches!(&portal.rows, Rows::Bound(it) if it.settings.is_none())
            && self.queued.takes(&prepared.class, prepared.text.len() + portal.argument_bytes());
        if !joins {
            let next =
                if self.is_plain_commit(&prepared.class) { Next::Commit } else { Next::More };
            let rest = self.run_queued(next).await?;
            self.remote.backlog.closed.extend(rest);
        }
        self.show_running(&prepared.text);
        self.start_statement();
        if prepared.description().is_none() {
            self.note_undescribed_run(&prepared);
        }
        let portal = self.portals.get_mut(&name)?;
        self.block.admit(&prepared.class)?;
        let owed = std::mem::take(&mut portal.owes_description);
        let preface = if owed { Preface::DescriptionOrNoData } else { Preface::Nothing };
        let wanted = Wanted { formats: portal.formats.clone(), preface, limit };
        portal.passed = portal.passed.saturating_add(limit.unwrap_or(u64::MAX));
        if matches!(portal.rows, Rows::Held(_) | Rows::Spent) {
            return Box::pin(self.execute_again(&name, &prepared, wanted)).await;
        }
        // A Sync that comes before the data of a COPY is ignored, and so ends nothing.
        let syncs_next = matches!(self.client.ahead().next(), Some((b'S', _)));
        let last = syncs_next && prepared.class != Class::CopyIn;
        let rest = match std::mem::replace(&mut portal.rows, Rows::Broken) {
            Rows::Bound(binding) if joins => {
                let mut queued = std::mem::take(&mut self.queued);
                self.enqueue(&mut queued, Source::Bound(prepared, binding), wanted);
                self.queued = queued;
                if is_followed {
                    return Ok(());
                }
                self.run_queued(if last { Next::End } else { Next::More }).await?
            }
            Rows::Bound(binding) if limit.is_some() && own_tag(&prepared.class, 0).is_some() => {
                let query = prepared.query(binding.arguments());
                Box::pin(self.run_and_hold(&name, &prepared, query, wanted.clone())).await?;
                return Box::pin(self.execute_again(&name, &prepared, wanted)).await;
            }
            Rows::Bound(binding) => {
                let query = prepared.query(binding.arguments());
                let ran = self.run(&prepared.class, query, &prepared.text, wanted, last).await;
                prepared.keep_reading(self.reading.take());
                ran?
            }
            Rows::AtLeader(id) => {
                Box::pin(self.deliver(Work::Fetch(wanted.of(id)), id, last)).await?
            }
            _ => return Err(cannot_run(&name)),
        };
        self.portals.park(&name, rest);
        if let (Ok(portal), None) = (self.portals.get_mut(&name), rest) {
            portal.tag = self.tag.take();
        }
        Ok(())
    }

    /// Executes a portal that has nothing left at the leader.
    async fn execute_again(
        &mut self,
        name: &str,
        prepared: &Prepared,
        wanted: Wanted,
    ) -> Result<()> {
        let class = &prepared.class;
        if own_tag(class, 0).is_none() && self.learn(prepared).await?.columns.is_none() {
            return Err(cannot_run(name));
        }
        match self.advance(name, wanted.limit, wanted.formats, false).await? {
            rows if Some(rows) == wanted.limit => self.client.output.send(PortalSuspended::new()),
            rows => {
                let former =
                    self.portals.get(name)?.tag.as_ref().and_then(|it| it.rsplit_once(' '));
                let command = former.map_or("SELECT", |it| it.0);
                let tag = own_tag(class, rows).unwrap_or_else(|| format!("{command} {rows}"));
                self.client.output.complete(&tag);
            }
        }
        Ok(())
    }

    pub fn close(&mut self, body: BytesMut) -> Result<()> {
        let Close { target_type, name, .. } = message::decode(body)?;
        match target_type {
            b'S' => self.statements.remove(&name.unwrap_or_default()),
            b'P' => self.close_portal(&name.unwrap_or_default()),
            _ => return Err(violation(format!("invalid CLOSE message subtype {target_type}"))),
        }
        self.client.output.send(CloseComplete::new());
        Ok(())
    }
}

/// The tag of a command that returns rows and is not run by the leader.
fn own_tag(class: &Class, rows: u64) -> Option<String> {
    match class {
        Class::Fetch { returns_rows: true, .. } => Some(format!("FETCH {rows}")),
        Class::Show(_) => Some("SHOW".to_owned()),
        _ => None,
    }
}

/// Whether these frames run that portal, and do nothing before but describe.
fn runs_next<'a>(portal: &str, frames: impl Iterator<Item = (u8, &'a [u8])>) -> bool {
    let names =
        |body: &[u8]| body.iter().take(portal.len() + 1).eq(portal.as_bytes().iter().chain(&[0]));
    matches!(frames.take(2).find(|frame| frame.0 != b'D'), Some((b'E', body)) if names(body))
}

/// Whether these frames bind the unnamed statement to the unnamed portal, and run it.
fn runs_unnamed<'a>(frames: impl Iterator<Item = (u8, &'a [u8])>) -> bool {
    let mut frames = frames.peekable();
    matches!(frames.peek(), Some((b'B', [0, 0, ..]))) && runs_unnamed_portal(frames)
}

fn runs_unnamed_portal<'a>(mut frames: impl Iterator<Item = (u8, &'a [u8])>) -> bool {
    matches!(frames.next(), Some((b'B', [0, ..])))
        && matches!(
            (frames.next(), frames.next()),
            (Some((b'E', [0, ..])), _) | (Some((b'D', b"P\0")), Some((b'E', [0, ..])))
        )
}

/// Whether these frames begin with a whole statement that needs no answer before its Execute.
/// One whose text is not ASCII does, since those before it may change the encoding.
fn is_statement<'a>(frames: impl Iterator<Item = (u8, &'a [u8])>) -> bool {
    let mut frames = frames.peekable();
    match frames.next_if(|frame| matches!(frame, (b'P', [0, ..]))) {
        Some((_, body)) => {
            body[1..].iter().take_while(|&&it| it != 0).all(u8::is_ascii) && runs_unnamed(frames)
        }
        None => runs_unnamed_portal(frames),
    }
}

fn declared_type(oid: u32) -> Result<Option<Type>> {
    if oid == 0 || oid == UNKNOWN_OID {
        return Ok(None);
    }
    let unsupported = || Error::unsupported(format_args!("the type with OID {oid}"));
    Type::from_oid(oid).map(Some).ok_or_else(unsupported)
}
