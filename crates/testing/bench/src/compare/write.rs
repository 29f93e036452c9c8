//! Random INSERT, UPDATE and DELETE statements, of which a fair share break a constraint.

use super::author::{Author, scope_of};
use super::expression::{Kind, Scope};
use super::reference::TESTED_ROW;
use crate::schema::{Column, Table};

/// Above every id that a script chooses. Those drawn are 15 apart, so alike in all remainders taken.
pub const IDENTITY_START: usize = 10_000;

impl Author {
    pub fn write(&mut self) -> String {
        let table = self.table();
        self.afford(&table.name);
        if table.columns.len() > 1 && table.columns[0].is_identity && self.chance(0.3) {
            return self.insert_drawn(&table);
        }
        let statement = match self.below(10) {
            0..3 => self.insert(&table),
            3 => self.insert_selected(&table),
            4..9 => self.update(&table),
            _ => self.delete(&table),
        };
        let (name, scope) = (&table.name, scope_of(&table, &format!("{}.", table.name)));
        match self.below(10) {
            0..2 => format!("{statement} returning {name}.*"),
            2 => {
                format!("{statement} returning {} as c0", self.fill("#x", Kind::INTEGER, &scope, 0))
            }
            3 => format!(
                "with changed as ({statement} returning {name}.*) \
                select *, (select count(*) from {name}) as before from changed"
            ),
            _ => statement,
        }
    }

    /// Rows that mostly have their parents, and are left out if their keys are taken.
    pub fn load(&mut self, table: &Table, rows: usize) -> String {
        self.values(table, &writable(table), rows) + " on conflict do nothing"
    }

    /// Enough rows to take several batches wherever rows are handled in batches.
    pub fn load_many(&mut self, table: &Table, rows: usize) -> String {
        self.large_tables.insert(table.name.clone(), rows);
        let (columns, counter) = (writable(table), vec![("n".to_owned(), Kind::INTEGER)]);
        let values = self.each(&columns, |author, column| match Kind::of(&column.ty) {
            Kind::INTEGER if table.keys.iter().flatten().any(|it| *it == column.name) => "n".into(),
            Kind::INTEGER => "n % 97".into(),
            kind => author.expression(kind, &counter, 1),
        });
        let (name, names) = (&table.name, self.each(&columns, |_, it| it.name.clone()));
        let source = format!("select {values} from generate_series(1, {rows}) n");
        format!("insert into {name} ({names}) {source} on conflict do nothing")
    }

    fn values(&mut self, table: &Table, columns: &[Column], rows: usize) -> String {
        self.writes_one_row = rows == 1;
        let rows = self.list(rows, ", ", |author| {
            let parent = author.below(8);
            format!("({})", author.each(columns, |it, column| it.cell(table, column, parent)))
        });
        let names = self.each(columns, |_, column| column.name.clone());
        format!("insert into {} ({names}) values {rows}", table.name)
    }

    /// A value for a column, which in a foreign key is mostly that of the parent at an offset.
    fn cell(&mut self, table: &Table, column: &Column, offset: usize) -> String {
        let source = table.references.iter().find_map(|reference| {
            Some((reference, reference.columns.iter().position(|it| *it == column.name)?))
        });
        let is_key = table.keys.iter().flatten().any(|it| *it == column.name);
        match (source, Kind::of(&column.ty)) {
            (Some((reference, at)), _) if self.chance(0.98) => {
                let (parent, key) = (&reference.parent, &reference.parent_columns);
                let order = key.join(", ");
                format!(
                    "(select {} from {parent} order by {order} offset {offset} limit 1)",
                    key[at]
                )
            }
            (_, Kind::INTEGER) if is_key => self.below(30).to_string(),
            (_, Kind('t')) if is_key => format!("'{}'", char::from(b'a' + self.below(26) as u8)),
            _ if !is_key && !column.is_identity && self.chance(0.05) => "default".to_owned(),
            (_, kind) => self.constant(kind),
        }
    }

    fn insert(&mut self, table: &Table) -> String {
        let (mut columns, rows) = (writable(table), 1 + self.below(2) * self.below(4));
        if columns.len() > 1 && self.chance(0.3) {
            columns.pop();
        }
        self.values(table, &columns, rows) + &self.on_conflict(table)
    }

