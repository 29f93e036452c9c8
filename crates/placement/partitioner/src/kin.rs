//! Which columns of different tables name the same things.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rookery_value::Value;
use rookery_value::key::{self, Order};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::RowKey;
use crate::columns::ColumnProfiles;
use crate::domains::Domains;
use crate::evidence::{Evidence, RowId, Touch, Transaction};
use crate::schema::{Link, Site};
use crate::trace::Act;

const TOUCHES_STUDIED: usize = 150_000;
/// Fewer rows than this can agree by chance.
const ROWS_MIN: usize = 8;
const PERCENT_MIN: u8 = 50;
/// Columns whose rows agree less often are kin all the same if some do in this many transactions.
const PERCENT_OF_TRANSACTIONS_MIN: usize = 85;
/// Parents are asked for if more than one row in so many names an unseen one.
const ROWS_PER_UNSEEN_PARENT: usize = 200;
const UNSEEN_PARENTS_MAX: usize = 100_000;
/// What a foreign key counts for when the trace says nothing of it.
const PERCENT_DECLARED: u8 = 75;

/// Why one table may follow another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Bond {
    /// Of the follower's rows in transactions that use both, those that match one of the other's.
    pub percent: Option<u8>,
    pub declared: bool,
}

pub(crate) struct ColumnClasses {
    /// For each column, those of other tables that may follow it.
    followers: BTreeMap<Site, BTreeMap<Site, Bond>>,
    /// For each table, those that point at its primary key.
    children: Vec<Vec<(usize, Link, Bond)>>,
    pub profiles: ColumnProfiles,
    /// Some columns that agree were left out, which [`Belief::Credulous`] would not be.
    pub has_doubted: bool,
}

/// Whether columns are kin that agree in the trace, though they seem to hold different tables' ids.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Belief {
    Sceptical,
    /// Two tables may share a key without declaring it.
    Credulous,
}

impl Bond {
    pub fn strength(self) -> i32 {
        self.percent.unwrap_or(PERCENT_DECLARED).into()
    }
}

impl ColumnClasses {
    pub fn new(
        evidence: &Evidence<'_>,
        transactions: &[Transaction<'_>],
        belief: Belief,
    ) -> ColumnClasses {
        let tables = &evidence.schema.tables;
        let mut kin = ColumnClasses {
            followers: BTreeMap::new(),
            children: vec![Vec::new(); tables.len()],
            profiles: ColumnProfiles::new(evidence),
            has_doubted: false,
        };
        let agreements = agreements(evidence, transactions);
        let domains = Domains::new(evidence.schema, &agreements);
        for ((leader, follower), percent) in agreements {
            // Two sequences may keep step for a while, and mean nothing by it.
            if [leader, follower].iter().all(|it| tables[it.table].columns[it.column].is_serial) {
                continue;
            }
            if belief == Belief::Sceptical
                && (domains.differ(leader, follower) || kin.profiles.is_echo(evidence, follower))
            {
                kin.has_doubted = true;
                continue;
            }
            let bond = Bond { percent: Some(percent), declared: false };
            kin.followers.entry(leader).or_default().insert(follower, bond);
            if tables[leader.table].sole_key() == Some(leader.column) {
                let link = Link { columns: vec![follower.column], parent: leader.table };
                kin.children[leader.table].push((follower.table, link, bond));
            }
        }
        for (child, table) in tables.iter().enumerate() {
            for link in &table.links {
                let mut bond = Bond { percent: None, declared: true };
                for (&column, part) in link.columns.iter().zip(&tables[link.parent].rows().parts) {
                    let own = Site { table: child, column };
                    let parents = Site { table: link.parent, column: part.0 };
                    kin.declare(own, parents);
                    bond = kin.declare(parents, own);
                }
                kin.children[link.parent].retain(|known| (known.0, &known.1) != (child, link));
                kin.children[link.parent].push((child, link.clone(), bond));
            }
        }
        kin.disown_latecomers(evidence, transactions);
        kin
    }

    /// A row cannot be put beside one that its transaction has yet to insert, whatever their keys say.
    fn disown_latecomers(&mut self, evidence: &Evidence<'_>, transactions: &[Transaction<'_>]) {
        let tables = &evidence.schema.tables;
        let links = |table| Vec::from_iter(self.parents(table).map(|it| it.0.clone()));
        let links = Vec::from_iter((0..tables.len()).map(links));
        // How many more children came before their parent than did not.
        let mut leads = BTreeMap::<(usize, &Link), isize>::new();
        for transaction in Evidence::thinned(transactions, TOUCHES_STUDIED) {
            let mut later = FxHashSet::default();
            let inserts =
                evidence.touches(transaction).iter().filter(|it| it.traced.act == Act::Insert);
            for Touch { traced, row, .. } in inserts.rev() {
                let table = evidence.row(*row).table;
                if traced.index != tables[table].rows().id {
                    continue;
                }
                for link in &links[table] {
                    let key = evidence.key(*row, link.columns.iter().copied());
                    let parent = key.and_then(|it| evidence.find(link.parent, &it));
                    let is_late = parent.is_some_and(|it| later.contains(&it));
                    *leads.entry((table, link)).or_default() += if is_late { 1 } else { -1 };
                }
                later.insert(*row);
            }
        }
        for children in &mut self.children {
            children.retain(|it| leads.get(&(it.0, &it.1)).is_none_or(|&lead| lead <= 0));
        }
    }

    /// Whether families by this column could differ from those by its table's key, and be of use.
    pub fn may_name_families(&self, site: Site) -> bool {
        !self.profiles.is_mostly_null(site)
            && (!self.profiles.is_unique(site) || self.followers.contains_key(&site))
    }

