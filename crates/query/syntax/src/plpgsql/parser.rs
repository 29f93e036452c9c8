//! Tokens, the scopes of names, and cutting pieces of SQL out of a body.

use std::collections::{BTreeMap, BTreeSet};

use rookery_value::{Error, Result, SqlState, text};

use super::{
    Action, Depth, Given, Mention, Part, Precedence, Program, Sql, Step, Target, Variable,
    VariableId,
};
use crate::ast::NodeEnum;
use crate::lexer::{Kind, Lexer, Token};
use crate::{Class, guard};

const TOKENS_MAX: usize = 500_000;
/// Of statements within statements. Parsing, running and dropping a program all recurse so deep.
const NESTING_MAX: usize = 200;

pub(super) struct Parser<'a> {
    text: &'a str,
    tokens: Vec<Token<'a>>,
    pub at: usize,
    /// The last offset whose line was asked for, and that line.
    counted: (usize, usize),
    nesting: usize,
    pub scopes: Vec<Scope>,
    pub variables: Vec<Variable>,
    queries: Vec<Sql>,
}

pub(super) struct Scope {
    pub label: Option<String>,
    pub is_loop: bool,
    pub names: BTreeMap<String, VariableId>,
}

/// The name that a token is, folded to lower case unless it is quoted.
fn identifier(token: &Token<'_>) -> Option<String> {
    let name = match token.kind {
        Kind::Word | Kind::Parameter => token.text.to_ascii_lowercase(),
        _ => token.text.strip_prefix('"')?.strip_suffix('"')?.replace("\"\"", "\""),
    };
    Some(text::as_name(&name).to_owned())
}

pub(super) fn syntax_error<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState::SYNTAX_ERROR, message))
}

