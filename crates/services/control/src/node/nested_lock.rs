//! A read-write lock that a thread may read again while it is reading.
//!
//! An ordinary read queues behind a waiting writer. If that writer waits for an earlier read by the
//! same thread, both wait for ever.

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

pub struct NestedLock<T>(RwLock<T>);

impl<T> NestedLock<T> {
    pub fn new(value: T) -> NestedLock<T> {
        NestedLock(RwLock::new(value))
    }

    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read_recursive()
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// The second read is made on another thread, so that a failure does not hang the test.
    #[test]
    fn a_second_read_does_not_queue_behind_a_writer_that_waits_for_the_first() {
        let (lock, (sender, receiver)) = (&NestedLock::new(0), mpsc::channel());
        thread::scope(|scope| {
            let first = lock.read();
            scope.spawn(|| *lock.write() = 1);
            while !lock.0.is_locked_exclusive() {
                thread::yield_now();
            }
            scope.spawn(move || sender.send(*lock.read()));
            let second = receiver.recv_timeout(Duration::from_secs(20));
            drop(first);
            assert_eq!(second, Ok(0));
        });
    }
}
