//! From a tree to its [`Class`].

use rookery_value::{Error, SqlState};

use crate::ast::{self, NodeEnum, a_const};
use crate::lexer::{Kind, Lexer, Token};
use crate::{
    Class, Direction, Discard, Excerpt, Isolation, Setting, TransactionControl, TransactionModes,
};

// Bits of `DeclareCursorStmt::options`, from PostgreSQL's parsenodes.h.
const CURSOR_BINARY: i32 = 0x01;
const CURSOR_SCROLL: i32 = 0x02;
const CURSOR_NO_SCROLL: i32 = 0x04;
const CURSOR_INSENSITIVE: i32 = 0x08;
const CURSOR_ASENSITIVE: i32 = 0x10;
const CURSOR_HOLD: i32 = 0x20;

pub(crate) fn refuse_contradictions(tree: &NodeEnum) -> Result<(), Error> {
    let NodeEnum::DeclareCursorStmt(declare) = tree else { return Ok(()) };
    let pairs = [
        (CURSOR_SCROLL | CURSOR_NO_SCROLL, "SCROLL and NO SCROLL"),
        (CURSOR_ASENSITIVE | CURSOR_INSENSITIVE, "ASENSITIVE and INSENSITIVE"),
    ];
    match pairs.iter().find(|it| declare.options & it.0 == it.0) {
        Some((_, words)) => Err(Error::new(
            SqlState::INVALID_CURSOR_DEFINITION,
            format!("cannot specify both {words}"),
        )),
        None => Ok(()),
    }
}

pub(crate) fn classify(tree: &NodeEnum, text: &str) -> Class {
    match tree {
        NodeEnum::TransactionStmt(statement) => transaction(statement),
        NodeEnum::VariableSetStmt(statement) => set(statement),
        NodeEnum::VariableShowStmt(show) => {
            Class::Show(Some(show.name.to_ascii_lowercase()).filter(|name| name != "all"))
        }
        NodeEnum::DiscardStmt(discard) => Class::Discard(match discard.target() {
            ast::DiscardMode::DiscardPlans => Discard::Plans,
            ast::DiscardMode::DiscardSequences => Discard::Sequences,
            ast::DiscardMode::DiscardTemp => Discard::Temporary,
            ast::DiscardMode::DiscardAll | ast::DiscardMode::Undefined => Discard::All,
        }),
        NodeEnum::PrepareStmt(prepare) => Class::Prepare {
            name: prepare.name.clone(),
            parameter_types: if prepare.argtypes.is_empty() { vec![] } else { first_list(text) },
            query: excerpt_after(text, "as"),
        },
        NodeEnum::ExecuteStmt(execute) => {
            Class::Execute { name: execute.name.clone(), arguments: first_list(text) }
        }
        NodeEnum::ExplainStmt(explain) => explain_execute(explain, text).unwrap_or(Class::Run),
        NodeEnum::DeallocateStmt(deallocate) => Class::Deallocate(unless_all(&deallocate.name)),
        NodeEnum::DeclareCursorStmt(declare)
            if declare.options & (CURSOR_HOLD | CURSOR_SCROLL) != 0
                && let Some(NodeEnum::SelectStmt(select)) =
                    declare.query.as_ref().and_then(|it| it.node.as_ref())
                && !select.locking_clause.is_empty() =>
        {
            Class::Unsupported("FOR UPDATE or FOR SHARE in a cursor that is SCROLL or WITH HOLD")
        }
        NodeEnum::DeclareCursorStmt(declare) => Class::DeclareCursor {
            name: declare.portalname.clone(),
            binary: declare.options & CURSOR_BINARY != 0,
            scroll: (declare.options & (CURSOR_SCROLL | CURSOR_NO_SCROLL) != 0)
                .then_some(declare.options & CURSOR_SCROLL != 0),
            hold: declare.options & CURSOR_HOLD != 0,
            query: excerpt_after(text, "for"),
        },
        NodeEnum::FetchStmt(fetch) => Class::Fetch {
            cursor: fetch.portalname.clone(),
            direction: match fetch.direction() {
                ast::FetchDirection::FetchBackward => Direction::Backward,
                ast::FetchDirection::FetchAbsolute => Direction::Absolute,
                ast::FetchDirection::FetchRelative => Direction::Relative,
                ast::FetchDirection::FetchForward | ast::FetchDirection::Undefined => {
                    Direction::Forward
                }
            },
            count: fetch.how_many,
            returns_rows: !fetch.ismove,
        },
        NodeEnum::ClosePortalStmt(close) => Class::CloseCursor(unless_all(&close.portalname)),
        NodeEnum::ListenStmt(it) => Class::Listen(it.conditionname.clone()),
        NodeEnum::UnlistenStmt(it) => Class::Unlisten(unless_all(&it.conditionname)),
        NodeEnum::CopyStmt(copy) if copy.is_program || !copy.filename.is_empty() => {
            Class::Unsupported("COPY with a file or program on the server")
        }
        NodeEnum::CopyStmt(copy) if copy.is_from => Class::CopyIn,
        NodeEnum::CopyStmt(_) => Class::CopyOut,
        _ if created(tree)
            .is_some_and(|name| name.relpersistence == "t" || name.schemaname == "pg_temp") =>
        {
            Class::CreateTemporary
        }
        NodeEnum::CreateFunctionStmt(create) if matches!(&create.funcname[..], [ast::Node { node: Some(NodeEnum::String(schema)) }, _] if schema.sval == "pg_temp") => {
            Class::CreateTemporary
        }
        NodeEnum::DoStmt(_) if text.to_ascii_lowercase().contains("temp") => Class::CreateTemporary,
        _ => Class::Run,
    }
}

