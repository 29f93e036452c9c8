//! What a function may come to use, and so whether one that is not VOLATILE may yet have effects.
//!
//! It may call a VOLATILE one, or `nextval`, and its statement must be ready for that before it begins (NEST-2).
//! A quoted body's names are looked up only as it runs, so this goes by its words, and errs towards yes.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_function::Volatility;

use crate::catalog::{Catalog, Entry, Object, Oid, Routine, View};
use crate::expr::Effect;

pub(crate) const TYPES_WITH_CORRECTED_ORDER: [&str; 4] = ["hstore", "jsonb", "tsquery", "tsvector"];

/// What the texts that have been reached so far contain.
#[derive(Default)]
struct Mentions {
    words: BTreeSet<String>,
    oids: BTreeSet<Oid>,
    /// A function takes or gives a row, or a value of any type.
    has_open_type: bool,
}

fn words(text: &str) -> impl Iterator<Item = String> {
    let all = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    all.filter(|it| !it.is_empty()).map(str::to_lowercase)
}

impl Mentions {
    /// Adds the texts of all that is mentioned, and says whether it has stopped at such a function.
    fn spread_until(&mut self, catalog: &Catalog, is_sought: fn(&Routine) -> bool) -> bool {
        let (mut reached, mut has_grown) = (BTreeSet::new(), !self.oids.is_empty());
        while has_grown {
            let count = reached.len();
            for entry in catalog.entries() {
                let mut is_new = |oid, name| self.has(oid, name) && reached.insert(oid);
                match entry {
                    Entry::Routine(routine) if is_new(routine.oid, &routine.name) => {
                        if is_sought(routine) {
                            return true;
                        }
                        self.add_routine(routine);
                    }
                    Entry::View(view) if is_new(view.oid, &view.name) => self.add_query(view),
                    Entry::Table(it) if !it.policies.is_empty() && is_new(it.oid, &it.name) => {
                        let conditions = it.policies.iter().flat_map(|policy| policy.conditions());
                        conditions.for_each(|it| self.add_query(it));
                    }
                    _ => {}
                }
            }
            has_grown = reached.len() > count;
        }
        false
    }

    fn add(&mut self, text: &str) {
        rookery_budget::checkpoint();
        self.words.extend(words(text));
        self.words.extend(text.contains("~~*").then(|| "ilike".into()));
    }

    /// Stored SQL spells a function by its oid.
    fn add_stored(&mut self, text: &str) {
        self.add(text);
        let numbers = text.split(|it: char| !it.is_ascii_digit());
        self.oids.extend(numbers.filter_map(|it| it.parse().ok()).map(Oid));
    }

    fn add_query(&mut self, query: &Arc<View>) {
        self.add_stored(&query.sql);
        self.oids.extend(query.sources.iter().map(|it| it.oid));
    }

    fn add_routine(&mut self, routine: &Routine) {
        self.add(&routine.body);
        self.oids.extend(routine.parts());
        for declared in routine.parameters.iter().map(|it| it.ty).chain([routine.result]) {
            let ty = declared.concrete().map(|ty| ty.element().unwrap_or(ty));
            self.words.extend(ty.map(|it| it.name().into()));
            self.has_open_type |= ty.is_none_or(|it| it.is_row());
        }
        let statements = routine.bound_body.iter().flat_map(|it| &it.statements);
        statements.for_each(|it| self.add_query(it));
        let defaults = routine.parameters.iter().flat_map(|it| &it.default);
        defaults.for_each(|it| self.add_stored(it));
    }

    /// A value can be of a type that no word names: by way of a call such as `to_jsonb`, a row, a domain or `%TYPE`.
    fn add_implied_types(&mut self, catalog: &Catalog) {
        let lends_types = |entry: &Entry| {
            matches!(
                entry,
                Entry::Table(_) | Entry::View(_) | Entry::Composite(_) | Entry::Domain(_)
            ) && entry.names().first().is_some_and(|it| self.has(entry.oid(), it.1))
        };
        let may_be_any = self.has_open_type || catalog.entries().any(lends_types);
        for name in TYPES_WITH_CORRECTED_ORDER {
            if may_be_any || self.words.iter().any(|it| it.contains(name)) {
                self.words.insert(name.into());
            }
        }
    }

    fn has(&self, oid: Oid, name: &str) -> bool {
        self.oids.contains(&oid) || self.has_name(name)
    }

    /// EXECUTE can put any name together.
    fn has_name(&self, name: &str) -> bool {
        self.words.contains("execute") || words(name).all(|it| self.words.contains(&it))
    }
}

impl Routine {
    /// Tells whether its body might look a name up when it runs.
    pub(crate) fn may_name(&self) -> impl Fn(&str) -> bool {
        let mut mentions = Mentions::default();
        mentions.add(&self.body);
        // The type of arrays has its element's name after an underscore.
        move |name| mentions.has_name(name) || mentions.has_name(&format!("_{name}"))
    }
}

impl Catalog {
    /// Whether a function that an index or a generated column calls may come to one of these words.
    pub(crate) fn formulas_may_reach(&self, sought: &[&str]) -> bool {
        let reached = self.derived.words_beneath_formulas.get_or_init(|| {
            let stored = self
                .stored_sql()
                .filter(|it| matches!(it.holder, Object::Index(..) | Object::Column(..)));
            let mut mentions = Mentions {
                oids: stored.flat_map(|it| it.pinned()).collect(),
                ..Mentions::default()
            };
            mentions.spread_until(self, |_| false);
            mentions.add_implied_types(self);
            mentions.words
        });
        sought.iter().any(|&word| reached.contains(word) || reached.contains("execute"))
    }

    /// Whether a function that an index may call seems to ask for its transaction's id.
    pub(crate) fn has_immutable_caller_of_id(&self) -> bool {
        *self.derived.has_immutable_caller_of_id.get_or_init(|| {
            let mut mentions = Mentions::default();
            let immutable = self.routines().filter(|it| it.volatility == Volatility::Immutable);
            immutable.for_each(|it| mentions.add_routine(it));
            ["txid_current", "pg_current_xact_id"]
                .iter()
                .any(|name| mentions.words.iter().any(|it| it.starts_with(name)))
        })
    }
}

pub fn may_reach_effects(catalog: &Catalog, called: &BTreeSet<Oid>) -> bool {
    let mut mentions = Mentions { oids: called.clone(), ..Mentions::default() };
    let has_effects =
        |word: &String| word == "execute" || Effect::named(word).any(|it| !it.is_pure());
    mentions.spread_until(catalog, |it| it.volatility == Volatility::Volatile)
        || mentions.words.iter().any(has_effects)
}
