//! A tenant's slots, which are one record at its home. No backup has them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_coordinator::{StreamCut, StreamSnapshot};
use rookery_layout::Account;
use rookery_runtime::format::Format;
use rookery_sql::catalog::Oid;
use rookery_sql::kv_error;
use rookery_sql::stream::{CaptureStep, SlotStatus};
use rookery_transaction::Leader;
use rookery_value::{Error, Lsn, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::sendings::{FOUNDING_TERM, Reach, Sending, Sendings, eras_of};
use super::{Checkpoint, position_of};
use crate::Backend;
use crate::step::Attachment;

/// `max_replication_slots`.
const SLOTS_MAX: usize = 32;
/// Another may take a slot whose holder has been silent for so long. No answer depends on it (STREAM-5).
const SILENCE_MAX: Duration = Duration::from_secs(3);
const HOLDER_POLL: Duration = Duration::from_millis(50);

/// From format 13.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Slots {
    pub by_name: BTreeMap<String, Slot>,
    /// The latest holders that have dropped a slot, so that they can ask again.
    droppers: Vec<u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Slot {
    /// `None` until it has started.
    pub progress: Option<Progress>,
    pub holder: Option<Holder>,
    is_temporary: bool,
    pub is_lost: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub confirmed: Lsn,
    /// STREAM-6.
    pub restart: Checkpoint,
}

/// One use of a slot by a session.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub(super) id: u64,
    pub(super) pid: i32,
    pub(super) role: Oid,
}

impl Slot {
    /// Whether it ends when its holder goes.
    pub fn is_passing(&self) -> bool {
        self.is_temporary || self.progress.is_none()
    }

    fn refuse_if_lost(&self, name: &str) -> Result<()> {
        if !self.is_lost {
            return Ok(());
        }
        let message = format!("can no longer get changes from replication slot \"{name}\"");
        Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail("The slot was invalidated because its backlog took more than half of the database's size, or the database went on without some of its disks.")
            .with_hint("Drop the slot, and copy the tables again with a new one."))
    }
}

impl Slots {
    fn get(&mut self, name: &str) -> Result<&mut Slot> {
        self.by_name.get_mut(name).ok_or_else(|| {
            Error::new(
                SqlState::UNDEFINED_OBJECT,
                format!("replication slot \"{name}\" does not exist"),
            )
        })
    }

    pub fn held_by(&mut self, name: &str, holder: Holder) -> Result<&mut Slot> {
        let slot = self.get(name)?;
        if slot.holder != Some(holder) {
            let message = format!("replication slot \"{name}\" has been taken by another session");
            return Err(Error::new(SqlState::OBJECT_IN_USE, message));
        }
        slot.refuse_if_lost(name).map(|()| slot)
    }

    /// SENT-1.
    pub fn lose_salvaged(&mut self, glance: &StreamCut) {
        for slot in self.by_name.values_mut() {
            slot.is_lost |=
                slot.progress.as_ref().is_some_and(|it| it.restart.precedes_a_salvage(glance));
        }
    }

    /// Frees a slot, if `holder` has it.
    pub fn release(&mut self, name: &str, holder: Holder) {
        match self.by_name.get_mut(name).filter(|it| it.holder == Some(holder)) {
            Some(slot) if slot.is_passing() => drop(self.by_name.remove(name)),
            Some(slot) => slot.holder = None,
            None => {}
        }
    }
}

/// The leader of a tenant's home, at work on its slots.
pub(super) struct Home<'a> {
    pub backend: &'a Backend,
    pub leader: &'a Arc<Leader>,
    pub account: Account,
    pub attachment: Arc<Attachment>,
}

