//! Telling which publications a change was recorded for, if that was before format 15, and so only by their names (STREAM-7).
//!
//! NAME-1. A transaction in which a publication gives up its name records that name with its id. So a name in an earlier
//!         change means the id of the next such *farewell*, or if there is none, whichever has it now.
//! NAME-2. An earlier release recorded none. So the consumer gets an error if one of its publications, which a change does
//!         not name, has had the change's table for longer than some name of that change has had its present bearer.
//!         It may have been renamed. An empty publication of that name says that it has not.

use std::collections::BTreeMap;

use rookery_runtime::format;
use rookery_sql::catalog::Oid;
use rookery_sql::stream::{FAREWELL, Memberships, Message, Relation, no_such_publication};
use rookery_value::{Error, Lsn};

/// What one round knows of them. It is gathered only for a round that meets such a change.
#[derive(Default)]
pub(super) struct FormerNames {
    /// Each with its position.
    farewells: Vec<(Lsn, String, Oid)>,
    /// `None` if the home has a build that does not tell.
    pub memberships: Option<Memberships>,
}

impl FormerNames {
    /// Takes the round's messages in their order, each with where it ends.
    pub fn note(&mut self, message: &[u8], end: Lsn) {
        if let Ok(Message::Relation(FAREWELL, encoded)) = format::decode(message)
            && let Ok((relation, ids)) = Relation::decode(encoded)
        {
            let named = relation.publications.into_iter().zip(ids);
            self.farewells.extend(named.map(|(publication, id)| (end, publication.0, id)));
        }
    }

    /// NAME-1, for a change at this position.
    pub fn bearer(&self, name: &str, at: Lsn, present: &[(String, Oid)]) -> Option<Oid> {
        let next = self.farewells.iter().find(|it| it.0 > at && it.1 == name).map(|it| it.2);
        next.or_else(|| present.iter().find(|it| it.0 == name).map(|it| it.1))
    }

    /// NAME-2. The `unnamed` ones are the consumer's.
    pub fn suspect(
        &self,
        (name, bearer): (&str, Option<Oid>),
        table: Oid,
        unnamed: &[&String],
    ) -> Option<Error> {
        let is_older = |tables: &BTreeMap<Oid, Oid>| {
            tables.get(&table).is_some_and(|&since| bearer.is_none_or(|it| since < it))
        };
        let heir = unnamed.iter().find(|own| match &self.memberships {
            Some(all) if all.get(name).is_some_and(BTreeMap::is_empty) => false,
            Some(all) => all.get(**own).is_some_and(is_older),
            None => bearer.is_none(),
        })?;
        let hint = format!(
            "An earlier release has recorded changes for a former publication of that name. If that has become \
             \"{heir}\", subscribe to both names until you have caught up. If not, create an empty one of that name."
        );
        Some(no_such_publication(name).with_hint(hint))
    }
}

/// The answer to an announcement is a list of publications. These follow it after a blank, as a name with a count, and then
/// so many pairs of ids.
pub(super) fn append(memberships: Memberships, answer: &mut Vec<(String, Oid)>) {
    answer.push((String::new(), Oid(0)));
    for (name, tables) in memberships {
        answer.push((name, Oid(tables.len() as u32)));
        answer.extend(tables.into_iter().flat_map(<[Oid; 2]>::from).map(|it| (String::new(), it)));
    }
}

pub(super) fn appended(answer: Vec<(String, Oid)>) -> Option<Memberships> {
    let (mut rest, mut all) = (answer.into_iter(), Memberships::new());
    rest.find(|it| it.0.is_empty())?;
    while let Some((name, count)) = rest.next() {
        let tables = (0..count.0).map(|_| Some((rest.next()?.1, rest.next()?.1)));
        all.insert(name, tables.collect::<Option<_>>()?);
    }
    Some(all)
}
