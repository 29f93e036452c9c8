//! A replication connection: PostgreSQL's commands for logical replication, beside simple queries.
//! The stream itself, and its rules, are in `backend/src/stream`.

mod command;
mod sending;

use std::time::Duration;

use bytes::BufMut;
use rookery_backend::protocol::{Progress, Work};
use rookery_backend::stream::{Holder, Lease, PLUGIN, Route, admit_slot};
use rookery_backend::wire::{Column, frame};
use rookery_syntax::Class;
use rookery_value::{Error, Result, SqlState, Type, Typmod};

use crate::outcome::Ending;
use crate::session::Session;
use crate::statements::command::Wanted;
use crate::watch::Watch;
use crate::wire::client::violation;
use crate::wire::message::{self, Output};
use command::{Command, SnapshotUse};

const DROP_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Replication {
    temporary: Vec<Lease>,
    /// The session's transaction is open only for a snapshot that it has exported. The next command ends it.
    is_exporting: bool,
}

impl Session {
    fn replication(&mut self) -> &mut Replication {
        self.replication.as_mut().expect("it is a replication connection")
    }

    /// Returns false if the message is a query in SQL.
    pub async fn answer_replication(&mut self, tag: u8, body: &[u8]) -> Result<bool> {
        if std::mem::take(&mut self.replication().is_exporting) {
            self.remote.reset().await;
        }
        if tag != b'Q' {
            return Err(violation(
                "extended query protocol not supported in a replication connection",
            ));
        }
        let text = message::string(body)?.0;
        let Some(command) = command::parse(text)? else { return Ok(false) };
        self.show_running(text);
        self.block.admit(&Class::Run)?;
        self.seat.signal.forget_cancel();
        self.statement_deadline = None;
        self.share.budget().set_deadline(None);
        let tag = match command {
            Command::Identify => self.identify().await.map(|()| "IDENTIFY_SYSTEM"),
            Command::Create { slot, plugin, is_temporary, snapshot } => {
                admit_slot(&slot, &plugin)?;
                self.create_slot(&slot, is_temporary, snapshot)
                    .await
                    .map(|()| "CREATE_REPLICATION_SLOT")
            }
            Command::Drop { slot, waits } => {
                self.drop_slot(&slot, waits).await.map(|()| "DROP_REPLICATION_SLOT")
            }
            Command::Start { slot, position, publications, is_binary } => self
                .start_replication(&slot, position, publications, is_binary)
                .await
                .map(|()| "START_REPLICATION"),
        };
        let heed =
            |error: &Error| self.seat.credentials.heed(&self.gateway, &self.seat.signal, error);
        self.client.output.complete(tag.inspect_err(heed)?);
        Ok(true)
    }

    /// As in PostgreSQL, it is the role that logged in which counts.
    fn as_holder(&self) -> (Route, Holder) {
        let tenant = self.remote.last_tenant();
        let hints = tenant.replicas.get(&tenant.home).cloned().unwrap_or_default();
        let route = Route {
            cluster: self.gateway.cluster.clone(),
            account: tenant.account,
            home: tenant.home,
            hints,
            login: Some(self.seat.credentials.login),
        };
        let holder = route.holder(self.seat.pid, self.seat.credentials.login.role);
        (route, holder)
    }

