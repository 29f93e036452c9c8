//! Tables of calls, with the answers that PostgreSQL 15 gave. `calls/record.sh` asks it again.
//!
//! A line is what follows SELECT, then `=>`, then the type and the rows, or an SQLSTATE. The SQL is
//! a small part of the language: literals, casts, calls, one operator between parentheses, and
//! `from SET x` to feed an aggregate.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

mod session;

use std::collections::VecDeque;

use regex_automata::meta::Regex;
use rookery_function::{Call, Kind, resolve_named, resolve_operator};
use rookery_value::cast::cast;
use rookery_value::{Result, Settings, Type, Value, text};
use session::Session;

const TOKEN: &str =
    r#"'(?:[^']|'')*'|-?[0-9][0-9.]*(?:e-?[0-9]+)?|"?\w+"?(?:\[\])?|::|[(),]|[^\w\s(),']+"#;

#[test]
fn every_call_answers_as_postgresql_does() {
    let token = Regex::new(TOKEN).unwrap();
    let (mut checked, mut wrong) = (0, Vec::new());
    for entry in std::fs::read_dir("tests/calls").unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_none_or(|extension| extension != "txt") {
            continue;
        }
        let table = std::fs::read_to_string(path).unwrap();
        for line in table.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
            let (sql, expected) = line.split_once("  =>  ").expect(line);
            let tokens = token.find_iter(sql).map(|found| &sql[found.range()]).collect();
            let answer = Parser(tokens).select().unwrap_or_else(|error| error.state.to_string());
            if answer != expected {
                wrong.push(format!("{sql}\n    expected {expected}\n    answered {answer}"));
            }
            checked += 1;
        }
    }
    assert!(wrong.is_empty(), "{} of {checked} differ:\n{}", wrong.len(), wrong.join("\n"));
    assert!(checked > 0);
}

enum Expression {
    Constant(Value),
    Row,
    Cast(Box<Typed>, Type),
    Call(Call, Vec<Typed>),
}

type Typed = (Expression, Type);

struct Parser<'a>(VecDeque<&'a str>);

impl Parser<'_> {
    fn select(mut self) -> Result<String> {
        let mut session = Session::default();
        let (mut source, mut row_type) = (vec![Value::Null], Type::Unknown);
        if let Some(from) = self.0.iter().position(|&token| token == "from") {
            let set = Parser(self.0.split_off(from + 1)).expression(row_type)?;
            (source, row_type) = (session.rows(&set, &[])?, set.1);
        }
        let target = self.expression(row_type)?;
        assert!(matches!(self.0.front(), None | Some(&"from")), "{:?}", self.0);
        let show = |value: &Value| match value {
            Value::Null => "NULL".to_owned(),
            _ => format!("<{}>", text::to_string(value, target.1, &session.settings)),
        };
        let rows: Vec<_> = Session::default().rows(&target, &source)?.iter().map(show).collect();
        Ok(format!("{} {}", target.1.name(), rows.join(" ")).trim_end().replace('\n', "\\n"))
    }

    fn expression(&mut self, row: Type) -> Result<Typed> {
        let is_operator = |token: &&str| token.chars().all(|c| "+-*/<>=~!@#%^&|?".contains(c));
        let mut operands = Vec::new();
        if !self.0.front().is_some_and(is_operator) {
            operands.push(self.operand(row)?);
        }
        let Some(symbol) = self.0.pop_front_if(|token| is_operator(&*token)) else {
            return Ok(operands.remove(0));
        };
        operands.push(self.operand(row)?);
        Ok(apply(resolve_operator(symbol, &types(&operands))?, operands))
    }

    fn operand(&mut self, row: Type) -> Result<Typed> {
        let constant = |value, ty| (Expression::Constant(value), ty);
        let token = self.0.pop_front().unwrap();
        let mut operand = match token {
            "(" => self.expression(row).inspect(|_| assert!(self.eat(")")))?,
            "x" => (Expression::Row, row),
            "null" => constant(Value::Null, Type::Unknown),
            "true" | "false" => constant((token == "true").into(), Type::Bool),
            _ if token.starts_with('\'') => {
                constant(token[1..token.len() - 1].replace("''", "'").into(), Type::Unknown)
            }
            _ if self.eat("(") => self.call(token.trim_matches('"'), row)?,
            _ => [Type::Int4, Type::Int8, Type::Numeric]
                .into_iter()
                .find_map(|ty| {
                    Some(constant(text::parse(token, ty, &Settings::default()).ok()?, ty))
                })
                .expect(token),
        };
        while self.eat("::") {
            let ty = Type::from_sql_name(self.0.pop_front().unwrap()).unwrap();
            operand = (Expression::Cast(Box::new(operand), ty), ty);
        }
        Ok(operand)
    }

    fn call(&mut self, name: &str, row: Type) -> Result<Typed> {
        let (mut arguments, mut names) = (Vec::new(), Vec::new());
        self.eat("*");
        while !self.eat(")") {
            if self.0.get(1) == Some(&"=>") {
                names.extend(self.0.drain(..2).next());
            }
            arguments.push(self.expression(row)?);
            self.eat(",");
        }
        Ok(apply(resolve_named(name, &types(&arguments), &names)?, arguments))
    }

    fn eat(&mut self, wanted: &str) -> bool {
        self.0.pop_front_if(|token| *token == wanted).is_some()
    }
}

