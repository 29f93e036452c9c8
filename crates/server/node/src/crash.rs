//! Warning the node's peers of a crash: an overflow of the stack, an abort, or a fault in C.
//!
//! A gateway cannot tell such a death from a `kill -9`, after which it sends a statement to the next
//! leader. So the thread that crashed is held in its signal handler while the others tell every peer.

#![allow(unsafe_code)]

use std::io::{self, PipeWriter, Read, Write};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP, c_int, c_void, siginfo_t};

const SIGNALS: [c_int; 6] = [SIGSEGV, SIGBUS, SIGABRT, SIGILL, SIGFPE, SIGTRAP];
/// A peer may be away, and the thread may hold a lock that the warning needs.
pub(crate) const WARNING_MAX: Duration = Duration::from_secs(2);
const POLLS: u32 = 400;

static ALARM: OnceLock<Alarm> = OnceLock::new();
static HAS_WARNED: AtomicBool = AtomicBool::new(false);
/// A thread is held until the peers have been warned, and may have any lock. So no worker waits for one any more.
pub(crate) static IS_ENDING: AtomicBool = AtomicBool::new(false);

struct Alarm {
    bell: PipeWriter,
    /// One of these reports an overflow of the stack.
    former_actions: [libc::sigaction; SIGNALS.len()],
}

/// Has a crash end the process only once `warn` has returned, or has taken too long. Only the first call counts.
pub fn warn_of_crash(warn: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let (mut ring, bell) = io::pipe()?;
    if ALARM.set(Alarm { bell, former_actions: SIGNALS.map(action_for) }).is_err() {
        return Ok(());
    }
    thread::Builder::new().name("crash".into()).spawn(move || {
        if ring.read_exact(&mut [0]).is_ok() {
            warn();
            HAS_WARNED.store(true, SeqCst);
        }
    })?;
    for signal in SIGNALS {
        let mut action = action_for(signal);
        action.sa_sigaction = hold as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        set_action(signal, &action);
    }
    Ok(())
}

/// A signal handler, so it takes no lock and allocates nothing.
extern "C" fn hold(signal: c_int, info: *mut siginfo_t, _: *mut c_void) {
    let Some(Alarm { bell, former_actions }) = ALARM.get() else { return };
    IS_ENDING.store(true, SeqCst);
    _ = { bell }.write(&[0]);
    for _ in (0..POLLS).take_while(|_| !HAS_WARNED.load(SeqCst)) {
        thread::sleep(WARNING_MAX / POLLS);
    }
    SIGNALS.into_iter().zip(former_actions).for_each(|(it, action)| set_action(it, action));
    // SAFETY: the kernel gives a handler with SA_SIGINFO a valid `info`.
    let was_sent = unsafe { (*info).si_code } <= 0;
    // A fault comes again by itself once this returns.
    if was_sent || signal == SIGTRAP {
        _ = signal_hook::low_level::emulate_default_handler(signal);
    }
}

fn action_for(signal: c_int) -> libc::sigaction {
    // SAFETY: zeros are a valid action, and the call only fills it in.
    unsafe {
        let mut action = std::mem::zeroed();
        libc::sigaction(signal, null_mut(), &raw mut action);
        action
    }
}

fn set_action(signal: c_int, action: &libc::sigaction) {
    // SAFETY: its handler is `hold`, or the one that the signal had.
    unsafe { libc::sigaction(signal, action, null_mut()) };
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::hint::black_box;
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    fn recurse(depth: u64) -> u64 {
        if black_box(depth) == u64::MAX { 0 } else { black_box(recurse(depth + 1)) + 1 }
    }

    /// It runs itself again, since the process ends.
    #[test]
    fn a_crash_ends_the_process_only_after_the_warning() {
        if let Ok(crash) = env::var("PLANTED_CRASH") {
            rlimit::setrlimit(rlimit::Resource::CORE, 0, 0).unwrap();
            warn_of_crash(|| eprintln!("peers were warned")).unwrap();
            match &*crash {
                "overflow" => _ = recurse(0),
                // SAFETY: none, it is meant to crash.
                "fault" => _ = black_box(unsafe { libc::strlen(black_box(std::ptr::dangling())) }),
                _ => std::process::abort(),
            }
            return;
        }
        let _alone = crate::process::CHILDREN.write();
        for (crash, signal) in [("overflow", SIGABRT), ("fault", SIGSEGV), ("abort", SIGABRT)] {
            let mut again = Command::new(env::current_exe().unwrap());
            again.args(["a_crash_ends_the_process", "--nocapture"]).env("PLANTED_CRASH", crash);
            let output = again.output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(said.contains("peers were warned"), "{crash}: {said}");
            assert_eq!(said.contains("overflowed its stack"), crash == "overflow", "{said}");
            assert_eq!(output.status.signal(), Some(signal), "{crash}");
        }
    }
}
