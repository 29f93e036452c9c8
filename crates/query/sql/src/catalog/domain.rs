//! Domains (format 7). No value has a domain as its type: a column or a cast has the type beneath it, and
//! applies the domain's rules. Its name is kept among those of the enums, so [`Type::Enum`] can stand for that.

use std::sync::Arc;

use rookery_kv::IndexId;
use rookery_value::Type;
use serde::{Deserialize, Serialize};

use super::{Catalog, Check, Column, Entry, Oid, Table};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Domain {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    /// What its checks call VALUE, with its type, default and collation, and NOT NULL.
    pub value: Column,
    /// By name.
    pub checks: Vec<Check>,
    pub comment: Option<String>,
}

impl Domain {
    /// One with that one column, in which its expressions are bound and spelled.
    pub fn as_table(&self) -> Arc<Table> {
        let empty = Table::new(self.oid, self.schema, &self.name, IndexId::CATALOG);
        Arc::new(Table { columns: vec![self.value.clone()], checks: self.checks.clone(), ..empty })
    }
}

impl Catalog {
    pub fn domains(&self) -> impl Iterator<Item = &Arc<Domain>> {
        self.types.values().filter_map(|&oid| self.domain(oid))
    }

    pub fn domain(&self, oid: Oid) -> Option<&Arc<Domain>> {
        if let Entry::Domain(domain) = self.entry(oid)? { Some(domain) } else { None }
    }

    /// The one that a type's name has led to, or an array of which.
    pub fn domain_of(&self, ty: Type) -> Option<&Arc<Domain>> {
        self.domain(Oid(ty.enumeration()?))
    }

    pub fn columns_of_domain(&self, domain: Oid) -> impl Iterator<Item = (&Arc<Table>, &Column)> {
        let all = self.tables().flat_map(|table| table.columns.iter().map(move |it| (table, it)));
        all.filter(move |it| it.1.domain == Some(domain))
    }
}
