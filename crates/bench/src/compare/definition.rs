//! Random schemas, and random changes to them.

use super::author::{Author, scope_of};
use super::expression::{Kind, Scope};
use crate::schema::Table;

const ACTIONS: [&str; 8] = [
    "cascade",
    "cascade",
    "cascade",
    "set null",
    "set null",
    "set default",
    "restrict",
    "no action",
];
const TIMINGS: [&str; 6] = ["", "", "", "", " deferrable", " deferrable initially deferred"];
const TABLES_MAX: usize = 6;

impl Author {
    pub fn create_table(&mut self) -> String {
        let mut columns = vec![(self.name("id"), Kind::INTEGER)];
        let mut parts = vec![format!("{} {}", columns[0].0, self.pick(Kind::INTEGER.types()))];
        let mut constraints = Vec::new();
        let parents: Vec<_> =
            self.schema.tables.iter().filter(|it| !it.keys.is_empty()).cloned().collect();
        if !parents.is_empty() && self.chance(0.85) {
            for parent in self.some(&parents, 2) {
                let key = self.pick(&parent.keys);
                let own: Scope =
                    key.iter().map(|it| (self.name("p"), kind_of(&parent, it))).collect();
                parts.extend(own.iter().map(|it| format!("{} {}", it.0, self.pick(it.1.types()))));
                constraints.push(self.foreign_key(&own, &parent.name, key));
                columns.extend(own);
            }
        }
        for _ in 0..=self.below(4) {
            let (name, kind) = (self.name("v"), self.kind());
            parts.push(format!("{name} {}", self.column_type(kind, &columns[..1].to_vec())));
            columns.push((name, kind));
        }
        let (id, second) = (&columns[0].0, &columns[1].0);
        match self.below(8) {
            0..4 => constraints.push(format!("primary key ({id})")),
            4 | 5 => constraints.push(format!("primary key ({second}, {id})")),
            6 => constraints.push(format!("unique ({id})")),
            _ => {}
        }
        if self.chance(0.4) {
            constraints.push(self.constraint(&columns));
        }
        format!("create table {} ({})", self.name("t"), [parts, constraints].concat().join(", "))
    }

    fn column_type(&mut self, kind: Kind, inputs: &Scope) -> String {
        let ty = self.pick(kind.types());
        match self.below(10) {
            0 | 1 => format!("{ty} default {}", self.constant(kind)),
            2 if kind == Kind::INTEGER => {
                format!("{ty} generated always as ({} % 5) stored", self.column(kind, inputs))
            }
            _ => (*ty).to_owned(),
        }
    }

    fn foreign_key(&mut self, own: &Scope, parent: &str, key: &[String]) -> String {
        let (own, key) = (self.each(own, |_, it| it.0.clone()), key.join(", "));
        let (deleted, updated, timing) =
            (self.pick(&ACTIONS), self.pick(&ACTIONS), self.pick(&TIMINGS));
        format!(
            "foreign key ({own}) references {parent} ({key}) \
            on delete {deleted} on update {updated}{timing}"
        )
    }

    fn constraint(&mut self, columns: &Scope) -> String {
        if self.chance(0.3) {
            return self.fill("check (@i <> 7 or @x is null)", Kind::INTEGER, columns, 0);
        }
        let (chosen, nulls) = (self.some(columns, 3), self.pick(&["", "", " nulls not distinct"]));
        format!("unique{nulls} ({})", self.each(&chosen, |_, it| it.0.clone()))
    }

    pub fn create_index(&mut self, table: &Table) -> String {
        let scope = scope_of(table, "");
        let columns = self.some(&scope, 3);
        let parts = self.each(&columns, |author, (name, kind)| {
            let part = match kind.0 {
                'i' if author.chance(0.1) => format!("({name} % 3)"),
                't' if author.chance(0.2) => format!("lower({name})"),
                _ => name.clone(),
            };
            part + author.pick::<&str>(&["", "", "", " desc", " nulls first", " desc nulls last"])
        });
        let form = *self.pick(&[" where @x is not null", " where @i > 3"]);
        let filter = self.maybe(0.15, |author| author.fill(form, Kind::INTEGER, &scope, 0));
        let unique = if self.chance(0.12) { "unique " } else { "" };
        format!("create {unique}index {} on {} ({parts}){filter}", self.name("x"), table.name)
    }

    pub fn create_view(&mut self) -> String {
        let (name, kinds) = (self.name("view"), self.kinds());
        let body = self.body(&kinds, &Scope::new());
        self.views.push((name.clone(), kinds));
        self.large_tables.insert(name.clone(), 2000);
        format!("create view {name} as {body}")
    }

    pub fn change_schema(&mut self) -> String {
        let (table, tables) = (self.table(), self.schema.tables.len());
        let name = &table.name;
        match self.below(16) {
            0 | 1 if tables < TABLES_MAX => self.create_table(),
            2 if tables > 3 => format!("drop table {name}{}", self.pick(&["", " cascade"])),
            3 if self.chance(0.3) => format!("truncate {name}{}", self.pick(&["", " cascade"])),
            4 if !self.large_tables.contains_key(name) => {
                format!("alter table {name} rename to {}", self.name("t"))
            }
            5..8 => self.create_index(&table),
            _ => format!("alter table {name} {}", self.alteration(&table)),
        }
    }

    fn alteration(&mut self, table: &Table) -> String {
        let scope = scope_of(table, "");
        let (column, kind) = self.pick(&scope).clone();
        match self.below(12) {
            0 if scope.len() > 2 => format!("drop column {column}{}", self.pick(&["", " cascade"])),
            1 | 2 => format!("alter column {column} type {}", self.pick(kind.types())),
            3 if kind == Kind::INTEGER => format!("alter column {column} type numeric"),
            4 => format!("alter column {column} {} not null", self.pick(&["set", "drop"])),
            5 => format!("alter column {column} set default {}", self.constant(kind)),
            6 => format!("rename column {column} to {}", self.name("v")),
            7 => format!("add {}", self.constraint(&scope)),
            8 if !table.constraints.is_empty() => {
                format!("drop constraint {} cascade", self.pick(&table.constraints))
            }
            9 => format!("add primary key ({column})"),
            10 => {
                let parent = self.table();
                let fits = |key: &&Vec<String>| key.len() == 1 && kind_of(&parent, &key[0]) == kind;
                let Some(key) = parent.keys.iter().find(fits) else {
                    return self.alteration(table);
                };
                let definition = self.foreign_key(&vec![(column, kind)], &parent.name, key);
                format!("add {definition}{}", self.pick(&["", " not valid"]))
            }
            _ => {
                let (name, kind) = (self.name("v"), self.kind());
                format!("add column {name} {}", self.column_type(kind, &scope))
            }
        }
    }
}

fn kind_of(table: &Table, column: &str) -> Kind {
    let found = table.columns.iter().find(|it| it.name == column);
    Kind::of(&found.expect("a key is made of its table's columns").ty)
}
