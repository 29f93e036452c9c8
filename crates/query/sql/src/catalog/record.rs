//! How an entry is stored.
//!
//! The fields of a table's record were fixed by format 1. What it has gained since is a list of
//! [`Extension`]s after the entry, in format 5. A table without any is stored as before.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_runtime::format::{self, Format, FormatError};
use serde::{Deserialize, Serialize};

use super::{Entry, Oid, SettingList, SettingScope, Table, Trigger, Tuning, stale};

/// The value of a field that the entry's own encoding skips. Append new variants.
#[derive(Serialize, Deserialize)]
enum Extension {
    StaleIndex(Oid),
    AbandonedIndex(Oid),
    ColumnTuning(ColumnId, Tuning),
    /// From format 6 on.
    Trigger(Box<Trigger>),
    /// Since format 6.
    InvertedIndex {
        oid: Oid,
        is_filling: bool,
    },
    RowSecurity,
    // Since format 7.
    ForcedRowSecurity,
    Policy(Box<super::RowPolicy>),
    SortKeys {
        index: Oid,
        version: u32,
    },
    ColumnDomain(ColumnId, Oid),
    Exclusion(Oid, super::Exclusion),
    // Since format 8.
    VerifiedIndex(Oid),
    /// That of a routine.
    BoundBody(super::BoundBody),
    // Since format 9.
    Clauses(super::InertClauses),
    /// In place of `VerifiedIndex`, for one that may compute with a time zone.
    VerifiedZones(Oid),
    // Since format 10.
    CheckedKeys,
    /// That of a sequence.
    Unlogged(bool),
    // Since format 12.
    /// That of the roles.
    Settings(BTreeMap<SettingScope, SettingList>),
    /// Since format 12.
    Compared(super::ComparedColumns),
    PresentFormulas,
    Log(super::ChangeLog),
    FormerLabels(ColumnId),
    // Since format 13.
    Partitioning(super::Partitioning),
    Attachment(super::Attachment),
    /// Since format 14. That of a routine.
    Aggregation(super::Aggregation),
    /// Of format 15, from before some results were corrected (`corrections.rs`). It vouches for nothing.
    Audit(super::Audit),
    /// Since format 16.
    PresentAudit(super::Audit),
}

/// `presumed` gains the indexes that are verified only if [`super::Catalog::doubt_by_routines`] agrees.
pub(super) fn decode(bytes: &[u8], presumed: &mut Vec<Oid>) -> Result<Entry, FormatError> {
    let format = Format::of(bytes)?;
    let (mut entry, extensions): (Entry, Vec<Extension>) = match format >= Format::FIVE {
        true => format::decode(bytes)?,
        false => (format::decode(bytes)?, Vec::new()),
    };
    if let (Entry::Routine(routine), [Extension::BoundBody(body)]) = (&mut entry, &extensions[..]) {
        Arc::make_mut(routine).bound_body = Some(body.clone());
    }
    if let (Entry::Routine(routine), [Extension::Aggregation(it)]) = (&mut entry, &extensions[..]) {
        Arc::make_mut(routine).aggregation = Some(it.clone());
    }
    if let (Entry::Sequence(sequence), [Extension::Unlogged(it)]) = (&mut entry, &extensions[..]) {
        Arc::make_mut(sequence).is_unlogged = Some(*it);
    }
    if let (Entry::Roles(roles), [Extension::Settings(it)]) = (&mut entry, &extensions[..]) {
        Arc::make_mut(roles).settings = it.clone();
    }
    if let Entry::Table(table) = &mut entry {
        let table = Arc::make_mut(table);
        stale::mark(table, format);
        for extension in extensions {
            match extension {
                Extension::StaleIndex(oid) => table.index_mut(oid).is_stale = true,
                Extension::VerifiedIndex(oid) => {
                    let index = table.index_mut(oid);
                    index.is_verified = !index.names_zone();
                    presumed.extend(index.calls_routine().then_some(oid));
                }
                Extension::VerifiedZones(oid) => table.index_mut(oid).is_verified = true,
                Extension::AbandonedIndex(oid) => table.index_mut(oid).is_abandoned = true,
                Extension::InvertedIndex { oid, is_filling } => {
                    let index = table.index_mut(oid);
                    (index.has_terms, index.is_filling) = (true, is_filling);
                }
                Extension::ColumnTuning(id, tuning) => table.column_mut(id).tuning = tuning,
                Extension::Trigger(trigger) => table.triggers.push(*trigger),
                Extension::Exclusion(index, rule) => table.index_mut(index).exclusion = Some(rule),
                Extension::SortKeys { index, version } => {
                    let index = table.index_mut(index);
                    index.sort_key_version = Some(version);
                    index.is_stale |= version != rookery_function::SORT_KEY_VERSION;
                }
                Extension::ColumnDomain(id, domain) => table.column_mut(id).domain = Some(domain),
                Extension::CheckedKeys => table.has_checked_keys = true,
                Extension::Compared(compared) => table.compared = Some(compared),
                Extension::PresentFormulas => table.has_present_formulas = true,
                Extension::Log(log) => table.logging.0 = Some(log),
                Extension::FormerLabels(id) => table.column_mut(id).has_former_labels = true,
                Extension::RowSecurity => table.has_row_security = true,
                Extension::ForcedRowSecurity => table.forces_row_security = true,
                Extension::Policy(policy) => table.policies.push(*policy),
                Extension::BoundBody(_)
                | Extension::Aggregation(_)
                | Extension::Unlogged(_)
                | Extension::Audit(_)
                | Extension::Settings(_) => {}
                Extension::Clauses(clauses) => table.clauses = clauses,
                Extension::Partitioning(mut partitioning) => {
                    partitioning.change_subtables(|_| {});
                    table.partitioning = Some(Arc::new(partitioning));
                }
                Extension::Attachment(attachment) => table.attachment = Some(attachment),
                Extension::PresentAudit(audit) => table.audit = Some(audit),
            }
        }
    }
    Ok(entry)
}

