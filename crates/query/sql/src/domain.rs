//! Checking values against domains where no plan does: in variables, in a function's result and in parameters.

use std::sync::Arc;

use rookery_value::{Result, Type, Value};

use crate::catalog::Oid;
use crate::{Context, OutputColumn};

/// Which fields of a row need no check. As in PostgreSQL, one that comes from a column of its domain gets none,
/// though an outer join may have made it NULL.
#[derive(Clone, Default)]
pub enum Checked {
    #[default]
    None,
    /// It is a row of a query with these.
    Columns(Arc<[OutputColumn]>),
    /// It is that field of such a row.
    Column(Arc<[OutputColumn]>, usize),
    All,
}

impl Context<'_> {
    pub(crate) fn check_domain(
        &mut self,
        value: &Value,
        domain: Option<Oid>,
        checked: &Checked,
    ) -> Result<()> {
        let catalog = self.catalog();
        let Some(domain) = domain.and_then(|it| catalog.domain(it)) else { return Ok(()) };
        if let Checked::Column(columns, at) = checked
            && columns.get(*at).and_then(|it| it.domain(catalog)) == Some(domain.oid)
        {
            return Ok(());
        }
        catalog.domain_rules(domain)?.eval_row(self, std::slice::from_ref(value)).map(drop)
    }

    /// For a value that has just become of the type `ty`, if that is a row type or an array of one.
    pub(crate) fn check_fields(
        &mut self,
        value: &Value,
        ty: Type,
        checked: &Checked,
    ) -> Result<()> {
        match (value, ty.element()) {
            _ if ty.relation().is_none() || matches!(checked, Checked::All) => {}
            (Value::Array(array), Some(element)) => {
                for item in &array.items {
                    self.check_fields(item, element, &Checked::None)?;
                }
            }
            (Value::Record(values, _), None) => {
                let fields = self.catalog().fields(ty).unwrap_or_default();
                for (at, (field, (_, value))) in fields.iter().zip(values.iter()).enumerate() {
                    self.check_domain(value, field.domain, &checked.of_field(at))?;
                    self.check_fields(value, field.ty, &Checked::None)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// For a parameter whose client may have declared a domain, or an array of one.
    pub(crate) fn check_declared(&mut self, value: &Value, declared: Type) -> Result<()> {
        let Some(domain) = self.catalog().domain_of(declared).map(|it| it.oid) else {
            return Ok(());
        };
        let values = match declared.is_array() {
            true => value.as_array().map_or(&[][..], |array| &array.items),
            false => std::slice::from_ref(value),
        };
        values.iter().try_for_each(|it| self.check_domain(it, Some(domain), &Checked::None))
    }
}

impl Checked {
    pub fn of_field(&self, position: usize) -> Checked {
        match self {
            Checked::Columns(columns) => Checked::Column(columns.clone(), position),
            _ => Checked::None,
        }
    }
}
