//! The states that a database had before its rewinds, which are kept as dropped databases with its URL.
//!
//! Passwords and a suspension belong to the URL, and only the state that had it last knows them. It hands them
//! down, with its moments, when another is brought back, or before it is purged.

use rookery_runtime::CellId;
use rookery_transaction::Revocations;

use super::CHANGE_PATIENCE;
use crate::credentials::{Inheritance, Verifier, password_id};
use crate::directory::Request;
use crate::record::TenantRecord;
use crate::{Control, Result, Scope};

/// The latest comes last.
fn passwords(record: &TenantRecord) -> Vec<Verifier> {
    record.former_passwords().chain([&record.verifier]).cloned().collect()
}

impl Control {
    /// The dropped databases that have this one's URL, in the order in which they were dropped.
    async fn dropped_states(&self, record: &TenantRecord) -> Result<Vec<(CellId, TenantRecord)>> {
        let all = self.dropped(&Scope::Operator, Some(record.given_name())).await?.into_iter();
        Ok(all
            .map(|(cell, it)| (cell, it.record))
            .filter(|it| it.1.login_key() == record.login_key())
            .collect())
    }

    /// For a dropped database that is about to be brought back.
    pub(super) async fn take_url_back(&self, cell: CellId, record: &TenantRecord) -> Result<()> {
        let last = self.dropped_states(record).await?.pop();
        let Some((_, last)) = last.filter(|it| it.1.id != record.id) else { return Ok(()) };
        self.hand_down(&last, cell, record).await
    }

    /// For a database that is about to be purged.
    pub(super) async fn bequeath_url(&self, record: &TenantRecord) -> Result<()> {
        let is_sibling =
            |it: &TenantRecord| it.id != record.id && it.login_key() == record.login_key();
        if record.inherited(Inheritance::History).next().is_none()
            && !self.mirror.dropped().iter().any(|it| is_sibling(it))
        {
            return Ok(());
        }
        let mut states = self.dropped_states(record).await?;
        let had_it_last =
            states.pop_if(|it| it.1.id == record.id).is_some() || !record.is_dropped();
        match states.last().filter(|_| had_it_last) {
            Some((cell, heir)) => self.hand_down(record, *cell, heir).await,
            None => Ok(()),
        }
    }

    /// `heir` is dropped, so nobody logs in between the steps.
    async fn hand_down(
        &self,
        from: &TenantRecord,
        cell: CellId,
        heir: &TenantRecord,
    ) -> Result<()> {
        let withdrawer = self.withdrawer();
        let present = withdrawer.ask_root(from).await?;
        let is_suspended = present.suspension.is_in_force;
        withdrawer.fence(from, present).await?; // WITHDRAW-3
        withdrawer.hand_down(&self.backups, from, None, heir).await?;
        self.change_fleet_wide::<()>(&Request::Suspend { tenant: heir.id, is_suspended }).await?;
        let (wanted, held) = (passwords(from), passwords(heir));
        let known = Vec::from_iter(heir.inherited(Inheritance::History).chain([heir.id]));
        let states =
            from.inherited(Inheritance::History).chain([from.id]).filter(|it| !known.contains(it));
        let notes = Vec::from_iter(states.map(|it| heir.verifier.noting(Inheritance::History, it)));
        if wanted == held && notes.is_empty() {
            return Ok(());
        }
        let ended = held.iter().filter(|it| !wanted.contains(it));
        let retired = ended.map(|it| password_id(&it.to_string())).collect();
        withdrawer.spread(heir, Revocations { retired, ..Default::default() }).await?;
        let (name, id) = (|| heir.name.to_string(), heir.id);
        let retire = || Request::RetirePasswords { name: name(), id, verifiers: held.clone() };
        let add = |verifier| Request::AddPassword { name: name(), id, verifier };
        let mut steps =
            Vec::from_iter([retire()].into_iter().chain(notes.into_iter().chain(wanted).map(add)));
        // Its latest password can be retired only once it has another.
        steps.insert(2, retire());
        for step in steps {
            self.agent.ask_directory::<()>(cell, &step, CHANGE_PATIENCE).await?;
        }
        Ok(())
    }
}