pub(super) fn encode(entry: &Entry) -> Vec<u8> {
    let table = match entry {
        Entry::Table(table) => table,
        Entry::Routine(routine) if let Some(body) = &routine.bound_body => {
            let extension = Extension::BoundBody(body.clone());
            return format::encode_in(extension.format(), &(entry, vec![extension]));
        }
        Entry::Routine(routine) if let Some(aggregation) = &routine.aggregation => {
            let extension = Extension::Aggregation(aggregation.clone());
            return format::encode_in(extension.format(), &(entry, vec![extension]));
        }
        Entry::Sequence(sequence) if let Some(is_unlogged) = sequence.is_unlogged => {
            let extension = Extension::Unlogged(is_unlogged);
            return format::encode_in(extension.format(), &(entry, vec![extension]));
        }
        Entry::Roles(roles) if !roles.settings.is_empty() => {
            let extension = Extension::Settings(roles.settings.clone());
            return format::encode_in(extension.format(), &(entry, vec![extension]));
        }
        Entry::Composite(_) | Entry::Routine(_) | Entry::Extension(_) => {
            return format::encode_in(Format::SIX, &(entry, Vec::<Extension>::new()));
        }
        Entry::Roles(_) | Entry::Domain(_) | Entry::Collation(_) | Entry::Security(_) => {
            return format::encode_in(Format::SEVEN, &(entry, Vec::<Extension>::new()));
        }
        Entry::Replication(_) => {
            return format::encode_in(Format::THIRTEEN, &(entry, Vec::<Extension>::new()));
        }
        _ => return format::encode(entry),
    };
    let mut extensions = extensions_of(table);
    if extensions.is_empty() {
        return format::encode_in(stale::format_of(table), entry);
    }
    let stale = table.indexes.iter().filter(|index| index.is_stale);
    extensions.extend(stale.map(|index| Extension::StaleIndex(index.oid)));
    let format = extensions.iter().map(Extension::format).fold(Format::FIVE, Ord::max);
    format::encode_in(format, &(entry, extensions))
}

impl Extension {
    fn format(&self) -> Format {
        use Extension::*;
        match self {
            Unlogged(_) => Format::TEN,
            StaleIndex(_) | AbandonedIndex(_) | ColumnTuning(..) => Format::FIVE,
            Trigger(_) | InvertedIndex { .. } | RowSecurity => Format::SIX,
            ForcedRowSecurity | Policy(_) | SortKeys { .. } | ColumnDomain(..) | Exclusion(..) => {
                Format::SEVEN
            }
            VerifiedIndex(_) | BoundBody(_) => Format::EIGHT,
            Clauses(_) | VerifiedZones(_) => Format::NINE,
            CheckedKeys => Format::TEN,
            Compared(_) | PresentFormulas | Log(_) | FormerLabels(_) => Format::TWELVE,
            Settings(_) => Format::TWELVE,
            Partitioning(_) | Attachment(_) => Format::THIRTEEN,
            Aggregation(_) => Format::FOURTEEN,
            Audit(_) => Format::FIFTEEN,
            PresentAudit(_) => Format::SIXTEEN,
        }
    }
}

