//! The `rookery` command: runs a node, runs a cluster on this machine, or calls a cluster's API.
//!
//! Every command returns an [`Output`], printed as text or as JSON, or fails with one line.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

mod backup;
mod client;
mod db;
mod examples;
mod fleet;
mod import;
mod local;
mod log;
mod node;
mod output;
mod quota;
mod secret;
mod tls;
mod token;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use clap_complete::Shell;
use serde_json::json;

use crate::client::Endpoint;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: rookery_node::Allocator = rookery_node::ALLOCATOR;

const EXIT_USAGE: u8 = 2;

/// A hosted, replicated SQL database that speaks PostgreSQL.
#[derive(Parser)]
#[command(name = "rookery", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    endpoint: Endpoint,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Create and manage databases
    #[command(subcommand)]
    Db(db::Command),
    /// Look after a cluster's nodes
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Run a cluster on this machine
    #[command(subcommand)]
    Local(local::Command),
    /// Run one node of a cluster, until it is stopped
    Node(Box<node::Options>),
    /// Turn freshly started nodes into a cluster, once, and print the operator's token
    Init(secret::SecretFile),
    /// Print the operator's token again, or issue, list and revoke others
    Token(token::Options),
    /// Show how much a customer may ask for over all its databases, or change that
    Quota(quota::Options),
    /// Print a script with which a shell completes these commands
    Completions { shell: Shell },
    /// Make one cut for the node that started this process
    #[command(hide = true)]
    Cut,
    /// Guard the SQL port of the node that started this process
    #[command(hide = true)]
    Guard,
}

fn main() -> ExitCode {
    let matches = examples::add(Arguments::command(), "rookery").try_get_matches();
    let arguments = match matches.and_then(|matches| Arguments::from_arg_matches(&matches)) {
        Ok(arguments) => arguments,
        Err(error) => return refuse(&error),
    };
    let json = arguments.json;
    match run(arguments) {
        Ok(output) => {
            // The work is done, and a reader that has gone away is no reason to say otherwise.
            _ = io::stdout().write_all(output.render(json).as_bytes());
            output.warning.inspect(|warning| eprintln!("warning: {warning}"));
            ExitCode::SUCCESS
        }
        Err(error) => {
            eprintln!("error: {}", one_line(&format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}

fn run(Arguments { command, endpoint, .. }: Arguments) -> Result<Output> {
    match command {
        Command::Db(command) => command.run(&endpoint.client()?),
        Command::Fleet(command) => command.run(&endpoint.client()?),
        Command::Local(command) => command.run(),
        Command::Node(options) => options.run(),
        Command::Init(secret) => secret.init(&endpoint),
        Command::Token(options) => options.run(&endpoint),
        Command::Quota(options) => options.run(&endpoint.client()?),
        Command::Completions { shell } => completions(shell),
        Command::Cut => match rookery_node::serve_cut()? {},
        Command::Guard => match rookery_node::serve_guard()? {},
    }
}

fn completions(shell: Shell) -> Result<Output> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "rookery", &mut script);
    let script = String::from_utf8(script)?;
    Ok(Output::new(&json!({ "script": script }), script.trim_end()))
}

fn refuse(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let text = error.to_string();
    eprintln!("{}; see --help", one_line(text.split("\n\n").next().unwrap_or_default()));
    ExitCode::from(EXIT_USAGE)
}

fn one_line(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}
