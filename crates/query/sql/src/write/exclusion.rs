//! Exclusion constraints.
//!
//! The index has the parts that are compared by `=` first, and then the range, if there is one. Among entries
//! in that order, some two conflict only if two neighbours do. So a new entry is compared with the one
//! before it and the one after, which are read under the write lock that a unique key's place is (W1).
//!
//! A deferred entry can hide its neighbours from each other. If it has gone by its own check, they are compared instead.

use rookery_kv::{Access, Direction, KeyRange, Scan, Sees};
use rookery_value::{Error, Range, Result, SqlState, key};

use super::deferred_check::DeferredCheck;
use super::{IndexWriter, WRITE_STEPS, on_table};
use crate::Context;
use crate::catalog::{Table, row};
use crate::error::KvResult;

/// What an entry keeps other rows from: its parts that are compared by `=`, and its range.
type Claim = (Vec<u8>, Range);

impl IndexWriter {
    /// `None` if a part is NULL, or the range is empty.
    fn claim_of(&self, entry: &[u8]) -> Result<Option<Claim>> {
        let has_range = self.index.exclusion.is_some_and(|it| it.range_position.is_some());
        let (mut rest, mut equal_bytes, mut range) = (entry, 0, Some(Range::ALL));
        for (at, (expr, part)) in self.parts.iter().zip(&self.index.parts).enumerate() {
            match key::decode(&mut rest, expr.ty, row::order(part))? {
                value if value.is_null() => return Ok(None),
                value if has_range && at + 1 == self.parts.len() => range = Range::of(&value),
                _ => equal_bytes = entry.len() - rest.len(),
            }
        }
        Ok(range.filter(|it| !it.is_empty()).map(|it| (entry[..equal_bytes].to_vec(), it)))
    }

    fn scan(&self, range: KeyRange, direction: Direction, limit: Option<usize>) -> Scan {
        let (index, access) = (self.index.entries, Access::EXCLUSIVE);
        Scan { index, range, direction, access, sees: Sees::Everything, limit }
    }

    /// Whether an entry, which need not be there yet, conflicts with a neighbour.
    pub(super) async fn is_excluded(
        &self,
        context: &mut Context<'_>,
        entry: &[u8],
    ) -> Result<bool> {
        let Some((equal, range)) = self.claim_of(entry)? else { return Ok(false) };
        for direction in [Direction::Backward, Direction::Forward] {
            let neighbour = self.neighbour(context, (&equal, entry), direction).await?;
            if neighbour.is_some_and(|it| it.1.overlaps(range)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The entry next to `entry` among those with its `equal` parts, if that has a range.
    async fn neighbour(
        &self,
        context: &mut Context<'_>,
        (equal, entry): (&[u8], &[u8]),
        direction: Direction,
    ) -> Result<Option<(Vec<u8>, Range)>> {
        let KeyRange { start, end } = KeyRange::prefixed(equal);
        let keys = match direction {
            Direction::Backward => KeyRange { start, end: Some(entry.to_vec()) },
            Direction::Forward => KeyRange { start: KeyRange::successor(entry), end },
        };
        let found = context.kv.scan(&mut self.scan(keys, direction, Some(1))).await.sql()?;
        let Some((neighbour, _)) = found.into_iter().next() else { return Ok(None) };
        Ok(self.claim_of(&neighbour)?.map(|claim| (neighbour, claim.1)))
    }

    /// [`IndexWriter::is_excluded`] for a deferred check, whose row may have gone since.
    pub(super) async fn is_still_excluded(
        &self,
        context: &mut Context<'_>,
        table: &Table,
        entry: &[u8],
    ) -> Result<bool> {
        let own = context.kv.get(self.index.entries, entry, Access::EXCLUSIVE, Sees::Everything);
        if own.await.sql()?.is_some() {
            return self.is_excluded(context, entry).await;
        }
        // Either neighbour may yet go before its own check, so this one comes after those.
        if let Some((equal, _)) = self.claim_of(entry)?
            && let Some((entry, _)) =
                self.neighbour(context, (&equal, entry), Direction::Forward).await?
        {
            context
                .owe(DeferredCheck::Exclusion { table: table.oid, index: self.index.oid, entry })
                .await?;
        }
        Ok(false)
    }

    /// For an index that has just been built.
    pub async fn verify_exclusion(&self, context: &mut Context<'_>, table: &Table) -> Result<()> {
        let is_range = self.parts.last().is_some_and(|it| it.ty.subtype().is_some());
        if self.index.exclusion.is_some_and(|it| it.range_position.is_some() && !is_range) {
            return Err(Error::unsupported(
                "in an exclusion constraint, && of anything but ranges",
            ));
        }
        let (mut scan, mut previous) =
            (self.scan(KeyRange::ALL, Direction::Forward, None), None::<Claim>);
        while let batch @ [_, ..] = &context.kv.scan(&mut scan).await.sql()?[..] {
            for (entry, _) in batch {
                context.take_turns(WRITE_STEPS).await;
                let Some(claim) = self.claim_of(entry)? else { continue };
                if previous.is_some_and(|it| it.0 == claim.0 && it.1.overlaps(claim.1)) {
                    return Err(self.exclusion_error("could not create", context, table));
                }
                previous = Some(claim);
            }
        }
        Ok(())
    }

    pub(super) fn conflict(&self, context: &Context<'_>, table: &Table) -> Error {
        self.exclusion_error("conflicting key value violates", context, table)
    }

    fn exclusion_error(&self, fault: &str, context: &Context<'_>, table: &Table) -> Error {
        let name = &self.index.name;
        let error = Error::new(
            SqlState::EXCLUSION_VIOLATION,
            format!("{fault} exclusion constraint \"{name}\""),
        );
        on_table(error.with_constraint(name), context, table)
    }
}