impl<'a> Parser<'a> {
    pub fn new(text: &'a str, given: Given<'_>) -> Result<Parser<'a>> {
        let tokens = Vec::from_iter(Lexer::new(text).take(TOKENS_MAX + 1));
        if tokens.len() > TOKENS_MAX {
            return Err(guard::too_complex("the body of the function is too long"));
        }
        let (scopes, variables, queries) = Default::default();
        let mut parser =
            Parser { text, tokens, at: 0, counted: (0, 1), nesting: 0, scopes, variables, queries };
        parser.enter(Some(given.label.to_owned()), false);
        for names in given.variables {
            let id = parser.declare_plain(names.last().map_or("", |name| name));
            parser.scopes[0].names.extend(names.iter().map(|name| (name.clone(), id)));
        }
        Ok(parser)
    }

    pub fn finish(self, body: Vec<Step>, precedence: Precedence) -> Program {
        let may_end_transaction = self
            .tokens
            .iter()
            .any(|it| ["commit", "rollback", "call", "do"].iter().any(|word| it.is_word(word)));
        Program {
            variables: self.variables,
            body,
            precedence,
            queries: self.queries,
            may_end_transaction,
        }
    }

    /// The statements of a function in SQL.
    pub fn script(&mut self) -> Result<Vec<Step>> {
        self.variables.push(Variable::default());
        let mut queries = crate::split(self.text).peekable();
        let mut steps = Vec::new();
        while let Some(text) = queries.next() {
            let make = if queries.peek().is_some() { Action::Perform } else { Action::Result };
            steps.push(Step { line: steps.len() + 1, action: make(self.sql(text)?) });
        }
        Ok(steps)
    }

    pub fn is_done(&self) -> bool {
        self.at >= self.tokens.len()
    }

    /// Whether these words or signs come next.
    pub fn sees(&self, phrase: &str) -> bool {
        phrase.split(' ').zip(self.at..).all(|(word, at)| {
            self.tokens.get(at).is_some_and(|token| token.text.eq_ignore_ascii_case(word))
        })
    }

    pub fn sees_any(&self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| self.sees(phrase))
    }

    pub fn follows(&self, word: &str) -> bool {
        self.at > 0 && self.tokens[self.at - 1].is_word(word)
    }

    pub fn eat(&mut self, phrase: &str) -> bool {
        let is_there = self.sees(phrase);
        self.at += if is_there { phrase.split(' ').count() } else { 0 };
        is_there
    }

    pub fn eat_assignment(&mut self) -> bool {
        self.eat(": =") || self.eat("=")
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        phrase
            .split(' ')
            .try_for_each(|word| if self.eat(word) { Ok(()) } else { self.unexpected() })
    }

    pub fn unexpected<T>(&self) -> Result<T> {
        match self.tokens.get(self.at) {
            Some(token) => syntax_error(format!("syntax error at or near \"{}\"", token.text)),
            None => syntax_error("syntax error at end of input"),
        }
    }

    pub fn peek_name(&self) -> Option<String> {
        self.tokens.get(self.at).and_then(identifier)
    }

    pub fn name(&mut self) -> Result<String> {
        let Some(name) = self.peek_name() else { return self.unexpected() };
        self.at += 1;
        Ok(name)
    }

    /// A quoted literal in any of its spellings, if one comes next.
    pub fn string(&mut self) -> Result<Option<String>> {
        let is_string = |token: &&Token<'_>| {
            matches!(token.kind, Kind::String | Kind::Other) && token.text.ends_with(['\'', '$'])
        };
        let Some(token) = self.tokens.get(self.at).filter(is_string) else { return Ok(None) };
        let statement = crate::parse(&format!("SELECT {}", token.text)).map_err(unplaced)?;
        self.at += 1;
        if let Some(NodeEnum::SelectStmt(select)) = &statement.tree
            && let Some(NodeEnum::ResTarget(target)) =
                select.target_list.first().and_then(|it| it.node.as_ref())
        {
            return Ok(target.val.as_deref().and_then(crate::classify::constant));
        }
        Ok(None)
    }

    /// That of the next token.
    pub fn line(&mut self) -> usize {
        let (from, line) = self.counted;
        let to = self.tokens.get(self.at).map_or(self.text.len(), |token| token.start).max(from);
        self.counted = (to, line + self.text[from..to].matches('\n').count());
        self.counted.1
    }

    pub fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.nesting == NESTING_MAX {
            return Err(guard::too_deep());
        }
        self.nesting += 1;
        let parsed = parse(self);
        self.nesting -= 1;
        parsed
    }

    /// The text up to a semicolon, or to one of `ends` that is outside all brackets and CASEs.
    pub fn until(&mut self, ends: &[&str]) -> Result<&'a str> {
        let (first, mut brackets, mut cases) = (self.at, 0_usize, 0_usize);
        while brackets > 0 || !(self.sees(";") || cases == 0 && self.sees_any(ends)) {
            let is_field = self.at > 0 && self.tokens[self.at - 1].text == ".";
            match self.tokens.get(self.at) {
                None => return self.unexpected(),
                Some(Token { kind: Kind::Close, .. }) if brackets == 0 => return self.unexpected(),
                Some(Token { kind: Kind::Close, .. }) => brackets -= 1,
                Some(Token { kind: Kind::Open, .. }) => brackets += 1,
                Some(_) if is_field || self.follows("as") => {}
                Some(token) if token.is_word("case") => cases += 1,
                Some(token) if token.is_word("end") => cases = cases.saturating_sub(1),
                Some(_) => {}
            }
            self.at += 1;
        }
        Ok(self.since(first))
    }

    /// The text of the tokens that were read from `first` on.
    pub fn since(&self, first: usize) -> &'a str {
        match &self.tokens[first..self.at] {
            [] => "",
            [only] => only.text,
            [first, .., last] => &self.text[first.start..last.end()],
        }
    }

    pub fn expression(&mut self, ends: &[&str]) -> Result<Sql> {
        match self.until(ends)? {
            "" => syntax_error("missing expression"),
            text => self.sql(&format!("SELECT {text}")),
        }
    }

    /// Expressions with commas between them.
    pub fn expressions(&mut self, ends: &[&str]) -> Result<Vec<Sql>> {
        self.list(|parser| parser.expression(&[ends, &[","]].concat()))
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Checks the syntax of a statement, and finds the variables that it may mean.
    pub fn sql(&mut self, text: &str) -> Result<Sql> {
        if crate::parse(text).map_err(unplaced)?.class == Class::Empty {
            return syntax_error("missing SQL statement");
        }
        let (tokens, mut mentions) = (Vec::from_iter(Lexer::new(text)), BTreeSet::new());
        for (at, token) in tokens.iter().enumerate() {
            let Some(name) = identifier(token) else { continue };
            let label = match &tokens[..at] {
                [.., before, dot] if dot.text == "." => {
                    Some(identifier(before).unwrap_or_default())
                }
                _ => None,
            };
            if let Some(variable) = self.find(label.as_deref(), &name) {
                mentions.insert(Mention { label, name, variable });
            }
        }
        let sql = Sql { text: text.into(), mentions: mentions.into_iter().collect() };
        self.queries.push(sql.clone());
        Ok(sql)
    }

    pub fn enter(&mut self, label: Option<String>, is_loop: bool) -> Depth {
        self.scopes.push(Scope { label, is_loop, names: BTreeMap::new() });
        self.scopes.len() - 1
    }

    pub fn find(&self, label: Option<&str>, name: &str) -> Option<VariableId> {
        let mut scopes =
            self.scopes.iter().rev().filter(|it| label.is_none() || it.label.as_deref() == label);
        scopes.find_map(|scope| scope.names.get(name).copied())
    }

    /// Makes `name` mean a variable in the innermost scope, and says whether it was free there.
    pub fn alias(&mut self, name: &str, variable: VariableId) -> bool {
        let scope = self.scopes.last_mut().expect("the caller's scope is never left");
        scope.names.insert(name.to_owned(), variable).is_none()
    }

    pub fn declare_plain(&mut self, name: &str) -> VariableId {
        self.alias(name, self.variables.len());
        self.variables.push(Variable { name: name.to_owned(), ..Variable::default() });
        self.variables.len() - 1
    }

    /// `name` or `label.name`, if a variable comes next.
    pub fn variable(&mut self) -> Option<VariableId> {
        let (start, first) = (self.at, self.peek_name()?);
        self.at += 1;
        if self.eat(".")
            && let Some(variable) = self.peek_name().and_then(|name| self.find(Some(&first), &name))
        {
            self.at += 1;
            return Some(variable);
        }
        let found = self.find(None, &first);
        self.at = start + usize::from(found.is_some());
        found
    }

    /// Whether a variable comes next, or a part of one, and then one of `ends`.
    pub fn sees_target(&mut self, ends: &[&str]) -> bool {
        let start = self.at;
        let mut is_target = self.variable().is_some();
        while is_target && !self.sees_any(ends) {
            is_target = self.eat(".") && self.name().is_ok()
                || self.eat("[") && self.until(&["]"]).is_ok() && self.eat("]");
        }
        self.at = start;
        is_target
    }

    pub fn target(&mut self) -> Result<Target> {
        let Some(variable) = self.variable() else {
            return syntax_error(format!("\"{}\" is not a known variable", self.name()?));
        };
        let Variable { name, is_constant, is_cursor, .. } = &self.variables[variable];
        if *is_constant {
            let message = format!("variable \"{name}\" is declared CONSTANT");
            return Err(Error::new(SqlState::ERROR_IN_ASSIGNMENT, message));
        }
        if *is_cursor {
            return Err(Error::unsupported("giving a cursor a name"));
        }
        let mut path = Vec::new();
        while path.len() < NESTING_MAX {
            if self.eat(".") {
                path.push(Part::Field(self.name()?));
            } else if self.eat("[") {
                path.push(Part::Item(self.expression(&["]", ":"])?));
                if !self.eat("]") {
                    return Err(Error::unsupported("assignment to a slice of an array"));
                }
            } else {
                return Ok(Target { variable, path });
            }
        }
        Err(guard::too_deep())
    }
}

/// A position in a piece of SQL is none in what the client sent.
fn unplaced(mut error: Error) -> Error {
    error.position = None;
    error
}