/// The relation that a statement makes, unless it is an index.
fn created(tree: &NodeEnum) -> Option<&ast::RangeVar> {
    match tree {
        NodeEnum::CreateStmt(create) => create.relation.as_ref(),
        NodeEnum::CreateTableAsStmt(create) => create.into.as_ref()?.rel.as_ref(),
        NodeEnum::SelectStmt(select) => select.into_clause.as_ref()?.rel.as_ref(),
        NodeEnum::ViewStmt(create) => create.view.as_ref(),
        NodeEnum::CreateSeqStmt(create) => create.sequence.as_ref(),
        _ => None,
    }
}

fn unless_all(name: &str) -> Option<String> {
    (!name.is_empty()).then(|| name.to_owned())
}

fn transaction(statement: &ast::TransactionStmt) -> Class {
    use ast::TransactionStmtKind::*;
    let begin = |tag| TransactionControl::Begin { modes: modes(&statement.options), tag };
    let savepoint = statement.savepoint_name.clone();
    Class::Transaction(match statement.kind() {
        TransStmtBegin => begin("BEGIN"),
        TransStmtStart => begin("START TRANSACTION"),
        TransStmtCommit => TransactionControl::Commit { chain: statement.chain },
        TransStmtRollback => TransactionControl::Rollback { chain: statement.chain },
        TransStmtSavepoint => TransactionControl::Savepoint(savepoint),
        TransStmtRelease => TransactionControl::Release(savepoint),
        TransStmtRollbackTo => TransactionControl::RollbackTo(savepoint),
        TransStmtPrepare | TransStmtCommitPrepared | TransStmtRollbackPrepared | Undefined => {
            return Class::Unsupported("PREPARE TRANSACTION");
        }
    })
}

fn modes(options: &[ast::Node]) -> TransactionModes {
    let mut modes = TransactionModes::default();
    for option in options {
        let Some(NodeEnum::DefElem(option)) = &option.node else { continue };
        let value = option.arg.as_deref().and_then(constant).unwrap_or_default();
        match option.defname.as_str() {
            "transaction_isolation" => modes.isolation = Isolation::named(&value),
            "transaction_read_only" => modes.read_only = Some(value == "1"),
            _ => modes.deferrable = Some(value == "1"),
        }
    }
    modes
}

