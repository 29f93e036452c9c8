//! A [`Log`] made of a persistent map, so that a copy costs little.

use std::ops::Range;

use imbl::OrdMap;
use parking_lot::Mutex;

use crate::{Entry, GroupId, Log, LogWrite, Result};

#[derive(Default)]
pub struct MemoryLog {
    groups: Mutex<OrdMap<GroupId, Group>>,
}

#[derive(Clone, Default)]
struct Group {
    record: Option<Vec<u8>>,
    entries: Vec<Entry>,
}

impl MemoryLog {
    /// Another disk that holds what this one holds now.
    pub fn copy(&self) -> MemoryLog {
        MemoryLog { groups: Mutex::new(self.groups.lock().clone()) }
    }
}

impl Group {
    /// How many of the entries lie below `index`.
    fn count_below(&self, index: u64) -> usize {
        let first = self.entries.first().map_or(index, |entry| entry.index);
        index.saturating_sub(first).min(self.entries.len() as u64) as usize
    }

    fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        self.entries.truncate(self.count_below(first.index));
        for entry in entries {
            let expected = self.entries.last().map_or(entry.index, |last| last.index + 1);
            assert_eq!(entry.index, expected, "an append left a gap");
            self.entries.push(entry);
        }
    }
}

impl Log for MemoryLog {
    fn write(&self, writes: Vec<LogWrite>) -> Result<()> {
        let mut groups = self.groups.lock();
        for write in writes {
            match write {
                LogWrite::Append { group, entries } => {
                    groups.entry(group).or_default().append(entries);
                }
                LogWrite::Record { group, record } => {
                    groups.entry(group).or_default().record = Some(record);
                }
                LogWrite::Truncate { group, index } => {
                    if let Some(group) = groups.get_mut(&group) {
                        group.entries = group.entries.split_off(group.count_below(index));
                    }
                }
                LogWrite::Erase { group } => drop(groups.remove(&group)),
            }
        }
        Ok(())
    }

    fn groups(&self) -> Vec<GroupId> {
        let groups = self.groups.lock();
        groups.iter().filter(|(_, group)| group.record.is_some()).map(|(&id, _)| id).collect()
    }

    fn record(&self, group: GroupId) -> Option<Vec<u8>> {
        self.groups.lock().get(&group)?.record.clone()
    }

    fn entries(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        bytes_max: usize,
    ) -> Result<Option<Vec<Entry>>> {
        let groups = self.groups.lock();
        let Some(group) = groups.get(&group) else { return Ok(None) };
        let held = &group.entries[group.count_below(indexes.start)..];
        let mut entries = Vec::new();
        let mut bytes = 0;
        for (index, entry) in indexes.zip(held) {
            bytes += protobuf::Message::compute_size(entry) as usize;
            if entry.index != index || (bytes > bytes_max && !entries.is_empty()) {
                break;
            }
            entries.push(entry.clone());
        }
        Ok(Some(entries).filter(|entries| !entries.is_empty()))
    }

    fn reclaim(&self) -> Result<()> {
        Ok(())
    }
}