    fn followers(&self, leader: Site) -> impl Iterator<Item = (Site, Bond)> {
        self.followers.get(&leader).into_iter().flatten().map(|(&site, &bond)| (site, bond))
    }

    pub fn children(&self, parent: usize) -> &[(usize, Link, Bond)] {
        &self.children[parent]
    }

    pub fn parents(&self, child: usize) -> impl Iterator<Item = (&Link, Bond)> {
        self.children.iter().flatten().filter(move |it| it.0 == child).map(|it| (&it.1, it.2))
    }

    /// The keys of parents that could lead on to a family, those of the latest rows first. A key of
    /// several columns is taken to hold its family already.
    pub fn unseen_parents(&self, evidence: &Evidence<'_>) -> Option<Vec<RowKey>> {
        let (tables, mut null) = (&evidence.schema.tables, Vec::new());
        key::encode(&Value::Null, Order::ASCENDING, &mut null);
        let leads_on =
            |link: &&Link| link.columns.len() == 1 && tables[link.parent].columns.len() > 1;
        let links = |table| self.parents(table).map(|it| it.0).filter(leads_on).collect();
        let (links, mut unseen): (Vec<Vec<_>>, _) =
            ((0..tables.len()).map(links).collect(), BTreeSet::new());
        for row in (0..evidence.rows() as u32).rev().map(RowId) {
            for link in &links[evidence.row(row).table] {
                let key = evidence.key(row, link.columns.iter().copied());
                let key = key.filter(|it| *it != null && evidence.find(link.parent, it).is_none());
                unseen.extend(key.map(|key| (tables[link.parent].rows().id, key.into())));
            }
            if unseen.len() >= UNSEEN_PARENTS_MAX {
                break;
            }
        }
        (unseen.len() * ROWS_PER_UNSEEN_PARENT > evidence.rows())
            .then(|| unseen.into_iter().collect())
    }

    /// The tables that have columns to match all of `columns`, each with its weakest bond.
    pub fn matches(&self, table: usize, columns: &[usize]) -> Vec<(usize, Vec<usize>, Bond)> {
        let followers = |column| self.followers(Site { table, column });
        let complete = |(first, mut weakest): (Site, Bond)| {
            let mut matched = vec![first.column];
            for &column in &columns[1..] {
                let fits = |it: &Site| it.table == first.table && !matched.contains(&it.column);
                // Columns that belong together tend to be declared together.
                let rank = |it: &(Site, Bond)| {
                    (it.1.strength() / 10, Reverse(it.0.column.wrapping_sub(first.column)))
                };
                let (site, bond) = followers(column).filter(|it| fits(&it.0)).max_by_key(rank)?;
                matched.push(site.column);
                weakest = std::cmp::min_by_key(weakest, bond, |it| it.strength());
            }
            Some((first.table, matched, weakest))
        };
        followers(columns[0]).filter_map(complete).collect()
    }

    fn declare(&mut self, leader: Site, follower: Site) -> Bond {
        let known = self.followers.entry(leader).or_default().entry(follower);
        let bond = known.or_insert(Bond { percent: None, declared: true });
        bond.declared = true;
        *bond
    }
}

/// The pairs of a leader and a follower whose values mostly agree, and how often in percent.
fn agreements(
    evidence: &Evidence<'_>,
    transactions: &[Transaction<'_>],
) -> BTreeMap<(Site, Site), u8> {
    // Counts of rows and of transactions.
    let mut agreed = FxHashMap::<(Site, Site), (usize, usize)>::default();
    let mut met = FxHashMap::<(usize, Site), (usize, usize)>::default();
    for transaction in Evidence::thinned(transactions, TOUCHES_STUDIED) {
        let mut rows: Vec<_> = evidence.touches(transaction).iter().map(|it| it.row).collect();
        rows.sort_unstable();
        rows.dedup();
        let mut tables: Vec<_> = rows.iter().map(|&row| evidence.row(row).table).collect();
        tables.sort_unstable();
        tables.dedup();
        let mut values = Vec::new();
        for row in rows {
            let table = evidence.row(row).table;
            for column in 0..evidence.schema.tables[table].columns.len() {
                values.extend(
                    evidence.known_value(row, column).map(|it| (it, Site { table, column })),
                );
            }
        }
        values.sort_unstable();
        let (mut meeting, mut agreeing) = (FxHashSet::default(), FxHashSet::default());
        for equal in values.chunk_by(|one, next| one.0 == next.0) {
            let sites: Vec<_> =
                equal.chunk_by(|a, b| a == b).map(|it| (it[0].1, it.len())).collect();
            for &(follower, rows) in &sites {
                let is_first = usize::from(meeting.insert(follower));
                for &table in &tables {
                    let counts = met.entry((table, follower)).or_default();
                    *counts = (counts.0 + rows, counts.1 + is_first);
                }
                for &(leader, _) in sites.iter().filter(|it| it.0.table != follower.table) {
                    let is_first = usize::from(agreeing.insert((leader, follower)));
                    let counts = agreed.entry((leader, follower)).or_default();
                    *counts = (counts.0 + rows, counts.1 + is_first);
                }
            }
        }
    }
    let percent = |(pair, (rows, transactions)): ((Site, Site), (usize, usize))| {
        let met = met[&(pair.0.table, pair.1)];
        let percent = (100 * rows / met.0) as u8;
        let is_usual = 100 * transactions >= PERCENT_OF_TRANSACTIONS_MIN * met.1;
        (rows >= ROWS_MIN && (percent >= PERCENT_MIN || is_usual)).then_some((pair, percent))
    };
    agreed.into_iter().filter_map(percent).collect()
}
