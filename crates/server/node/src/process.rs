//! The process as a whole: its limits and its end.

use std::os::fd::{FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::{env, fs, io, panic, thread};

use anyhow::{Context, Result};
use rookery_runtime::panic::{is_changing_shared_state, is_contained};
use rustix::fs::Mode;

use crate::crash::{IS_ENDING, WARNING_MAX};

/// Every client and every file of the store takes a descriptor.
pub fn raise_open_file_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Whatever the node or its libraries create is for its own user alone, in whichever directory.
pub fn keep_files_private() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// The machine's memory, or the container's if that is less.
pub fn memory_bytes() -> Result<u64> {
    let machine = listed_bytes("/proc/meminfo", "MemTotal:");
    let container = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"]
        .into_iter()
        .filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok());
    container
        .chain(machine)
        .min()
        .context("cannot tell how much memory there is; give --node-memory")
}

pub fn resident_bytes() -> Option<u64> {
    let pages = fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<u64>().ok()? * rustix::param::page_size() as u64)
}

fn listed_bytes(file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let kibibytes = text.split_once(label)?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

/// Where there is a `/proc`, this is the running build even after an upgrade has replaced its file.
pub fn own_program() -> io::Result<PathBuf> {
    let running = PathBuf::from("/proc/self/exe");
    if running.exists() { Ok(running) } else { env::current_exe() }
}

/// The descriptors that outlive an `exec`, beyond the standard three. The log's library opens its files so.
#[allow(unsafe_code)]
fn heritable_files() -> Vec<RawFd> {
    let listed = fs::read_dir("/proc/self/fd").map(|entries| {
        Vec::from_iter(entries.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok()))
    });
    let limit = || rlimit::Resource::NOFILE.get_soft().map_or(1 << 20, |it| it.min(1 << 20));
    let all = listed.unwrap_or_else(|_| Vec::from_iter(0..limit() as RawFd));
    // SAFETY: it only reads the flags, and gives -1 for one that has been closed since.
    let is_heritable = |&it: &RawFd| it > 2 && unsafe { libc::fcntl(it, libc::F_GETFD) } == 0;
    all.into_iter().filter(is_heritable).collect()
}

/// A child of the node calls this first. A file that it kept open would keep its room, and its rows, once it is deleted.
#[allow(unsafe_code)]
pub fn close_inherited_files() {
    // SAFETY: nothing in this process owns them, since all that it opens is closed by an `exec`.
    heritable_files().into_iter().for_each(|it| drop(unsafe { OwnedFd::from_raw_fd(it) }));
}

/// Runs the same command afresh in this process, which whoever started it goes on watching.
#[allow(unsafe_code)]
pub fn start_over() -> ! {
    for file in heritable_files() {
        // SAFETY: it only sets a flag.
        unsafe { libc::fcntl(file, libc::F_SETFD, libc::FD_CLOEXEC) };
    }
    let exec = |program| Command::new(program).args(env::args_os().skip(1)).exec();
    tracing::error!("cannot start over: {}", env::current_exe().map_or_else(|error| error, exec));
    exit_at_once(1)
}

/// Runs no destructors: RocksDB's would wait for its compactions, and nothing durable needs them.
pub fn exit_at_once(status: i32) -> ! {
    signal_hook::low_level::exit(status)
}

/// Has a panic under a lock on shared state end the process without unwinding, so that the lock is
/// never freed and nobody sees what is broken. So does any other panic that is not contained.
/// `warn` is waited for first, for a while. It runs on a thread of its own, since it may need that very lock.
pub fn exit_at_fatal_panic(warn: impl Fn() + Send + Sync + 'static) {
    let (report, warn) = (panic::take_hook(), Arc::new(warn));
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if is_changing_shared_state() || !is_contained() {
            IS_ENDING.store(true, SeqCst);
            let (warn, (warned, wait)) = (warn.clone(), mpsc::channel());
            _ = thread::Builder::new().spawn(move || {
                warn();
                warned.send(())
            });
            _ = wait.recv_timeout(WARNING_MAX);
            exit_at_once(101);
        }
    }));
}

/// Until it runs its program, a child has every file that any test has open, and so keeps locks and
/// ports that were let go of. A test that starts one holds this for writing, and a test that takes
/// a lock or a port again holds it for reading.
#[cfg(test)]
pub static CHILDREN: parking_lot::RwLock<()> = parking_lot::RwLock::new(());

#[cfg(test)]
mod tests {
    use rookery_runtime::panic::{Mutex, contain_call};

    use super::*;
    use crate::threads::scheduler::Scheduler;

    struct Unwound;

    impl Drop for Unwound {
        fn drop(&mut self) {
            println!("freed the lock");
        }
    }

    /// It runs itself again, since the process ends.
    #[test]
    fn a_panic_under_a_shared_lock_ends_the_process_without_freeing_it() {
        static SHARED: Mutex<()> = Mutex::new(());
        if env::var_os("PLANTED_PANIC").is_some() {
            exit_at_fatal_panic(|| drop(SHARED.lock()));
            _ = contain_call(|| panic!("under no lock"));
            println!("outlived the first");
            _ = contain_call(|| {
                let _unwound = Unwound;
                let _guard = SHARED.lock();
                panic!("in the middle of a change");
            });
            return println!("freed the lock");
        }
        let _alone = CHILDREN.write();
        let mut again = Command::new(env::current_exe().unwrap());
        again.args(["a_panic_under_a_shared_lock", "--nocapture"]).env("PLANTED_PANIC", "1");
        let output = again.output().unwrap();
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(said.contains("outlived the first") && !said.contains("freed the lock"), "{said}");
        assert_eq!(output.status.code(), Some(101));
    }

    /// The warning needs a worker, as a link does, and the only one first meets tasks that want the lock.
    #[test]
    fn peers_are_warned_of_a_panic_though_other_tasks_wait_for_its_lock() {
        static SHARED: Mutex<()> = Mutex::new(());
        if env::var_os("PLANTED_PANIC").is_some() {
            let scheduler = Scheduler::start(1).unwrap();
            exit_at_fatal_panic(|| {
                let (sent, wait) = mpsc::channel();
                (0..3).for_each(|_| scheduler.spawn(async { drop(SHARED.lock()) }));
                scheduler.spawn(async move { sent.send(()).unwrap() });
                wait.recv().inspect(|()| println!("peers were warned")).unwrap();
            });
            let _guard = SHARED.lock();
            panic!("in the middle of a change");
        }
        let _alone = CHILDREN.write();
        let mut again = Command::new(env::current_exe().unwrap());
        again.args(["peers_are_warned_of_a_panic", "--nocapture"]).env("PLANTED_PANIC", "1");
        let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
        assert!(said.contains("peers were warned"), "{said}");
    }

    #[test]
    fn a_panic_on_a_thread_that_nobody_watches_ends_the_process() {
        if env::var_os("PLANTED_PANIC").is_some() {
            exit_at_fatal_panic(|| println!("peers were warned"));
            return drop(thread::spawn(|| panic!("in some upkeep")).join());
        }
        let _alone = CHILDREN.write();
        let mut again = Command::new(env::current_exe().unwrap());
        again.args(["a_panic_on_a_thread_that_nobody", "--nocapture"]).env("PLANTED_PANIC", "1");
        let output = again.output().unwrap();
        assert!(String::from_utf8(output.stdout).unwrap().contains("peers were warned"));
        assert_eq!(output.status.code(), Some(101));
    }
}
