//! Switches that a measuring script flips while the nodes run, in a shared file.
#![allow(unsafe_code, dead_code, clippy::all, clippy::disallowed_methods)]
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
unsafe extern "C" {
    fn mmap(a: usize, l: usize, p: i32, f: i32, fd: i32, o: i64) -> *const AtomicU32;
}
pub fn on(bit: u32) -> bool {
    static BITS: std::sync::OnceLock<Option<&'static AtomicU32>> = std::sync::OnceLock::new();
    let open = || {
        let file = std::fs::File::open(std::env::var_os("SWITCHES")?).ok()?;
        Some(unsafe { &*mmap(0, 4, 1, 1, file.as_raw_fd(), 0) })
    };
    BITS.get_or_init(open).is_some_and(|it| it.load(Relaxed) >> bit & 1 == 1)
}
