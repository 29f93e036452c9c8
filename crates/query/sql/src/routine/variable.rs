//! Variables, and assigning to them.

use std::sync::Arc;

use rookery_syntax::plpgsql::{Mention, Part, Target, VariableId};
use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Interval, Result, SqlState, Type, Typmod, Value};

use serde::{Deserialize, Serialize};

use super::interpreter::Interpreter;
use crate::Context;
use crate::bind::Variable;
use crate::domain::Checked;
use crate::expr::{Collation, Expr, Kind, Op, Yield};
use crate::system::{Field, is_named};

/// A field that nests nothing and is no larger cannot take its row far past a row's limits, so the other fields are not measured again.
const SLIGHT_FIELD_BYTES_MAX: usize = 1 << 10;

/// A value with its type.
#[derive(Clone, Serialize, Deserialize)]
pub struct Datum {
    pub value: Value,
    pub ty: Type,
    pub typmod: Typmod,
    pub collation: Option<Collation>,
    /// Those of a `record`'s fields.
    pub fields: Collations,
    /// And their precisions or lengths, if those are known.
    pub field_typmods: Option<Arc<[Typmod]>>,
    /// It is text that was written as a literal.
    pub is_literal: bool,
    #[serde(skip)]
    pub checked: Checked,
}

/// What each column of a query carries.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Collations(Option<Arc<Vec<Option<Collation>>>>);

impl Collations {
    pub fn of<'a>(values: impl Iterator<Item = &'a Expr> + Clone) -> Collations {
        Collations::new(values.map(|it| it.collation.carried()))
    }

    /// Those of the fields of a row, if its expression tells.
    pub(super) fn of_row(row: &Expr) -> Option<Collations> {
        match row.as_nullable_row().map_or(row, |it| it.0).as_apply()? {
            (Op::Row { .. }, fields) => Some(Collations::of(fields.iter())),
            (Op::Subquery(query), _) if let Yield::Scalar(row) = &query.yields => {
                Collations::of_row(row)
            }
            (Op::Routine(call), _) => {
                Some(Collations::new(call.fields.as_ref()?.iter().map(|it| it.collation)))
            }
            _ => None,
        }
    }

    /// For a row of which it is only known that some field has one.
    pub(super) fn unknown(row: &Value) -> Collations {
        let count = if let Value::Record(fields, _) = row { fields.len() } else { 1 };
        Collations::new(std::iter::repeat_n(Some(Collation::UNKNOWN), count))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub(super) fn new(all: impl Iterator<Item = Option<Collation>> + Clone) -> Collations {
        Collations(all.clone().any(|it| it.is_some()).then(|| Arc::new(all.collect())))
    }

    pub fn at(&self, position: usize) -> Option<Collation> {
        *self.0.as_ref()?.get(position)?
    }
}

/// A [`Part`] whose subscript has been computed.
enum Key<'a> {
    Field(&'a str),
    Item(Datum),
}

impl Datum {
    pub fn new(value: impl Into<Value>, ty: Type) -> Datum {
        Datum {
            value: value.into(),
            ty,
            typmod: Typmod::NONE,
            collation: None,
            fields: Collations::default(),
            field_typmods: None,
            is_literal: false,
            checked: Checked::None,
        }
    }

    /// A field or an item, of which its container knows only `collation`.
    pub(super) fn part(value: Value, ty: Type, collation: Option<Collation>) -> Datum {
        let is_collated = ty.element().unwrap_or(ty) == Type::Record && collation.is_some();
        let fields = if is_collated { Collations::unknown(&value) } else { Collations::default() };
        Datum { fields, ..Datum::new(value, ty) }
    }

    /// NULL if it has no such field.
    pub(super) fn field(&self, position: usize) -> Datum {
        match &self.value {
            Value::Record(fields, _) if let Some((ty, value)) = fields.get(position) => {
                let checked = self.checked.of_field(position);
                Datum { checked, ..Datum::part(value.clone(), *ty, self.fields.at(position)) }
            }
            _ => Datum::new(Value::Null, Type::Text),
        }
    }
}

