//! The commands of the replication protocol, which PostgreSQL's SQL grammar does not have.

use std::collections::{BTreeMap, VecDeque};

use rookery_value::{Error, Lsn, Result, SqlState, text};

#[derive(Debug, PartialEq, Eq)]
pub enum Command {
    Identify,
    Create { slot: String, plugin: String, is_temporary: bool, snapshot: SnapshotUse },
    Drop { slot: String, waits: bool },
    Start { slot: String, position: Lsn, publications: Vec<String>, is_binary: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotUse {
    Export,
    Use,
    Nothing,
}

#[derive(PartialEq)]
enum Token {
    /// In lower case.
    Word(String),
    /// An identifier or a string.
    Quoted(String),
    Sign(char),
}

struct Tokens(VecDeque<Token>);

fn syntax_error() -> Error {
    Error::new(SqlState::SYNTAX_ERROR, "syntax error")
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn physical() -> Error {
    Error::unsupported("physical replication")
}

fn is_in_word(character: char) -> bool {
    character.is_alphanumeric() || "_$/".contains(character)
}

impl Tokens {
    fn of(text: &str) -> Result<Tokens> {
        let (mut tokens, mut rest) = (VecDeque::new(), text.chars().peekable());
        while let Some(first) = rest.next() {
            let mut own = String::new();
            tokens.push_back(match first {
                _ if first.is_whitespace() => continue,
                '"' | '\'' => loop {
                    match rest.next().ok_or_else(syntax_error)? {
                        last if last == first && rest.next_if_eq(&first).is_none() => {
                            break Token::Quoted(own);
                        }
                        inner => own.push(inner),
                    }
                },
                _ if is_in_word(first) => {
                    own.push(first);
                    own.extend(std::iter::from_fn(|| rest.next_if(|&it| is_in_word(it))));
                    Token::Word(own.to_ascii_lowercase())
                }
                _ => Token::Sign(first),
            });
        }
        Ok(Tokens(tokens))
    }

    fn eat(&mut self, word: &str) -> bool {
        self.0.pop_front_if(|it| matches!(it, Token::Word(own) if own == word)).is_some()
    }

    fn eat_sign(&mut self, sign: char) -> bool {
        self.0.pop_front_if(|it| *it == Token::Sign(sign)).is_some()
    }

    fn name(&mut self) -> Result<String> {
        match self.0.pop_front_if(|it| !matches!(it, Token::Sign(_))) {
            Some(Token::Word(name) | Token::Quoted(name)) => Ok(name),
            _ => Err(syntax_error()),
        }
    }

    /// One without a value is true.
    fn options(&mut self) -> Result<BTreeMap<String, String>> {
        let (mut options, mut goes_on) = (BTreeMap::new(), self.eat_sign('('));
        while goes_on {
            if options.insert(self.name()?, self.name().unwrap_or("true".into())).is_some() {
                return Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options"));
            }
            goes_on = self.eat_sign(',');
            if !goes_on && !self.eat_sign(')') {
                return Err(syntax_error());
            }
        }
        Ok(options)
    }
}

fn flag(name: &str, value: &str) -> Result<bool> {
    text::parse_bool(value).ok_or_else(|| {
        Error::new(SqlState::SYNTAX_ERROR, format!("{name} requires a Boolean value"))
    })
}

/// `None` if the text is SQL.
pub fn parse(text: &str) -> Result<Option<Command>> {
    let text = text.trim_start();
    let (first, rest) = text.split_at(text.find(|it| !is_in_word(it)).unwrap_or(text.len()));
    let read: fn(&mut Tokens) -> Result<Command> = match &*first.to_ascii_uppercase() {
        "IDENTIFY_SYSTEM" => |_| Ok(Command::Identify),
        "CREATE_REPLICATION_SLOT" => create,
        "DROP_REPLICATION_SLOT" => {
            |it| Ok(Command::Drop { slot: it.name()?, waits: it.eat("wait") })
        }
        "START_REPLICATION" => start,
        other @ ("BASE_BACKUP"
        | "TIMELINE_HISTORY"
        | "READ_REPLICATION_SLOT"
        | "ALTER_REPLICATION_SLOT") => {
            return Err(Error::unsupported(other));
        }
        _ => return Ok(None),
    };
    let mut tokens = Tokens::of(rest)?;
    let command = read(&mut tokens)?;
    tokens.eat_sign(';');
    if tokens.0.is_empty() { Ok(Some(command)) } else { Err(syntax_error()) }
}

fn create(tokens: &mut Tokens) -> Result<Command> {
    let (slot, is_temporary) = (tokens.name()?, tokens.eat("temporary"));
    if !tokens.eat("logical") {
        return Err(if tokens.eat("physical") { physical() } else { syntax_error() });
    }
    let (plugin, mut options) = (tokens.name()?, tokens.options()?);
    for (word, name, value) in [
        ("export_snapshot", "snapshot", "export"),
        ("noexport_snapshot", "snapshot", "nothing"),
        ("use_snapshot", "snapshot", "use"),
        ("two_phase", "two_phase", "true"),
    ] {
        options.extend(tokens.eat(word).then(|| (name.to_owned(), value.to_owned())));
    }
    let mut snapshot = SnapshotUse::Export;
    for (name, value) in &options {
        match (&**name, &**value) {
            ("snapshot", "export") => {}
            ("snapshot", "use") => snapshot = SnapshotUse::Use,
            ("snapshot", "nothing") => snapshot = SnapshotUse::Nothing,
            ("two_phase", _) if flag(name, value)? => {
                return Err(Error::unsupported("a two-phase slot"));
            }
            // Every slot outlives a failover.
            ("two_phase" | "failover", _) => _ = flag(name, value)?,
            _ => {
                return Err(invalid(format!(
                    "unrecognized option for CREATE_REPLICATION_SLOT: {name} \"{value}\""
                )));
            }
        }
    }
    Ok(Command::Create { slot, plugin, is_temporary, snapshot })
}

fn start(tokens: &mut Tokens) -> Result<Command> {
    let slot = if tokens.eat("slot") { tokens.name()? } else { return Err(physical()) };
    if !tokens.eat("logical") {
        return Err(physical());
    }
    let position = Lsn::parse(&tokens.name()?).ok_or_else(syntax_error)?;
    let (mut options, mut is_binary) = (tokens.options()?, false);
    let mut required =
        |name| options.remove(name).ok_or_else(|| invalid(format!("{name} parameter missing")));
    let version = required("proto_version")?;
    if !matches!(&*version, "1" | "2" | "3") {
        return Err(
            Error::unsupported(format!("proto_version {version}")).with_hint("Use 1, 2 or 3.")
        );
    }
    let publications = names(&required("publication_names")?)
        .map_err(|_| Error::new(SqlState::INVALID_NAME, "invalid publication_names syntax"))?;
    for (name, value) in &options {
        match &**name {
            "binary" => is_binary = flag(name, value)?,
            "two_phase" if flag(name, value)? => {
                return Err(Error::unsupported("two-phase decoding"));
            }
            // They only allow for what is never sent.
            "two_phase" | "messages" | "streaming" => _ = flag(name, value)?,
            _ => return Err(invalid(format!("unrecognized pgoutput option: {name}"))),
        }
    }
    Ok(Command::Start { slot, position, publications, is_binary })
}

/// A list of identifiers, any of which may be quoted.
fn names(list: &str) -> Result<Vec<String>> {
    let mut tokens = Tokens::of(list)?;
    let mut names = vec![tokens.name()?];
    while !tokens.0.is_empty() {
        if tokens.eat_sign(',') {
            names.push(tokens.name()?);
        } else {
            return Err(syntax_error());
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_are_read_as_their_clients_write_them() {
        let create = |is_temporary, snapshot| {
            Ok(Some(Command::Create {
                slot: "s".into(),
                plugin: "pgoutput".into(),
                is_temporary,
                snapshot,
            }))
        };
        let state = |text| parse(text).map_err(|error| error.state);
        assert_eq!(
            state("CREATE_REPLICATION_SLOT \"s\"  LOGICAL pgoutput"),
            create(false, SnapshotUse::Export)
        );
        assert_eq!(
            state("CREATE_REPLICATION_SLOT S TEMPORARY LOGICAL \"pgoutput\" (SNAPSHOT 'use');"),
            create(true, SnapshotUse::Use)
        );
        assert_eq!(
            state("CREATE_REPLICATION_SLOT s LOGICAL pgoutput NOEXPORT_SNAPSHOT"),
            create(false, SnapshotUse::Nothing)
        );
        let publications = vec!["A\"b".into(), "c".into()];
        assert_eq!(
            state(
                "START_REPLICATION SLOT s LOGICAL 1/A (\"proto_version\" '1', publication_names '\"A\"\"b\", C', binary)"
            ),
            Ok(Some(Command::Start {
                slot: "s".into(),
                position: Lsn(1 << 32 | 10),
                publications,
                is_binary: true
            }))
        );
        assert_eq!(state("SELECT 'IDENTIFY_SYSTEM"), Ok(None));
        assert_eq!(state("START_REPLICATION 0/0"), Err(SqlState::FEATURE_NOT_SUPPORTED));
        for malformed in [
            "IDENTIFY_SYSTEM x",
            "DROP_REPLICATION_SLOT",
            "DROP_REPLICATION_SLOT \"s",
            "START_REPLICATION SLOT s LOGICAL 1",
        ] {
            assert_eq!(state(malformed), Err(SqlState::SYNTAX_ERROR), "{malformed}");
        }
    }
}
