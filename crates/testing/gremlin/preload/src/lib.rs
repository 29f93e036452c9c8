//! Stands between a node and the C library, and does what the node's [`Panel`] says.
//!
//! A process is a node if it has a `--data-dir` with a panel beside it. In any other, and before the
//! panel is found, every call goes straight through.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]
#![allow(unsafe_code, reason = "it stands in for functions of the C library")]

use std::ffi::{c_int, c_void};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use libc::{clockid_t, off_t, sockaddr, sockaddr_in, socklen_t, syscall, timespec};
use rookery_gremlin::Panel;

const DELAY_STEP: Duration = Duration::from_millis(1);

type ReadClock = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

static PANEL: OnceLock<&Panel> = OnceLock::new();
/// The C library's, which is much quicker than the system call.
static READ_CLOCK: OnceLock<ReadClock> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = on_load;

extern "C" fn on_load() {
    // SAFETY: the C library has this function, with this type.
    READ_CLOCK.get_or_init(|| unsafe {
        let found = libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr());
        std::mem::transmute::<*mut c_void, ReadClock>(found)
    });
    let data_dir = std::env::args_os().skip_while(|word| word != "--data-dir").nth(1);
    if let Some(panel) = data_dir.and_then(|it| Panel::open(Path::new(&it)).ok()) {
        PANEL.get_or_init(|| panel).is_obeyed.store(true, SeqCst);
    }
}

/// The panel and the inode, if `file` is on the node's disk. Its standard streams are not.
fn on_disk(file: c_int) -> Option<(&'static Panel, u64)> {
    let panel = PANEL.get().filter(|_| file > libc::STDERR_FILENO)?;
    // SAFETY: `stat` is plain numbers, and `fstat` only fills them in.
    let stat = unsafe {
        let mut stat: libc::stat = std::mem::zeroed();
        (libc::fstat(file, &mut stat) == 0).then_some(stat)?
    };
    let is_stored = matches!(stat.st_mode & libc::S_IFMT, libc::S_IFREG | libc::S_IFDIR);
    is_stored.then_some((panel, stat.st_ino))
}

fn fail(error: c_int) -> c_int {
    // SAFETY: every thread has an `errno`.
    unsafe { *libc::__errno_location() = error };
    -1
}

/// Lets `write` have as many of `count` bytes as there is room for.
fn store(
    file: c_int,
    count: usize,
    offset: impl FnOnce() -> off_t,
    write: impl FnOnce(usize) -> libc::c_long,
) -> isize {
    let Some((panel, inode)) = on_disk(file) else { return write(count) as isize };
    let mut fitting = count as u64;
    if panel.is_filling.load(SeqCst) {
        let use_up = |room: u64| Some(room.saturating_sub(count as u64));
        fitting = fitting.min(panel.room_bytes.fetch_update(SeqCst, SeqCst, use_up).unwrap_or(0));
    }
    if fitting == 0 && count > 0 {
        return fail(libc::ENOSPC) as isize;
    }
    panel.note_write(inode, offset() as u64);
    write(fitting as usize) as isize
}

fn flush(call: libc::c_long, file: c_int) -> c_int {
    // SAFETY: both kinds of flush take a descriptor and nothing else.
    let real = || unsafe { syscall(call, file) as c_int };
    let Some((panel, inode)) = on_disk(file) else { return real() };
    let began = Instant::now();
    while began.elapsed() < Duration::from_millis(panel.flush_delay_millis.load(SeqCst)) {
        std::thread::sleep(DELAY_STEP);
    }
    if panel.flushes_fail.load(SeqCst) {
        return fail(libc::EIO);
    }
    let outcome = real();
    if outcome == 0 && !panel.flushes_lie.load(SeqCst) {
        panel.note_flush(inode);
    }
    outcome
}

// SAFETY, for all that follows: each has the signature and the contract of the function that it
// is named after, and passes its caller's pointers on.

#[unsafe(no_mangle)]
unsafe extern "C" fn write(file: c_int, bytes: *const c_void, count: usize) -> isize {
    let offset = || unsafe { libc::lseek(file, 0, libc::SEEK_CUR) };
    store(file, count, offset, |count| unsafe { syscall(libc::SYS_write, file, bytes, count) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite(file: c_int, bytes: *const c_void, count: usize, at: off_t) -> isize {
    store(
        file,
        count,
        || at,
        |count| unsafe { syscall(libc::SYS_pwrite64, file, bytes, count, at) },
    )
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(file: c_int, bytes: *const c_void, count: usize, at: off_t) -> isize {
    unsafe { pwrite(file, bytes, count, at) }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    flush(libc::SYS_fsync, file)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    flush(libc::SYS_fdatasync, file)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    let outcome = match READ_CLOCK.get() {
        Some(read_clock) => unsafe { read_clock(clock, time) },
        None => unsafe { syscall(libc::SYS_clock_gettime, clock, time) as c_int },
    };
    if let (libc::CLOCK_REALTIME, 0, Some(panel)) = (clock, outcome, PANEL.get()) {
        unsafe { (*time).tv_sec += panel.clock_offset_seconds.load(SeqCst) };
    }
    outcome
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, to: *const sockaddr, length: socklen_t) -> c_int {
    let real =
        |to: *const sockaddr| unsafe { syscall(libc::SYS_connect, socket, to, length) as c_int };
    let is_ipv4 = |_: &_| c_int::from(unsafe { (*to).sa_family }) == libc::AF_INET;
    let Some(panel) = PANEL.get().filter(is_ipv4) else { return real(to) };
    let mut address = unsafe { *to.cast::<sockaddr_in>() };
    let port = u16::from_be(address.sin_port);
    if let Some(detour) = panel.detours.iter().find(|detour| detour.port.load(SeqCst) == port) {
        address.sin_port = detour.by.load(SeqCst).to_be();
    }
    real((&raw const address).cast())
}
