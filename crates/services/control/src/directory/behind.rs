//! Holding a directory against the archive's lists, which no snapshot of a volume puts back.
//!
//! BEHIND-1. A list has a *serial*, which its directory commits before it gathers the list. So a directory that has
//!           not reached the serial of its cell's list is on old disks, and that list has all that the disks had.
//! BEHIND-2. Each leader looks once, before it writes a list. Old disks always begin a term. It believes only its
//!           own cluster's lists (SIGN-2).
//! BEHIND-3. No order waits for that. Until then, a record's first change in a term leaves what it replaces in an
//!           *undo* row. What has been changed since the disks came back stays so.
//! BEHIND-4. All else becomes what `fleet restore` would make it: tokens, quotas, suspensions, passwords, allowed
//!           addresses, sizes and rates.
//!           A tenant that it would not bring back is stopped (WITNESS-2), and nothing is erased.
//! BEHIND-5. Release 0.2.0 gives a list no serial, and names it by the version of the last change that it has. So a directory
//!           is also behind one whose name is beyond all that it had when it began to leave undo rows.

use std::collections::BTreeMap;

use rookery_backup::{Address, Shelf};
use rookery_kv::{IndexId, KeyRange};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::Format;
use rookery_transaction::Leader;
use serde::{Deserialize, Serialize};

use super::DirectoryLeader;
use super::lists::{ArchivedTenant, List};
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS, Single};
use super::signatures::Purpose;
use crate::Result;
use crate::credentials::{Inheritance, Verifier};
use crate::node::node_sync::PATIENCE;
use crate::record::{BackupJob, Change, Subject, TenantRecord, Version};

/// Each [`Undo`], by its subject and then its term.
const UNDOS: IndexId = IndexId(SUBJECTS.0 + 87);
const REMOVALS_PER_COMMIT_MAX: usize = 1024;

/// BEHIND-3.
#[derive(Serialize, Deserialize)]
struct Undo {
    subject: Subject,
    term: u64,
    at: UnixMicros,
    former: Option<Change>,
}

/// BEHIND-5. The changes after `reached` have left undo rows, if the latest is of `term` or before.
#[derive(Serialize, Deserialize)]
struct Inherited {
    reached: Version,
    term: u64,
}

/// No subject's prefix begins another's.
fn undo_prefix(subject: &Subject) -> Vec<u8> {
    let key = subject.key();
    [&(key.len() as u32).to_be_bytes()[..], &key].concat()
}

fn undo_key(subject: &Subject, term: u64) -> Vec<u8> {
    [undo_prefix(subject), term.to_be_bytes().into()].concat()
}

impl Subject {
    /// Whether a list has a word on it.
    pub(super) fn is_listed(&self) -> bool {
        use Subject::*;
        match self {
            Tenant(_)
            | Token { .. }
            | Quota(_)
            | Suspension(_)
            | RetirePolicy(_)
            | AllowedAddresses(_) => true,
            Member(_) | Cell(_) | FleetSettings | Branches | Succession | Signing => false,
        }
    }
}

impl Rows {
    /// BEHIND-3, before the subject is changed.
    pub(super) async fn leave_undo(&mut self, subject: Subject, at: UnixMicros) -> Result<()> {
        let (former, term) = (self.latest(&subject, EXCLUSIVE).await?, self.term());
        let key = undo_key(&subject, term);
        if self.get::<Undo>(UNDOS, &key, EXCLUSIVE).await?.is_some() {
            return Ok(());
        }
        self.set(UNDOS, &key, Some(&Undo { subject, term, at, former })).await
    }

    /// That of a locked subject's first change since the disks came back. They may have had some from before.
    async fn undo(&mut self, subject: &Subject, listed_at: UnixMicros) -> Result<Option<Undo>> {
        let range = KeyRange::prefixed(&undo_prefix(subject));
        let all: Vec<Undo> = self.scan(UNDOS, range, SHARED, None).await?;
        Ok(all.into_iter().find(|it| it.term == self.term() || it.at > listed_at))
    }
}

/// Those of `listed`, but for what has been added and retired between `base` and `own`. Each has the oldest first.
fn merge_passwords(base: &[Verifier], own: Vec<Verifier>, listed: Vec<Verifier>) -> Vec<Verifier> {
    let added = own.iter().filter(|it| !base.contains(it) && !listed.contains(it));
    let kept = listed.iter().filter(|it| own.contains(it) || !base.contains(it));
    let merged = Vec::from_iter(kept.chain(added).cloned());
    if merged.is_empty() { own } else { merged }
}

