//! Finding out what a future waits for.
//!
//! Whatever makes a future wait keeps a clone of its waker. So the future is polled once with a waker
//! that takes a backtrace when it is cloned. That covers every wait, and none has to name itself.

#![allow(unsafe_code, reason = "only a raw waker can tell when it is cloned")]

use std::backtrace::Backtrace;
use std::collections::BTreeSet;
use std::mem::ManuallyDrop;
use std::sync::mpsc;
use std::task::{Context, RawWaker, RawWakerVTable, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rookery_runtime::{StallLog, Waiter};

/// So that a crowd behind one lock can neither fill the log nor slow the node.
const REPORTS_MAX: u32 = 20;
const REPORTS_PERIOD: Duration = Duration::from_secs(10);
const WAITS_MAX: usize = 16;
/// The innermost of a wait.
const FUNCTIONS_MAX: usize = 12;

pub struct Stalls {
    /// Where symbols are looked up, which is slow.
    lane: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    /// When the present period began, and its reports so far.
    period: Mutex<(Instant, u32)>,
}

impl Stalls {
    pub fn new(lane: mpsc::Sender<Box<dyn FnOnce() + Send>>) -> Stalls {
        Stalls { lane, period: Mutex::new((Instant::now(), 0)) }
    }

    fn may_report(&self) -> bool {
        let mut period = self.period.lock();
        if period.0.elapsed() > REPORTS_PERIOD {
            *period = (Instant::now(), 0);
        }
        period.1 += 1;
        period.1 <= REPORTS_MAX
    }
}

impl StallLog for Stalls {
    fn record(
        &self,
        waiter: Waiter,
        age: Duration,
        context: &mut Context<'_>,
        poll: &mut dyn FnMut(&mut Context<'_>),
    ) {
        if !self.may_report() {
            return poll(context);
        }
        let waits = trace_waits(context.waker(), poll);
        // Work that keeps no waker has ended, or is computing.
        if !waits.is_empty() {
            _ = self.lane.send(Box::new(move || {
                let (seconds, waits) = (age.as_secs(), describe(&waits));
                tracing::warn!(?waiter, seconds, waits, "a statement is still waiting");
            }));
        }
    }
}

struct Probe<'a> {
    waker: &'a Waker,
    waits: Mutex<Vec<Backtrace>>,
}

/// Its clones are those of the task's own waker, so nothing refers to a [`Probe`] after its poll.
static PROBE: RawWakerVTable = RawWakerVTable::new(clone_probe, wake_probe, wake_probe, |_| {});

unsafe fn clone_probe(probe: *const ()) -> RawWaker {
    // SAFETY: `trace_waits` makes the only waker with this table, and only lends it while its probe lives.
    let probe = unsafe { &*probe.cast::<Probe<'_>>() };
    let mut waits = probe.waits.lock();
    if waits.len() < WAITS_MAX {
        waits.push(Backtrace::force_capture());
    }
    let clone = ManuallyDrop::new(probe.waker.clone());
    RawWaker::new(clone.data(), clone.vtable())
}

unsafe fn wake_probe(probe: *const ()) {
    // SAFETY: as in `clone_probe`.
    unsafe { &*probe.cast::<Probe<'_>>() }.waker.wake_by_ref();
}

#[inline(never)]
fn trace_waits(waker: &Waker, poll: &mut dyn FnMut(&mut Context<'_>)) -> Vec<Backtrace> {
    let probe = Probe { waker, waits: Mutex::default() };
    // SAFETY: the table's functions take a `Probe`, which is `Sync`, and outlives the waker.
    let waker = unsafe { Waker::new((&raw const probe).cast(), &PROBE) };
    poll(&mut Context::from_waker(&waker));
    drop(waker);
    probe.waits.into_inner()
}

/// Our own functions in each wait, from the innermost to one that has been named already.
fn describe(waits: &[Backtrace]) -> String {
    let mut named = BTreeSet::new();
    let mut describe = |wait: &Backtrace| {
        let text = wait.to_string();
        let frames = text.lines().filter_map(|line| Some(line.split_once(": ")?.1));
        let mut functions: Vec<_> = frames
            .skip_while(|it| !it.ends_with("::clone_probe"))
            .skip(1)
            .take_while(|it| !it.ends_with("::trace_waits"))
            .filter(|it| it.trim_start_matches('<').starts_with("rookery_"))
            .filter_map(short_name)
            .collect();
        functions.dedup();
        let new = functions.iter().take_while(|&it| named.insert(it.clone())).count();
        functions.truncate(FUNCTIONS_MAX.min(new + 1));
        (new > 0).then(|| functions.join(" in "))
    };
    Vec::from_iter(waits.iter().filter_map(&mut describe)).join("; ")
}

/// The function, with its type or else its module.
fn short_name(symbol: &str) -> Option<String> {
    let (owner, function) = symbol.trim_end_matches("::{{closure}}").rsplit_once("::")?;
    let owner = owner.split(" as ").next()?.rsplit("::").next()?.split(['<', '>']).next()?;
    Some(format!("{owner}::{function}"))
}
