//! The order of the writes to each row, and the dependencies that follow from it.
//!
//! A list shows the order of its appends. Inserts and deletes leave no such trail, so they are
//! taken in the order in which their commits were sent: each is answered under a lock that the one
//! before it held until its commit. A wrong order can only make a good history look bad.

use std::collections::{BTreeMap, BTreeSet};

use super::AnomalyKind::*;
use super::graph::{Graph, Miss, Why};
use super::outcomes::Fate;
use super::replay::Effects;
use super::{Anomaly, AttemptId, History, Key, Mark, Row};

/// A tenant, and a key of theirs.
type Place = (usize, Key);

/// One list of the row with one birth.
type ListId = (Place, Mark, usize);

/// What a key held after a transaction inserted or deleted there.
#[derive(Clone, Copy)]
pub(super) struct Version {
    /// None for the empty key at the beginning.
    pub writer: Option<AttemptId>,
    pub birth: Option<Mark>,
}

const BEGINNING: Version = Version { writer: None, birth: None };

struct Versions<'a> {
    rows: BTreeMap<Place, Vec<Version>>,
    /// The longest that each list was seen, and by whom.
    lists: BTreeMap<ListId, (&'a [Mark], AttemptId)>,
    /// Who applied each append, and where.
    appenders: BTreeMap<Mark, (AttemptId, Place, usize)>,
    graph: Graph,
    misses: Vec<Miss>,
}

pub(super) fn order(
    history: &History,
    effects: &[Effects],
    fates: &[Fate],
) -> Result<(Graph, Vec<Miss>), Anomaly> {
    let (rows, lists, appenders, misses) = Default::default();
    let mut versions = Versions { rows, lists, appenders, misses, graph: Graph::new(fates.len()) };
    let mut applied: Vec<AttemptId> = (0..fates.len()).filter(|&id| fates[id].applied).collect();
    applied.sort_by_key(|&id| history.attempts[id].commit_sent);
    for id in applied {
        versions.apply(id, history.attempts[id].tenant, &effects[id])?;
    }
    let reads = || {
        effects.iter().zip(&history.attempts).enumerate().flat_map(|(id, (effects, attempt))| {
            effects.reads.iter().map(move |(key, row)| (id, (attempt.tenant, *key), row.as_ref()))
        })
    };
    for (id, place, row) in reads() {
        row.map(|row| versions.learn_lists(id, place, row)).transpose()?;
    }
    versions.order_appends()?;
    for (id, place, row) in reads() {
        versions.order_read(id, place, row)?;
    }
    Ok((versions.graph, versions.misses))
}

fn lists(place: Place, row: &Row) -> impl Iterator<Item = (ListId, &[Mark])> {
    let seen = row.lists.iter().enumerate();
    seen.filter_map(move |(list, items)| Some(((place, row.birth, list), items.as_deref()?)))
}

impl<'a> Versions<'a> {
    fn apply(&mut self, id: AttemptId, tenant: usize, effects: &Effects) -> Result<(), Anomaly> {
        for (&key, change) in &effects.writes {
            for (list, marks) in change.appended.iter().enumerate() {
                self.appenders.extend(marks.iter().map(|&mark| (mark, (id, (tenant, key), list))));
            }
            if change.replaces_row() {
                let versions = self.rows.entry((tenant, key)).or_insert_with(|| vec![BEGINNING]);
                let before = versions[versions.len() - 1];
                if before.birth != change.deleted {
                    let detail = format!("it overwrote key {key} without having seen it");
                    return LostWrite
                        .among(&Vec::from_iter(before.writer.into_iter().chain([id])), detail);
                }
                self.graph.add(before.writer, Some(id), Why::Overwritten);
                versions.push(Version { writer: Some(id), birth: change.inserted });
            }
        }
        Ok(())
    }

    fn learn_lists(&mut self, id: AttemptId, place: Place, row: &'a Row) -> Result<(), Anomaly> {
        for (list, items) in lists(place, row) {
            let (longest, reader) = self.lists.entry(list).or_insert((items, id));
            if !longest.starts_with(items) {
                if !items.starts_with(longest) {
                    return DivergentReads.among(&[*reader, id], format!("on key {}", row.key));
                }
                (*longest, *reader) = (items, id);
            }
        }
        Ok(())
    }

    fn order_appends(&mut self) -> Result<(), Anomaly> {
        let mut found = BTreeSet::new();
        for (&(place, _, list), &(items, reader)) in &self.lists {
            let mut previous = None;
            for mark in items {
                let appender = self.appenders.get(mark).filter(|it| (it.1, it.2) == (place, list));
                let Some(&(writer, ..)) = appender else {
                    return AbortedRead.among(&[reader], format!("item {mark} was never applied"));
                };
                if !found.insert(mark) {
                    return DoubledWrite
                        .among(&[writer, reader], format!("item {mark} is there twice"));
                }
                self.graph.add(previous.replace(writer), Some(writer), Why::Overwritten);
            }
        }
        // Every list is read whole in the end, by its deleter or by the last reader.
        match self.appenders.iter().find(|(mark, _)| !found.contains(mark)) {
            Some((mark, &(writer, ..))) => {
                LostWrite.among(&[writer], format!("item {mark} is gone"))
            }
            None => Ok(()),
        }
    }

    fn order_read(
        &mut self,
        id: AttemptId,
        place: Place,
        row: Option<&Row>,
    ) -> Result<(), Anomaly> {
        let versions = self.rows.get(&place).map_or(&[BEGINNING][..], Vec::as_slice);
        let Some(row) = row else {
            self.misses.push(Miss { reader: id, key: place.1, versions: versions.to_vec() });
            return Ok(());
        };
        let Some(at) = versions.iter().position(|version| version.birth == Some(row.birth)) else {
            return AbortedRead
                .among(&[id], format!("the row born as {} was never applied", row.birth));
        };
        self.graph.add(versions[at].writer, Some(id), Why::Seen);
        self.graph.add(Some(id), versions.get(at + 1).and_then(|next| next.writer), Why::Missed);
        for (list, items) in lists(place, row) {
            let writer = |mark: Option<&Mark>| mark.map(|mark| self.appenders[mark].0);
            self.graph.add(writer(items.last()), Some(id), Why::Seen);
            self.graph.add(Some(id), writer(self.lists[&list].0.get(items.len())), Why::Missed);
        }
        Ok(())
    }
}
