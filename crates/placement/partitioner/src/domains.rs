//! Whose ids each column holds, so that columns which are equal by chance are not taken for kin.
//!
//! Early in an application's life the ids of many tables keep step. It is type inference: a column's *domain* is
//! the table that its foreign key names, or its own if it is the key, or else those whose keys it matches best.

use std::collections::{BTreeMap, BTreeSet};

use crate::schema::{Schema, Site};

/// Keys that a column matches are equally likely if they are within this many points of the best.
const TIE_PERCENT: u8 = 2;

pub(crate) struct Domains<'a> {
    schema: &'a Schema,
    /// For each column, the tables whose keys it follows, how often in percent, and how often the reverse.
    matches: BTreeMap<Site, Vec<(usize, [u8; 2])>>,
}

impl<'a> Domains<'a> {
    /// `agreements` are by leader and follower.
    pub fn new(schema: &'a Schema, agreements: &BTreeMap<(Site, Site), u8>) -> Domains<'a> {
        let mut domains = Domains { schema, matches: BTreeMap::new() };
        for (&(leader, follower), &percent) in agreements {
            if schema.tables[leader.table].sole_key() == Some(leader.column) {
                let table = domains.declared(leader).unwrap_or(leader.table);
                let reverse = agreements.get(&(follower, leader)).copied().unwrap_or_default();
                domains.matches.entry(follower).or_default().push((table, [percent, reverse]));
            }
        }
        domains
    }

    pub fn differ(&self, one: Site, other: Site) -> bool {
        let (one, other) = (self.of(one), self.of(other));
        !one.is_empty() && !other.is_empty() && one.is_disjoint(&other)
    }

    /// The table at the end of a column's foreign keys, if it has one.
    fn declared(&self, site: Site) -> Option<usize> {
        let tables = &self.schema.tables;
        let parent = |&Site { table, column }: &Site| {
            let link = tables[table].links.iter().find(|it| it.columns == [column])?;
            Some(Site { table: link.parent, column: tables[link.parent].sole_key()? })
        };
        std::iter::successors(parent(&site), parent).take(tables.len()).last().map(|it| it.table)
    }

    fn of(&self, site: Site) -> BTreeSet<usize> {
        let table = &self.schema.tables[site.table];
        let own = (table.sole_key() == Some(site.column)).then_some(site.table);
        if let Some(only) = self.declared(site).or(own) {
            return [only].into();
        }
        let mut matches = self.matches.get(&site).cloned().unwrap_or_default();
        for way in 0..2 {
            let best = matches.iter().map(|it| it.1[way]).max().unwrap_or_default();
            matches.retain(|it| it.1[way] + TIE_PERCENT >= best);
        }
        let tied = matches.iter().map(|it| it.0);
        // Of equals, not a table that another of its columns is declared to refer to.
        let (linked, others): (BTreeSet<_>, BTreeSet<_>) =
            tied.partition(|&it| table.links.iter().any(|link| link.parent == it));
        if others.is_empty() { linked } else { others }
    }
}
