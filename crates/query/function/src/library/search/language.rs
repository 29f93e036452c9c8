//! From tokens to lexemes: a language leaves out its commonest words, and Snowball stems the others.

use rookery_budget::Lazy;
use rookery_value::Result;
use rookery_value::search::{Node, Operand, Operator, Position, Query, Vector};
use rust_stemmers::Algorithm;
use rustc_hash::FxHashSet;

use super::stem::stem;
use super::tokens::{Role, each_token};
use crate::Context;

pub const STEPS_PER_BYTE: usize = 32;
const STEMMED_BYTES_MAX: usize = 1000;
const POSITIONS_MAX: usize = 255;
/// What means something in the other kinds of query, and nothing in one from a search box.
const OPERATORS: [char; 6] = ['!', '&', '|', '(', ')', '<'];

static LANGUAGES: Lazy<Vec<Language>> = Lazy::new(|| {
    use Algorithm::*;
    let algorithms = [
        Danish, Dutch, English, Finnish, French, German, Hungarian, Italian, Norwegian, Portuguese,
        Russian, Spanish, Swedish,
    ];
    // Each paragraph is the name of a language and then its stop words, in the same order.
    let language = |(paragraph, algorithm): (&'static str, _)| {
        let mut words = paragraph.split_whitespace();
        Language {
            name: words.next().unwrap_or_default(),
            stemmer: Some(algorithm),
            stop_words: words.collect(),
        }
    };
    let simple = Language { name: "simple", stemmer: None, stop_words: FxHashSet::default() };
    include_str!("stop_words.txt")
        .split("\n\n")
        .zip(algorithms)
        .map(language)
        .chain([simple])
        .collect()
});

pub struct Language {
    name: &'static str,
    stemmer: Option<Algorithm>,
    stop_words: FxHashSet<&'static str>,
}

