//! The variables of a function, which its statements take as parameters.

use std::sync::Arc;

use rookery_syntax::ast::RangeVar;
use rookery_syntax::plpgsql::{Mention, Precedence};
use rookery_value::{Error, Result, SqlState, Type, Typmod, Value};

use super::{Binder, Origin, Provenance, Usage};
use crate::catalog::{Routine, Table};
use crate::expr::{Collation, Expr, Kind, Op};
use crate::plan::Output;
use crate::routine::Datum;
use crate::system::Field;

/// Those that one statement may mean. Each is the parameter at its place.
#[derive(PartialEq)]
pub struct Variables {
    pub all: Vec<Variable>,
    pub precedence: Precedence,
    pub provenance: Provenance,
}

#[derive(PartialEq)]
pub struct Variable {
    label: Option<String>,
    name: String,
    pub ty: Type,
    typmod: Typmod,
    collation: Option<Collation>,
    /// Those of the row that it holds. A row of another shape needs another plan.
    fields: Option<Vec<Field>>,
}

impl Variables {
    /// [`Variables::of_parameters`] has each by its number, by its name, and by its function's name too.
    pub const PER_PARAMETER: usize = 3;
    /// What the WHEN of a trigger sees.
    pub const OF_CONDITION: [&str; 2] = ["old", "new"];

    pub fn of_condition(table: &Table) -> Arc<Variables> {
        let (ty, typmod) = (Type::Row(table.oid.0), Typmod::NONE);
        let row = |name: &str| Variable {
            label: None,
            name: name.into(),
            ty,
            typmod,
            collation: None,
            fields: None,
        };
        Arc::new(Variables {
            all: Self::OF_CONDITION.map(row).into(),
            precedence: Precedence::Variable,
            provenance: Provenance::Written,
        })
    }

    /// What the body of a function in SQL sees, in which the function is called `label`.
    pub fn of_parameters(routine: &Routine, label: &str) -> Arc<Variables> {
        let mut all = Vec::new();
        for (parameter, number) in routine.inputs().zip(1..) {
            let datum = Datum::new(Value::Null, parameter.ty.concrete().unwrap_or(Type::Unknown));
            let name = &parameter.name;
            for (label, name) in [(None, &format!("${number}")), (None, name), (Some(label), name)]
            {
                let mention =
                    Mention { label: label.map(String::from), name: name.clone(), variable: 0 };
                all.push(Variable::new(&mention, &datum));
            }
        }
        Arc::new(Variables { all, precedence: Precedence::Column, provenance: Provenance::Written })
    }

    pub fn types(&self) -> Vec<Option<Type>> {
        self.all.iter().map(|variable| Some(variable.ty)).collect()
    }
}

impl Variable {
    /// That of a trigger's transition table, which is an array of rows. No block can have it.
    pub const TABLE_LABEL: &str = "";

    pub fn new(mention: &Mention, datum: &Datum) -> Variable {
        let fields = match &datum.value {
            Value::Record(fields, names) => {
                let field = |(at, it): (usize, &(Type, _))| Field {
                    collation: datum.fields.at(at),
                    ..Field::new(Field::name_at(names.as_ref(), at), it.0)
                };
                Some(fields.iter().enumerate().map(field).collect())
            }
            _ => None,
        };
        let Mention { label, name, .. } = mention.clone();
        Variable {
            label,
            name,
            ty: datum.ty,
            typmod: datum.typmod,
            collation: datum.collation,
            fields,
        }
    }

    /// Whether [`Variable::new`] would make this one.
    pub fn describes(&self, mention: &Mention, datum: &Datum) -> bool {
        let has_shape = match (&self.fields, &datum.value) {
            (Some(own), Value::Record(fields, names)) => {
                let is_same = |at: usize| {
                    own[at].ty == fields[at].0
                        && own[at].collation == datum.fields.at(at)
                        && own[at].name == Field::name_at(names.as_ref(), at)
                };
                own.len() == fields.len() && (0..own.len()).all(is_same)
            }
            (own, value) => own.is_none() && !matches!(value, Value::Record(..)),
        };
        has_shape
            && (self.ty, self.typmod, self.collation) == (datum.ty, datum.typmod, datum.collation)
            && (&self.label, &self.name) == (&mention.label, &mention.name)
    }

    pub fn unassigned(name: &str) -> Error {
        Error::new(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!("record \"{name}\" is not assigned yet"),
        )
        .with_detail("The tuple structure of a not-yet-assigned record is indeterminate.")
    }

    pub fn lacks_field(name: &str, field: &str) -> Error {
        Error::new(
            SqlState::UNDEFINED_COLUMN,
            format!("record \"{name}\" has no field \"{field}\""),
        )
    }
}

