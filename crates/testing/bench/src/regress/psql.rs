//! Reads a script as psql does, and yields what psql would send.
//!
//! It follows quotes, comments and parentheses to find where a statement ends, substitutes
//! variables, and collects the rows that follow `COPY FROM STDIN`. Of the backslash commands it obeys
//! those that decide what is sent. The rest only describe objects or format output, and are dropped.

use std::collections::HashMap;
use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;

macro_rules! patterns {
    ($($name:ident = $pattern:literal;)*) => {
        $(static $name: LazyLock<Regex> = LazyLock::new(|| Regex::new($pattern).expect("it is valid"));)*
    };
}
pub(super) use patterns;

patterns! {
    // Whatever must be taken whole, but for block comments and dollar quotes, which need counting.
    TOKEN = r#"(?s)\A(?:--[^\n]*|[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|[\w&&[^0-9]][\w$]*|::|.)"#;
    DOLLAR_QUOTE = r"\A\$(?:[\w&&[^0-9]]\w*)?\$";
    VARIABLE = r#"\A:(?:(\w+)|'(\w+)'|"(\w+)")"#;
    ARGUMENT = r"'((?:[^']|'')*)'|:(\w+)|([^\s']+)";
    ROUTINE = r"(?i)\Acreate\s+(or\s+replace\s+)?(function|procedure)";
    FROM_CLIENT = r"(?is)\bcopy\b[^;]*?\bfrom\s+std(in|out)\b";
    FROM_FILE = r"(?is)\A(copy\b.*?\bfrom\s+)'([^']+)'(.*)";
    COPY_LINE = r"(?im)^\s*copy\b.*;";
    END_OF_ROWS = r"(?m)^\\\.$";
}

pub enum Step {
    Send(Statement),
    Reconnect,
}

#[derive(Debug, Default, PartialEq)]
pub struct Statement {
    pub sql: String,
    /// The rows of each `COPY FROM` in it.
    pub inputs: Vec<String>,
    /// The line on which it ends.
    pub line: usize,
    /// From `\gset`: its row's columns become variables, with this before their names.
    pub variable_prefix: Option<String>,
}

pub struct Script<'a> {
    text: &'a str,
    rest: &'a str,
    variables: HashMap<String, String>,
}

impl<'a> Script<'a> {
    /// The directory is the suite's, where scripts look for their data.
    pub fn new(text: &'a str, directory: &Path) -> Script<'a> {
        let variables = HashMap::from([("abs_srcdir".to_owned(), directory.display().to_string())]);
        Script { text, rest: text, variables }
    }

    pub fn set(&mut self, name: String, value: String) {
        self.variables.insert(name, value);
    }

    fn take(&mut self, length: usize) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at(length.min(self.rest.len()));
        taken
    }

    fn take_line(&mut self) -> &'a str {
        self.take(self.rest.find('\n').unwrap_or(self.rest.len()))
    }

    fn take_token(&mut self) -> Option<&'a str> {
        let rest = self.rest;
        let length = if let Some(quote) = DOLLAR_QUOTE.find(rest) {
            rest[quote.end()..].find(quote.as_str()).map_or(rest.len(), |at| at + 2 * quote.len())
        } else if rest.starts_with("/*") {
            comment_length(rest.as_bytes())
        } else {
            TOKEN.find(rest)?.len()
        };
        Some(self.take(length))
    }

    fn take_variable(&mut self) -> Option<String> {
        let found = VARIABLE.captures(self.rest)?;
        let (mention, [name]) = found.extract();
        let value = self.variables.get(name)?.clone();
        self.take(mention.len());
        Some(match &mention[1..2] {
            quote @ ("'" | "\"") => {
                format!("{quote}{}{quote}", value.replace(quote, &quote.repeat(2)))
            }
            _ => value,
        })
    }

    /// A `COPY` that is meant to fail at once may have no rows after it.
    fn take_rows(&mut self) -> Option<String> {
        let end = END_OF_ROWS.find(self.rest)?;
        let (_, rows) = self.rest[..end.start()].split_once('\n')?;
        (!COPY_LINE.is_match(rows)).then(|| {
            self.take(end.end());
            rows.to_owned()
        })
    }

    fn assign(&mut self, arguments: &str) {
        let mut words = ARGUMENT.captures_iter(arguments).map(|found| match found.extract() {
            (word, [name]) if word.starts_with(':') => {
                self.variables.get(name).cloned().unwrap_or_default()
            }
            (_, [text]) => text.replace("''", "'"),
        });
        if let Some((name, value)) = words.next().map(|name| (name, words.collect())) {
            self.set(name, value);
        }
    }

    fn finish(&mut self, sql: &str, variable_prefix: Option<String>) -> Step {
        let line = self.text[..self.text.len() - self.rest.len()].lines().count();
        let mut sql = sql.trim().to_owned();
        let mut inputs: Vec<_> =
            FROM_CLIENT.find_iter(&sql).filter_map(|_| self.take_rows()).collect();
        // A tenant cannot read the server's files, so the client sends them.
        if let Some((_, [head, path, tail])) = FROM_FILE.captures(&sql).map(|it| it.extract())
            && let Ok(rows) = std::fs::read_to_string(path)
        {
            inputs.push(rows);
            sql = format!("{head}stdin{tail}");
        }
        Step::Send(Statement { sql, inputs, line, variable_prefix })
    }
}

