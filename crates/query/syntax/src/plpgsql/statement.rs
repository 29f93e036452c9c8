//! The statements of PL/pgSQL.

use rookery_value::{Error, Result, Severity, SqlState};

use super::parser::{Parser, syntax_error};
use super::{Action, Diagnostic, Iteration, Opening, Raise, Source, Sql, Step, Target, VariableId};

/// Holds the `x` of `CASE x`.
const SUBJECT: &str = "subject of case";

const LEVELS: [(&str, Option<Severity>); 6] = [
    ("exception", None),
    ("warning", Some(Severity::Warning)),
    ("notice", Some(Severity::Notice)),
    ("info", Some(Severity::Info)),
    ("log", Some(Severity::Log)),
    ("debug", Some(Severity::Debug)),
];

/// The parts of an error, as GET STACKED DIAGNOSTICS and as RAISE name them.
const ERROR_PARTS: [(Diagnostic, &str, &str); 10] = [
    (Diagnostic::State, "returned_sqlstate", "errcode"),
    (Diagnostic::Message, "message_text", "message"),
    (Diagnostic::Detail, "pg_exception_detail", "detail"),
    (Diagnostic::Hint, "pg_exception_hint", "hint"),
    (Diagnostic::Context, "pg_exception_context", ""),
    (Diagnostic::Schema, "schema_name", "schema"),
    (Diagnostic::Table, "table_name", "table"),
    (Diagnostic::Column, "column_name", "column"),
    (Diagnostic::Constraint, "constraint_name", "constraint"),
    (Diagnostic::DataType, "pg_datatype_name", "datatype"),
];

