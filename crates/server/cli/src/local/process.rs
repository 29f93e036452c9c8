//! A node's process, as known to commands that did not start it.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

const POLL_PAUSE: Duration = Duration::from_millis(10);
/// How long a node may take to finish its transactions and hand over before it is killed.
const STOP_PATIENCE: Duration = Duration::from_secs(15);

/// Ids are reused, so a process is its id together with the time at which it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    pub id: u32,
    start_ticks: u64,
}

impl Process {
    /// `None` if it has ended, even if its parent has yet to collect it.
    pub fn find(id: u32) -> Option<Process> {
        let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
        // The fields of proc(5) from the third on. The second is a name, and may hold anything.
        let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let (state, threads, start_ticks) = (fields.first()?, fields.get(17)?, fields.get(19)?);
        // While any thread is still on its way out, the process keeps its ports and locks.
        let has_ended = matches!(*state, "Z" | "X") && matches!(*threads, "0" | "1");
        (!has_ended).then_some(Process { id, start_ticks: start_ticks.parse().ok()? })
    }

    /// The process that [`Process::record`] wrote to `path`, if it still runs.
    pub fn recorded(path: &Path) -> Option<Process> {
        let text = fs::read_to_string(path).ok()?;
        let (id, start_ticks) = text.trim().split_once('\n')?;
        let process = Process { id: id.parse().ok()?, start_ticks: start_ticks.parse().ok()? };
        process.is_running().then_some(process)
    }

    pub fn record(self, path: &Path) -> Result<()> {
        fs::write(path, format!("{}\n{}\n", self.id, self.start_ticks))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn is_running(self) -> bool {
        Process::find(self.id) == Some(self)
    }

    fn signal(self, signal: Signal) {
        let id = i32::try_from(self.id).ok().and_then(Pid::from_raw);
        if let Some(id) = id.filter(|_| self.is_running()) {
            // If it fails, the process has just ended or is another user's, which waiting reveals.
            _ = kill_process(id, signal);
        }
    }
}

/// Asks them all to stop, paused ones too, and kills those that take too long.
pub fn stop(processes: &[Process]) -> Result<()> {
    for process in processes {
        process.signal(Signal::TERM);
        process.signal(Signal::CONT);
    }
    if have_ended(processes, STOP_PATIENCE) { Ok(()) } else { kill(processes) }
}

pub fn kill(processes: &[Process]) -> Result<()> {
    processes.iter().for_each(|process| process.signal(Signal::KILL));
    ensure!(have_ended(processes, STOP_PATIENCE), "a node will not die; is it another user's?");
    Ok(())
}

pub fn have_ended(processes: &[Process], patience: Duration) -> bool {
    let deadline = Instant::now() + patience;
    while processes.iter().any(|process| process.is_running()) {
        if Instant::now() > deadline {
            return false;
        }
        sleep(POLL_PAUSE);
    }
    true
}
