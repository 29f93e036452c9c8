//! [`kv::Transaction::watch`] across partitions. It begins with the first of the `offers`, and its renewal
//! travels with the next request.
//!
//! WATCH-1. Only a new lock can put a worker after another. So a member reports on its watch along with each
//!          answer that may have taken one, and mostly need not be asked.
//! WATCH-2. A watch is renewed from its last report. So there is none between a question about tables and the renewal:
//!          the search is validated meanwhile, and what is freed after that must stay listed.
//! WATCH-3. The members answer at different moments, and a commit may fall between two. So it is renewed only after a validation.

use rookery_kv::{self as kv, Access, IndexId, KeyRange, Meanwhile, Transaction};
use rookery_runtime::format::Format;

use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};

/// What the anchor has heard of one member's.
#[derive(Default)]
pub(crate) struct Watch {
    /// The member may have taken a lock since, or been overtaken.
    pub has_new_locks: bool,
    is_preceded: bool,
    /// See [`Meanwhile::claimed`].
    claimed: Vec<(KeyRange, Access)>,
}

impl Watch {
    pub fn hear(&mut self, report: Meanwhile) {
        (self.has_new_locks, self.is_preceded) = (false, report.is_preceded);
        self.claimed.extend(report.claimed);
    }
}

impl Branches {
    pub fn begin_watch(&mut self, index: IndexId, range: &KeyRange) -> kv::Result<()> {
        self.here()?.watch(index, range);
        self.ask_for_reports();
        Ok(())
    }

    fn ask_for_reports(&mut self) {
        self.terms.wants_reports = self.terms.coordinator.format() >= Format::THIRTEEN;
    }

    pub fn renew_watch(&mut self) -> kv::Result<()> {
        self.here()?.renew_watch();
        let anchor = self.anchor();
        for (_, member) in self.members.iter_mut().filter(|it| *it.0 != anchor) {
            // Nobody can have freed a rival to a lock that it had by its last report.
            member.watch.is_preceded = false;
            if !matches!(member.queue.last(), Some(Op::RenewWatch)) {
                member.queue.push(Op::RenewWatch);
            }
        }
        self.ask_for_reports();
        Ok(())
    }

    /// Only those with new locks, or with some of `tables`, can have anything to add to their reports.
    pub async fn meanwhile(&mut self, tables: &[IndexId]) -> kv::Result<Meanwhile> {
        // WATCH-2.
        self.terms.wants_reports &= tables.is_empty();
        let (anchor, layout, mut all) = (self.anchor(), self.layout.clone(), Meanwhile::default());
        let has_tables = |partition| {
            tables.iter().any(|&it| layout.owners_of_range(it, &KeyRange::ALL).contains(&partition))
        };
        let asked = self.members_that(|it, member| {
            it == anchor || member.watch.has_new_locks || has_tables(it)
        });
        let answers = self.broadcast(&asked, Op::Meanwhile(tables.to_vec())).await?;
        for (partition, answer) in asked.into_iter().zip(answers) {
            let Answer::Meanwhile(one) = answer else { unreachable!("it was asked for") };
            all.has_changed |= one.has_changed;
            self.members.entry(partition).and_modify(|it| it.watch.hear(one));
        }
        for Watch { is_preceded, claimed, .. } in self.members.values_mut().map(|it| &mut it.watch)
        {
            all.is_preceded |= *is_preceded;
            all.claimed.append(claimed);
        }
        if !tables.is_empty() && !all.has_changed {
            self.ask_for_reports();
        }
        Ok(all)
    }
}
