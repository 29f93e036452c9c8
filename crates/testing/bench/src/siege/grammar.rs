//! Large and odd statements, drawn from `grammar.txt` and from the server's own list of functions.
//!
//! A statement is drawn in the short form of [`crate::repetition`], so one that does harm can be
//! read, and pasted into `attacks.txt`.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::script::Attack;
use crate::database::Database;
use crate::repetition::expanded_bytes;

const STATEMENT_BYTES_MAX: usize = 32 << 20;
const DEPTH_MAX: usize = 9;

/// Each function's rule, and its production.
const FUNCTIONS: &str = "
    select case when prokind = 'a' then 'aggregate' when proretset then 'rows'
                else coalesce(result.typname::text, 'any') || ' call' end,
           quote_ident(proname) || '(' || coalesce((
               select string_agg('⟨' || coalesce(typname::text, 'polymorphic') || '⟩', ', ' order by place)
               from unnest(proargtypes::oid[]) with ordinality parameter (type, place)
               left join pg_type on pg_type.oid = type and typname <> 'any'), '') || ')'
    from pg_proc left join pg_type result on result.oid = prorettype
    where proname !~ '(recv|send|in|out)$|terminate|cancel' or proname in ('min', 'sin', 'asin')
    order by 1, 2";

/// One round of generated statements. Most are wrong in some way, so any ordinary error may come.
const ROUND: &str = "\
== generated seconds=10 allow=0A,0B,2,3,40001,40P01,42,44,55
\\given create table t (id int primary key, a text); insert into t select n, 'a' from generate_series(1, 3000) n
\\given create table k (id serial primary key, t int references t, n numeric, s text, j jsonb, v int[]); create index on k (s)
\\given insert into k (t, n, s, j, v) select id, id / 7.0, md5(id::text), jsonb_build_object('a', id), array[id, 1] from t
set statement_timeout = '1s'
\\generated
rollback";

pub fn attack(seed: u64) -> Attack {
    let attack = Attack::parse_all(ROUND).remove(0);
    let (databases, sessions) = [(4, 1), (1, 4), (4, 4), (1, 16)][seed as usize % 4];
    Attack { name: format!("generated.{seed}"), databases, sessions, seed, ..attack }
}

pub struct Grammar {
    /// The first production of each rule leads to an end.
    rules: BTreeMap<String, Vec<String>>,
}

struct Draft<'a> {
    grammar: &'a Grammar,
    dice: StdRng,
    text: String,
}

impl Grammar {
    pub async fn with_functions_of(database: &Database) -> Result<Grammar> {
        let mut grammar = Grammar::written();
        for row in database.connect().await?.query_typed(FUNCTIONS, &[]).await? {
            let (rule, call): (String, String) = (row.get(0), row.get(1));
            if rule.ends_with(" call") {
                grammar.add("call", &call);
            }
            grammar.add(&rule, &call);
        }
        Ok(grammar)
    }

    fn written() -> Grammar {
        let (mut grammar, mut rule) = (Grammar { rules: BTreeMap::new() }, "");
        for line in lines(include_str!("grammar.txt")) {
            match line.strip_prefix("  ") {
                Some(production) => grammar.add(rule, production),
                None => rule = line,
            }
        }
        lines(include_str!("../fuzz/excess.txt")).for_each(|line| grammar.add("excess", line));
        grammar
    }

    fn add(&mut self, rule: &str, production: &str) {
        self.rules.entry(rule.to_owned()).or_default().push(production.to_owned());
    }

    pub fn statement(&self, seed: u64, number: u64) -> String {
        let dice = StdRng::seed_from_u64(seed << 32 | number);
        let mut draft = Draft { grammar: self, dice, text: String::new() };
        while draft.text.is_empty() || expanded_bytes(&draft.text) > STATEMENT_BYTES_MAX {
            draft.text.clear();
            let depth = draft.dice.random_range(DEPTH_MAX / 2..=DEPTH_MAX);
            draft.derive("statement", depth);
        }
        draft.text
    }
}

fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
}

impl Draft<'_> {
    fn derive(&mut self, rule: &str, depth: usize) {
        // The server may have a type for which no rule has been written.
        let Some(productions) = self.grammar.rules.get(rule) else {
            return self.text.push_str("null");
        };
        let is_repeated = self.text.rfind('«') > self.text.rfind('»');
        let drawn = productions.choose(&mut self.dice).expect("a rule has a production");
        let is_too_deep = depth == 0 && drawn.contains('⟨') || is_repeated && drawn.contains('«');
        let production = if is_too_deep { &productions[0] } else { drawn };
        let mut number = 0;
        for (index, part) in production.split(['⟨', '⟩']).enumerate() {
            match part.strip_prefix("..").and_then(|max| max.parse().ok()) {
                _ if index % 2 == 0 => self.text += part,
                Some(max) => {
                    number = self.magnitude(max);
                    self.text += &number.to_string();
                }
                None if part == "same" => self.text += &number.to_string(),
                None => self.derive(part, depth.saturating_sub(1)),
            }
        }
    }

    /// Any order of magnitude up to `max`, and the large ones more often.
    fn magnitude(&mut self, max: u64) -> u64 {
        (max as f64).powf(self.dice.random::<f64>().sqrt()).round() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_gives_the_same_statements_and_every_rule_is_written() {
        let grammar = Grammar::written();
        for number in 0..2000 {
            assert_eq!(grammar.statement(7, number), grammar.statement(7, number));
        }
        let productions = grammar.rules.values().flatten();
        for rule in productions.flat_map(|it| it.split(['⟨', '⟩']).skip(1).step_by(2)) {
            let is_given = rule.starts_with("..") || rule == "same" || rule.ends_with("call");
            assert!(is_given || grammar.rules.contains_key(rule), "there is no rule for {rule}");
        }
    }
}
