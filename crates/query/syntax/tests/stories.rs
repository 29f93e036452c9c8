//! Each block of a script in `stories/` is a simple query, and below it what the crate makes of it.
//! Run with `UPDATE_GOLDENFILES=1` to rewrite them, and review the difference.

use std::error::Error;
use std::fmt::Write;

use rookery_syntax::{Class, parse_script};

struct Runner;

impl goldenscript::Runner for Runner {
    type Command = goldenscript::Command;

    fn run(
        &mut self,
        command: &Self::Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        let mut output = String::new();
        let script = command.name.replace('⏎', "\n");
        match parse_script(&script) {
            Err(error) => writeln!(output, "{error} (at {:?})", error.position)?,
            Ok(pieces) => {
                for piece in pieces {
                    let text = piece.statement.text.replace('\n', "⏎");
                    match &piece.statement.class {
                        Class::Run if text == command.name => writeln!(output, "unchanged")?,
                        Class::Run => writeln!(output, "{}", text.trim_end())?,
                        class => writeln!(output, "{class:?}")?,
                    }
                    for literal in &piece.literals {
                        writeln!(output, "    {:?} {}", literal.kind, literal.text)?;
                    }
                }
            }
        }
        Ok(output)
    }
}

fn story(name: &str) {
    goldenscript::run(&mut Runner, format!("tests/stories/{name}")).unwrap();
}

#[test]
fn classes() {
    story("classes");
}

#[test]
fn lifting() {
    story("lifting");
}

#[test]
fn splitting() {
    story("splitting");
}