impl Language {
    pub fn named(name: &str) -> Result<&'static Language> {
        LANGUAGES.iter().find(|it| it.name == name).ok_or_else(crate::argument::mistyped)
    }

    fn each_lexeme(&self, text: &str, mut found: impl FnMut(String)) {
        each_token(text, |token, role| self.lexeme(token, role).into_iter().for_each(&mut found));
    }

    /// That of a stop word is empty.
    pub fn lexeme(&self, token: &str, role: Role) -> Option<String> {
        let (Role::Plain { is_word } | Role::Whole { is_word }) = role else { return None };
        let lower = String::from_iter(token.chars().filter_map(|it| it.to_lowercase().next()));
        Some(match self.stemmer.filter(|_| is_word && lower.len() <= STEMMED_BYTES_MAX) {
            None => lower,
            Some(_) if self.stop_words.contains(&*lower) => String::new(),
            Some(algorithm) => stem(algorithm, &lower),
        })
    }

    /// A place is left empty between two texts, so that no phrase runs from one into the next.
    pub fn vector<'a>(
        &self,
        texts: impl IntoIterator<Item = &'a str>,
        context: &mut dyn Context,
    ) -> Result<Vector> {
        let (mut vector, mut place) = (Vector::default(), 0);
        for text in texts {
            context.effort().spend(text.len() * STEPS_PER_BYTE)?;
            let mut has_any = false;
            self.each_lexeme(text, |lexeme| {
                place += 1;
                if !lexeme.is_empty() {
                    let positions = vector.0.entry(lexeme).or_default();
                    positions
                        .extend((positions.len() < POSITIONS_MAX).then(|| Position::new(place, 0)));
                    has_any = true;
                }
            });
            place += usize::from(has_any);
        }
        Ok(vector)
    }

    /// The lexemes of an operand's text, joined by `operator`. Stop words between them keep their places.
    fn expand(&self, operand: &Operand, operator: Operator) -> Result<Node> {
        let mut lexemes = Vec::new();
        self.each_lexeme(&operand.lexeme, |it| {
            lexemes.extend((!it.is_empty() || !lexemes.is_empty()).then_some(it))
        });
        while lexemes.pop_if(|it| it.is_empty()).is_some() {}
        Query::admit_size(lexemes.len())?;
        let (weights, is_prefix) = (operand.weights, operand.is_prefix);
        let nodes =
            lexemes.into_iter().map(|lexeme| Node::Operand(Operand { lexeme, weights, is_prefix }));
        Ok(nodes.reduce(|a, b| operator.of(a, b)).unwrap_or(Node::Operand(Operand::default())))
    }

    fn expand_text(&self, text: &str, operator: Operator) -> Result<Node> {
        self.expand(&Operand { lexeme: text.into(), ..Operand::default() }, operator)
    }

    pub fn query(&self, text: &str) -> Result<Query> {
        Ok(cleaned(
            Query::parse_with(text, &mut |operand| self.expand(&operand, Operator::FollowedBy(1)))?
                .0,
        ))
    }

    pub fn all_of(&self, text: &str, operator: Operator) -> Result<Query> {
        Ok(cleaned(Some(self.expand_text(text, operator)?)))
    }

    /// What people type into a search box: words, `"a phrase"`, `or` and `-unwanted`. No text is an error.
    pub fn web_query(&self, mut text: &str) -> Result<Query> {
        let is_gap = |it: char| it.is_whitespace() || OPERATORS.contains(&it);
        let (mut choices, mut wanted, mut negations, mut size) = (Vec::new(), Vec::new(), 0, 0);
        loop {
            text = text.trim_start_matches(is_gap);
            let Some(first) = text.chars().next() else { break };
            let after_or =
                text.get(..2).filter(|it| it.eq_ignore_ascii_case("or")).map(|_| &text[2..]);
            let is_alone = |rest: &&str| {
                !rest.starts_with(|it: char| it.is_alphanumeric() || "-_".contains(it))
                    && rest.trim_end().chars().nth(1).is_some()
            };
            if let Some(rest) =
                after_or.filter(is_alone).filter(|_| !wanted.is_empty() && negations == 0)
            {
                choices.push(std::mem::take(&mut wanted));
                text = rest;
            } else if first == '-' {
                (negations, text) = (negations + 1, &text[1..]);
            } else {
                let end =
                    text.char_indices().skip(1).find(|&(_, it)| is_gap(it) || "\":".contains(it));
                let operand;
                (operand, text) = match first {
                    '"' => text[1..].split_once('"').unwrap_or((&text[1..], "")),
                    _ => text.split_at(end.map_or(text.len(), |it| it.0)),
                };
                let node = self.expand_text(operand, Operator::FollowedBy(1))?;
                size += negations + node.all().count();
                Query::admit_size(size)?;
                wanted.push(
                    (0..std::mem::take(&mut negations)).fold(node, |it, _| Node::Not(Box::new(it))),
                );
            }
        }
        let all = choices
            .into_iter()
            .chain([wanted])
            .filter_map(|it| it.into_iter().reduce(|a, b| Operator::And.of(a, b)));
        Ok(cleaned(all.reduce(|a, b| Operator::Or.of(a, b))))
    }
}

fn cleaned(node: Option<Node>) -> Query {
    Query(node.and_then(|node| without_stop_words(node).0))
}

/// With the distances that have gone from before it and from after it, which a phrase around it must make up.
fn without_stop_words(node: Node) -> (Option<Node>, [u16; 2]) {
    rookery_budget::checkpoint();
    let (operator, [left, right]) = match node {
        Node::Operand(ref operand) if operand.lexeme.is_empty() => return (None, [0; 2]),
        Node::Operand(_) => return (Some(node), [0; 2]),
        Node::Not(inner) => {
            let (inner, gaps) = without_stop_words(*inner);
            return (inner.map(|it| Node::Not(Box::new(it))), gaps);
        }
        Node::Both(operator, sides) => (operator, *sides),
    };
    let ((left, [before, left_gap]), (right, [right_gap, after])) =
        (without_stop_words(left), without_stop_words(right));
    let Operator::FollowedBy(distance) = operator else {
        return match (left, right) {
            (None, None) => (None, [before.max(after); 2]),
            (None, right) => (right, [right_gap, after]),
            (left, None) => (left, [before, left_gap]),
            (Some(left), Some(right)) => (Some(operator.of(left, right)), [0; 2]),
        };
    };
    let between = (left_gap + distance + right_gap).min(rookery_value::search::POSITION_MAX + 1);
    match (left, right) {
        (None, None) => (None, [between; 2]),
        (None, right) => (right, [between, after]),
        (left, None) => (left, [before, between]),
        (Some(left), Some(right)) => {
            (Some(Operator::FollowedBy(between).of(left, right)), [before, after])
        }
    }
}
