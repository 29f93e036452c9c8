//! Where a row stands in one index.

use std::collections::BTreeSet;

use rookery_budget::checkpoint;
use rookery_kv::ColumnSet;
use rookery_value::{Error, Result, SqlState, Value};

use crate::Context;
use crate::bind::{Binder, Clause};
use crate::catalog::{Index, PartSource, row};
use crate::expr::Expr;
use crate::plan::TableRow;
use crate::terms::{self, Term};

pub struct IndexWriter {
    pub index: Index,
    pub inputs: ColumnSet,
    pub(super) parts: Vec<Expr>,
    predicate: Option<Expr>,
    /// Those of the predicate and of the parts: see [`Binder::with_guard`].
    guards: [Option<Expr>; 2],
    pub(super) is_intricate: bool,
    /// See `super::removal`.
    pub(super) has_fickle_part: bool,
    pub(super) has_fickle_predicate: bool,
}

/// What is known of the key that [`IndexWriter::entry`] built.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    /// The length of its parts, after which the row's key may follow.
    pub parts_bytes: usize,
    pub uniqueness: Uniqueness,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Uniqueness {
    /// Any number of rows may have these parts.
    Free,
    /// The parts are the whole key, so a duplicate would land on the same one.
    ByKey,
    /// A duplicate lands beside it, and must be gone by the time its constraint is checked.
    Eventual,
    /// The index is that of an exclusion constraint.
    Exclusive,
}

impl IndexWriter {
    /// `row` must start at slot zero.
    pub fn new(binder: &mut Binder<'_>, row: &TableRow, index: &Index) -> Result<IndexWriter> {
        let (parts, of_parts) = binder.with_guard(|binder| {
            let parts = index.parts.iter().map(|part| match &part.source {
                PartSource::Column(id) => {
                    Ok(Expr::slot(row.slot(row.table.position(*id)), row.table.column(*id).ty))
                }
                PartSource::Expression(formula) => binder.formula(&formula.sql, row, Clause::Index),
            });
            parts.collect::<Result<Vec<_>>>()
        })?;
        let (predicate, of_predicate) = binder.with_guard(|binder| {
            index
                .predicate
                .as_ref()
                .map(|it| binder.formula(&it.sql, row, Clause::Index))
                .transpose()
        })?;
        let has_fickle_predicate = predicate.iter().any(Expr::is_fickle);
        Ok(IndexWriter {
            index: index.clone(),
            inputs: index.inputs().collect(),
            is_intricate: index.is_intricate() || has_fickle_predicate,
            has_fickle_part: parts.iter().any(Expr::is_fickle),
            has_fickle_predicate,
            parts,
            predicate,
            guards: [of_predicate, of_parts],
        })
    }

    /// Before a row is given its entries. To find or remove them needs no privilege.
    #[inline]
    pub fn require_executable(&self, context: &mut Context<'_>, values: &[Value]) -> Result<()> {
        if let Some(guard) = &self.guards[0] {
            guard.eval_row(context, values)?;
        }
        if let Some(guard) = &self.guards[1]
            && self.takes(context, values)?
        {
            guard.eval_row(context, values)?;
        }
        Ok(())
    }

    pub(super) fn takes(&self, context: &mut Context<'_>, values: &[Value]) -> Result<bool> {
        let Some(predicate) = &self.predicate else { return Ok(true) };
        Ok(predicate.eval_row(context, values)?.as_bool() == Some(true))
    }

    /// For an index without entries: fails if it could not be given one. Nothing is stored, so what is unsupported does no harm.
    pub fn compute(&self, context: &mut Context<'_>, values: &[Value]) -> Result<()> {
        let computed = self.require_executable(context, values).and_then(|()| {
            let parts = if self.takes(context, values)? { &self.parts[..] } else { &[] };
            parts.iter().try_for_each(|it| it.eval_row(context, values).map(drop))
        });
        computed.or_else(
            |it| if it.state == SqlState::FEATURE_NOT_SUPPORTED { Ok(()) } else { Err(it) },
        )
    }

    /// The keys of a row's entries, if the index has terms.
    pub fn term_entries(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
        row_key: &[u8],
    ) -> Result<BTreeSet<Vec<u8>>> {
        let mut keys = BTreeSet::new();
        if !self.index.has_terms || !self.takes(context, values)? {
            return Ok(keys);
        }
        for (number, (expr, part)) in self.parts.iter().zip(&self.index.parts).enumerate() {
            let Some(class) = terms::class_of(part, expr.ty) else { continue };
            let (value, mut found) = (expr.eval_row(context, values)?, BTreeSet::new());
            if !value.is_null() {
                class.terms(&value, &mut found);
            }
            let key = |term: Term| [&terms::prefix(number, &term), row_key].concat();
            keys.extend(found.into_iter().inspect(|_| checkpoint()).map(key));
        }
        Ok(keys)
    }

    /// Those of all the entries that a row is to have, in an index of any kind.
    pub fn keys(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
        row_key: &[u8],
    ) -> Result<BTreeSet<Vec<u8>>> {
        self.require_executable(context, values)?;
        let (mut keys, mut key) = (self.term_entries(context, values, row_key)?, Vec::new());
        keys.extend(self.entry(context, values, row_key, &mut key)?.map(|_| key));
        Ok(keys)
    }

    /// Puts the key of a row's entry in `key`. `None` if the predicate leaves the row out, or the index has terms.
    pub fn entry(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
        row_key: &[u8],
        key: &mut Vec<u8>,
    ) -> Result<Option<Entry>> {
        // A write rebuilds it first, unless the write is within DDL or the schema has changed under it.
        if self.index.is_stale {
            let message = format!("index \"{}\" must be built again", self.index.name);
            let error = Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
            return Err(error.with_hint("An earlier release filled it. REINDEX its table."));
        }
        if self.index.has_terms || !self.takes(context, values)? {
            key.clear();
            return Ok(None);
        }
        self.key_of(context, values, row_key, key).map(Some)
    }

    /// The same, whatever the predicate says.
    pub(super) fn key_of(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
        row_key: &[u8],
        key: &mut Vec<u8>,
    ) -> Result<Entry> {
        key.clear();
        let mut has_null = false;
        for (expr, part) in self.parts.iter().zip(&self.index.parts) {
            let value = expr.eval_row(context, values)?;
            has_null |= value.is_null();
            row::push_part(key, part, &value);
        }
        let parts_bytes = key.len();
        let uniqueness = if self.index.is_keyed_by_parts(has_null) {
            Uniqueness::ByKey
        } else {
            key.extend_from_slice(row_key);
            let exempt = !self.index.unique || (has_null && self.index.nulls_distinct);
            match self.index.exclusion {
                Some(_) => Uniqueness::Exclusive,
                None if exempt => Uniqueness::Free,
                None => Uniqueness::Eventual,
            }
        };
        Ok(Entry { parts_bytes, uniqueness })
    }
}
