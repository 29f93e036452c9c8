//! Blocks, with their declarations and handlers.

use rookery_value::{Error, Result, SqlState};

use super::parser::{Parser, syntax_error};
use super::{
    Action, Block, Handler, Precedence, Sql, Step, Variable, VariableId, conditions_named,
};

impl Parser<'_> {
    /// The lines that begin with `#`.
    pub fn options(&mut self) -> Result<Precedence> {
        let mut precedence = Precedence::Neither;
        while self.eat("#") {
            match (&*self.name()?, &*self.name()?) {
                ("variable_conflict", "error") => precedence = Precedence::Neither,
                ("variable_conflict", "use_column") => precedence = Precedence::Column,
                ("variable_conflict", "use_variable") => precedence = Precedence::Variable,
                ("print_strict_params", "on" | "off") | ("option", "dump") => {}
                (option, _) => return syntax_error(format!("unrecognized option #{option}")),
            }
        }
        Ok(precedence)
    }

    pub fn outermost(&mut self) -> Result<Step> {
        self.declare_plain("found");
        let (label, line) = (self.label()?, self.line());
        let action = self.block(label)?;
        self.eat(";");
        if self.is_done() { Ok(Step { line, action }) } else { self.unexpected() }
    }

    pub fn label(&mut self) -> Result<Option<String>> {
        if !self.eat("< <") {
            return Ok(None);
        }
        let label = self.name()?;
        self.expect("> >").map(|()| Some(label))
    }

    pub fn block(&mut self, label: Option<String>) -> Result<Action> {
        let (depth, mut declared) = (self.enter(label, false), Vec::new());
        if self.sees("declare") {
            while !self.sees("begin") {
                if !self.eat("declare") {
                    self.declaration(&mut declared)?;
                }
            }
        }
        self.expect("begin")?;
        let (body, mut handlers, mut state) = (self.steps()?, Vec::new(), 0);
        if self.eat("exception") {
            state = self.declare_plain("sqlstate");
            self.declare_plain("sqlerrm");
            while handlers.is_empty() || self.sees("when") {
                handlers.push(self.handler()?);
            }
        }
        self.expect("end")?;
        self.leave()?;
        Ok(Action::Block(Block { depth, declared, body, handlers, state }))
    }

    /// Ends the innermost scope, whose label may be repeated here.
    pub fn leave(&mut self) -> Result<()> {
        let label = self.scopes.pop().and_then(|scope| scope.label);
        if self.peek_name().is_none() {
            return Ok(());
        }
        match (self.name()?, label) {
            (end, None) => {
                syntax_error(format!("end label \"{end}\" specified for unlabeled block"))
            }
            (end, Some(label)) if end != label => {
                syntax_error(format!("end label \"{end}\" differs from block's label \"{label}\""))
            }
            _ => Ok(()),
        }
    }

    fn handler(&mut self) -> Result<Handler> {
        self.expect("when")?;
        let mut conditions = Vec::new();
        while conditions.is_empty() || self.eat("or") {
            match self.eat("others") {
                true => conditions.push(None),
                false => conditions.extend(self.condition()?.0.into_iter().map(Some)),
            }
        }
        self.expect("then")?;
        Ok(Handler { conditions, body: self.steps()? })
    }

    /// One or two codes, and how they were named.
    pub fn condition(&mut self) -> Result<(Vec<SqlState>, String)> {
        if !self.eat("sqlstate") {
            let name = self.name()?;
            return Ok((conditions_named(&name)?, name));
        }
        let code = self.string()?.unwrap_or_default();
        match SqlState::parse(&code) {
            Some(state) => Ok((vec![state], code)),
            None => syntax_error("invalid SQLSTATE code"),
        }
    }

    fn declaration(&mut self, declared: &mut Vec<VariableId>) -> Result<()> {
        let name = self.name()?;
        let id = if self.eat("alias for") {
            let Some(id) = self.variable() else {
                let message = format!("variable \"{}\" does not exist", self.name()?);
                return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
            };
            id
        } else {
            let is_cursor =
                self.eat("cursor") || self.eat("scroll cursor") || self.eat("no scroll cursor");
            let variable = if is_cursor { self.bound_cursor(declared)? } else { self.typed()? };
            self.variables.push(Variable { name: name.clone(), ..variable });
            declared.push(self.variables.len() - 1);
            self.variables.len() - 1
        };
        if !self.alias(&name, id) {
            return syntax_error(format!("duplicate declaration at or near \"{name}\""));
        }
        self.expect(";")
    }

    fn typed(&mut self) -> Result<Variable> {
        if self.sees("refcursor ;") {
            self.at += 1;
            return Ok(Variable { is_cursor: true, ..Variable::default() });
        }
        let is_constant = self.eat("constant");
        if self.sees("refcursor") {
            return Err(Error::unsupported("giving a cursor a name"));
        }
        let start = self.at;
        let mut ty = self.type_name(&[":", "=", "default", "not", "collate"])?;
        let copies_type = self.since(start).contains('%');
        let has_collation = self.sees("collate");
        if has_collation {
            if copies_type {
                return Err(Error::unsupported("COLLATE after %TYPE"));
            }
            let clause = self.until(&[":", "=", "default", "not"])?;
            ty = self.sql(&format!("{} {clause}", ty.text))?;
        }
        let not_null = self.eat("not null");
        let has_default = self.eat_assignment() || self.eat("default");
        if not_null && !has_default {
            let message = "a variable must have a default value, since it's declared NOT NULL";
            return Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        let default = has_default.then(|| self.expression(&[])).transpose()?;
        Ok(Variable {
            ty: Some(ty),
            copies_type,
            has_collation,
            default,
            is_constant,
            not_null,
            ..Variable::default()
        })
    }

    fn bound_cursor(&mut self, declared: &mut Vec<VariableId>) -> Result<Variable> {
        self.enter(None, false);
        let mut parameters = Vec::new();
        if self.eat("(") {
            parameters = self.list(|parser| {
                let (name, start) = (parser.name()?, parser.at);
                let ty = parser.type_name(&[",", ")"])?;
                let id = parser.declare_plain(&name);
                parser.variables[id].ty = Some(ty);
                parser.variables[id].copies_type = parser.since(start).contains('%');
                Ok(id)
            })?;
            self.expect(")")?;
        }
        if !self.eat("is") {
            self.expect("for")?;
        }
        let query = self.until(&[]).and_then(|text| self.sql(text))?;
        self.scopes.pop();
        declared.extend(&parameters);
        Ok(Variable { is_cursor: true, bound_to: Some((parameters, query)), ..Variable::default() })
    }

    /// A query that has the type, and that is never run.
    fn type_name(&mut self, ends: &[&str]) -> Result<Sql> {
        let (start, is_variable) = (self.at, self.sees_target(&["%"]));
        let written = self.until(&[ends, &["%"]].concat())?;
        let end = self.at;
        let query = if !self.eat("% type") {
            self.eat("% rowtype");
            format!("SELECT CAST(NULL AS {written})")
        } else if is_variable || end < start + 3 {
            format!("SELECT {written}")
        } else {
            self.at = end - 2;
            let table = self.since(start);
            self.at = end + 2;
            format!("SELECT {written} FROM {table}")
        };
        self.sql(&query)
    }
}
