//! Threads that are started before they are needed.
//!
//! Starting one changes the process's address space, and so waits while any other thread hands memory
//! back to the system. That takes tens of milliseconds just when a worker has to be replaced.

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::{io, thread};

use parking_lot::Mutex;

use crate::process::exit_at_once;

const SPARES: usize = 4;

pub struct Spares<T> {
    jobs: Sender<T>,
}

impl<T: Send + 'static> Spares<T> {
    pub fn start(stack_bytes: usize, run: fn(T)) -> io::Result<Spares<T>> {
        let ((jobs, given), (want, wanted)) = (mpsc::channel(), mpsc::channel());
        (0..SPARES).for_each(|_| _ = want.send(()));
        let given = Arc::new(Mutex::new(given));
        let replenish = move || {
            for () in wanted {
                let (given, want) = (given.clone(), want.clone());
                let stand_by = move || {
                    let Ok(job) = given.lock().recv() else { return };
                    _ = want.send(());
                    run(job);
                };
                let thread = thread::Builder::new().name("rookery".into()).stack_size(stack_bytes);
                thread.spawn(stand_by).unwrap_or_else(|_| exit_at_once(1));
            }
        };
        thread::Builder::new().name("rookery-spares".into()).spawn(replenish)?;
        Ok(Spares { jobs })
    }

    /// Has a thread of its own run `job`.
    pub fn give(&self, job: T) {
        _ = self.jobs.send(job);
    }
}
