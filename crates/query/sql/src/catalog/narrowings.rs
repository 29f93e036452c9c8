//! When the schema was last changed so that some role may have less. That outlives what was changed, so that a reader
//! on an older snapshot can tell a plain drop from one that hides a revocation (`crate::revocation`).

use rookery_runtime::format::Format;
use serde::{Deserialize, Serialize};

use super::{Acl, Catalog, DatabaseRole, Entry, Oid, Security, is_temporary};

/// A build of format 11 looks for the entry that it asks about, unless it finds so many that are later than its snapshot.
const FORMAT_11_NARROWINGS_MAX: usize = 256;

/// The head has it from format 11. Only the number of the last change counts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Narrowings(pub Vec<(u64, Oid)>);

impl Catalog {
    /// For the transaction that is about to write the head.
    pub(crate) fn record_narrowing(&mut self, in_force: Format) {
        let copies = if in_force >= Format::TWELVE { 1 } else { FORMAT_11_NARROWINGS_MAX };
        self.narrowings.0 = vec![(self.changes + 1, Oid::HEAD); copies];
    }

    /// A role that is granted another comes under that one's restrictive policies, so any change of a membership counts.
    pub(crate) fn has_narrowed_since(&self, earlier: &Catalog) -> bool {
        let is_changed = |(oid, old): (&Oid, &DatabaseRole)| {
            self.roles().by_oid.get(oid).is_some_and(|new| {
                (&new.member_of, new.inherits, new.bypasses_row_security)
                    != (&old.member_of, old.inherits, old.bypasses_row_security)
            })
        };
        self.narrowings.0.last().is_some_and(|it| it.0 > earlier.changes)
            || earlier.roles().by_oid.iter().any(is_changed)
    }

    pub(crate) fn has_dropped_since(&self, earlier: &Catalog) -> bool {
        let mut objects = earlier.entries().filter(|it| it.securable().is_some());
        objects.any(|it| self.entry(it.oid()).is_none() && !earlier.is_of_one_session(it))
    }

    fn is_of_one_session(&self, entry: &Entry) -> bool {
        entry.names().first().is_some_and(|&(schema, name)| match self.entry(schema) {
            Some(Entry::Schema(schema)) => is_temporary(&schema.name),
            _ => is_temporary(name),
        })
    }

    /// Whether one statement's change of an entry may give some role less.
    pub(crate) fn is_narrowed_in(&self, after: &Catalog, entry: Oid) -> bool {
        let object = match self.entry(entry).or(after.entry(entry)) {
            Some(Entry::Security(own)) => own.object,
            _ => entry,
        };
        let (old, new) = (self.entry(object), after.entry(object));
        if old.is_some_and(|it| self.is_of_one_session(it))
            || new.is_some_and(|it| after.is_of_one_session(it))
        {
            return false;
        }
        if object != entry {
            let has_it = |it: &Catalog| {
                it.entry(object).is_some() || it.extension_function(object).is_some()
            };
            let mut former = self.security(object).into_owned();
            if let Some(Entry::Table(table)) = new {
                former.columns.retain(|id, _| table.columns.iter().any(|it| it.id == *id));
            }
            return has_it(self) && has_it(after) && !after.security(object).covers(&former);
        }
        // A policy can reach any function or view by its name.
        let has_policies = || after.tables().any(|it| !it.policies.is_empty());
        // A view, or a function that runs as its owner, shows a role what its text says.
        let may_be_shown = || {
            after.entries().any(|it| match it {
                Entry::Routine(own) => own.is_security_definer,
                _ => matches!(it, Entry::View(_)),
            })
        };
        let home = |it: &Entry| it.names().first().map(|it| it.0);
        match (old, new) {
            (Some(old), Some(new)) if home(old) != home(new) => true,
            (Some(Entry::View(old)), Some(Entry::View(new))) if old.sql != new.sql => true,
            (Some(Entry::Routine(old)), Some(Entry::Routine(new)))
                if !old.acts_as(new) && may_be_shown() =>
            {
                true
            }
            (Some(Entry::Table(old)), Some(Entry::Table(new))) => {
                old.parent().is_some() && old.parent() != new.parent()
                    || new.has_row_security
                        && (true, new.forces_row_security, &new.policies)
                            != (old.has_row_security, old.forces_row_security, &old.policies)
            }
            (Some(Entry::View(old)), Some(Entry::View(new))) => {
                old.name != new.name && has_policies()
            }
            (Some(Entry::Routine(old)), Some(Entry::Routine(new))) => {
                old.is_security_definer != new.is_security_definer
                    || !old.acts_as(new) && has_policies()
            }
            (None, Some(Entry::Routine(_) | Entry::View(_))) => has_policies(),
            (Some(old @ (Entry::Routine(_) | Entry::View(_))), None) => {
                let is_namesake = |it: &Entry| {
                    it.names().iter().any(|it| old.names().iter().any(|own| own.1 == it.1))
                };
                has_policies() && after.entries().any(is_namesake)
            }
            _ => false,
        }
    }
}

impl Security {
    fn covers(&self, other: &Security) -> bool {
        let covers = |own: &Acl, other: &Acl| {
            other.0.iter().all(|it| it.privileges & !own.held_by(&[it.grantee].into())[0] == 0)
        };
        let none = Acl::default();
        (self.owner, &self.options) == (other.owner, &other.options)
            && covers(&self.grants(), &other.grants())
            && other
                .columns
                .iter()
                .all(|(id, it)| covers(self.columns.get(id).unwrap_or(&none), it))
    }
}
