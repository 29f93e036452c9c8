//! The trigger functions that PostgreSQL has built in.

use rookery_value::{Error, Result, SqlState, Type, Value, text};

use super::Firing;
use crate::Context;
use crate::catalog::{Oid, TriggerEvent};
use crate::expr::is_identical;

/// Each with PostgreSQL's oid, which a trigger keeps.
pub const TRIGGER_FUNCTIONS: [(Oid, &str); 3] = [
    (Oid(1291), "suppress_redundant_updates_trigger"),
    (Oid(3752), "tsvector_update_trigger"),
    (Oid(3753), "tsvector_update_trigger_column"),
];

pub fn built_in_trigger(function: Oid) -> Option<&'static str> {
    TRIGGER_FUNCTIONS.iter().find(|it| it.0 == function).map(|it| it.1)
}

impl Firing<'_> {
    pub(super) fn run_built_in(&self, name: &str, context: &mut Context<'_>) -> Result<Value> {
        let misused = || {
            let message = format!("{name} cannot be fired in this way, or with these arguments");
            Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message))
        };
        let (Value::Record(fields, names), true) = (&self.new, self.trigger.is_before) else {
            return misused();
        };
        if !name.starts_with("tsvector") {
            let (Value::Record(old, _), TriggerEvent::Update) = (&self.old, self.event) else {
                return misused();
            };
            let is_same =
                old.iter().zip(fields.iter()).all(|(old, new)| is_identical(&old.1, &new.1));
            return Ok(if is_same { Value::Null } else { self.new.clone() });
        }
        let [target, language, sources @ ..] = &self.trigger.arguments[..] else {
            return misused();
        };
        let target = self.column(target, Type::Tsvector)?;
        let language = match name.ends_with("_column") {
            true => fields[self.column(language, Type::Regconfig)?].1.clone(),
            false => text::parse(language, Type::Regconfig, context.session.settings())?,
        };
        if language.is_null() {
            return Err(Error::new(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                "configuration column must not be null",
            ));
        }
        let sources =
            sources.iter().map(|it| self.column(it, Type::Text)).collect::<Result<Vec<_>>>()?;
        let is_set = |&at: &usize| self.set.contains(&self.table.columns[at].id);
        if self.event == TriggerEvent::Update && !sources.iter().any(is_set) {
            return Ok(self.new.clone());
        }
        let prose =
            Vec::from_iter(sources.iter().filter_map(|&at| fields[at].1.as_str())).join(" ");
        let call =
            rookery_function::resolve_function("to_tsvector", &[Type::Regconfig, Type::Text])?;
        let mut fields = fields.to_vec();
        fields[target].1 = call.evaluate(&[language, prose.into()], context.session)?;
        Ok(Value::Record(fields.into(), names.clone()))
    }

    fn column(&self, name: &str, ty: Type) -> Result<usize> {
        let position = self.table.require(name)?;
        let own = self.table.columns[position].ty;
        if own != ty && !(ty == Type::Text && matches!(own, Type::Varchar | Type::Citext)) {
            return Err(Error::new(
                SqlState::DATATYPE_MISMATCH,
                format!("column \"{name}\" is not of {ty} type"),
            ));
        }
        Ok(position)
    }
}