    async fn unless_stopped<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let watch = Watch { env: &*self.gateway.env, signal: &self.seat.signal, deadline: None };
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = watch.alarm_or_hang_up(Some(&mut self.client)) => Err(error),
        }
    }

    fn send_row(&mut self, fields: [(&str, Type, Option<String>); 4]) {
        let columns = fields.each_ref().map(|&(name, ty, _)| Column {
            name: name.into(),
            ty,
            typmod: Typmod::NONE,
            table: 0,
            attribute: 0,
        });
        self.send_preface(Some(&columns), &Wanted::in_simple_query());
        frame(&mut self.client.output, b'D', |out| {
            out.put_u16(fields.len() as u16);
            for (.., value) in &fields {
                out.put_i32(value.as_ref().map_or(-1, |it| it.len() as i32));
                out.put_slice(value.as_deref().unwrap_or_default().as_bytes());
            }
        });
    }

    async fn identify(&mut self) -> Result<()> {
        let (route, _) = self.as_holder();
        let position = self.unless_stopped(route.present_position()).await?;
        self.send_row([
            ("systemid", Type::Text, Some(route.account.tenant.0.to_string())),
            ("timeline", Type::Int4, Some("1".into())),
            ("xlogpos", Type::Text, Some(position.to_string())),
            ("dbname", Type::Text, Some(self.database.clone())),
        ]);
        Ok(())
    }

    fn admit_snapshot(&self, snapshot: SnapshotUse) -> Result<()> {
        let is_read_only = self.settings.current().get("transaction_read_only") == Some("on");
        let (state, fault) = match (snapshot, self.block.is_explicit()) {
            (SnapshotUse::Use, false) => (
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                "(SNAPSHOT 'use') must be called inside a transaction",
            ),
            (SnapshotUse::Export, true) => (
                SqlState::ACTIVE_SQL_TRANSACTION,
                "(SNAPSHOT 'export') must not be called inside a transaction",
            ),
            (_, true) if self.remote.is_begun() || self.block.depth() > 0 => {
                (SqlState::ACTIVE_SQL_TRANSACTION, "must be called before any query or savepoint")
            }
            (SnapshotUse::Use, true) if !is_read_only => (
                SqlState::ACTIVE_SQL_TRANSACTION,
                "(SNAPSHOT 'use') must be called in a read-only transaction",
            ),
            _ => return Ok(()),
        };
        Err(Error::new(state, format!("CREATE_REPLICATION_SLOT ... {fault}")))
    }

    async fn create_slot(
        &mut self,
        slot: &str,
        is_temporary: bool,
        usage: SnapshotUse,
    ) -> Result<()> {
        self.admit_snapshot(usage)?;
        let (route, holder) = self.as_holder();
        let lease = self.unless_stopped(Lease::reserve(&route, slot, holder, is_temporary)).await?;
        let (snapshot, id) = match usage {
            SnapshotUse::Nothing => (self.unless_stopped(route.present()).await?, None),
            _ => {
                self.statement_start = self.gateway.env.wall_clock();
                let Progress::Snapshot(taken) =
                    self.step(Work::SnapshotForSlot, Ending::Stay).await?
                else {
                    unreachable!("it was asked for")
                };
                (self.block.has_queried, self.block.has_snapshot) =
                    (usage == SnapshotUse::Use, usage == SnapshotUse::Use);
                (taken.0, (usage == SnapshotUse::Export).then_some(taken.1))
            }
        };
        let position = lease.start(snapshot).await?;
        match is_temporary {
            true => self.replication().temporary.push(lease),
            false => lease.release().await?,
        }
        self.replication().is_exporting = id.is_some();
        self.send_row([
            ("slot_name", Type::Text, Some(slot.to_owned())),
            ("consistent_point", Type::Text, Some(position.to_string())),
            ("snapshot_name", Type::Text, id.map(|id| format!("{id:X}"))),
            ("output_plugin", Type::Text, Some(PLUGIN.to_owned())),
        ]);
        Ok(())
    }

    /// The lease of a temporary slot that this session has made.
    fn take_lease(&mut self, slot: &str) -> Option<Lease> {
        self.replication().temporary.extract_if(.., |it| it.slot() == slot).next()
    }

    async fn drop_slot(&mut self, slot: &str, waits: bool) -> Result<()> {
        if let Some(lease) = self.take_lease(slot) {
            return lease.release().await;
        }
        let (route, holder) = self.as_holder();
        self.unless_stopped(async {
            loop {
                match route.drop_slot(slot, holder).await {
                    Err(error) if waits && error.state == SqlState::OBJECT_IN_USE => {
                        route.cluster.env().sleep(DROP_PAUSE).await
                    }
                    outcome => return outcome,
                }
            }
        })
        .await
    }
}
