//! Running the cutter in a child process, so that its crashes and its memory are not the node's.
//!
//! The child is this very program. The two talk over a socket that stands in for the child's
//! standard input, since METIS prints its complaints to standard output.

use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use rookery_partitioner::{Answer, Request};
use rookery_runtime::format;

use crate::process::own_program;

const CUT_TIME_MAX: Duration = Duration::from_secs(120);
use rustix::process::Pid;

use crate::threads::priority;

/// Only niced time is not taken for another task's, which would make the node seem slow. A cut must still end soon on a full node.
const NICENESS: i32 = 3;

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
    priority::demote(Pid::from_child(&child), NICENESS);
    let reply = exchange(ours, [format::encode(request), format::encode(&request.summary)]);
    if reply.is_err() {
        child.kill()?;
    }
    let status = child.wait()?;
    anyhow::ensure!(status.success(), "it ended with {status}");
    let [answer, summary] = reply?;
    let mut answer = format::decode(&answer)?;
    if let Answer::Cut(cut) = &mut answer {
        cut.summary = format::decode(&summary)?;
    }
    Ok(answer)
}

/// Each way there is a message, and then the field that it skips.
type Frames = [Vec<u8>; 2];

fn exchange(mut socket: UnixStream, request: Frames) -> io::Result<Frames> {
    socket.set_write_timeout(Some(CUT_TIME_MAX))?;
    socket.set_read_timeout(Some(CUT_TIME_MAX))?;
    send(&mut socket, request)?;
    receive(&mut socket)
}

fn send(socket: &mut UnixStream, [first, second]: Frames) -> io::Result<()> {
    [&first.len().to_ne_bytes()[..], &first, &second]
        .iter()
        .try_for_each(|it| socket.write_all(it))?;
    socket.shutdown(Shutdown::Write)
}

fn receive(socket: &mut UnixStream) -> io::Result<Frames> {
    let mut length = [0; size_of::<usize>()];
    socket.read_exact(&mut length)?;
    let (mut first, mut second) = (vec![0; usize::from_ne_bytes(length)], Vec::new());
    socket.read_exact(&mut first)?;
    socket.read_to_end(&mut second).map(|_| [first, second])
}

/// The whole life of the child.
pub fn serve_cut() -> Result<Infallible> {
    crate::process::close_inherited_files();
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let request = {
        let [request, summary] = receive(&mut socket)?;
        Request { summary: format::decode(&summary)?, ..format::decode(&request)? }
    };
    let answer = rookery_partitioner::answer(&request);
    let summary = if let Answer::Cut(cut) = &answer { cut.summary.as_ref() } else { None };
    send(&mut socket, [format::encode(&answer), format::encode(&summary)])?;
    std::process::exit(0)
}
