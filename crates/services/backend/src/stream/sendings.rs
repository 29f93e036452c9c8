//! Noticing that a consumer has been sent commits which the database has since lost.
//!
//! Positions go back with the disks, and are then given to other commits. A consumer that resumed at its own would pass over those.
//!
//! SENT-1. A slot is lost once a partition has been salvaged since its checkpoint. That lists each origin that had been.
//! SENT-2. From format 15, the home records how far a round goes before any of it is sent. Old disks begin a term. So a
//!         position beyond a record of an earlier term is of another history, unless this leader has just told it to a
//!         transaction block of the consumer's role, as one that copies the tables asks. A monitor is told all positions.
//!         So is one beyond any record, if the tenant was restored or salvaged: its consumer may be older than its slot.
//!         For that reason a new slot's record is of no term, unless its tenant has only had one.
//! SENT-3. The home's disks may be current and another partition's old. So the commits up to that record must still add up to it.
//! SENT-4. A slot that has failed either is *in doubt*, and shown as lost. Its consumer may only have been mistaken, so
//!         it keeps its backlog, and is sound again once it has sent a round.

use std::collections::BTreeMap;

use rookery_cluster::Position;
use rookery_coordinator::StreamCut;
use rookery_layout::PartitionId;
use rookery_sql::catalog::Oid;
use rookery_sql::kv_error;
use rookery_transaction::Timestamp;
use rookery_value::{Error, Lsn, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::slots::{Holder, Home};
use super::{Checkpoint, former_names};

/// By slot. From format 15, like the next two.
pub(super) type Sendings = BTreeMap<String, Sending>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Sending {
    pub reach: Reach,
    pub term: u64,
    pub is_in_doubt: bool,
}

/// The commits up to a timestamp end at this position.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    pub(super) timestamp: Timestamp,
    pub position: Lsn,
}

impl Reach {
    /// No slot's record is before it.
    pub(super) const NONE: Reach = Reach { timestamp: Timestamp(0), position: Lsn(0) };
}

/// A partition is born in term one, and elects its first leader in the next.
pub(super) const FOUNDING_TERM: u64 = 2;

pub(super) fn diverged(what: String) -> Error {
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, what)
        .with_detail("The database may have lost commits that were sent, and given their positions to others.")
        .with_hint("Drop the slot, and copy the tables again with a new one. If you only mean to skip changes, use pg_replication_slot_advance.")
}

/// The index at which a log that has come to `index` went on after its last salvage.
fn era_of(index: u64) -> u64 {
    Position { term: 0, index }.last_leap()
}

/// SENT-1, for a slot's first checkpoint. No commit after a salvage needs an entry from before it.
pub(super) fn eras_of(glance: &StreamCut) -> BTreeMap<PartitionId, u64> {
    let all = glance.entries.iter().map(|(&origin, entries)| (origin, era_of(entries.end)));
    all.filter(|it| it.1 > 0).collect()
}

impl Checkpoint {
    /// SENT-1.
    pub(super) fn precedes_a_salvage(&self, cut: &StreamCut) -> bool {
        eras_of(cut).iter().any(|(origin, era)| self.after.get(origin).is_none_or(|it| it < era))
    }
}

impl Home<'_> {
    /// SENT-2. It gives what the slot has sent, if that is known.
    pub async fn resume(&self, name: &str, holder: Holder, from: Lsn) -> Result<Option<Reach>> {
        let was_told = self.attachment.stream.has_told(holder.role, from);
        let has_one_history = !self.leader.is_restored().await.map_err(kv_error)?
            && eras_of(&self.glance().await?).is_empty();
        let judge = self.change_with_sendings(|slots, sendings| {
            let confirmed = slots.held_by(name, holder)?.progress.as_ref().map(|it| it.confirmed);
            let Some(sending) = sendings.get_mut(name) else { return Ok(Ok(None)) };
            let sent = sending.reach.position.max(confirmed.unwrap_or_default());
            let is_own_choice = was_told || has_one_history && sending.term == self.leader.term();
            if from <= sent || is_own_choice && !sending.is_in_doubt {
                return Ok(Ok(Some(sending.reach)));
            }
            sending.is_in_doubt = true;
            Ok(Err(diverged(format!(
                "requested starting point {from} is beyond all that replication slot \"{name}\" has sent, which ends at {sent}"
            ))))
        });
        judge.await?
    }

    /// SENT-2. It gives all publications, as they are at that reach or later.
    pub async fn announce(
        &self,
        name: &str,
        holder: Holder,
        publications: &[String],
        reach: Reach,
    ) -> Result<Vec<(String, Oid)>> {
        self.admit(holder, publications).await?;
        self.change_with_sendings(|slots, sendings| {
            slots.held_by(name, holder)?;
            let known = sendings.get(name).map(|it| it.reach);
            let reach = known.filter(|it| it.position >= reach.position).unwrap_or(reach);
            let sending = Sending { reach, term: self.leader.term(), is_in_doubt: false };
            sendings.insert(name.to_owned(), sending);
            Ok(())
        })
        .await?;
        let mut transaction = self.leader.begin(None).map_err(kv_error)?;
        let cache = &self.attachment.cache;
        let mut all = cache.publications(&mut transaction, publications).await?;
        if reach == Reach::NONE {
            former_names::append(
                cache.memberships(&mut transaction, publications).await?,
                &mut all,
            );
        }
        Ok(all)
    }

    /// SENT-4.
    pub async fn doubt(&self, name: &str, holder: Holder) -> Result<()> {
        self.change_with_sendings(|slots, sendings| {
            slots.held_by(name, holder)?;
            sendings.get_mut(name).into_iter().for_each(|it| it.is_in_doubt = true);
            Ok(())
        })
        .await
    }
}
