//! Defining sequences. A counter is outside any transaction, so a change that must be able to
//! roll back gives the sequence a new counter and leaves the old one as it was.

use std::sync::Arc;

use rookery_kv::{ColumnId, SequenceId, SequenceRule, SequenceState};
use rookery_syntax::ast::{self, DefElem, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type};

use super::editor::{self, Editor};
use crate::catalog::{Entry, Oid, Relation, Sequence};
use crate::error::KvResult;
use crate::tree;

impl Editor<'_, '_> {
    pub async fn create_sequence(&mut self, create: &ast::CreateSeqStmt) -> Result<()> {
        let name = tree::given(create.sequence.as_ref())?;
        let Some(schema) = self.place(name, create.if_not_exists)? else { return Ok(()) };
        let options = tree::distinct_options(&create.options)?;
        let oid = self.new_sequence(schema, name.relname.clone(), Type::Int8, &options)?;
        self.set_sequence_unlogged(oid, Some(name.relpersistence == "u"));
        match options.iter().find(|option| option.defname == "restart") {
            Some(restart) => self.adjust_sequence(oid, &[restart]).await,
            None => Ok(()),
        }
    }

    pub async fn alter_sequence(&mut self, alter: &ast::AlterSeqStmt) -> Result<()> {
        let name = tree::given(alter.sequence.as_ref())?;
        let Some(oid) = self.find_if(name, alter.missing_ok)? else { return Ok(()) };
        match self.relation(oid) {
            Relation::Sequence(_) => {
                self.require_owner(oid)?;
                self.adjust_sequence(oid, &tree::distinct_options(&alter.options)?).await
            }
            other => Err(other.is_not("a sequence")),
        }
    }

