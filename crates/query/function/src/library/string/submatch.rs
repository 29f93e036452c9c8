//! Which part of a match each group of a regular expression takes, by PostgreSQL's rules.
//!
//! Each part of a pattern prefers the longest text or the shortest ("Regular Expression Matching
//! Rules" in its manual), and earlier parts choose first, among what still lets the rest match.
//! The parts are those that its `regcomp.c` makes, and the choices those of `regexec.c`.
//!
//! All parts lie in one automaton. Running one forwards tells where it can end, and running the
//! rest backwards where that can begin, so nothing is ever tried twice.

use std::ops::Range;

use regex_automata::util::look::{Look, LookMatcher};
use regex_automata::util::syntax;
use regex_syntax::ast::{self, Ast, RepetitionKind, RepetitionRange};
use regex_syntax::hir::translate::{Translator, TranslatorBuilder};
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, HirKind};
use rookery_value::{Error, Result};
use rustc_hash::FxHashMap;

use crate::Effort;

const STATES_MAX: usize = 1 << 19;
const FORWARDS: usize = 0;
const BACKWARDS: usize = 1;

type State = u32;

pub struct Submatcher {
    automaton: Automaton,
    whole: Part,
}

#[derive(Default)]
struct Automaton {
    /// For each state and direction, the first of a list of edges.
    states: Vec<[Option<u32>; 2]>,
    edges: Vec<Edge>,
    classes: Vec<ClassUnicode>,
}

/// Its arrays are indexed by direction.
struct Edge {
    target: [State; 2],
    next: [Option<u32>; 2],
    label: Label,
}

#[derive(Clone, Copy)]
enum Label {
    Empty,
    Look(Look),
    Class(u32),
}

/// Every way into a part leads through `begin`, and every way out through `end`.
struct Part {
    begin: State,
    end: State,
    traits: Traits,
    kind: Kind,
}

enum Kind {
    /// It has no group.
    Plain,
    Group(usize, Box<Part>),
    Sequence(Vec<Part>),
    Choice(Vec<Part>),
    /// Copies of one part, each optional. With no upper bound there is one, and `repeats`.
    Iteration {
        copies: Vec<Part>,
        repeats: bool,
    },
}

#[derive(Clone, Copy, Default)]
struct Traits {
    /// None if it can match only one length.
    prefers_shortest: Option<bool>,
    has_both_preferences: bool,
    has_group: bool,
}

impl Traits {
    /// The first preference prevails.
    fn then(self, later: Traits) -> Traits {
        let differ =
            self.prefers_shortest.zip(later.prefers_shortest).is_some_and(|it| it.0 != it.1);
        Traits {
            prefers_shortest: self.prefers_shortest.or(later.prefers_shortest),
            has_both_preferences: differ || self.has_both_preferences || later.has_both_preferences,
            has_group: self.has_group || later.has_group,
        }
    }

    fn is_shortest(self) -> bool {
        self.prefers_shortest == Some(true)
    }

    fn is_simple(self) -> bool {
        !self.has_group && !self.has_both_preferences
    }
}

impl Part {
    /// With the preference of what surrounds it, for choosing its own extent and nothing within.
    fn under(self, outer: Traits) -> Part {
        let (begin, end, traits) = (self.begin, self.end, outer.then(self.traits));
        let kind = if traits.has_group { Kind::Sequence(vec![self]) } else { Kind::Plain };
        Part { begin, end, traits, kind }
    }
}

struct Builder<'a> {
    source: &'a str,
    translator: Translator,
    /// By place in the source, so that the copies of a repeated class share it.
    labels: FxHashMap<usize, Label>,
    automaton: Automaton,
}

