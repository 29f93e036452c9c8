//! The examples under every command's `--help`, which are written in `examples.txt`.
//!
//! A command shows those that run it. A group of commands shows the first of each.

use clap::Command;

const TEXT: &str = include_str!("examples.txt");

struct Example {
    purpose: &'static str,
    line: &'static str,
}

impl Example {
    fn all() -> impl Iterator<Item = Example> {
        let pairs = TEXT.trim().split("\n\n").filter_map(|pair| pair.split_once('\n'));
        pairs.map(|(purpose, line)| Example { purpose, line })
    }

    fn of(command: &str) -> impl Iterator<Item = Example> {
        Example::all().filter(move |it| format!("{} ", it.line).starts_with(&format!("{command} ")))
    }
}

/// `path` is the words that lead to `command`, its own name included.
pub fn add(command: Command, path: &str) -> Command {
    let below = |it: &Command| format!("{path} {}", it.get_name());
    let examples: Vec<Example> = match command.has_subcommands() {
        true => command.get_subcommands().filter_map(|it| Example::of(&below(it)).next()).collect(),
        false => Example::of(path).collect(),
    };
    let texts = examples.iter().map(|Example { purpose, line }| format!("  {purpose}\n  {line}"));
    let heading = command.get_styles().get_header();
    let help = format!("{heading}Examples:{heading:#}\n{}", Vec::from_iter(texts).join("\n\n"));
    command.after_help(help).mut_subcommands(|it| {
        let path = below(&it);
        add(it, &path)
    })
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, Parser};

    use super::*;
    use crate::Arguments;

    #[test]
    fn every_command_has_an_example() {
        let mut commands = vec![("rookery".to_owned(), Arguments::command())];
        while let Some((path, command)) = commands.pop() {
            assert!(Example::of(&path).next().is_some(), "examples.txt lacks `{path}`");
            let shown = command.get_subcommands().filter(|it| !it.is_hide_set());
            commands.extend(shown.map(|it| (format!("{path} {}", it.get_name()), it.clone())));
        }
    }

    #[test]
    fn every_example_is_a_valid_command() {
        for Example { purpose, line } in Example::all() {
            assert!(purpose.starts_with("# ") && !line.contains('\n'), "{purpose}");
            let words = line.split(' ').take_while(|word| !["|", ">"].contains(word));
            Arguments::try_parse_from(words).unwrap_or_else(|error| panic!("{line}: {error}"));
        }
    }
}