    /// Draws an id, and at once replaces it: how far a sequence has got is not promised.
    fn insert_drawn(&mut self, table: &Table) -> String {
        let (name, id, columns) = (&table.name, &table.columns[0].name, writable(table));
        let insert = match &columns[1..] {
            [] => format!("insert into {name} default values"),
            others => self.values(table, others, 1),
        };
        let new = self.below(60);
        format!("{insert}; update {name} set {id} = {new} where {id} >= {IDENTITY_START}")
    }

    fn insert_selected(&mut self, table: &Table) -> String {
        let columns = writable(table);
        let kinds: Vec<_> = columns.iter().map(|column| Kind::of(&column.ty)).collect();
        let (names, body) =
            (self.each(&columns, |_, it| it.name.clone()), self.body(&kinds, &Scope::new()));
        let values =
            self.each(kinds.iter().enumerate(), |_, (at, &kind)| tame(&format!("c{at}"), kind));
        let (order, conflict) = (self.order(kinds.len()), self.on_conflict(table));
        let name = &table.name;
        format!(
            "insert into {name} ({names}) select {values} from ({body}) s{order} limit 4{conflict}"
        )
    }

    fn on_conflict(&mut self, table: &Table) -> String {
        if table.keys.is_empty() || self.chance(0.4) {
            return String::new();
        }
        let key = self.pick(&table.keys).join(", ");
        let scope =
            [scope_of(table, &format!("{}.", table.name)), scope_of(table, "excluded.")].concat();
        match self.below(5) {
            0 => " on conflict do nothing".to_owned(),
            1 => format!(" on conflict ({key}) do nothing"),
            _ => {
                let filter = self.maybe(0.3, |it| {
                    let (name, test) = (&table.name, it.condition(&scope));
                    match test.contains(&format!("{name}.")) {
                        true => format!(" where {TESTED_ROW}{name}*/{test}"),
                        false => format!(" where {test}"),
                    }
                });
                format!(
                    " on conflict ({key}) do update set {}{filter}",
                    self.assignments(table, &scope)
                )
            }
        }
    }

    fn assignments(&mut self, table: &Table, scope: &Scope) -> String {
        let (columns, parent) = (self.some(&writable(table), 2), self.below(8));
        self.each(&columns, |author, column| {
            let kind = Kind::of(&column.ty);
            let value = match author.chance(0.5) {
                true => author.cell(table, column, parent),
                false => tame(&author.expression(kind, scope, 2), kind),
            };
            format!("{} = {value}", column.name)
        })
    }

    fn update(&mut self, table: &Table) -> String {
        let scope = scope_of(table, &format!("{}.", table.name));
        let assignments = self.assignments(table, &scope);
        format!("update {} set {assignments}{}", table.name, self.targets(table, "from", &scope))
    }

    fn delete(&mut self, table: &Table) -> String {
        let scope = scope_of(table, &format!("{}.", table.name));
        let sparing = self.fill(" and @i % 3 = 1", Kind::INTEGER, &scope, 0);
        format!("delete from {}{}{sparing}", table.name, self.targets(table, "using", &scope))
    }

    /// The clauses that pick rows. Nothing else reads a joined row, since any may be the one.
    fn targets(&mut self, table: &Table, joiner: &str, scope: &Scope) -> String {
        match self.below(10) {
            0..3 if !table.keys.is_empty() => {
                let (name, key) = (&table.name, self.pick(&table.keys).join(", "));
                let offset = self.below(10);
                self.writes_one_row = true;
                format!(
                    " where ({key}) = (select {key} from {name} order by {key} offset {offset} limit 1)"
                )
            }
            3 => self.fill(" where @i = !i", Kind::INTEGER, scope, 0),
            4 | 5 => {
                let (item, more) = self.item(&Scope::new());
                let (link, both) = (self.link(scope, &more), [&scope[..], &more].concat());
                format!(" {joiner} {item} where {link} and {}", self.condition(&both))
            }
            _ => format!(" where {}", self.condition(scope)),
        }
    }
}

fn writable(table: &Table) -> Vec<Column> {
    table.columns.iter().filter(|column| !column.is_generated).cloned().collect()
}

/// Keeps what is stored small, however often it is computed from itself.
fn tame(value: &str, kind: Kind) -> String {
    match kind.0 {
        'i' | 'n' => format!("{value} % 40"),
        'f' => format!("least(greatest({value}, -40), 40)::int"),
        't' => format!("left({value}, 5)"),
        'a' => format!("({value})[1:4]"),
        _ => value.to_owned(),
    }
}
