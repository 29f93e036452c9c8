//! Columns that would mislead a cut, by what the traced rows hold in them.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::evidence::{Evidence, RowId, ValueId};
use crate::schema::Site;

const ROWS_STUDIED: usize = 200_000;
/// Fewer values say nothing of a column.
const ROWS_MIN: usize = 8;
/// A key that is equal to another column in more than one of so many rows is an echo of it.
const ROWS_PER_ECHO_MAX: usize = 4;

#[derive(Default)]
struct Counts {
    rows: usize,
    nulls: usize,
    /// The rows whose key, which is another column, has the same value.
    like_key: usize,
    values: FxHashSet<ValueId>,
}

#[derive(Default)]
pub(crate) struct ColumnProfiles(FxHashMap<Site, Counts>);

impl ColumnProfiles {
    pub fn new(evidence: &Evidence<'_>) -> ColumnProfiles {
        let mut profiles = ColumnProfiles::default();
        let rows = (0..evidence.rows() as u32).rev().map(RowId);
        for row in rows.filter(|&it| evidence.row(it).key.is_some()).take(ROWS_STUDIED) {
            let table = evidence.row(row).table;
            let of = &evidence.schema.tables[table];
            for column in (0..of.columns.len()).filter(|&it| evidence.value(row, it).is_some()) {
                let counts = profiles.0.entry(Site { table, column }).or_default();
                let value = evidence.known_value(row, column);
                let key = of.sole_key().filter(|&it| it != column);
                counts.rows += 1;
                counts.nulls += usize::from(value.is_none());
                counts.like_key +=
                    usize::from(key.is_some_and(|it| evidence.value(row, it) == value));
                counts.values.extend(value);
            }
        }
        profiles
    }

    fn holds(&self, site: Site, test: impl Fn(&Counts) -> bool) -> bool {
        self.0.get(&site).is_some_and(|it| it.rows >= ROWS_MIN && test(it))
    }

    /// It would put most rows into one family.
    pub fn is_mostly_null(&self, site: Site) -> bool {
        self.holds(site, |it| 2 * it.nulls > it.rows)
    }

    pub fn is_unique(&self, site: Site) -> bool {
        self.holds(site, |it| it.values.len() == it.rows)
    }

    /// Whether it is a key that has kept step with another column of its table, as the ids of first children
    /// do with their parents'. It then matches all that the other does, by chance.
    pub fn is_echo(&self, evidence: &Evidence<'_>, Site { table, column }: Site) -> bool {
        let of = &evidence.schema.tables[table];
        let is_echoed = |column| {
            self.holds(Site { table, column }, |it| it.like_key * ROWS_PER_ECHO_MAX > it.rows)
        };
        of.sole_key() == Some(column) && (0..of.columns.len()).any(is_echoed)
    }
}
