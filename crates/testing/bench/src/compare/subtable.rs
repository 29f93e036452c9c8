//! Random partitioned tables. Their subtables are no part of the schema that other statements draw on.

use super::author::Author;

const DEPTH_MAX: usize = 2;

impl Author {
    /// Turns a `CREATE TABLE` into the statements that make it partitioned, by the integer that comes first in it.
    pub fn partition(&mut self, create: String) -> Vec<String> {
        let words = Vec::from_iter(create.split([' ', '(']).filter(|it| !it.is_empty()));
        let mut statements = Vec::new();
        self.divide(&create, (words[2], words[3]), 1, &mut statements);
        statements
    }

    fn divide(
        &mut self,
        create: &str,
        (table, key): (&str, &str),
        depth: usize,
        statements: &mut Vec<String>,
    ) {
        let (low, high) = (1 + self.below(6), 8 + self.below(12));
        let (method, mut bounds) =
            match self.below(4) {
                0 => (
                    "hash",
                    Vec::from_iter([(2, 0), (4, 1), (4, 3)].map(|(modulus, rest)| {
                        format!("with (modulus {modulus}, remainder {rest})")
                    })),
                ),
                1 => (
                    "list",
                    vec![format!("in ({low}, {high})"), format!("in (0, 7, {}, null)", high + 1)],
                ),
                _ => (
                    "range",
                    vec![
                        format!("from (minvalue) to ({low})"),
                        format!("from ({low}) to ({high})"),
                        format!("from ({high}) to (maxvalue)"),
                    ],
                ),
            };
        bounds.iter_mut().for_each(|it| it.insert_str(0, "for values "));
        if method == "range" && self.chance(0.5) {
            bounds.remove(self.below(bounds.len()));
        }
        if method == "list" || method == "range" && self.chance(0.6) {
            bounds.push("default".into());
        }
        statements.push(format!("{create} partition by {method} ({key})"));
        for bound in bounds {
            let name = self.name("subtable");
            let create = format!("create table {name} partition of {table} {bound}");
            match depth < DEPTH_MAX && self.chance(0.2) {
                true => self.divide(&create, (&name, key), depth + 1, statements),
                false => statements.push(create),
            }
            self.subtables.push([name, table.into(), bound]);
        }
    }

    pub fn use_subtable(&mut self) -> String {
        let [name, parent, bound] = self.pick(&self.subtables.clone()).clone();
        match self.below(12) {
            0 => format!("alter table {parent} detach partition {name}"),
            1..4 => format!("alter table {parent} attach partition {name} {bound}"),
            4 => format!("truncate {name}"),
            5 => format!("delete from {name}"),
            6..9 => format!("select tableoid::regclass::text, * from {parent}"),
            _ => format!("select * from {name}"),
        }
    }
}