impl Home<'_> {
    /// It confirms the leader, even if nothing changes or `change` fails.
    pub async fn change<T>(&self, change: impl FnOnce(&mut Slots) -> Result<T>) -> Result<T> {
        self.change_with_sendings(|slots, _| change(slots)).await
    }

    /// The same. Before format 15 there are none.
    pub async fn change_with_sendings<T>(
        &self,
        change: impl FnOnce(&mut Slots, &mut Sendings) -> Result<T>,
    ) -> Result<T> {
        let mut transaction = self.leader.begin(None).map_err(kv_error)?;
        let old: Slots = transaction.lock_slots().await.map_err(kv_error)?.unwrap_or_default();
        let sent: Sendings =
            transaction.lock_sendings().await.map_err(kv_error)?.unwrap_or_default();
        let (mut new, mut sendings) = (old.clone(), sent.clone());
        let outcome = change(&mut new, &mut sendings);
        sendings.retain(|name, _| new.by_name.contains_key(name));
        if outcome.is_ok() && new != old {
            transaction.put_slots(&new);
        }
        if outcome.is_ok() && sendings != sent {
            transaction.put_sendings(&sendings);
        }
        transaction.commit(None).await.map_err(kv_error).and(outcome)
    }

    pub async fn glance(&self) -> Result<StreamCut> {
        self.backend.coordinator.glance_at_stream(self.leader).await.map_err(kv_error)
    }

    pub async fn admit(&self, holder: Holder, publications: &[String]) -> Result<()> {
        self.attachment.stream.hear(holder, self.backend.env.now());
        self.leader.await_schema().await.map_err(kv_error)?;
        let mut transaction = self.leader.begin(None).map_err(kv_error)?;
        let admitted =
            self.attachment.cache.admit_consumer(&mut transaction, holder.role, publications).await;
        if admitted.is_err() {
            transaction.confirm().await.map_err(kv_error)?;
        }
        admitted
    }

    /// Waits until a slot has no holder but this one, or else one that shows itself to be there. It gives that one.
    async fn await_slot(&self, name: &str, holder: Holder) -> Result<Option<Holder>> {
        let (env, began) = (&self.backend.env, self.backend.env.now());
        loop {
            let slots: Slots = self.leader.slots().await.map_err(kv_error)?.unwrap_or_default();
            let other = slots.by_name.get(name).and_then(|it| it.holder).filter(|it| *it != holder);
            let Some(other) = other else { return Ok(None) };
            let heard_at = self.attachment.stream.heard_at(other, env.now());
            if env.now() - heard_at >= SILENCE_MAX {
                self.release(name, other).await?;
            } else if heard_at - began > SILENCE_MAX / 2 {
                return Ok(Some(other));
            } else {
                env.sleep(HOLDER_POLL).await;
            }
        }
    }

    pub async fn reserve(&self, name: &str, holder: Holder, is_temporary: bool) -> Result<()> {
        self.admit(holder, &[]).await?;
        let known: Slots = self.leader.slots().await.map_err(kv_error)?.unwrap_or_default();
        if known.by_name.get(name).is_some_and(Slot::is_passing) {
            self.await_slot(name, holder).await?;
        }
        self.change(|slots| match slots.by_name.get(name) {
            Some(slot) if slot.holder == Some(holder) => Ok(()),
            Some(_) => {
                let message = format!("replication slot \"{name}\" already exists");
                Err(Error::new(SqlState::DUPLICATE_OBJECT, message))
            }
            None if slots.by_name.len() >= SLOTS_MAX => {
                let message = "all replication slots are in use";
                Err(Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message)
                    .with_hint(format!("A database can have {SLOTS_MAX}. Drop one.")))
            }
            None => {
                let slot =
                    Slot { progress: None, holder: Some(holder), is_temporary, is_lost: false };
                slots.by_name.insert(name.to_owned(), slot);
                Ok(())
            }
        })
        .await?;
        self.switch_capture(CaptureStep::Begin(self.backend.env.random_u64())).await // STREAM-4
    }

    pub async fn start(&self, name: &str, holder: Holder, snapshot: StreamSnapshot) -> Result<()> {
        let (timestamp, position) = (snapshot.timestamp, position_of(snapshot.streamed_bytes));
        let restart = Checkpoint { timestamp, position, after: eras_of(&self.glance().await?) };
        let (reach, term) = (Reach { timestamp, position }, self.leader.term().min(FOUNDING_TERM));
        self.change_with_sendings(|slots, sendings| {
            let slot = slots.held_by(name, holder)?;
            slot.progress.get_or_insert(Progress { confirmed: position, restart });
            if self.backend.cluster.format() >= Format::FIFTEEN {
                sendings.entry(name.to_owned()).or_insert(Sending {
                    reach,
                    term,
                    is_in_doubt: false,
                });
            }
            Ok(())
        })
        .await
    }

    pub async fn acquire(
        &self,
        name: &str,
        holder: Holder,
        publications: &[String],
    ) -> Result<Progress> {
        self.admit(holder, publications).await?;
        let glance = self.glance().await?;
        self.await_slot(name, holder).await?;
        self.attachment.stream.hear(holder, self.backend.env.now());
        self.change(|slots| {
            slots.lose_salvaged(&glance);
            let slot = slots.get(name)?;
            refuse_if_active(name, slot, holder)?;
            slot.refuse_if_lost(name)?;
            slot.holder = Some(holder);
            slot.progress
                .clone()
                .ok_or_else(|| Error::internal("a slot is read before it has started"))
        })
        .await
    }

    pub async fn renew(
        &self,
        name: &str,
        holder: Holder,
        publications: &[String],
        news: Option<Progress>,
    ) -> Result<()> {
        self.attachment.stream.hear(holder, self.backend.env.now());
        let has_news = news.is_some();
        self.change(|slots| {
            if let Some((progress, news)) = slots.held_by(name, holder)?.progress.as_mut().zip(news)
            {
                assert!(
                    news.restart.position <= news.confirmed,
                    "STREAM-6: a checkpoint is not confirmed"
                );
                // An earlier request may come late.
                progress.confirmed = progress.confirmed.max(news.confirmed);
                if news.restart.timestamp >= progress.restart.timestamp {
                    progress.restart = news.restart;
                }
            }
            Ok(())
        })
        .await?;
        if has_news {
            self.tend_soon(false);
        }
        self.admit(holder, publications).await
    }

    pub async fn release(&self, name: &str, holder: Holder) -> Result<()> {
        let release = |slots: &mut Slots| {
            slots.release(name, holder);
            Ok(())
        };
        self.change(release).await.map(|()| self.tend_soon(false))
    }

    pub async fn drop_slot(&self, name: &str, holder: Holder) -> Result<()> {
        self.admit(holder, &[]).await?;
        self.await_slot(name, holder).await?;
        self.change(|slots| {
            if !slots.droppers.contains(&holder.id) {
                refuse_if_active(name, slots.get(name)?, holder)?;
                slots.by_name.remove(name);
                slots.droppers.truncate(SLOTS_MAX);
                slots.droppers.insert(0, holder.id);
            }
            Ok(())
        })
        .await
        .map(|()| self.tend_soon(false))
    }

    pub async fn list(&self) -> Result<Vec<SlotStatus>> {
        let (mut slots, sendings) = self
            .change_with_sendings(|slots, sendings| Ok((slots.clone(), sendings.clone())))
            .await?;
        if slots.by_name.is_empty() {
            return Ok(Vec::new());
        }
        let glance = self.glance().await?;
        slots.lose_salvaged(&glance);
        let (now, end) = (self.backend.env.now(), position_of(glance.streamed_bytes));
        let is_there = |it: &Holder| now - self.attachment.stream.heard_at(*it, now) < SILENCE_MAX;
        let status = |(name, Slot { progress, holder, is_temporary, is_lost })| {
            let is_lost = is_lost || sendings.get(&name).is_some_and(|it| it.is_in_doubt); // SENT-4
            let restart = progress.as_ref().map(|it| it.restart.position).filter(|_| !is_lost);
            let behind = restart.map_or(0, |it| end.0.saturating_sub(it.0));
            SlotStatus {
                name,
                is_temporary,
                active_pid: holder.filter(is_there).map(|it| it.pid),
                restart,
                confirmed: progress.map(|it| it.confirmed),
                is_lost,
                safe_bytes: self.backlog_bytes_max().saturating_sub(behind),
            }
        };
        self.tend_soon(false);
        Ok(slots.by_name.into_iter().map(status).collect())
    }
}

fn refuse_if_active(name: &str, slot: &Slot, holder: Holder) -> Result<()> {
    slot.holder.filter(|it| *it != holder).map_or(Ok(()), |other| {
        let message = format!("replication slot \"{name}\" is active for PID {}", other.pid);
        Err(Error::new(SqlState::OBJECT_IN_USE, message))
    })
}