    /// Makes the sequence of a serial or identity column.
    pub fn own_sequence(&mut self, table: Oid, position: usize, options: &[Node]) -> Result<Oid> {
        let table = self.table(table);
        let column = &table.columns[position];
        let (named, options): (Vec<_>, Vec<_>) = tree::distinct_options(options)?
            .into_iter()
            .partition(|o| o.defname == "sequence_name");
        let mut path = named
            .first()
            .and_then(|option| option.arg.as_deref())
            .map(tree::dotted)
            .unwrap_or_default();
        let given = path.pop();
        if let Some(schema) = path.pop()
            && self.names().schema_named(schema) != Some(table.schema)
        {
            let message = "sequence must be in same schema as table it is linked to";
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        let name =
            given.map_or_else(|| self.relation_name(&table, &[&column.name], "seq"), String::from);
        self.admit_relation_name(table.schema, &name)?;
        let oid = self.new_sequence(table.schema, name, column.ty, &options)?;
        self.change_sequence(oid, |sequence| sequence.owner = Some((table.oid, column.id)));
        Ok(oid)
    }

    pub fn change_sequence(&mut self, oid: Oid, change: impl FnOnce(&mut Sequence)) {
        let mut sequence = Sequence::clone(self.catalog.sequence(oid));
        change(&mut sequence);
        self.catalog.put(Entry::Sequence(Arc::new(sequence)));
    }

    pub async fn adjust_sequence(&mut self, oid: Oid, options: &[&DefElem]) -> Result<()> {
        let old = self.catalog.sequence(oid).clone();
        let mut new = Sequence::clone(&old);
        self.apply_options(&mut new, options, false)?;
        let restart = options.iter().find(|option| option.defname == "restart");
        // As in PostgreSQL, a rollback then undoes a later `setval` too.
        if new.rule != old.rule || options.iter().any(|option| option.defname != "owned_by") {
            // Nobody may draw from the old counter once it has been read.
            editor::lock(self.context, oid).await?;
            let unused = |last_value| SequenceState { last_value, is_called: false };
            let kv = &mut *self.context.kv;
            let state = match restart {
                Some(option) => unused(number(option)?.unwrap_or(new.rule.start)),
                None => {
                    kv.sequence_state(old.counter).await.sql()?.unwrap_or(unused(old.rule.start))
                }
            };
            require_within("RESTART", state.last_value, &new.rule)?;
            new.counter = SequenceId(kv.unique_id().sql()?);
            kv.sequence_set(new.counter, state).await.sql()?;
        }
        self.change_sequence(oid, |sequence| *sequence = new);
        Ok(())
    }

    fn new_sequence(
        &mut self,
        schema: Oid,
        name: String,
        ty: Type,
        options: &[&DefElem],
    ) -> Result<Oid> {
        let oid = self.catalog.new_oid()?;
        let counter = SequenceId(self.context.kv.unique_id().sql()?);
        let rule = SequenceRule { start: 1, increment: 1, min: 1, max: limits(ty).1, cycle: false };
        let mut sequence = Sequence {
            oid,
            schema,
            name,
            ty,
            counter,
            rule,
            cache: 1,
            owner: None,
            comment: None,
            is_unlogged: None,
        };
        self.apply_options(&mut sequence, options, true)?;
        self.catalog.put(Entry::Sequence(Arc::new(sequence)));
        Ok(oid)
    }

    fn apply_options(
        &self,
        sequence: &mut Sequence,
        options: &[&DefElem],
        is_new: bool,
    ) -> Result<()> {
        let (mut min, mut max, mut start) = (None, None, None);
        for option in options {
            match (option.defname.as_str(), tree::inner(&option.arg)) {
                ("as", Some(NodeEnum::TypeName(name))) => match self.binder().type_name(name)?.0 {
                    ty if ty.is_integer() => retype(sequence, ty),
                    _ => {
                        return Err(invalid(
                            "sequence type must be smallint, integer, or bigint".into(),
                        ));
                    }
                },
                ("owned_by", Some(NodeEnum::List(path))) => {
                    sequence.owner = self.owner_for(sequence, &tree::names(&path.items))?;
                }
                ("increment", _) => sequence.rule.increment = number(option)?.unwrap_or(1),
                ("cache", _) => sequence.cache = number(option)?.unwrap_or(1),
                ("cycle", _) => sequence.rule.cycle = tree::option_flag(option)?,
                ("minvalue", _) => min = Some(number(option)?),
                ("maxvalue", _) => max = Some(number(option)?),
                ("start", _) => start = number(option)?,
                ("restart" | "logged" | "unlogged", _) => {}
                (name, _) => {
                    let message = format!("option \"{name}\" not recognized");
                    return Err(Error::new(SqlState::SYNTAX_ERROR, message));
                }
            }
        }
        let (rule, (lowest, highest)) = (&mut sequence.rule, limits(sequence.ty));
        let rises = rule.increment > 0;
        if let Some(min) = min.or(is_new.then_some(None)) {
            rule.min = min.unwrap_or(if rises { 1 } else { lowest });
        }
        if let Some(max) = max.or(is_new.then_some(None)) {
            rule.max = max.unwrap_or(if rises { highest } else { -1 });
        }
        let natural = if rises { rule.min } else { rule.max };
        rule.start = start.unwrap_or(if is_new { natural } else { rule.start });
        validate(sequence)
    }

    fn owner_for(&self, sequence: &Sequence, path: &[&str]) -> Result<Option<(Oid, ColumnId)>> {
        if self.catalog.relation(sequence.oid).is_some_and(|own| self.required_by(own).is_some()) {
            let message = "cannot change ownership of identity sequence";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let (table, column) = match path {
            ["none"] => return Ok(None),
            [table @ .., column] if !table.is_empty() => {
                (self.find_table(&tree::range_var(table)?)?, column)
            }
            _ => return Err(Error::new(SqlState::SYNTAX_ERROR, "invalid OWNED BY option")),
        };
        self.require_owner(table.oid)?;
        if table.schema != sequence.schema {
            let message = "sequence must be in same schema as table it is linked to";
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        Ok(Some((table.oid, table.columns[table.require(column)?].id)))
    }
}

/// Limits that were those of the old type become those of the new.
pub fn retype(sequence: &mut Sequence, ty: Type) {
    let (old, new, rule) = (limits(sequence.ty), limits(ty), &mut sequence.rule);
    rule.min = if rule.min == old.0 { new.0 } else { rule.min };
    rule.max = if rule.max == old.1 { new.1 } else { rule.max };
    sequence.ty = ty;
}

fn limits(ty: Type) -> (i64, i64) {
    match ty {
        Type::Int2 => (i16::MIN.into(), i16::MAX.into()),
        Type::Int4 => (i32::MIN.into(), i32::MAX.into()),
        _ => (i64::MIN, i64::MAX),
    }
}

fn validate(sequence: &Sequence) -> Result<()> {
    let Sequence { ty, cache, rule: SequenceRule { min, max, increment, start, .. }, .. } =
        *sequence;
    let (lowest, highest) = limits(ty);
    Err(invalid(if increment == 0 {
        "INCREMENT must not be zero".into()
    } else if !(lowest..=highest).contains(&max) {
        format!("MAXVALUE ({max}) is out of range for sequence data type {ty}")
    } else if !(lowest..=highest).contains(&min) {
        format!("MINVALUE ({min}) is out of range for sequence data type {ty}")
    } else if min >= max {
        format!("MINVALUE ({min}) must be less than MAXVALUE ({max})")
    } else if cache < 1 {
        format!("CACHE ({cache}) must be greater than zero")
    } else {
        return require_within("START", start, &sequence.rule);
    }))
}

fn require_within(what: &str, value: i64, rule: &SequenceRule) -> Result<()> {
    Err(invalid(if value < rule.min {
        format!("{what} value ({value}) cannot be less than MINVALUE ({})", rule.min)
    } else if value > rule.max {
        format!("{what} value ({value}) cannot be greater than MAXVALUE ({})", rule.max)
    } else {
        return Ok(());
    }))
}

/// `None` for an option without one, such as NO MINVALUE.
fn number(option: &DefElem) -> Result<Option<i64>> {
    let Some(text) = tree::option_text(option) else { return Ok(None) };
    Ok(rookery_value::text::parse(&text, Type::Int8, &Default::default())?.as_int())
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
