//! [`kv::Transaction::watch`] across partitions. It begins with the first of the `offers`, and its renewal
//! travels with the next request.

use rookery_kv::{self as kv, IndexId, Meanwhile, Transaction};

use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};

impl Branches {
    pub fn renew_watch(&mut self) -> kv::Result<()> {
        self.here()?.renew_watch();
        let anchor = self.anchor();
        for (_, member) in self.members.iter_mut().filter(|it| *it.0 != anchor) {
            if !matches!(member.queue.last(), Some(Op::RenewWatch)) {
                member.queue.push(Op::RenewWatch);
            }
        }
        Ok(())
    }

    /// Unless it is about `tables`, only those with new locks can have anything to add to their earlier answers.
    pub async fn meanwhile(&mut self, tables: &[IndexId]) -> kv::Result<Meanwhile> {
        let anchor = self.anchor();
        let asked = self
            .members_that(|it, member| it == anchor || member.has_new_locks || !tables.is_empty());
        let mut all = Meanwhile::default();
        for answer in self.broadcast(&asked, Op::Meanwhile(tables.to_vec())).await? {
            let Answer::Meanwhile(one) = answer else { unreachable!("it was asked for") };
            all.is_preceded |= one.is_preceded;
            all.has_changed |= one.has_changed;
            all.claimed.extend(one.claimed);
        }
        self.members.values_mut().for_each(|it| it.has_new_locks &= all.is_preceded);
        Ok(all)
    }
}