impl Builder<'_> {
    fn blank(&mut self) -> Option<Part> {
        let states = &mut self.automaton.states;
        let begin = (states.len() < STATES_MAX).then_some(states.len() as State)?;
        states.extend([[None; 2]; 2]);
        Some(Part { begin, end: begin + 1, traits: Traits::default(), kind: Kind::Plain })
    }

    fn link(&mut self, from: State, to: State, label: Label) {
        let Automaton { states, edges, .. } = &mut self.automaton;
        let next = [(from, FORWARDS), (to, BACKWARDS)].map(|(state, direction)| {
            states[state as usize][direction].replace(edges.len() as u32)
        });
        edges.push(Edge { target: [to, from], next, label });
    }

    fn part(&mut self, tree: &Ast) -> Option<Part> {
        match tree {
            // One that sets a flag holds a boundary of a word, and nothing else.
            Ast::Group(group) if group.flags().is_none_or(|flags| flags.items.is_empty()) => {
                let inner = self.part(&group.ast)?;
                let Some(number) = group.capture_index() else { return Some(inner) };
                let (begin, end, traits) = (inner.begin, inner.end, inner.traits);
                let kind = Kind::Group(number as usize, Box::new(inner));
                Some(Part { begin, end, traits: Traits { has_group: true, ..traits }, kind })
            }
            Ast::Concat(items) => {
                let parts = items.asts.iter().map(|it| self.part(it)).collect::<Option<_>>()?;
                self.sequence(parts)
            }
            Ast::Alternation(branches) => {
                let (mut whole, mut parts) = (self.blank()?, Vec::new());
                whole.traits.prefers_shortest = Some(false);
                for branch in &branches.asts {
                    let part = self.part(branch)?;
                    self.link(whole.begin, part.begin, Label::Empty);
                    self.link(part.end, whole.end, Label::Empty);
                    whole.traits = whole.traits.then(part.traits);
                    parts.push(part);
                }
                Some(Part { kind: Kind::Choice(parts), ..whole })
            }
            Ast::Repetition(repetition) => self.repetition(repetition),
            _ => {
                let (part, label) = (self.blank()?, self.label(tree)?);
                self.link(part.begin, part.end, label);
                Some(part)
            }
        }
    }

    fn label(&mut self, atom: &Ast) -> Option<Label> {
        if let Some(&known) = self.labels.get(&atom.span().start.offset) {
            return Some(known);
        }
        let class = match self.translator.translate(self.source, atom).ok()?.into_kind() {
            HirKind::Empty => return Some(Label::Empty),
            HirKind::Look(look) => return Look::from_repr(look.as_repr()).map(Label::Look),
            HirKind::Class(Class::Unicode(class)) => class,
            HirKind::Class(Class::Bytes(class)) => class.to_unicode_class()?,
            HirKind::Literal(literal) => {
                let only = str::from_utf8(&literal.0).ok()?.chars().next()?;
                ClassUnicode::new([ClassUnicodeRange::new(only, only)])
            }
            _ => return None,
        };
        let label = Label::Class(self.automaton.classes.len() as u32);
        self.automaton.classes.push(class);
        self.labels.insert(atom.span().start.offset, label);
        Some(label)
    }

    /// Neighbours that have no group and agree in their preference choose their extent together.
    fn sequence(&mut self, items: Vec<Part>) -> Option<Part> {
        let (mut whole, mut parts) = (self.blank()?, Vec::<Part>::new());
        let (mut reached, mut may_join) = (whole.begin, false);
        for item in items {
            self.link(reached, item.begin, Label::Empty);
            (reached, whole.traits) = (item.end, whole.traits.then(item.traits));
            match parts.last_mut().filter(|_| may_join) {
                Some(last) if last.traits.then(item.traits).is_simple() => {
                    (last.end, last.traits) = (item.end, last.traits.then(item.traits));
                }
                last => {
                    may_join = last.is_none() && item.traits.is_simple();
                    parts.push(item);
                }
            }
        }
        self.link(reached, whole.end, Label::Empty);
        Some(Part { kind: Kind::Sequence(parts), ..whole })
    }

    fn repetition(&mut self, repetition: &ast::Repetition) -> Option<Part> {
        let (min, max, has_preference) = match repetition.op.kind {
            RepetitionKind::ZeroOrOne => (0, Some(1), true),
            RepetitionKind::ZeroOrMore => (0, None, true),
            RepetitionKind::OneOrMore => (1, None, true),
            RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count), false),
            RepetitionKind::Range(RepetitionRange::AtLeast(min)) => (min, None, true),
            RepetitionKind::Range(RepetitionRange::Bounded(min, max)) => (min, Some(max), true),
        };
        let prefers_shortest = has_preference.then_some(!repetition.greedy);
        let own = Traits { prefers_shortest, ..Traits::default() };
        let optional = max.map(|max| max - min);
        if max == Some(0) {
            return self.sequence(Vec::new());
        } else if min == 0 {
            return Some(self.iteration(&repetition.ast, optional)?.under(own));
        }
        // Only the last time round is captured, so the others choose their extent as one.
        let last = self.part(&repetition.ast)?;
        if max.is_none() && min == 1 && !last.traits.has_group {
            let whole = self.blank()?;
            for (from, to) in
                [(whole.begin, last.begin), (last.end, last.begin), (last.end, whole.end)]
            {
                self.link(from, to, Label::Empty);
            }
            return Some(Part { traits: own.then(last.traits), ..whole });
        }
        let mut earlier =
            (1..min).map(|_| self.part(&repetition.ast)).collect::<Option<Vec<_>>>()?;
        earlier.push(self.iteration(&repetition.ast, optional)?);
        let traits = own.then(last.traits);
        let earlier = Part {
            traits: Traits { has_group: false, ..traits },
            kind: Kind::Plain,
            ..self.sequence(earlier)?
        };
        self.link(earlier.end, last.begin, Label::Empty);
        let (begin, end) = (earlier.begin, last.end);
        Some(Part { begin, end, traits, kind: Kind::Sequence(vec![earlier, last]) })
    }

    fn iteration(&mut self, tree: &Ast, max: Option<u32>) -> Option<Part> {
        let (mut whole, mut copies) = (self.blank()?, Vec::new());
        let mut reached = whole.begin;
        for _ in 0..max.unwrap_or(1) {
            let copy = self.part(tree)?;
            self.link(reached, whole.end, Label::Empty);
            self.link(reached, copy.begin, Label::Empty);
            if max.is_none() {
                self.link(copy.end, copy.begin, Label::Empty);
            }
            (reached, whole.traits) = (copy.end, copy.traits);
            copies.push(copy);
        }
        self.link(reached, whole.end, Label::Empty);
        Some(Part { kind: Kind::Iteration { copies, repeats: max.is_none() }, ..whole })
    }
}