impl TenantRecord {
    /// `successor` has its URL in the archive's history. Without one, it has ended there.
    pub(super) fn stop_for(&mut self, successor: Option<&ArchivedTenant>) {
        tracing::error!(tenant = %self.id, "a database's disks are from before its drop or a rewind, so it is stopped");
        self.former_verifiers.retain(|it| it.inherited(Inheritance::Ended).is_none());
        self.former_verifiers.push(match successor {
            Some(it) => self.verifier.noting(Inheritance::Successor, it.id),
            None => self.verifier.noting(Inheritance::Ended, self.id),
        });
        self.backup_job = Some(Box::new(BackupJob::LacksArchivedCommits));
    }
}

impl DirectoryLeader {
    /// BEHIND-5, before the first change of a term.
    pub(super) async fn note_inheritance(&self) -> Result<()> {
        let mut rows = Rows::snapshot(&self.leader)?;
        let settings = rows.latest(&Subject::FleetSettings, SHARED).await?;
        let Some(Change::FleetSettings(settings)) = settings else { return Ok(()) };
        if settings.backups.is_none() || settings.format >= Format::TWELVE {
            return Ok(());
        }
        let latest = rows.reached().await?;
        drop(rows);
        let mut rows = Rows::locking(&self.leader).await?;
        let term = Leader::term_of(rows.draw()?);
        let renew = |former: Option<Inherited>| {
            let former = former.filter(|it| Leader::term_of(latest.0) <= it.term);
            Inherited { reached: former.map_or(latest, |it| it.reached), term }
        };
        rows.replace_single(Single::Inherited, renew).await?;
        rows.commit().await
    }

    /// If it is behind `list`, the time after which undo rows are of changes that the list lacks.
    async fn behind_since(&self, name: u64, list: &List) -> Result<Option<UnixMicros>> {
        let mut rows = Rows::snapshot(&self.leader)?;
        if !list.has_serial() {
            let inherited = rows.single::<Inherited>(Single::Inherited).await?;
            return Ok(inherited.filter(|it| it.reached.0 < name).map(|_| UnixMicros::default()));
        }
        let reached = rows.single(Single::Serial).await?.unwrap_or(0);
        Ok((list.sequel.serial > reached).then_some(list.directory.saved_at))
    }

    /// BEHIND-1 and BEHIND-2. Returns the serial of a list that is gathered from now on.
    pub(super) async fn draw_serial(&self, shelf: &Shelf) -> Result<u64> {
        let (feed, term, mut seen) = (&self.directory.feed, self.leader.term(), 0);
        let is_first = feed.is_in_doubt(term);
        if is_first
            && let Some((archive, name, list)) = self.last_list(shelf, Purpose::Follow).await?
        {
            seen = list.sequel.serial;
            if let Some(since) = self.behind_since(name, &list).await? {
                Box::pin(self.follow_lists(&archive, since)).await?;
            }
        }
        // By the time, if it can be, so that newer disks which are put back are behind what old ones have listed.
        let mut serial = self.agent().cell_time().await.0.max(0).unsigned_abs();
        let mut rows = Rows::locking(&self.leader).await?;
        let raise = |last: Option<u64>| {
            serial = serial.max(seen.max(last.unwrap_or(0)).saturating_add(1));
            serial
        };
        rows.replace_single(Single::Serial, raise).await?;
        rows.take_single::<Inherited>(Single::Inherited).await?;
        rows.commit().await?;
        if is_first {
            feed.end_doubt(term);
            self.remove_undos().await?;
        }
        Ok(serial)
    }

    async fn remove_undos(&self) -> Result<()> {
        let all: Vec<Undo> =
            Rows::snapshot(&self.leader)?.scan(UNDOS, KeyRange::ALL, SHARED, None).await?;
        for undos in all.chunks(REMOVALS_PER_COMMIT_MAX) {
            let mut rows = Rows::locking(&self.leader).await?;
            for it in undos {
                rows.set::<Undo>(UNDOS, &undo_key(&it.subject, it.term), None).await?;
            }
            rows.commit().await?;
        }
        Ok(())
    }

