//! Drawing from sequences. The counters are beneath SQL, and no rollback touches them.

use std::sync::Arc;

use rookery_kv::SequenceState;
use rookery_value::{Error, Result, SqlState};

use crate::Context;
use crate::catalog::privilege::{SELECT, UPDATE, USAGE};
use crate::catalog::{Oid, Privileges, Relation, Sequence};
use crate::error::KvResult;

impl Context<'_> {
    pub(crate) async fn nextval(&mut self, oid: Oid, is_identity: bool) -> Result<i64> {
        let sequence = self.open_sequence(oid, (!is_identity).then_some(USAGE | UPDATE)).await?;
        self.refuse_temporary_if_read_only(oid)?;
        self.refuse_if_read_only("nextval()")?;
        let Sequence { name, rule, counter, .. } = &*sequence;
        self.allow_cache(&sequence);
        let Some(value) = self.kv.sequence_next(*counter, rule).await.sql()? else {
            let (end, limit) =
                if rule.increment > 0 { ("maximum", rule.max) } else { ("minimum", rule.min) };
            let message = format!("nextval: reached {end} value of sequence \"{name}\" ({limit})");
            return Err(Error::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message));
        };
        self.session.drawn().values.insert(oid, value);
        self.session.drawn().last = Some(oid);
        Ok(value)
    }

    pub(crate) async fn setval(&mut self, oid: Oid, value: i64, is_called: bool) -> Result<i64> {
        let sequence = self.open_sequence(oid, Some(UPDATE)).await?;
        self.refuse_temporary_if_read_only(oid)?;
        self.refuse_if_read_only("setval()")?;
        let Sequence { name, rule, counter, .. } = &*sequence;
        if !(rule.min..=rule.max).contains(&value) {
            let message = format!(
                "setval: value {value} is out of bounds for sequence \"{name}\" ({}..{})",
                rule.min, rule.max
            );
            return Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
        }
        self.session.bar_repetition()?;
        self.allow_cache(&sequence);
        self.kv
            .sequence_set(*counter, SequenceState { last_value: value, is_called })
            .await
            .sql()?;
        if is_called {
            self.session.drawn().values.insert(oid, value);
        }
        Ok(value)
    }

    fn allow_cache(&mut self, Sequence { counter, cache, .. }: &Sequence) {
        if let Some(spread) = self.kv.spread().filter(|_| *cache > 1) {
            spread.allow_cache(*counter, u32::try_from(*cache).unwrap_or(u32::MAX));
        }
    }

    pub(crate) async fn currval(&mut self, oid: Oid) -> Result<i64> {
        let name = &self.open_sequence(oid, Some(USAGE | SELECT)).await?.name;
        self.session.drawn().values.get(&oid).copied().ok_or_else(|| {
            let message =
                format!("currval of sequence \"{name}\" is not yet defined in this session");
            Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        })
    }

    pub(crate) async fn lastval(&mut self) -> Result<i64> {
        let last = self.session.drawn().last;
        self.rely_on(last.as_slice()).await?;
        let last = last.filter(|&oid| self.catalog().entry(oid).is_some());
        last.iter()
            .try_for_each(|&oid| self.catalog().require(self.role(), oid, USAGE | SELECT))?;
        last.and_then(|oid| self.session.drawn().values.get(&oid).copied()).ok_or_else(|| {
            let message = "lastval is not yet defined in this session";
            Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        })
    }

    /// Any of `privileges` will do.
    pub(crate) async fn open_sequence(
        &mut self,
        oid: Oid,
        privileges: Option<Privileges>,
    ) -> Result<Arc<Sequence>> {
        // A client can give any number, and only real entries may lengthen the list of locks.
        let entry = self.catalog().relation(oid).map_or(Oid::HEAD, Relation::entry);
        self.rely_on(&[entry]).await?;
        match self.catalog().relation(oid) {
            Some(relation @ Relation::Sequence(sequence)) => {
                privileges
                    .iter()
                    .try_for_each(|&it| self.catalog().require(self.role(), oid, it))?;
                self.names().refuse_foreign(relation).map(|()| sequence.clone())
            }
            Some(other) => Err(other.is_not("a sequence")),
            None => {
                let message = format!("could not open relation with OID {}", oid.0);
                Err(Error::new(SqlState::UNDEFINED_TABLE, message))
            }
        }
    }
}