impl Parser<'_> {
    pub fn steps(&mut self) -> Result<Vec<Step>> {
        let mut steps = Vec::new();
        while !self.sees_any(&["end", "exception", "when", "else", "elsif", "elseif"]) {
            if !self.eat("null ;") {
                let (label, line) = (self.label()?, self.line());
                steps.push(Step { line, action: self.nested(|parser| parser.action(label))? });
                self.expect(";")?;
            }
        }
        Ok(steps)
    }

    fn action(&mut self, label: Option<String>) -> Result<Action> {
        if label.is_none() && self.sees_target(&[": =", "="]) {
            let target = self.target()?;
            self.eat_assignment();
            return Ok(Action::Assign(target, self.expression(&[])?));
        }
        match self.peek_name().as_deref().unwrap_or_default() {
            "declare" | "begin" => self.block(label),
            "loop" | "while" | "for" | "foreach" => self.repetition(label),
            _ if label.is_some() => self.unexpected(),
            word @ ("commit" | "rollback") => {
                self.expect(word)?;
                if self.eat("and chain") {
                    return Err(Error::unsupported("AND CHAIN in PL/pgSQL"));
                }
                self.eat("and no chain");
                Ok(Action::EndTransaction { commits: word == "commit" })
            }
            "exit" | "continue" => self.exit(),
            "fetch" | "move" => self.fetch(),
            "call" => self.call(),
            "do" => {
                let text = self.until(&[])?;
                Ok(Action::Call(self.sql(text)?, Vec::new()))
            }
            _ if self.eat("if") => self.conditional(),
            _ if self.eat("case") => self.case(),
            _ if self.eat("return next") => self.optional_expression().map(Action::ReturnNext),
            _ if self.eat("return query") => self.source(&[]).map(Action::ReturnQuery),
            _ if self.eat("return") => self.optional_expression().map(Action::Return),
            _ if self.eat("raise") => self.raise(),
            _ if self.eat("assert") => {
                let condition = self.expression(&[","])?;
                let message = self.eat(",").then(|| self.expression(&[])).transpose()?;
                Ok(Action::Assert { condition, message })
            }
            _ if self.eat("perform") => {
                let text = format!("SELECT {}", self.until(&[])?);
                self.sql(&text).map(Action::Perform)
            }
            _ if self.eat("execute") => self.execute(),
            _ if self.eat("get") => self.diagnostics(),
            _ if self.eat("open") => self.opening().map(Action::Open),
            _ if self.eat("close") => self.cursor().map(Action::Close),
            _ => self.plain_sql(),
        }
    }

    fn optional_expression(&mut self) -> Result<Option<Sql>> {
        (!self.sees(";")).then(|| self.expression(&[])).transpose()
    }

    fn conditional(&mut self) -> Result<Action> {
        let mut arms = Vec::new();
        while arms.is_empty() || self.eat("elsif") || self.eat("elseif") {
            let condition = self.expression(&["then"])?;
            self.expect("then")?;
            arms.push((condition, self.steps()?));
        }
        let otherwise = Some(if self.eat("else") { self.steps()? } else { Vec::new() });
        self.expect("end if")?;
        Ok(Action::Choose { subject: None, arms, otherwise })
    }

    fn case(&mut self) -> Result<Action> {
        let subject = (!self.sees("when")).then(|| self.expression(&["when"])).transpose()?;
        self.enter(None, false);
        let (subject, mut arms) = (subject.map(|it| (self.declare_plain(SUBJECT), it)), Vec::new());
        while arms.is_empty() || self.sees("when") {
            self.expect("when")?;
            let condition = match subject {
                None => self.expression(&["then"])?,
                Some(_) => {
                    let values = self.until(&["then"])?;
                    self.sql(&format!("SELECT \"{SUBJECT}\" IN ({values})"))?
                }
            };
            self.expect("then")?;
            arms.push((condition, self.steps()?));
        }
        let otherwise = self.eat("else").then(|| self.steps()).transpose()?;
        self.scopes.pop();
        self.expect("end case")?;
        Ok(Action::Choose { subject, arms, otherwise })
    }

    fn repetition(&mut self, label: Option<String>) -> Result<Action> {
        let depth = self.enter(label, true);
        let over = if self.eat("while") {
            Iteration::While(self.expression(&["loop"])?)
        } else if self.eat("for") {
            self.iteration()?
        } else if self.eat("foreach") {
            let targets = self.list(Self::target)?;
            if !self.eat("slice 0") && self.sees("slice") {
                return Err(Error::unsupported("FOREACH with SLICE"));
            }
            self.expect("in array")?;
            Iteration::Items(targets, self.expression(&["loop"])?)
        } else {
            Iteration::Forever
        };
        self.expect("loop")?;
        let body = self.steps()?;
        self.expect("end loop")?;
        self.leave()?;
        Ok(Action::Loop { depth, over, body })
    }

    /// After FOR. Only what follows IN tells whether it declares its variable.
    fn iteration(&mut self) -> Result<Iteration> {
        let (start, name) = (self.at, self.name()?);
        if self.eat("in") && !self.sees("execute") {
            let after_in = self.at;
            let is_cursor = self.variable().is_some_and(|id| self.variables[id].is_cursor);
            self.at = after_in;
            if is_cursor {
                let (opening, variable) = (self.opening()?, self.declare_plain(&name));
                return Ok(Iteration::Cursor(vec![Target { variable, path: Vec::new() }], opening));
            }
            self.until(&["..", "loop"])?;
            if self.sees("..") {
                self.at = after_in;
                let (is_reversed, from) = (self.eat("reverse"), self.expression(&[".."])?);
                self.expect("..")?;
                let to = self.expression(&["by", "loop"])?;
                let by = self.eat("by").then(|| self.expression(&["loop"])).transpose()?;
                let counter = self.declare_plain(&name);
                return Ok(Iteration::Range { counter, from, to, by, is_reversed });
            }
        }
        self.at = start;
        let targets = self.list(Self::target)?;
        self.expect("in")?;
        Ok(Iteration::Rows(targets, self.source(&["loop"])?))
    }

    fn source(&mut self, ends: &[&str]) -> Result<Source> {
        if !self.eat("execute") {
            return self.until(ends).and_then(|text| self.sql(text)).map(Source::Written);
        }
        let text = self.expression(&[ends, &["using"]].concat())?;
        let using = if self.eat("using") { self.expressions(ends)? } else { Vec::new() };
        Ok(Source::Computed { text, using })
    }

    fn exit(&mut self) -> Result<Action> {
        let continues = self.name()? == "continue";
        let label = (!self.sees_any(&["when", ";"])).then(|| self.name()).transpose()?;
        let found = self.scopes.iter().rposition(|scope| match label {
            None => scope.is_loop,
            Some(_) => scope.label == label,
        });
        let Some(depth) = found.filter(|&depth| !continues || self.scopes[depth].is_loop) else {
            return syntax_error(match label {
                Some(label) => format!(
                    "there is no label \"{label}\" attached to any loop enclosing this statement"
                ),
                None if continues => "CONTINUE cannot be used outside a loop".into(),
                None => "EXIT cannot be used outside a loop, unless it has a label".into(),
            });
        };
        let condition = self.eat("when").then(|| self.expression(&[])).transpose()?;
        Ok(Action::Leave { depth, continues, condition })
    }

    fn raise(&mut self) -> Result<Action> {
        if self.sees(";") {
            return Ok(Action::Reraise);
        }
        let severity = LEVELS.iter().find(|level| self.eat(level.0)).and_then(|level| level.1);
        let (mut condition, mut format, mut arguments) = (None, Vec::new(), Vec::new());
        if let Some(written) = self.string()? {
            format = pieces_of(&written);
            if self.eat(",") {
                arguments = self.expressions(&["using"])?;
            }
            if format.len() != arguments.len() + 1 {
                let amount = if format.len() > arguments.len() { "few" } else { "many" };
                return syntax_error(format!("too {amount} parameters specified for RAISE"));
            }
        } else if !self.sees("using") {
            condition = Some(self.condition().map(|(states, name)| (states[0], name))?);
        }
        let option = |parser: &mut Self| {
            let name = parser.name()?;
            match ERROR_PARTS.iter().find(|part| part.2 == name) {
                Some(part) if parser.eat_assignment() => Ok((part.0, parser.expression(&[","])?)),
                _ => syntax_error(format!(
                    "unrecognized RAISE statement option at or near \"{name}\""
                )),
            }
        };
        let options = if self.eat("using") { self.list(option)? } else { Vec::new() };
        Ok(Action::Raise(Raise { severity, condition, format, arguments, options }))
    }

    fn diagnostics(&mut self) -> Result<Action> {
        let is_stacked = !self.eat("current") && self.eat("stacked");
        self.expect("diagnostics")?;
        let item = |parser: &mut Self| {
            let target = parser.target()?;
            if !parser.eat_assignment() {
                return parser.unexpected();
            }
            let name = parser.name()?;
            match (&*name, ERROR_PARTS.iter().find(|part| part.1 == name)) {
                (_, Some(part)) if is_stacked => Ok((target, part.0)),
                ("row_count", _) if !is_stacked => Ok((target, Diagnostic::RowCount)),
                ("pg_context", _) => Ok((target, Diagnostic::CallStack)),
                _ => syntax_error(format!(
                    "diagnostics item {name} is not allowed in this GET DIAGNOSTICS"
                )),
            }
        };
        self.list(item).map(Action::Diagnose)
    }

    fn execute(&mut self) -> Result<Action> {
        let text = self.expression(&["into", "using"])?;
        let (mut into, mut is_strict, mut using) = (Vec::new(), false, Vec::new());
        loop {
            if into.is_empty() && self.eat("into") {
                (is_strict, into) = (self.eat("strict"), self.list(Self::target)?);
            } else if using.is_empty() && self.eat("using") {
                using = self.expressions(&["into"])?;
            } else {
                return Ok(Action::Run {
                    source: Source::Computed { text, using },
                    into,
                    is_strict,
                });
            }
        }
    }

    /// Any other statement, from anywhere in which INTO and its variables are cut.
    fn plain_sql(&mut self) -> Result<Action> {
        let start = self.at;
        self.until(&["into"])?;
        while (self.follows("insert") || self.follows("merge")) && self.eat("into") {
            self.until(&["into"])?;
        }
        let (mut text, mut into, mut is_strict) = (self.since(start).to_owned(), Vec::new(), false);
        if self.eat("into") {
            (is_strict, into) = (self.eat("strict"), self.list(Self::target)?);
            text.extend([" ", self.until(&[])?]);
        }
        Ok(Action::Run { source: Source::Written(self.sql(text.trim_end())?), into, is_strict })
    }

    fn call(&mut self) -> Result<Action> {
        let start = self.at;
        self.until(&["("])?;
        self.expect("(")?;
        let arguments = self.list(|parser| {
            let (name, start) = (parser.argument_name(), parser.at);
            let target = parser.sees_target(&[",", ")"]).then(|| parser.target().ok()).flatten();
            parser.at = start;
            parser.until(&[",", ")"]).map(|_| (name, target))
        })?;
        self.expect(")")?;
        Ok(Action::Call(self.sql(self.since(start))?, arguments))
    }

    /// The `name :=` or `name =>` before an argument.
    fn argument_name(&mut self) -> Option<String> {
        let name = self.name().ok()?;
        let is_named = self.eat(": =") || self.eat("= >");
        self.at -= usize::from(!is_named);
        is_named.then_some(name)
    }

    fn cursor(&mut self) -> Result<VariableId> {
        match self.variable() {
            Some(id) if self.variables[id].is_cursor => Ok(id),
            Some(id) => {
                let name = &self.variables[id].name;
                let message = format!("variable \"{name}\" must be of type cursor or refcursor");
                Err(Error::new(SqlState::DATATYPE_MISMATCH, message))
            }
            None => syntax_error(format!("\"{}\" is not a known variable", self.name()?)),
        }
    }

    fn opening(&mut self) -> Result<Opening> {
        let cursor = self.cursor()?;
        let Some((mut parameters, query)) = self.variables[cursor].bound_to.clone() else {
            let _ = self.eat("scroll") || self.eat("no scroll");
            self.expect("for")?;
            return Ok(Opening { cursor, arguments: Vec::new(), source: self.source(&[])? });
        };
        let wrong = format!("wrong arguments for cursor \"{}\"", self.variables[cursor].name);
        let mut arguments = Vec::new();
        if self.eat("(") {
            arguments = self.list(|parser| {
                let name = parser.argument_name();
                let is_meant =
                    |&id: &usize| name.as_ref().is_none_or(|it| *it == parser.variables[id].name);
                match parameters.iter().position(is_meant) {
                    Some(place) => Ok((parameters.remove(place), parser.expression(&[",", ")"])?)),
                    None => syntax_error(&wrong),
                }
            })?;
            self.expect(")")?;
        }
        if !parameters.is_empty() {
            return syntax_error(wrong);
        }
        Ok(Opening { cursor, arguments, source: Source::Written(query) })
    }

    fn fetch(&mut self) -> Result<Action> {
        let is_move = self.name()? == "move";
        let words =
            ["next", "prior", "first", "last", "absolute", "relative", "forward", "backward"];
        let (mut word, mut count) = ("next", "");
        if !self.sees_target(&["into", ";"]) {
            word = words.into_iter().find(|word| self.eat(word)).unwrap_or("forward");
            count = self.until(&["from", "in"])?;
            if !self.eat("from") {
                self.expect("in")?;
            }
        }
        if !is_move && !count.is_empty() && matches!(word, "forward" | "backward") {
            let message = "FETCH statement cannot return multiple rows";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let count = match count {
            "" => "1",
            all if all.eq_ignore_ascii_case("all") => "2147483647",
            count => count,
        };
        let sign = if matches!(word, "prior" | "last" | "backward") { "-" } else { "" };
        let (count, cursor) = (self.sql(&format!("SELECT {sign}({count})"))?, self.cursor()?);
        let into = match is_move {
            true => Vec::new(),
            false => self.expect("into").and_then(|()| self.list(Self::target))?,
        };
        let motion = match word {
            "first" | "last" | "absolute" => super::Motion::Absolute,
            "relative" => super::Motion::Relative,
            _ => super::Motion::Through,
        };
        Ok(Action::Fetch { cursor, motion, count, into })
    }
}

/// What lies around each `%` of a format. `%%` stands for the sign itself.
fn pieces_of(format: &str) -> Vec<String> {
    let (mut pieces, mut piece, mut characters) =
        (Vec::new(), String::new(), format.chars().peekable());
    while let Some(character) = characters.next() {
        rookery_budget::checkpoint();
        match character {
            '%' if characters.next_if_eq(&'%').is_none() => pieces.push(std::mem::take(&mut piece)),
            _ => piece.push(character),
        }
    }
    pieces.push(piece);
    pieces
}
