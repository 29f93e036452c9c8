//! The bodies of functions, as programs.
//!
//! The statements of PL/pgSQL are read by recursive descent, and each piece of SQL among them by
//! PostgreSQL's own grammar. `pg_query` has a parser for the whole, but its output leaves out too
//! much to be run: see journal/functions-and-triggers.md.
//!
//! Names of variables are resolved here, as far as the text decides. A piece of [`Sql`] lists those
//! that its words could mean, and the binder decides which of them are columns instead.

mod declaration;
mod parser;
mod statement;

use std::sync::Arc;

use rookery_value::{Result, Severity, SqlState};

use parser::Parser;

/// PostgreSQL's conditions, each a code and a name. Some names have two codes.
const CONDITIONS: &str = include_str!("conditions.txt");

/// A position in [`Program::variables`].
pub type VariableId = usize;

pub struct Program {
    /// Those that the caller gave, then `found`, and then the program's own.
    pub variables: Vec<Variable>,
    pub body: Vec<Step>,
    pub precedence: Precedence,
    /// All the SQL in it, for checking it before it runs.
    pub queries: Vec<Sql>,
    /// It may have a COMMIT, a ROLLBACK or a CALL.
    pub may_end_transaction: bool,
}

/// What a name means that is both a column's and a variable's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    Neither,
    Column,
    Variable,
}

#[derive(Default)]
pub struct Variable {
    pub name: String,
    /// A query whose one column has its type. Without one, it takes the type of what it is given.
    pub ty: Option<Sql>,
    /// By `%TYPE` or `%ROWTYPE`, which copy the collation too.
    pub copies_type: bool,
    /// By a COLLATE clause.
    pub has_collation: bool,
    pub default: Option<Sql>,
    pub is_constant: bool,
    pub not_null: bool,
    pub is_cursor: bool,
    /// The parameters and the query of a cursor that was declared with one.
    pub bound_to: Option<(Vec<VariableId>, Sql)>,
}

/// One statement. An expression is given as `SELECT expression`.
#[derive(Clone)]
pub struct Sql {
    pub text: Arc<str>,
    pub mentions: Arc<[Mention]>,
}

/// `name`, `label.name` or `$1`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mention {
    pub label: Option<String>,
    pub name: String,
    pub variable: VariableId,
}

pub struct Step {
    pub line: usize,
    pub action: Action,
}

pub enum Action {
    Block(Block),
    Assign(Target, Sql),
    /// IF and CASE. The conditions of `CASE x` read it from a variable. With no `otherwise`, one must hold.
    Choose {
        subject: Option<(VariableId, Sql)>,
        arms: Vec<(Sql, Vec<Step>)>,
        otherwise: Option<Vec<Step>>,
    },
    Loop {
        depth: Depth,
        over: Iteration,
        body: Vec<Step>,
    },
    /// EXIT, or CONTINUE.
    Leave {
        depth: Depth,
        continues: bool,
        condition: Option<Sql>,
    },
    Return(Option<Sql>),
    ReturnNext(Option<Sql>),
    ReturnQuery(Source),
    /// The last statement of a function in SQL.
    Result(Sql),
    Raise(Raise),
    /// RAISE by itself, in a handler.
    Reraise,
    Assert {
        condition: Sql,
        message: Option<Sql>,
    },
    Run {
        source: Source,
        into: Vec<Target>,
        is_strict: bool,
    },
    Perform(Sql),
    /// With the variable that each argument is, if it is one, and its name if it has one.
    Call(Sql, Vec<(Option<String>, Option<Target>)>),
    Diagnose(Vec<(Target, Diagnostic)>),
    Open(Opening),
    /// FETCH, or MOVE if it is into nothing.
    Fetch {
        cursor: VariableId,
        motion: Motion,
        count: Sql,
        into: Vec<Target>,
    },
    Close(VariableId),
    /// COMMIT or ROLLBACK.
    EndTransaction {
        commits: bool,
    },
}

/// How a FETCH or a MOVE takes its count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Motion {
    Absolute,
    Relative,
    /// Every row on the way counts as found.
    Through,
}

