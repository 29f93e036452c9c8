//! Running the cutter in a child process, so that its crashes and its memory are not the node's.
//!
//! The child is this very program. The two talk over a socket that stands in for the child's
//! standard input, since METIS prints its complaints to standard output.

use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use rookery_partitioner::{Answer, Request};
use rookery_runtime::format;

const CUT_TIME_MAX: Duration = Duration::from_secs(120);

pub fn in_child(request: &Request) -> Result<Answer, String> {
    ask_child(request).map_err(|error| format!("{error:#}"))
}

fn ask_child(request: &Request) -> Result<Answer> {
    let (ours, theirs) = UnixStream::pair()?;
    // Its output is dropped, since a panic's message could quote a tenant's keys.
    let mut child = (Command::new(own_program()?).arg("cut"))
        .stdin(OwnedFd::from(theirs))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()?;
    let reply = exchange(ours, &format::encode(request));
    if reply.is_err() {
        child.kill()?;
    }
    let status = child.wait()?;
    anyhow::ensure!(status.success(), "it ended with {status}");
    Ok(format::decode(&reply?)?)
}

/// Where there is a `/proc`, this is the running build even after an upgrade has replaced its file.
fn own_program() -> io::Result<PathBuf> {
    let running = PathBuf::from("/proc/self/exe");
    if running.exists() { Ok(running) } else { std::env::current_exe() }
}

fn exchange(mut socket: UnixStream, request: &[u8]) -> io::Result<Vec<u8>> {
    socket.set_write_timeout(Some(CUT_TIME_MAX))?;
    socket.set_read_timeout(Some(CUT_TIME_MAX))?;
    socket.write_all(request)?;
    socket.shutdown(Shutdown::Write)?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply)?;
    Ok(reply)
}

/// The whole life of the child.
pub fn serve_cut() -> Result<Infallible> {
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let request: Request = {
        let mut bytes = Vec::new();
        socket.read_to_end(&mut bytes)?;
        format::decode(&bytes)?
    };
    socket.write_all(&format::encode(&rookery_partitioner::answer(&request)))?;
    std::process::exit(0)
}