/// Those that no earlier format can express.
fn extensions_of(table: &Table) -> Vec<Extension> {
    let abandoned = table.indexes.iter().filter(|index| index.is_abandoned);
    let tuned = table.columns.iter().filter(|column| column.tuning != Tuning::default());
    let relabeled = table.columns.iter().filter(|column| column.has_former_labels);
    let verified = table.indexes.iter().filter(|index| index.is_verified);
    let inverted = table.indexes.iter().filter(|index| index.has_terms);
    (abandoned.map(|index| Extension::AbandonedIndex(index.oid)))
        .chain(
            inverted.map(|it| Extension::InvertedIndex { oid: it.oid, is_filling: it.is_filling }),
        )
        .chain(verified.map(|index| match index.may_use_zone() {
            false => Extension::VerifiedIndex(index.oid),
            true => Extension::VerifiedZones(index.oid),
        }))
        .chain(tuned.map(|column| Extension::ColumnTuning(column.id, column.tuning.clone())))
        .chain(table.indexes.iter().filter_map(|it| {
            Some(Extension::SortKeys { index: it.oid, version: it.sort_key_version? })
        }))
        .chain(
            table.columns.iter().filter_map(|it| Some(Extension::ColumnDomain(it.id, it.domain?))),
        )
        .chain(
            table.indexes.iter().filter_map(|it| Some(Extension::Exclusion(it.oid, it.exclusion?))),
        )
        .chain(
            (table.clauses != Default::default())
                .then(|| Extension::Clauses(table.clauses.clone())),
        )
        .chain(table.has_checked_keys.then_some(Extension::CheckedKeys))
        .chain(table.partitioning.as_deref().cloned().map(Extension::Partitioning))
        .chain(table.attachment.clone().map(Extension::Attachment))
        .chain(table.audit.clone().map(Extension::PresentAudit))
        .chain(table.compared.clone().map(Extension::Compared))
        .chain(table.has_present_formulas.then_some(Extension::PresentFormulas))
        .chain(table.logging.0.map(Extension::Log))
        .chain(relabeled.map(|column| Extension::FormerLabels(column.id)))
        .chain(table.has_row_security.then_some(Extension::RowSecurity))
        .chain(table.forces_row_security.then_some(Extension::ForcedRowSecurity))
        .chain(table.policies.iter().map(|policy| Extension::Policy(Box::new(policy.clone()))))
        .chain(table.triggers.iter().map(|trigger| Extension::Trigger(Box::new(trigger.clone()))))
        .collect()
}

#[cfg(test)]
mod tests {
    use rookery_kv::IndexId;

    use super::super::{Index, OnCommit};
    use super::*;

    fn table() -> Table {
        Table {
            forces_row_security: false,
            clauses: Default::default(),
            logging: Default::default(),
            partitioning: None,
            attachment: None,
            audit: None,
            policies: Vec::new(),
            oid: Oid::FIRST_USER,
            schema: Oid::PUBLIC,
            name: "t".into(),
            rows: IndexId(1),
            columns: Vec::new(),
            next_column: ColumnId(1),
            indexes: Vec::new(),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            comment: None,
            on_commit: OnCommit::PreserveRows,
            options: Vec::new(),
            materialized: None,
            triggers: Vec::new(),
            has_checked_keys: false,
            compared: None,
            has_present_formulas: false,
            has_row_security: false,
        }
    }

    #[test]
    fn an_audit_from_before_the_corrected_results_does_not_count() {
        let awaits_audit = |bytes: &[u8]| match decode(bytes, &mut Vec::new()).unwrap() {
            Entry::Table(table) => table.awaits_audit(),
            _ => unreachable!(),
        };
        let entry = Entry::Table(Arc::new(Table { audit: Some(Default::default()), ..table() }));
        let former = (&entry, vec![Extension::Audit(Default::default())]);
        assert!(awaits_audit(&format::encode_in(Format::FIFTEEN, &former)));
        assert!(!awaits_audit(&encode(&entry)));
    }

    #[test]
    fn a_table_is_in_format_5_only_while_it_needs_that() {
        let round_trip = |is_stale, is_abandoned| {
            let index = |oid| Index { oid: Oid(oid), ..Index::new("i", Vec::new()) };
            let indexes = vec![Index { is_stale, ..index(2) }, Index { is_abandoned, ..index(3) }];
            let entry = Entry::Table(Arc::new(Table { indexes, ..table() }));
            let bytes = encode(&entry);
            assert_eq!(decode(&bytes, &mut Vec::new()), Ok(entry));
            Format::of(&bytes).unwrap()
        };
        assert_eq!(round_trip(false, false), Format(3));
        assert_eq!(round_trip(false, true), Format::FIVE);
        assert_eq!(round_trip(true, true), Format::FIVE);
    }
}