/// How many blocks and loops enclose one, which is how EXIT names it.
pub type Depth = usize;

pub struct Block {
    pub depth: Depth,
    pub declared: Vec<VariableId>,
    pub body: Vec<Step>,
    pub handlers: Vec<Handler>,
    /// `sqlstate`, which `sqlerrm` follows, if it has handlers.
    pub state: VariableId,
}

pub struct Handler {
    /// `None` is OTHERS. A code that ends in 000 stands for its class.
    pub conditions: Vec<Option<SqlState>>,
    pub body: Vec<Step>,
}

pub enum Iteration {
    Forever,
    While(Sql),
    Range { counter: VariableId, from: Sql, to: Sql, by: Option<Sql>, is_reversed: bool },
    Rows(Vec<Target>, Source),
    Cursor(Vec<Target>, Opening),
    Items(Vec<Target>, Sql),
}

pub struct Opening {
    pub cursor: VariableId,
    pub arguments: Vec<(VariableId, Sql)>,
    pub source: Source,
}

pub enum Source {
    Written(Sql),
    /// EXECUTE.
    Computed {
        text: Sql,
        using: Vec<Sql>,
    },
}

/// A variable, or a part of one.
pub struct Target {
    pub variable: VariableId,
    pub path: Vec<Part>,
}

pub enum Part {
    Field(String),
    Item(Sql),
}

pub struct Raise {
    /// `None` is EXCEPTION.
    pub severity: Option<Severity>,
    /// With the name or the code that it was given by.
    pub condition: Option<(SqlState, String)>,
    /// The pieces of the format around its `%`, which are one more than the arguments, or none.
    pub format: Vec<String>,
    pub arguments: Vec<Sql>,
    pub options: Vec<(Diagnostic, Sql)>,
}

/// What GET DIAGNOSTICS reads, and RAISE ... USING sets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Diagnostic {
    RowCount,
    CallStack,
    State,
    Message,
    Detail,
    Hint,
    Context,
    Schema,
    Table,
    Column,
    Constraint,
    DataType,
}

/// The caller's variables, which `label` can qualify. Each has any number of names.
#[derive(Clone, Copy)]
pub struct Given<'a> {
    pub label: &'a str,
    pub variables: &'a [Vec<String>],
}

impl Program {
    pub fn of_plpgsql(body: &str, given: Given<'_>) -> Result<Program> {
        let mut parser = Parser::new(body, given)?;
        let precedence = parser.options()?;
        let block = parser.outermost()?;
        Ok(parser.finish(vec![block], precedence))
    }

    pub fn of_sql(body: &str, given: Given<'_>) -> Result<Program> {
        let mut parser = Parser::new(body, given)?;
        let steps = parser.script()?;
        Ok(parser.finish(steps, Precedence::Column))
    }

    /// Every step, however deep.
    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        let mut unseen = Vec::from_iter(&self.body);
        std::iter::from_fn(move || {
            let step = unseen.pop()?;
            match &step.action {
                Action::Block(Block { body, handlers, .. }) => {
                    unseen.extend(handlers.iter().flat_map(|it| &it.body).chain(body));
                }
                Action::Choose { arms, otherwise, .. } => {
                    unseen.extend(arms.iter().map(|arm| &arm.1).chain(otherwise).flatten());
                }
                Action::Loop { body, .. } => unseen.extend(body),
                _ => {}
            }
            Some(step)
        })
    }
}

/// The codes of a condition such as `unique_violation`.
pub fn conditions_named(name: &str) -> Result<Vec<SqlState>> {
    let lines = CONDITIONS.lines().filter_map(|line| line.split_once(' '));
    let states =
        Vec::from_iter(lines.filter(|it| it.1 == name).filter_map(|it| SqlState::parse(it.0)));
    if states.is_empty() {
        let message = format!("unrecognized exception condition \"{name}\"");
        return Err(rookery_value::Error::new(SqlState::UNDEFINED_OBJECT, message));
    }
    Ok(states)
}