fn types(arguments: &[Typed]) -> Vec<Type> {
    arguments.iter().map(|argument| argument.1).collect()
}

fn apply(call: Call, arguments: Vec<Typed>) -> Typed {
    let cast = |(argument, &ty)| (Expression::Cast(Box::new(argument), ty), ty);
    let arguments = arguments.into_iter().zip(&call.arguments).map(cast).collect();
    let result = call.result;
    (Expression::Call(call, arguments), result)
}

impl Session {
    fn rows(&mut self, target: &Typed, source: &[Value]) -> Result<Vec<Value>> {
        match &target.0 {
            Expression::Call(call, arguments) if call.kind() == Kind::Set => {
                call.rows(&self.values(arguments, &Value::Null)?, self)?.collect()
            }
            Expression::Call(call, arguments) if call.kind() == Kind::Aggregate => {
                let whole = self.aggregate(call, arguments, source, usize::MAX)?;
                for part in 1..source.len() {
                    assert_eq!(self.aggregate(call, arguments, source, part)?, whole, "{call:?}");
                }
                Ok(vec![whole])
            }
            _ => Ok(vec![self.value(target, &Value::Null)?]),
        }
    }

    /// Gives `part` rows to each accumulator, and merges them and an empty one.
    fn aggregate(
        &mut self,
        call: &Call,
        list: &[Typed],
        rows: &[Value],
        part: usize,
    ) -> Result<Value> {
        let mut merged = call.accumulator()?;
        for rows in [&[][..]].into_iter().chain(rows.chunks(part)) {
            let mut accumulator = call.accumulator()?;
            for row in rows {
                accumulator.add(&self.values(list, row)?, &self.settings)?;
            }
            merged.merge(&accumulator.partial())?;
        }
        merged.finish()
    }

    fn values(&mut self, list: &[Typed], row: &Value) -> Result<Vec<Value>> {
        list.iter().map(|argument| self.value(argument, row)).collect()
    }

    fn value(&mut self, expression: &Typed, row: &Value) -> Result<Value> {
        match &expression.0 {
            Expression::Constant(value) => Ok(value.clone()),
            Expression::Row => Ok(row.clone()),
            Expression::Cast(from, to) => cast(self.value(from, row)?, from.1, *to, &self.settings),
            Expression::Call(call, list) => call.evaluate(&self.values(list, row)?, self),
        }
    }
}