impl Submatcher {
    /// `source` has been found valid. None if it is too large.
    pub fn new(source: &str, syntax: &syntax::Config) -> Option<Submatcher> {
        let translator = TranslatorBuilder::new()
            .case_insensitive(syntax.get_case_insensitive())
            .multi_line(syntax.get_multi_line())
            .dot_matches_new_line(syntax.get_dot_matches_new_line())
            .build();
        let (labels, automaton) = Default::default();
        let mut builder = Builder { source, translator, labels, automaton };
        let whole = builder.part(&ast::parse::Parser::new().parse(source).ok()?)?;
        Some(Submatcher { automaton: builder.automaton, whole })
    }

    pub fn memory_bytes(&self) -> usize {
        let Automaton { states, edges, classes } = &self.automaton;
        let ranges: usize = classes.iter().map(|class| size_of_val(class.ranges())).sum();
        states.len() * size_of::<Part>() + size_of_val(&edges[..]) + ranges
    }

    pub fn prefers_shortest(&self) -> bool {
        self.whole.traits.is_shortest()
    }

    pub fn shortest_end(
        &self,
        text: &str,
        start: usize,
        effort: &mut Effort,
    ) -> Result<Option<usize>> {
        self.search(text, effort)?.end_of(&self.whole, start..text.len(), true, |_| true)
    }

    /// Calls `capture` for each group that takes part in the match `span`.
    pub fn divide(
        &self,
        text: &str,
        span: Range<usize>,
        effort: &mut Effort,
        capture: &mut dyn FnMut(usize, Range<usize>),
    ) -> Result<()> {
        self.search(text, effort)?.divide(&self.whole, span, capture)
    }

    fn search<'a>(&'a self, text: &'a str, effort: &'a mut Effort) -> Result<Search<'a>> {
        let automaton = &self.automaton;
        effort.spend(automaton.states.len())?;
        Ok(Search { automaton, text, effort, seen_in: vec![0; automaton.states.len()], round: 0 })
    }
}

struct Search<'a> {
    automaton: &'a Automaton,
    text: &'a str,
    effort: &'a mut Effort,
    /// For each state, the last round that reached it. A round is one place of one run.
    seen_in: Vec<u64>,
    round: u64,
}