    /// BEHIND-4. It can be repeated, since what it changes leaves undo rows too.
    async fn follow_lists(&self, archive: &Address, listed_at: UnixMicros) -> Result<()> {
        tracing::warn!("the directory is on older disks than its archive's list, and follows that");
        let (shelf, mut lists) = (self.directory.backups.shelf(archive).await?, Vec::new());
        let mut cells = shelf.cells();
        // Whatever the place says, this one has not been given up.
        cells.insert(self.cell());
        for cell in cells {
            if let Some((_, list)) = self.latest_list(&shelf, cell, Purpose::Follow).await? {
                lists.push(list);
            } else if cell == self.cell() {
                return Err(crate::Error::Unavailable("its list has just been replaced".into()));
            }
        }
        List::fill_in_sequels(&mut lists);
        let mirror = &self.agent().mirror;
        mirror.catch_up(PATIENCE).await?;
        let latest = lists.iter().max_by_key(|it| (it.edition, it.directory.saved_at));
        if let Some(latest) = latest.filter(|_| self.is_root()) {
            self.follow_fleet_wide(latest, listed_at).await?;
        }
        let listed = List::databases(lists);
        for seen in mirror.tenants() {
            let namesakes = listed.get(seen.given_name()).map_or(&[][..], Vec::as_slice);
            self.follow_tenant(&seen.name, namesakes, listed_at).await?;
        }
        let details =
            "the directory was on older disks than its archive's list, and has followed that";
        self.agent().note_in_audit_log("RECOVER", &self.agent().me().name, details.into()).await;
        Ok(())
    }

    async fn follow_fleet_wide(&self, list: &List, listed_at: UnixMicros) -> Result<()> {
        let keyed = |it: Change| (it.subject().key(), it);
        let own = Rows::snapshot(&self.leader)?.fleet_wide().await?.into_iter();
        let mut own = BTreeMap::from_iter(own.filter(|it| it.subject().is_listed()).map(keyed));
        let mut changes = Vec::from_iter(list.fleet_wide());
        changes.retain(|it| own.remove(&it.subject().key()).as_ref() != Some(it));
        own.retain(|_, it| list.is_complete_on(&it.subject()));
        let at = self.cluster().env().wall_clock();
        changes.extend(own.values().map(|it| Change::Removed { subject: it.subject(), at }));
        for change in changes {
            let (mut rows, subject) = (Rows::locking(&self.leader).await?, change.subject());
            rows.latest(&subject, EXCLUSIVE).await?;
            if rows.undo(&subject, listed_at).await?.is_none() {
                rows.publish(&self.directory.feed, change).await?;
            }
        }
        self.outrun(list.edition).await
    }

    async fn follow_tenant(
        &self,
        name: &str,
        namesakes: &[ArchivedTenant],
        listed_at: UnixMicros,
    ) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let own = rows.record(name).await?;
        let Some(own) = own.filter(|it| !it.is_restoring() && it.leaving_for().is_none()) else {
            return Ok(());
        };
        let base = match rows.undo(&Subject::Tenant(own.name.clone()), listed_at).await? {
            Some(Undo { former: Some(Change::Tenant(former)), .. }) => Some(former),
            Some(_) => None,
            None => Some(own.clone()),
        };
        let was_served = !own.is_dropped()
            && base.as_ref().is_some_and(|it| it.id == own.id && !it.is_restoring());
        let base = base.filter(|it| it.login_key() == own.login_key()).unwrap_or(own.clone());
        let at_its_url = namesakes.iter().filter(|it| it.login_key() == own.login_key());
        let listed = at_its_url.max_by_key(|it| it.id == own.latest_state());
        let mut record = own.clone();
        if let Some(listed) = listed {
            let mut passwords =
                merge_passwords(&base.passwords(), own.passwords(), listed.passwords());
            if passwords != own.passwords() {
                record.verifier = passwords.pop().expect("every tenant has a password");
                record.former_verifiers.retain(Verifier::is_note);
                record.former_verifiers.extend(passwords);
            }
            if was_served && own.quota == base.quota {
                record.quota = listed.quota;
            }
        }
        let is_left = match listed {
            Some(listed) => listed.id != own.latest_state(),
            None => !own.has_ended_in_archive(),
        };
        if was_served && is_left {
            record.stop_for(listed);
        }
        if record == own {
            drop(rows);
        } else {
            self.monitoring().book(&mut rows, &record).await?;
            rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        }
        match listed.filter(|it| it.is_suspended && it.id != own.id) {
            Some(it) if it.id == record.latest_state() => self.suspend_once(own.id).await,
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::credentials::Password;

    #[test]
    fn a_password_that_either_history_has_retired_is_gone_and_one_that_either_has_added_stays() {
        let verifiers = |letters: &str| {
            Vec::from_iter(letters.chars().map(|it| Password::example(it.into()).verifier()))
        };
        for (base, own, listed, expected) in [
            ("a", "a", "b", "b"),
            ("a", "a", "ab", "ab"),
            ("ab", "ab", "cd", "cd"),
            ("a", "ac", "b", "bc"),
            ("ab", "b", "abc", "bc"),
            ("a", "c", "ab", "bc"),
            ("a", "b", "b", "b"),
            ("ab", "b", "a", "b"),
        ] {
            let merged = merge_passwords(&verifiers(base), verifiers(own), verifiers(listed));
            assert_eq!(merged, verifiers(expected), "{base}, {own}, {listed}");
        }
    }
}
