//! Finding damage to the store and the log before it matters.
//!
//! A damaged node is rebuilt from its peers, who then read all that they share with it. If rot were
//! left to be found by use, that is when a second node would find its own, with the first one gone.
//! So all of both is read slowly after every start, and again each day. And it is read at full
//! speed when a damaged peer asks whether it may rely on this one.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raft_engine::env::DefaultFileSystem;

use super::log::DurableLog;
use super::store::DurableStore;
use crate::{Error, Result};

const SLICE_BYTES: usize = 1 << 20;
/// After each slice, which makes about a terabyte a day.
const SLICE_PAUSE: Duration = Duration::from_millis(80);
const PASS_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// How soon a scrubber that rests sees that a pass is wanted.
const REST_PAUSE: Duration = Duration::from_millis(250);

pub struct Scrubber {
    log: Arc<DurableLog<DefaultFileSystem>>,
    store: Arc<DurableStore>,
    /// From any read that meets damage, the scrubber's own included, or upkeep that fails to write.
    reports: Mutex<Receiver<Error>>,
    passes: Mutex<Passes>,
}

#[derive(Default)]
struct Passes {
    /// When the latest that read everything began.
    clean_from: Option<Instant>,
    /// Somebody waits for one that began after this.
    wanted_from: Option<Instant>,
}

impl Scrubber {
    pub(super) fn new(
        log: Arc<DurableLog<DefaultFileSystem>>,
        store: Arc<DurableStore>,
        reports: Receiver<Error>,
    ) -> Scrubber {
        Scrubber { log, store, reports: reports.into(), passes: Mutex::default() }
    }

    /// Blocks until the store is known to be damaged, or to have failed. One thread may call it.
    pub fn await_damage(&self) -> Error {
        if let Some(damage) = self.damage() {
            return Error::Damaged(damage.to_owned());
        }
        loop {
            if let Err(error) = self.pass().and_then(|()| self.rest()) {
                if let Error::Damaged(damage) = &error {
                    self.note_damage(damage);
                }
                return error;
            }
        }
    }

    /// For a store that is damaged. Blocks until it fails in some other way.
    pub fn await_failure(&self) -> Error {
        let reports = self.reports.lock();
        let failure = reports.iter().find(|error| !matches!(error, Error::Damaged(_)));
        failure.expect("the store keeps a sender")
    }

    /// What was found, in this run or an earlier one.
    pub fn damage(&self) -> Option<&str> {
        self.store.known_damage()
    }

    pub fn note_damage(&self, damage: &str) {
        self.store.note_damage(damage);
    }

    /// Whether all of the store has been read within the last `age`. If not, it soon will have been.
    pub fn verify_within(&self, age: Duration) -> bool {
        let mut passes = self.passes.lock();
        let is_verified = passes.clean_from.is_some_and(|began| began.elapsed() <= age);
        if !is_verified {
            passes.wanted_from.get_or_insert_with(Instant::now);
        }
        is_verified
    }

    /// It opens each file, and then reads the rows. A slow pass gives way to one that is wanted.
    fn pass(&self) -> Result<()> {
        let (is_wanted, began, mut next) = (self.is_pass_wanted(), Instant::now(), Vec::new());
        let pause = || self.pause(if is_wanted { Duration::ZERO } else { SLICE_PAUSE });
        let mut files = self.store.file_names()?;
        loop {
            let (mut bytes, file) = (0, files.pop());
            let start = std::mem::take(&mut next);
            let mut count = |key: &[u8], value: &[u8]| {
                bytes += key.len() + value.len();
                if bytes <= SLICE_BYTES || key == start {
                    return ControlFlow::Continue(());
                }
                next = key.to_vec();
                ControlFlow::Break(())
            };
            let read = match &file {
                Some(name) => self.store.verify_file(name),
                None => self.store.verify(&start, &mut count),
            };
            let is_last = file.is_none() && next.is_empty();
            let read = read.and_then(|()| if is_last { self.log.verify() } else { Ok(()) });
            pause()?;
            if let Err(error) = read {
                tracing::warn!(%error, "could not verify the store");
                return Ok(());
            } else if is_last {
                let mut passes = self.passes.lock();
                passes.clean_from = Some(began);
                passes.wanted_from.take_if(|wanted| *wanted <= began);
                return Ok(());
            } else if !is_wanted && self.is_pass_wanted() {
                return Ok(());
            }
        }
    }

    fn rest(&self) -> Result<()> {
        let began = Instant::now();
        self.pause(REST_PAUSE)?;
        while began.elapsed() < PASS_PAUSE && !self.is_pass_wanted() {
            self.pause(REST_PAUSE)?;
        }
        Ok(())
    }

    fn is_pass_wanted(&self) -> bool {
        self.passes.lock().wanted_from.is_some()
    }

    /// Fails as soon as anything is reported.
    fn pause(&self, time: Duration) -> Result<()> {
        self.reports.lock().recv_timeout(time).map_or(Ok(()), Err)
    }
}