impl Search<'_> {
    /// `part` matches just `span`.
    fn divide(
        &mut self,
        part: &Part,
        mut span: Range<usize>,
        capture: &mut dyn FnMut(usize, Range<usize>),
    ) -> Result<()> {
        match &part.kind {
            _ if !part.traits.has_group => {}
            Kind::Plain => {}
            Kind::Group(number, inner) => {
                capture(*number, span.clone());
                self.divide(inner, span, capture)?;
            }
            Kind::Sequence(items) => {
                let needed =
                    items.iter().rposition(|it| it.traits.has_group).map_or(0, |at| at + 1);
                for item in &items[..needed] {
                    let rest = self.beginnings(part, item.end, &span)?;
                    let end = self.end_of(item, span.clone(), item.traits.is_shortest(), rest)?;
                    let end = end.ok_or_else(no_division)?;
                    self.divide(item, span.start..end, capture)?;
                    span.start = end;
                }
            }
            Kind::Choice(branches) => {
                for branch in branches {
                    if self.matches(branch, &span)? {
                        return self.divide(branch, span, capture);
                    }
                }
            }
            Kind::Iteration { copies, repeats } => {
                if let Some(last) = self.last_time_round(part, copies, *repeats, span)? {
                    self.divide(&copies[0], last, capture)?;
                }
            }
        }
        Ok(())
    }

    /// Here the preference is that of what is repeated, and no time round is empty if it need not be.
    fn last_time_round(
        &mut self,
        whole: &Part,
        copies: &[Part],
        repeats: bool,
        mut span: Range<usize>,
    ) -> Result<Option<Range<usize>>> {
        let shortest = copies[0].traits.is_shortest();
        if span.is_empty() {
            return Ok((!shortest && self.matches(&copies[0], &span)?).then_some(span));
        }
        for copy in copies {
            let rest = self.beginnings(whole, copy.end, &span)?;
            loop {
                let fits = |end| end > span.start && rest(end);
                let end =
                    self.end_of(copy, span.clone(), shortest, fits)?.ok_or_else(no_division)?;
                if end == span.end {
                    return Ok(Some(span));
                }
                span.start = end;
                if !repeats {
                    break;
                }
            }
        }
        Err(no_division())
    }

    fn matches(&mut self, part: &Part, span: &Range<usize>) -> Result<bool> {
        Ok(self.end_of(part, span.clone(), true, |end| end == span.end)?.is_some())
    }

    /// The first or the last place that `fits` at which `part` can end, if it begins with `span`.
    fn end_of(
        &mut self,
        part: &Part,
        span: Range<usize>,
        shortest: bool,
        fits: impl Fn(usize) -> bool,
    ) -> Result<Option<usize>> {
        let mut found = None;
        self.run(FORWARDS, part, part.end, span, |end| {
            found = fits(end).then_some(end).or(found);
            shortest && found.is_some()
        })?;
        Ok(found)
    }

    /// Tells of a place in `span` whether the rest of that leads from `state` to the end of `part`.
    fn beginnings(
        &mut self,
        part: &Part,
        state: State,
        span: &Range<usize>,
    ) -> Result<impl Fn(usize) -> bool + use<>> {
        let (mut by_distance, last) = (Vec::new(), span.end);
        self.run(BACKWARDS, part, state, span.clone(), |start| {
            by_distance.resize(last - start, false);
            by_distance.push(true);
            false
        })?;
        Ok(move |start: usize| by_distance.get(last - start) == Some(&true))
    }

    /// Runs `part` on `span` from one end, and calls `is_done` at each place where `goal` is reached.
    fn run(
        &mut self,
        direction: usize,
        part: &Part,
        goal: State,
        span: Range<usize>,
        mut is_done: impl FnMut(usize) -> bool,
    ) -> Result<()> {
        let (automaton, looks) = (self.automaton, LookMatcher::new());
        let (origin, exit) = ([part.begin, part.end][direction], [part.end, part.begin][direction]);
        let (mut unread, mut now, mut next) =
            (self.text[span.clone()].chars(), vec![origin], vec![]);
        while !now.is_empty() {
            let left = unread.as_str().len();
            let (place, character) = match direction {
                FORWARDS => (span.end - left, unread.next()),
                _ => (span.start + left, unread.next_back()),
            };
            self.round += 1;
            while let Some(state) = now.pop() {
                if std::mem::replace(&mut self.seen_in[state as usize], self.round) == self.round {
                    continue;
                }
                if state == goal && is_done(place) {
                    return Ok(());
                }
                if state == exit {
                    continue;
                }
                for edge in automaton.edges_of(state, direction) {
                    self.effort.spend(1)?;
                    let target = edge.target[direction];
                    match edge.label {
                        Label::Empty => now.push(target),
                        Label::Look(look) => {
                            now.extend(
                                looks.matches(look, self.text.as_bytes(), place).then_some(target),
                            );
                        }
                        Label::Class(class) => {
                            next.extend(
                                character.filter(|&it| automaton.has(class, it)).map(|_| target),
                            );
                        }
                    }
                }
            }
            std::mem::swap(&mut now, &mut next);
        }
        Ok(())
    }
}

impl Automaton {
    fn edges_of(&self, state: State, direction: usize) -> impl Iterator<Item = &Edge> {
        let edge = |number: Option<u32>| number.map(|it| &self.edges[it as usize]);
        let first = edge(self.states[state as usize][direction]);
        std::iter::successors(first, move |it| edge(it.next[direction]))
    }

    fn has(&self, class: u32, character: char) -> bool {
        let ranges = self.classes[class as usize].ranges();
        let nearest = ranges.get(ranges.partition_point(|it| it.end() < character));
        nearest.is_some_and(|it| it.start() <= character)
    }
}

fn no_division() -> Error {
    Error::internal("a match of a regular expression cannot be divided among its parts")
}
