//! Edits to SQL that the deparser has written, at the places that a [`Survey`] has found.

use std::cmp::Reverse;
use std::ops::Range;

use rookery_function::quote_identifier;
use rookery_value::{Result, Settings, Value, text};

use super::formula::{literal_at, quoted};
use crate::bind::{Survey, Usage};
use crate::expr::Expr;

/// The words that can follow a select list, each with the one after which it is still part of an expression.
const AFTER_OUTPUTS: [(&str, &str); 16] = [
    (",", ""),
    ("FROM", "DISTINCT"),
    ("WHERE", ""),
    ("GROUP", "WITHIN"),
    ("HAVING", ""),
    ("WINDOW", ""),
    ("ORDER", ""),
    ("LIMIT", ""),
    ("OFFSET", ""),
    ("FETCH", ""),
    ("FOR", "COLLATION"),
    ("UNION", ""),
    ("INTERSECT", ""),
    ("EXCEPT", ""),
    ("ON", ""),
    ("RETURNING", ""),
];

/// A text, and edits to it. All places are those before any edit.
pub struct Edits<'a> {
    text: &'a str,
    tokens: Vec<Range<usize>>,
    edits: Vec<(Range<usize>, String)>,
}

impl<'a> Edits<'a> {
    pub fn to(text: &'a str) -> Edits<'a> {
        let tokens = pg_query::scan_tokens(text).unwrap_or_default();
        let tokens = tokens.iter().map(|it| it.start as usize..it.end as usize).collect();
        Edits { text, tokens, edits: Vec::new() }
    }

    pub fn tokens(&self) -> Vec<(Range<usize>, &'a str)> {
        self.tokens.iter().map(|place| (place.clone(), &self.text[place.clone()])).collect()
    }

    pub fn replace(&mut self, place: Range<usize>, text: impl Into<String>) {
        self.edits.push((place, text.into()));
    }

    pub fn insert(&mut self, at: usize, text: impl Into<String>) {
        self.replace(at..at, text);
    }

    /// A node may have been bound twice, so an edit that is asked for twice is made once. One that lies within another is not made.
    pub fn apply(mut self) -> String {
        self.edits.sort_by_cached_key(|(place, text)| {
            (place.start, !place.is_empty(), Reverse(place.end), text.clone())
        });
        self.edits.dedup();
        let (mut edited, mut done) = (String::new(), 0);
        for (place, text) in &self.edits {
            if let Some(between) = self.text.get(done..place.start) {
                edited.extend([between, text]);
                done = place.end;
            }
        }
        edited + &self.text[done..]
    }

    /// The tokens from `start` to the bracket that closes around it. A pair of brackets is one, and reads as the first.
    pub fn siblings(&self, start: usize) -> impl Iterator<Item = (Range<usize>, &'a str)> {
        let (text, first) = (self.text, self.tokens.partition_point(|it| it.start < start));
        let mut tokens = self.tokens[first..].iter().inspect(|_| rookery_budget::checkpoint());
        let step = move |token: &Range<usize>| match &text[token.clone()] {
            "(" | "[" => 1,
            ")" | "]" => -1,
            _ => 0,
        };
        std::iter::from_fn(move || {
            let first = tokens.next()?;
            let (mut depth, mut last) = (step(first), first);
            while depth > 0 {
                last = tokens.next()?;
                depth += step(last);
            }
            (depth == 0).then(|| (first.start..last.end, &text[first.clone()]))
        })
    }

    /// Those of the call at `start`, without their names.
    pub fn arguments(&self, start: usize) -> Vec<Range<usize>> {
        let Some((list, _)) = self.siblings(start).find(|it| it.1 == "(") else {
            return Vec::new();
        };
        let tokens = Vec::from_iter(self.siblings(list.start + 1));
        let extent = |argument: &[(Range<usize>, &str)]| {
            let value = argument.rsplit(|it| matches!(it.1, "VARIADIC" | "=>" | ":=")).next()?;
            Some(value.first()?.0.start..value.last()?.0.end)
        };
        tokens.split(|it| it.1 == ",").filter_map(extent).collect()
    }

    /// Writes each quoted literal for which `value` gives one, so that no setting can change its meaning.
    pub fn spell_literals(
        &mut self,
        survey: &Survey,
        mut value: impl FnMut(&Expr) -> Result<Option<Value>>,
    ) -> Result<()> {
        for (location, literal) in &survey.literals {
            let Some(place) = literal_at(self.text, *location) else { continue };
            let Some(value) = value(literal)? else { continue };
            let mut spelled = quoted(&text::to_string(&value, literal.ty, &Settings::default()));
            if literal.ty.definition().is_some() && !self.text[place.end..].starts_with("::") {
                spelled += &format!("::{}", literal.ty);
            }
            self.replace(place, spelled);
        }
        Ok(())
    }

    /// Gives the name that it has as an alias to each output that is `wanted`, by that name and by whether it is a column.
    pub fn name_outputs(&mut self, survey: &Survey, wanted: impl Fn(&str, bool) -> bool) {
        for (start, usage) in survey.located() {
            let Usage::Output { name, is_reference } = usage else { continue };
            if !wanted(name, *is_reference) {
                continue;
            }
            let mut previous = "";
            let within = self.siblings(start).take_while(|&(_, word)| {
                let previous = std::mem::replace(&mut previous, word);
                !AFTER_OUTPUTS.iter().any(|it| it.0 == word && it.1 != previous)
            });
            if let Some((last, _)) = within.last().filter(|it| it.1 != "*") {
                self.insert(last.end, format!(" AS {}", quote_identifier(name)));
            }
        }
    }

    /// The same for the functions in FROM.
    pub fn name_functions(&mut self, survey: &Survey, wanted: impl Fn(&str) -> bool) {
        for (start, usage) in survey.located() {
            let Usage::Functions { name, has_alias, columns } = usage else { continue };
            if !columns.iter().flatten().chain([name]).any(|it| wanted(it)) {
                continue;
            }
            let start = start - usize::from(self.text[..start].ends_with("ROWS FROM ("));
            let Some((calls, _)) = self.siblings(start).find(|it| it.1 == "(") else { continue };
            let mut end = calls.end;
            for words in [" WITH ORDINALITY", " AS"] {
                end += if self.text[end..].starts_with(words) { words.len() } else { 0 };
            }
            let list = columns
                .as_ref()
                .map(|all| Vec::from_iter(all.iter().map(|it| quote_identifier(it))).join(", "));
            let list = list.map(|it| format!("({it})")).unwrap_or_default();
            let alias = self.siblings(end).next().filter(|_| *has_alias);
            match alias {
                Some((alias, _)) => self.insert(alias.end, list),
                None => self.insert(end, format!(" {}{list}", quote_identifier(name))),
            }
        }
    }
}

impl Survey {
    /// The usages that have a place in the text.
    pub fn located(&self) -> impl Iterator<Item = (usize, &Usage)> {
        self.usages
            .iter()
            .filter_map(|(location, usage)| Some((usize::try_from(*location).ok()?, usage)))
    }
}

/// Whether a token is that name, in quotes or not.
pub fn is_name(token: &str, name: &str) -> bool {
    token == name || token == format!("\"{}\"", name.replace('"', "\"\""))
}
