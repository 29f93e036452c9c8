//! What the writers of random SQL share: the dice, the schema, and how much more a statement may ask.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::expression::{Kind, Scope};
use crate::schema::{Schema, Table};

/// The product of the sizes of the tables that a statement mentions, which bounds its work.
const COMBINATIONS_MAX: usize = 400_000;
const SUBQUERIES_MAX: usize = 4;
/// What a table is taken to hold, unless it was made larger.
const ROWS_USUAL: usize = 25;

/// What only some seeds' scripts have, since each hides other cases: swarm testing, after Groce et al.
#[derive(Clone, Copy)]
pub struct Features {
    pub collations: bool,
    /// Row security, and views with `security_barrier`.
    pub policies: bool,
    /// Queries of the very forms that the planner looks for.
    pub idioms: bool,
    /// Partitioned tables.
    pub subtables: bool,
}

impl Features {
    fn of(seed: u64) -> Features {
        let turn = seed % 6;
        Features {
            collations: turn == 3 || turn == 5,
            policies: turn >= 4,
            idioms: turn >= 3,
            subtables: seed % 5 == 2,
        }
    }
}

pub struct Author {
    pub dice: StdRng,
    pub features: Features,
    pub schema: Schema,
    pub large_tables: BTreeMap<String, usize>,
    /// The views and WITH queries that may be selected from.
    pub views: Vec<(String, Vec<Kind>)>,
    /// Whether the statement is a write that names just one.
    pub writes_one_row: bool,
    /// Each subtable that was asked for, with its parent and its bound.
    pub subtables: Vec<[String; 3]>,
    names: usize,
    combinations: usize,
    subqueries_left: usize,
}

impl Author {
    pub fn new(seed: u64) -> Author {
        let (dice, (schema, large_tables, views)) =
            (StdRng::seed_from_u64(seed), Default::default());
        Author {
            dice,
            features: Features::of(seed),
            schema,
            large_tables,
            views,
            writes_one_row: false,
            subtables: Vec::new(),
            names: 0,
            combinations: 1,
            subqueries_left: 0,
        }
    }

    pub fn begin_statement(&mut self, may_nest: bool) {
        (self.combinations, self.writes_one_row) = (1, false);
        self.subqueries_left = if may_nest { self.below(SUBQUERIES_MAX + 1) } else { 0 };
    }

    pub fn may_nest(&self) -> bool {
        self.subqueries_left > 0
    }

    pub fn count_subquery(&mut self) {
        self.subqueries_left = self.subqueries_left.saturating_sub(1);
    }

    /// Says whether the statement can afford to mention a relation, and if so counts it.
    pub fn afford(&mut self, name: &str) -> bool {
        let combinations = self.combinations * self.large_tables.get(name).unwrap_or(&ROWS_USUAL);
        let fits = combinations <= COMBINATIONS_MAX;
        if fits {
            self.combinations = combinations;
        }
        fits
    }

    pub fn name(&mut self, prefix: &str) -> String {
        self.names += 1;
        format!("{prefix}{}", self.names)
    }

    pub fn table(&mut self) -> Table {
        self.schema.tables.choose(&mut self.dice).expect("the last table is never dropped").clone()
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.dice.random_bool(share)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.dice.random_range(0..bound)
    }

    pub fn pick<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        choices.choose(&mut self.dice).expect("there is a choice")
    }

    /// From one to `most` of `choices`, each once.
    pub fn some<T: Clone>(&mut self, choices: &[T], most: usize) -> Vec<T> {
        let count = 1 + self.below(most);
        choices.choose_multiple(&mut self.dice, count).cloned().collect()
    }

    /// What `write` gives, or nothing.
    pub fn maybe(&mut self, share: f64, write: impl FnOnce(&mut Author) -> String) -> String {
        if self.chance(share) { write(self) } else { String::new() }
    }

    pub fn list(
        &mut self,
        count: usize,
        separator: &str,
        mut write: impl FnMut(&mut Author) -> String,
    ) -> String {
        (0..count).map(|_| write(self)).collect::<Vec<_>>().join(separator)
    }

    /// What `write` gives for each item, with commas between.
    pub fn each<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        mut write: impl FnMut(&mut Author, T) -> String,
    ) -> String {
        items.into_iter().map(|item| write(self, item)).collect::<Vec<_>>().join(", ")
    }
}

/// A table's columns, with `prefix` before each name.
pub fn scope_of(table: &Table, prefix: &str) -> Scope {
    table.columns.iter().map(|it| (format!("{prefix}{}", it.name), Kind::of(&it.ty))).collect()
}
