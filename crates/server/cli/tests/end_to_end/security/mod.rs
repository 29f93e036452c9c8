//! The claims of `docs/security.md`, each attacked from outside.

mod auditors;
mod customers;
mod eavesdroppers;
mod offenders;
mod revocations;
mod rotation;
mod strangers;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

/// Sends one request in plain HTTP, such as `GET /ping`, and returns all that comes back.
fn plain_http(address: &str, call: &str, token: Option<&str>) -> String {
    let bearer = token.map_or(String::new(), |token| format!("authorization: Bearer {token}\r\n"));
    let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    let head = format!(
        "{call} HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\nif-match: *\r\n{bearer}\r\n"
    );
    socket.write_all(head.as_bytes()).unwrap();
    socket.read_to_string(&mut answer).unwrap();
    answer
}

/// What psql prints for a statement, or else its complaint.
fn psql(url: &str, statement: &str) -> Result<String, String> {
    let output = Command::new("psql").args([url, "-XAtc", statement]).output().unwrap();
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

fn password(url: &str) -> &str {
    url.split_once('@').unwrap().0.rsplit_once(':').unwrap().1
}

fn holds(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}
