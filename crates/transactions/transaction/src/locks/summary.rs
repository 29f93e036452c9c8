//! Any number of locks in a bounded space. It conflicts with all that they do, and may with more.

use std::collections::BTreeMap;

use super::{CarriedLock, Class, LockRequest, span_of};

/// More of one class are replaced by their span.
const LOCKS_PER_CLASS_MAX: usize = 8;
const CLASSES_MAX: usize = 512;

#[derive(Clone, Default)]
pub(crate) struct Summary {
    classes: BTreeMap<Class, Vec<LockRequest>>,
    is_unknown: bool,
}

/// `None` stands for [`Summary::UNKNOWN`].
pub(super) type CarriedSummary = Option<Vec<CarriedLock>>;

impl Summary {
    /// It conflicts with everything.
    pub const UNKNOWN: Summary = Summary { classes: BTreeMap::new(), is_unknown: true };

    pub fn add(&mut self, lock: &LockRequest) {
        if self.is_unknown || self.classes.len() >= CLASSES_MAX {
            return *self = Summary::UNKNOWN;
        }
        let locks = self.classes.entry(lock.class()).or_default();
        if locks.first().is_some_and(|it| it.spans(lock)) {
            return;
        }
        match locks.len() {
            LOCKS_PER_CLASS_MAX => *locks = vec![span_of(lock, locks.iter())],
            _ => locks.push(lock.clone()),
        }
    }

    pub(super) fn merge(&mut self, other: &Summary) {
        match other.locks() {
            Some(locks) => locks.for_each(|it| self.add(it)),
            None => *self = Summary::UNKNOWN,
        }
    }

    pub(super) fn locks(&self) -> Option<impl Iterator<Item = &LockRequest> + Clone> {
        (!self.is_unknown).then(|| self.classes.values().flatten())
    }

    /// Takes what it needs out of `room`, which counts locks.
    pub(super) fn export(&self, room: &mut usize) -> CarriedSummary {
        *room = room.checked_sub(self.locks()?.count())?;
        Some(self.locks()?.map(CarriedLock::new).collect())
    }

    pub(super) fn import(carried: CarriedSummary) -> Summary {
        let Some(locks) = carried else { return Summary::UNKNOWN };
        Vec::from_iter(locks.iter().map(CarriedLock::to_request)).iter().collect()
    }
}

impl<'a> FromIterator<&'a LockRequest> for Summary {
    fn from_iter<I: IntoIterator<Item = &'a LockRequest>>(locks: I) -> Summary {
        let mut summary = Summary::default();
        locks.into_iter().for_each(|it| summary.add(it));
        summary
    }
}