impl Iterator for Script<'_> {
    type Item = Step;

    fn next(&mut self) -> Option<Step> {
        let (mut sql, mut depth) = (String::new(), 0_usize);
        loop {
            if let Some(value) = self.take_variable() {
                sql += &value;
                continue;
            }
            let token = self.take_token()?;
            let is_comment = token.starts_with("--") || token.starts_with("/*");
            if sql.is_empty() && (is_comment || token.trim().is_empty()) {
                continue;
            }
            match token.to_ascii_lowercase().as_str() {
                ";" if depth == 0 => return Some(self.finish(&sql, None)),
                "\\" if self.rest.starts_with(';') => sql += self.take(1),
                "\\" => {
                    let line = self.take_line();
                    let (command, arguments) = line.split_once(' ').unwrap_or((line, ""));
                    match command {
                        "c" | "connect" => return Some(Step::Reconnect),
                        "copy" => return Some(self.finish(line, None)),
                        "g" | "gx" => return Some(self.finish(&sql, None)),
                        "gset" => {
                            return Some(self.finish(&sql, Some(arguments.trim().to_owned())));
                        }
                        "set" => self.assign(arguments),
                        _ => sql.clear(),
                    }
                }
                word => {
                    match word {
                        "(" => depth += 1,
                        ")" => depth = depth.saturating_sub(1),
                        "begin" | "case" if ROUTINE.is_match(&sql) => depth += 1,
                        "end" if ROUTINE.is_match(&sql) => depth = depth.saturating_sub(1),
                        _ => {}
                    }
                    sql += token;
                }
            }
        }
    }
}

/// Block comments nest.
fn comment_length(text: &[u8]) -> usize {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 && at < text.len() {
        match text.get(at..at + 2) {
            Some(b"/*") => (at, depth) = (at + 2, depth + 1),
            Some(b"*/") => (at, depth) = (at + 2, depth - 1),
            _ => at += 1,
        }
    }
    at
}

/// The statement without its comments, and with nothing inside its outermost parentheses.
pub fn outermost(sql: &str) -> String {
    let (mut script, mut depth, mut kept) = (Script::new(sql, Path::new("")), 0, String::new());
    while let Some(token) = script.take_token() {
        depth -= i32::from(token == ")");
        if depth == 0 && !token.starts_with("--") && !token.starts_with("/*") {
            kept += token;
        }
        depth += i32::from(token == "(");
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_is_cut_where_psql_cuts_it() {
        let text = "-- a; b\n\\set n 'it''s'\nselect ';', $x$;$x$, /* /* ; */ ; */ :'n', a::n;\n\\d t\n\
                    copy t (nothing) from stdin;\ncopy t from stdin;\n1\n\\.\nselect 1\\; select 2 \\gset p";
        let sent = Script::new(text, Path::new("")).map(|step| match step {
            Step::Send(it) => {
                format!("{} {} {:?} {:?}", it.line, it.sql, it.inputs, it.variable_prefix)
            }
            Step::Reconnect => unreachable!(),
        });
        let expected = [
            "3 select ';', $x$;$x$, /* /* ; */ ; */ 'it''s', a::n [] None",
            "5 copy t (nothing) from stdin [] None",
            "6 copy t from stdin [\"1\\n\"] None",
            "9 select 1; select 2 [] Some(\"p\")",
        ];
        assert_eq!(sent.collect::<Vec<_>>(), expected);
    }
}