/// For a statement, or for the clause of a function.
pub fn set(statement: &ast::VariableSetStmt) -> Class {
    use ast::VariableSetKind::*;
    let name = statement.name.to_ascii_lowercase();
    let setting = match (statement.kind(), name.as_str()) {
        (VarSetValue, _) => match statement.args.iter().map(constant).collect() {
            Some(values) => Setting::Values { name, values },
            None => return Class::Unsupported("SET to anything but a constant"),
        },
        (VarSetDefault, _) => Setting::Default(name),
        (VarReset, _) => Setting::Reset(Some(name)),
        (VarResetAll, _) => Setting::Reset(None),
        (VarSetMulti, "transaction") => Setting::Transaction(modes(&statement.args)),
        (VarSetMulti, "session characteristics") => {
            Setting::SessionCharacteristics(modes(&statement.args))
        }
        (VarSetMulti, _) => Setting::Snapshot(statement.args.iter().filter_map(constant).collect()),
        (VarSetCurrent | Undefined, _) => return Class::Unsupported("SET FROM CURRENT"),
    };
    Class::Set { setting, local: statement.is_local }
}

pub(crate) fn constant(node: &ast::Node) -> Option<String> {
    match node.node.as_ref()? {
        NodeEnum::AConst(constant) => match constant.val.as_ref()? {
            a_const::Val::Ival(integer) => Some(integer.ival.to_string()),
            a_const::Val::Fval(float) => Some(float.fval.clone()),
            a_const::Val::Sval(string) => Some(string.sval.clone()),
            a_const::Val::Boolval(_) | a_const::Val::Bsval(_) => None,
        },
        // SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE, flattened as PostgreSQL does.
        NodeEnum::TypeCast(cast) => Some(format!("INTERVAL '{}'", constant(cast.arg.as_ref()?)?)),
        _ => None,
    }
}

/// The items in the first parentheses of `text`, as they were written.
fn first_list(text: &str) -> Vec<String> {
    let mut items = Vec::new();
    let mut depth = 0_usize;
    let mut item: Option<(usize, usize)> = None;
    for token in Lexer::new(text).skip_while(|token| token.kind != Kind::Open).skip(1) {
        if depth == 0 && matches!(token.kind, Kind::Comma | Kind::Close) {
            items.extend(item.take().map(|(start, end)| text[start..end].to_owned()));
            if token.kind == Kind::Close {
                break;
            }
            continue;
        }
        depth =
            depth + usize::from(token.kind == Kind::Open) - usize::from(token.kind == Kind::Close);
        item = Some((item.map_or(token.start, |(start, _)| start), token.end()));
    }
    items
}

fn explain_execute(explain: &ast::ExplainStmt, text: &str) -> Option<Class> {
    let NodeEnum::ExecuteStmt(ast::ExecuteStmt { name, .. }) =
        explain.query.as_ref()?.node.as_ref()?
    else {
        return None;
    };
    let keyword = Lexer::new(text).find(|token| token.is_word("execute"));
    let (preamble, rest) = text.split_at(keyword.map_or(0, |token| token.start));
    let is_json = Lexer::new(preamble)
        .any(|it| it.text.trim_matches(['\'', '"']).eq_ignore_ascii_case("json"));
    Some(Class::ExplainExecute {
        preamble: preamble.to_owned(),
        is_json,
        name: name.to_owned(),
        arguments: first_list(rest),
    })
}

/// What follows the first `keyword`, which is a reserved one and so cannot be the statement's name.
fn excerpt_after(text: &str, keyword: &str) -> Excerpt {
    let mut rest = Lexer::new(text).skip_while(|token| !token.is_word(keyword)).skip(1);
    let (before, query) = text.split_at(rest.next().map_or(text.len(), |token: Token| token.start));
    Excerpt { text: query.to_owned(), characters_before: before.chars().count() }
}
