//! One transaction by itself: what it read from others, and what it wrote in the end.

use std::collections::BTreeMap;

use super::{Anomaly, AnomalyKind, Answer, Attempt, AttemptId, Key, LISTS, Mark, Row, Step};

#[derive(Default)]
pub(super) struct Effects {
    /// Rows as they were without this transaction's writes. None if there was no row.
    pub reads: Vec<(Key, Option<Row>)>,
    pub writes: BTreeMap<Key, Change>,
}

/// The net change to one key, in the order of the fields.
#[derive(Clone, Default)]
pub(super) struct Change {
    /// The birth of another transaction's row.
    pub deleted: Option<Mark>,
    pub inserted: Option<Mark>,
    pub appended: [Vec<Mark>; LISTS],
}

impl Change {
    pub fn replaces_row(&self) -> bool {
        self.deleted.is_some() || self.inserted.is_some()
    }

    pub fn marks(&self) -> impl Iterator<Item = Mark> {
        self.inserted.into_iter().chain(self.appended.iter().flatten().copied())
    }
}

pub(super) fn replay(id: AttemptId, attempt: &Attempt) -> Result<Effects, Anomaly> {
    let mut effects = Effects::default();
    let mut saved = BTreeMap::new();
    for exchange in &attempt.exchanges {
        match (&exchange.step, &exchange.answer) {
            (Step::Savepoint, Some(_)) => saved = effects.writes.clone(),
            (Step::RollBack, Some(_)) => effects.writes = saved.clone(),
            // A statement that commits by itself may have done so with its answer lost.
            (&Step::Append { key, list, mark }, None | Some((_, Answer::Done))) => {
                effects.change(key).appended[list].push(mark)
            }
            (step, Some((_, Answer::Rows(rows)))) => {
                if let Err(kind) = effects.follow(step, rows) {
                    return kind.among(&[id], format!("{step:?} gave {rows:?}"));
                }
            }
            _ => {}
        }
    }
    Ok(effects)
}

impl Effects {
    fn change(&mut self, key: Key) -> &mut Change {
        self.writes.entry(key).or_default()
    }

    fn follow(&mut self, step: &Step, rows: &[Row]) -> Result<(), AnomalyKind> {
        match (step, rows.first()) {
            (&Step::Scan { first, last, backward, limit, .. }, _) => {
                let mut keys: Vec<Key> = (first..=last).collect();
                if backward {
                    keys.reverse();
                }
                return self.scan(&keys, limit, rows);
            }
            (&Step::Get { key, .. }, _) => return self.scan(&[key], None, rows),
            (&Step::Append { key, list, mark }, Some(row)) => {
                self.change(key).appended[list].push(mark);
                self.read(key, Some(row))?;
            }
            (&Step::Insert { key, birth }, Some(row)) if row.birth == birth => {
                self.read(key, None)?;
                self.change(key).inserted = Some(birth);
            }
            (&Step::Delete { key }, Some(row)) => {
                self.read(key, Some(row))?;
                let change = self.change(key);
                let own = change.inserted.is_some();
                let deleted = if own { change.deleted } else { Some(row.birth) };
                *change = Change { deleted, ..Change::default() };
            }
            (&Step::Insert { key, .. }, row @ Some(_))
            | (&Step::Append { key, .. } | &Step::Delete { key }, row) => self.read(key, row)?,
            _ => return Err(AnomalyKind::OwnWrites),
        }
        Ok(())
    }

    /// A scan reads the absence of every key that it passes over.
    fn scan(
        &mut self,
        keys: &[Key],
        limit: Option<usize>,
        rows: &[Row],
    ) -> Result<(), AnomalyKind> {
        let mut rest = rows.iter().peekable();
        for &key in keys {
            if limit == Some(rows.len() - rest.len()) {
                break;
            }
            self.read(key, rest.next_if(|row| row.key == key))?;
        }
        if rest.len() == 0 { Ok(()) } else { Err(AnomalyKind::MalformedScan) }
    }

    fn read(&mut self, key: Key, row: Option<&Row>) -> Result<(), AnomalyKind> {
        let change = self.writes.get(&key).cloned().unwrap_or_default();
        let mut row = row.cloned();
        let mut others_items = 0;
        for (list, own) in change.appended.iter().enumerate() {
            match row.as_mut().map(|row| &mut row.lists[list]) {
                Some(Some(items)) if items.ends_with(own) => {
                    items.truncate(items.len() - own.len());
                    others_items += items.len();
                }
                Some(None) => {}
                None if own.is_empty() => {}
                _ => return Err(AnomalyKind::OwnWrites),
            }
        }
        if !change.replaces_row() {
            self.reads.push((key, row));
        } else if row.map(|row| row.birth) != change.inserted || others_items > 0 {
            return Err(AnomalyKind::OwnWrites);
        }
        Ok(())
    }
}
