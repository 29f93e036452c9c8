//! What a gateway must know of a statement, which it can tell without the catalog.

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Class {
    /// Nothing but space, comments and semicolons.
    Empty,
    /// Runs at the leader: queries, changes to rows or to the schema, and whatever is not below.
    Run,
    /// Runs at the leader too, and needs the session to have a temporary schema.
    CreateTemporary,
    /// `COPY ... FROM STDIN`
    CopyIn,
    /// `COPY ... TO STDOUT`
    CopyOut,
    Transaction(TransactionControl),
    /// `SET` and `RESET`. With `local`, until the transaction ends.
    Set {
        setting: Setting,
        local: bool,
    },
    /// `SHOW`, with the name in lower case. None is `SHOW ALL`.
    Show(Option<String>),
    Discard(Discard),
    /// Each of `parameter_types` is a type's name as it was written, such as `numeric(10, 2)`.
    Prepare {
        name: String,
        parameter_types: Vec<String>,
        query: Excerpt,
    },
    /// Each of `arguments` is an expression as it was written.
    Execute {
        name: String,
        arguments: Vec<String>,
    },
    /// `preamble` is all that stands before EXECUTE.
    ExplainExecute {
        preamble: String,
        is_json: bool,
        name: String,
        arguments: Vec<String>,
    },
    /// None is `DEALLOCATE ALL`.
    Deallocate(Option<String>),
    DeclareCursor {
        name: String,
        binary: bool,
        /// `None` if it says neither SCROLL nor NO SCROLL.
        scroll: Option<bool>,
        hold: bool,
        query: Excerpt,
    },
    /// `FETCH`, or `MOVE` if not `returns_rows`. `ALL` is a `count` of `i64::MAX`.
    Fetch {
        cursor: String,
        direction: Direction,
        count: i64,
        returns_rows: bool,
    },
    /// None is `CLOSE ALL`.
    CloseCursor(Option<String>),
    Listen(String),
    /// None is `UNLISTEN *`.
    Unlisten(Option<String>),
    /// To be refused with 0A000 when its turn comes. It names the feature.
    Unsupported(&'static str),
}

impl Class {
    /// What the columns are called in the query by which PREPARE learns its parameters' types.
    pub const PARAMETER_COLUMN: &str = "_pg_parameter";
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionControl {
    /// `tag` is the command's tag: `BEGIN` or `START TRANSACTION`.
    Begin {
        modes: TransactionModes,
        tag: &'static str,
    },
    Commit {
        chain: bool,
    },
    Rollback {
        chain: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

/// What a statement leaves unsaid is None.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionModes {
    pub isolation: Option<Isolation>,
    pub read_only: Option<bool>,
    pub deferrable: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Isolation {
    ReadUncommitted,
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Isolation {
    /// As `SHOW transaction_isolation` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Isolation::ReadUncommitted => "read uncommitted",
            Isolation::ReadCommitted => "read committed",
            Isolation::RepeatableRead => "repeatable read",
            Isolation::Serializable => "serializable",
        }
    }

    pub fn named(name: &str) -> Option<Isolation> {
        use Isolation::*;
        let levels = [ReadUncommitted, ReadCommitted, RepeatableRead, Serializable];
        levels.into_iter().find(|level| level.name().eq_ignore_ascii_case(name))
    }
}

/// Names are in lower case. `TIME ZONE`, `NAMES`, `SCHEMA` and `ROLE` come under their settings'.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Setting {
    /// `SET name TO a, b`, with the values unquoted.
    Values { name: String, values: Vec<String> },
    /// `SET name TO DEFAULT`
    Default(String),
    /// `RESET name`, which differs from the above in its command tag. None is `RESET ALL`.
    Reset(Option<String>),
    /// `SET TRANSACTION ...`
    Transaction(TransactionModes),
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION ...`
    SessionCharacteristics(TransactionModes),
    /// `SET TRANSACTION SNAPSHOT '...'`
    Snapshot(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    All,
    Plans,
    Sequences,
    Temporary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
    Absolute,
    Relative,
}

/// A statement inside another, to be parsed and run by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    pub text: String,
    /// To be added to the position of an error in `text`.
    pub characters_before: usize,
}