impl Context<'_> {
    /// Converts as PL/pgSQL does: by a cast of assignment if there is one, and else by way of text.
    pub(super) fn assigned(&self, datum: Datum, to: Type, typmod: Typmod) -> Result<Value> {
        let Datum { mut value, ty: mut from, .. } = datum;
        if value.is_null() {
            return Ok(value);
        }
        if let (true, Type::Interval, Some(text)) = (datum.is_literal, to, value.as_str()) {
            value = Interval::parse(text, typmod, self.session.settings().interval_style)?.into();
        } else if from != to {
            if to == Type::Record && !from.is_row() {
                let message = "cannot assign non-composite value to a record variable";
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
            }
            if !cast::allowed(from, to, CastContext::Assignment) || is_named(from) && to.is_string()
            {
                (value, from) = (self.text_of(&value, from).into(), Type::Text);
            }
            value = match to.definition().is_some() || is_named(to) && from.is_string() {
                true => self.cast_names(&value, from, to)?,
                false => cast::cast(value, from, to, self.session.settings())?,
            };
        }
        cast::apply_typmod(value, to, typmod, CastContext::Assignment)
    }

    /// The same, for a type that may have fields of domains.
    pub(super) fn admitted(&mut self, mut datum: Datum, to: Type, typmod: Typmod) -> Result<Value> {
        let checked =
            if datum.ty == to { Checked::All } else { std::mem::take(&mut datum.checked) };
        let value = self.assigned(datum, to, typmod)?;
        self.check_fields(&value, to, &checked).map(|()| value)
    }

    pub(super) fn collations_of(&self, row: &Datum) -> Collations {
        match self.catalog().fields(row.ty) {
            Some(declared) => Collations::new(declared.iter().map(|it| it.collation)),
            None => row.fields.clone(),
        }
    }

    fn typmods_of(&self, row: &Datum) -> Option<Arc<[Typmod]>> {
        match self.catalog().fields(row.ty) {
            Some(declared) => Some(declared.iter().map(|it| it.typmod).collect()),
            None => row.field_typmods.clone(),
        }
    }

    pub(super) fn text_of(&self, value: &Value, ty: Type) -> String {
        let mut text = Vec::new();
        self.write_text(value, ty, &mut text);
        String::from_utf8(text).expect("every text format is UTF-8")
    }

    /// `whole`, with `new` in place of the part that `path` leads to.
    fn replaced(
        &mut self,
        name: &str,
        whole: Datum,
        path: &[Key<'_>],
        new: Datum,
    ) -> Result<Value> {
        match path {
            [] => self.admitted(new, whole.ty, whole.typmod),
            [Key::Field(field), rest @ ..] => {
                let declared = self.catalog().fields(whole.ty);
                let row = match (whole.value, &declared) {
                    (Value::Null, Some(fields)) => {
                        Field::row(fields, std::iter::repeat(Value::Null))?
                    }
                    (value, _) => value,
                };
                let Value::Record(mut fields, names) = row else {
                    return Err(Variable::unassigned(name));
                };
                let found =
                    (0..fields.len()).find(|&at| Field::name_at(names.as_ref(), at) == *field);
                let at = found.ok_or_else(|| Variable::lacks_field(name, field))?;
                let (typmod, domain) = declared
                    .and_then(|all| all.into_iter().find(|it| it.name == *field))
                    .map(|it| (it.typmod, it.domain))
                    .or_else(|| Some((*whole.field_typmods?.get(at)?, None)))
                    .unwrap_or_default();
                let ((ty, value), checked) = (fields[at].clone(), new.checked.clone());
                let value =
                    self.replaced(name, Datum { typmod, ..Datum::new(value, ty) }, rest, new)?;
                self.check_domain(&value, domain, &checked)?;
                let is_slight = !matches!(value, Value::Array(_) | Value::Record(..))
                    && value.memory_bytes() <= SLIGHT_FIELD_BYTES_MAX;
                Arc::make_mut(&mut fields)[at].1 = value;
                match is_slight {
                    true => Ok(Value::Record(fields, names)),
                    false => Value::named_record(fields.iter().cloned(), names),
                }
            }
            [Key::Item(key), rest @ ..] => {
                self.with_item((name, "_pg_assign"), whole, key.clone(), rest, new)
            }
        }
    }

    fn with_item(
        &mut self,
        (name, function): (&str, &str),
        whole: Datum,
        key: Datum,
        rest: &[Key<'_>],
        new: Datum,
    ) -> Result<Value> {
        if whole.ty == Type::Hstore {
            return Err(Error::unsupported("assignment to a subscript of an hstore"));
        }
        let Some(ty) = whole.ty.element().or(Some(whole.ty).filter(|&ty| ty == Type::Jsonb)) else {
            let message = format!(
                "cannot subscript type {} because it does not support subscripting",
                whole.ty
            );
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        };
        if whole.ty.is_array() && matches!(rest, [Key::Item(_), ..]) {
            return Err(Error::unsupported("an array of several dimensions"));
        }
        let key_type =
            if whole.ty.is_array() || key.ty.is_integer() { Type::Int4 } else { Type::Text };
        let key = self.assigned(key, key_type, Typmod::NONE)?;
        let value = match (&whole.value, key.as_int()) {
            (Value::Array(array), Some(subscript)) => {
                let at = usize::try_from(subscript - i64::from(array.lower_bound)).ok();
                at.and_then(|at| array.items.get(at)).cloned().into()
            }
            (Value::Jsonb(_), _) if !key.is_null() => {
                let path = Value::array(Type::Text, vec![self.text_of(&key, key_type).into()]);
                let texts = crate::tree::given(Type::Text.array())?;
                rookery_function::resolve_operator("#>", &[ty, texts])?
                    .evaluate(&[whole.value.clone(), path], self.functions())?
            }
            _ => Value::Null,
        };
        let part = Datum { typmod: whole.typmod, ..Datum::new(value, ty) };
        let item = match rest {
            [Key::Item(key), rest @ ..] => {
                self.with_item((name, "_pg_assign_within"), part, key.clone(), rest, new)?
            }
            _ => self.replaced(name, part, rest, new)?,
        };
        // The whole is copied.
        self.session.effort().spend(rookery_function::Effort::steps_over(&whole.value))?;
        let assign = rookery_function::resolve_function(function, &[whole.ty, key_type, ty])?;
        assign.evaluate(&[whole.value, key, item], self.functions())
    }
}

impl Interpreter<'_, '_> {
    pub fn add_table(&mut self, name: &str, rows: Datum) {
        let label = Some(Variable::TABLE_LABEL.to_owned());
        self.tables.push(Mention { label, name: name.to_owned(), variable: self.variables.len() });
        self.variables.push(rows);
    }

    /// As its block is entered.
    pub async fn declare(&mut self, id: VariableId) -> Result<()> {
        let variable = &self.program.variables[id];
        let Some(query) = &variable.ty else {
            self.cursors.remove(&id);
            return Ok(());
        };
        let plan = self.plan(query).await?;
        let column = crate::tree::given(plan.columns().and_then(<[_]>::first))?;
        let of_call = self
            .call
            .collation
            .filter(|_| !(variable.copies_type || variable.has_collation || column.ty.is_row()));
        let collation = of_call.or(plan.collations.at(0));
        self.variables[id] =
            Datum { typmod: column.typmod, collation, ..Datum::new(Value::Null, column.ty) };
        let catalog = self.context.catalog();
        let domain = match plan.as_expression() {
            _ if !variable.copies_type => plan.domain(catalog).map(|it| it.oid),
            Some(Expr { kind: Kind::Parameter(at), .. }) => {
                query.mentions.get(*at).and_then(|it| self.domains.get(&it.variable)).copied()
            }
            Some(copied)
                if let Some((Op::DeclaredField { row, field, .. }, _)) = copied.as_apply() =>
            {
                let all = catalog.fields(*row).unwrap_or_default();
                all.iter().find(|it| it.name == field.0).and_then(|it| it.domain)
            }
            _ => column.domain(catalog),
        };
        if let Some(domain) = domain {
            self.domains.insert(id, domain);
            Box::pin(self.context.rely_on(&[domain])).await?;
        }
        let Some(default) = &variable.default else {
            return self.context.check_domain(&Value::Null, domain, &Checked::None);
        };
        let datum = self.evaluate(default).await?;
        self.store(id, &[], Datum { is_literal: false, ..datum })
    }

    pub async fn assign(&mut self, target: &Target, datum: Datum) -> Result<()> {
        let mut path = Vec::new();
        for part in &target.path {
            path.push(match part {
                Part::Field(name) => Key::Field(name),
                Part::Item(subscript) => Key::Item(self.evaluate(subscript).await?),
            });
        }
        self.store(target.variable, &path, datum)
    }

    fn store(&mut self, id: VariableId, path: &[Key<'_>], datum: Datum) -> Result<()> {
        // The step may have named fields before it came by this value.
        self.heed_namings();
        let (variable, whole) = (&self.program.variables[id], self.variables[id].clone());
        let fields = (path.is_empty() && whole.ty.element().unwrap_or(whole.ty) == Type::Record)
            .then(|| (self.context.collations_of(&datum), self.context.typmods_of(&datum)));
        let checked = datum.checked.clone();
        let value = self.context.replaced(&variable.name, whole, path, datum)?;
        if variable.not_null && value.is_null() {
            let name = &variable.name;
            let message =
                format!("null value cannot be assigned to variable \"{name}\" declared NOT NULL");
            return Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        self.context.check_domain(&value, self.domains.get(&id).copied(), &checked)?;
        self.variables[id].value = value;
        if let Some(fields) = fields {
            let variable = &mut self.variables[id];
            (variable.fields, variable.field_typmods) = fields;
        }
        Ok(())
    }

    /// Puts a row in one variable that is a row, or its fields in several. Those left over are NULL.
    pub async fn assign_row(&mut self, targets: &[Target], mut row: Datum) -> Result<()> {
        if let [Target { variable, path }] = targets
            && path.is_empty()
            && self.variables[*variable].ty.is_row()
        {
            if let Some(fields) = self.context.catalog().fields(self.variables[*variable].ty) {
                let padded = (0..fields.len()).map(|at| row.field(at)).map(|it| (it.ty, it.value));
                (row.value, row.ty) = (Value::record(padded)?, Type::Record);
            }
            return self.store(*variable, &[], row);
        }
        for (position, target) in targets.iter().enumerate() {
            self.assign(target, row.field(position)).await?;
        }
        Ok(())
    }
}