impl Binder<'_> {
    pub fn with_variables(mut self, variables: Option<Arc<Variables>>) -> Self {
        if let Some(variables) = &variables {
            self.parameters = variables.types();
            self.view = Origin::of_statement(&variables.provenance, self.catalog);
            self.first_literal = self.first_literal.map(|_| variables.all.len());
        }
        Binder { variables, ..self }
    }

    /// The text of a view sees none.
    fn variables(&self) -> Option<&Variables> {
        self.variables.as_deref().filter(|_| self.view.as_ref().is_none_or(|it| it.sees_variables))
    }

    pub(super) fn variable(&self, label: Option<&str>, name: &str) -> Option<Expr> {
        let all = &self.variables()?.all;
        let at = all.iter().position(|it| it.label.as_deref() == label && it.name == name)?;
        let Variable { ty, typmod, collation, ref fields, .. } = all[at];
        let value = Expr::new(Kind::Parameter(at), ty).with_typmod(typmod).carrying(collation);
        let Some(fields) = fields else { return Some(value) };
        if let Some(present) = self.catalog.fields(ty) {
            let shape = |it: &Field| (it.name.clone(), it.ty);
            return Some(match present.iter().map(shape).eq(fields.iter().map(shape)) {
                true => value,
                false => Expr::apply(Op::UpToDate(ty), vec![value], ty),
            });
        }
        if ty != Type::Record {
            return Some(value);
        }
        let like = Expr::row(
            fields.iter().enumerate().map(|(at, it)| it.of(&value, (at, fields.len()))).collect(),
        );
        Some(value.collated(like.collation))
    }

    pub(super) fn transition_table(&self, name: &RangeVar) -> Option<Expr> {
        self.variable(Some(Variable::TABLE_LABEL), &name.relname)
            .filter(|_| name.schemaname.is_empty())
    }

    /// The row that stands before `.*`, unless something in FROM has that name.
    pub(super) fn row_variable(&self, qualifier: &[&str]) -> Option<Expr> {
        let row = match *qualifier {
            [name] => self.variable(None, name),
            [label, name] => self.variable(Some(label), name),
            _ => None,
        };
        row.filter(|row| row.ty.is_row() && self.item(qualifier).is_err())
    }

    /// If `row` is a variable that holds a row, or that could hold any.
    pub(super) fn fields_of_variable(&self, row: &Expr) -> Result<Option<Vec<Field>>> {
        let Kind::Parameter(at) = row.kind else { return Ok(None) };
        match self.variables().and_then(|variables| variables.all.get(at)) {
            Some(Variable { name, ty: Type::Record, fields: None, .. }) => {
                Err(Variable::unassigned(name))
            }
            variable => {
                let mut fields = variable.and_then(|it| it.fields.clone());
                let declared = self.catalog.fields(row.ty).unwrap_or_default();
                for (at, field) in fields.iter_mut().flatten().enumerate() {
                    let is_meant = |it: &&Field| it.name == field.name;
                    let found = declared.get(at).filter(is_meant);
                    if let Some(declared) = found.or_else(|| declared.iter().find(is_meant)) {
                        field.collation = declared.collation;
                    }
                }
                Ok(fields)
            }
        }
    }

    /// Decides between a variable and the `column` that the same dotted name stands for.
    pub(super) fn variable_or(
        &mut self,
        names: &[&str],
        location: i32,
        column: Result<Output>,
    ) -> Result<Output> {
        let Some(precedence) = self.variables().map(|it| it.precedence) else { return column };
        let (variable, field) = match *names {
            [name] => (self.variable(None, name), None),
            [label, name] if let Some(found) = self.variable(Some(label), name) => {
                (Some(found), None)
            }
            [name, field] => (self.variable(None, name), Some((name, field))),
            [label, name, field] => (self.variable(Some(label), name), Some((name, field))),
            _ => (None, None),
        };
        let Some(mut expr) = variable.filter(|it| field.is_none() || it.ty.is_row()) else {
            return column;
        };
        match (&column, precedence) {
            (_, Precedence::Variable) => {}
            // Before 0.3.0 that name meant the parameter, and a body does not say when it was written.
            (Ok(found), Precedence::Column)
                if names == ["tableoid"] && self.is_system_column(names[0], found) =>
            {
                return Err(super::scope::unqualified(names[0]));
            }
            (Ok(_), Precedence::Column) => return column,
            (Ok(_), Precedence::Neither) => {
                let message = format!("column reference \"{}\" is ambiguous", names.join("."));
                return Err(Error::new(SqlState::AMBIGUOUS_COLUMN, message).with_detail(
                    "It could refer to either a PL/pgSQL variable or a table column.",
                ));
            }
            (Err(error), _) if error.state == SqlState::AMBIGUOUS_COLUMN => return column,
            (Err(_), _) => {}
        }
        self.note_usage(location, || Usage::Variable {
            name: field.map_or(names[names.len() - 1], |it| it.0).to_owned(),
            field: field.map(|it| it.1.to_owned()),
        });
        if let Some((name, field)) = field {
            // As in PostgreSQL, a variable's own field is there whatever has become of its type.
            if let Some((Op::UpToDate(_), [outdated])) = expr.as_apply()
                && self.fields_of_variable(outdated)?.iter().flatten().any(|it| it.name == field)
            {
                expr = outdated.clone();
            }
            let found = self.fields_of(&expr, field)?.into_iter().find(|it| it.name == field);
            expr = found.ok_or_else(|| Variable::lacks_field(name, field))?.expr;
        }
        Ok(Output { name: names[names.len() - 1].to_owned(), expr, origin: None })
    }
}
