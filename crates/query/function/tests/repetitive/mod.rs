//! Every function, operator and cast is given large, repetitive and deep arguments, with the stack all but
//! used up. None may overflow it, get far beyond its budget, or go on for long once it is cancelled.
//! That holds whenever the stop comes, so all stretches between checkpoints are bounded in bytes and in work.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::hint::black_box;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use rookery_budget::{Budget, NodeMemory, STACK_BYTES, interruptible};
use rookery_value::cast::{self, CastContext};
use rookery_value::key::{self, Order};
use rookery_value::{Settings, Type, Value, binary, cell, text};
use rustix::time::{ClockId, clock_gettime};

use crate::session::Session;
use crate::{OTHERS, calls, run};

const TEXT_BYTES: usize = 1 << 19;
const BUDGET_BYTES: u64 = 4 * TEXT_BYTES as u64;
/// Beyond its budget, for each byte of its largest argument.
const OVERSHOOT_MAX: u64 = 12;
const CANCELLED_AFTER: Duration = Duration::from_millis(20);
/// Processor time, which others' load does not add to. Linear work takes a hundredth of it, and quadratic work minutes.
const TIME_MAX: Duration = Duration::from_secs(10);
/// A call whose stretches are measured is stopped after this much processor time, or at so many bytes.
const GAUGED_TIME: Duration = Duration::from_millis(300);
const GAUGED_BYTES: u64 = 64 << 20;
const STRETCH_TIME_MAX: Duration = Duration::from_secs(3);
/// A checkpoint allows seven.
const USED_STACK_BYTES: usize = 13 << 19;
const THREADS: usize = 4;

struct Case {
    name: String,
    input_bytes: usize,
    work: Box<dyn Fn() + Send + Sync>,
}

fn texts() -> Vec<String> {
    let long = |unit: &str| unit.repeat(TEXT_BYTES / unit.len());
    let nested =
        |open: &str, core, close: &str, depth| open.repeat(depth) + core + &close.repeat(depth);
    let mut texts = Vec::from(["a", "1", "a ", "\u{1}", "\"", "<", "a-", "a.", "%"].map(long));
    texts.extend([
        format!("α{}", long("\u{301}")),
        long("\u{f72}\u{f71}"),
        format!("{{{}a}}", "a,".repeat(TEXT_BYTES / 16)),
        format!("[{}1]", "1,".repeat(TEXT_BYTES / 16)),
        format!("\"{}\"", long("\\u0001")),
        format!("a=>{}", long("\u{1}")),
        format!("$[{}0]", "0 to last,".repeat(300)),
        nested("(", "1", ")", 990),
        nested("!(", "a", ")", 4000),
        nested("[", "1", "]", 256),
    ]);
    texts
}

fn cases() -> Vec<Case> {
    let (texts, mut cases, mut by_type) = (texts(), Vec::new(), HashMap::new());
    let read = |text: &str, ty| text::parse(text, ty, &Settings::default()).ok();
    let mut large = |ty: Type| -> Vec<(usize, Value)> {
        let all = || (0..).zip(&texts).filter_map(|(at, it)| Some((at, read(it, ty)?))).collect();
        Vec::clone(by_type.entry(ty).or_insert_with(all))
    };
    let mut add = |name: String, at: usize, value: &Value, work| {
        let name = format!("{name} of {:?}", String::from_iter(texts[at].chars().take(6)));
        cases.push(Case { name, input_bytes: value.memory_bytes().max(TEXT_BYTES), work });
    };
    for from in Type::all() {
        for (at, value) in large(from) {
            for to in Type::all().filter(|&to| cast::allowed(from, to, CastContext::Explicit)) {
                let own = value.clone();
                let work = move || drop(cast::cast(own.clone(), from, to, &Settings::default()));
                add(format!("{from}::{to}"), at, &value, Box::new(work));
            }
            let own = value.clone();
            add(format!("writing {from}"), at, &value, Box::new(move || write(&own, from)));
        }
    }
    for call in calls() {
        for (position, &ty) in call.arguments.iter().enumerate() {
            for (at, value) in large(ty) {
                let other = |ty| ["el"].iter().chain(&OTHERS[0]).find_map(|text| read(text, ty));
                let mut alone = Vec::from_iter(call.arguments.iter().map(|&ty| other(ty).into()));
                alone[position] = value.clone();
                // The others are as large, and the same if they can be.
                let mut together = alone.clone();
                for (argument, &ty) in together.iter_mut().zip(&call.arguments).skip(position + 1) {
                    let best = large(ty).into_iter().min_by_key(|it| it.0.abs_diff(at));
                    best.into_iter().for_each(|(_, value)| *argument = value);
                }
                for arguments in BTreeSet::from([alone, together]) {
                    let (name, call) = (format!("{call:?}"), call.clone());
                    let work = move || drop(run(&call, &arguments, &mut Session::default()));
                    add(name, at, &value, Box::new(work));
                }
            }
        }
    }
    cases
}

fn write(value: &Value, ty: Type) {
    text::write(value, ty, &Settings::default(), &mut Vec::new());
    binary::write(value, ty, &mut Vec::new());
    let (mut row, mut key) = (Vec::new(), Vec::new());
    _ = interruptible(|| (0..100).for_each(move |_| cell::encode(value, &mut row)));
    (0..100).for_each(|_| key::encode(value, Order::ASCENDING, &mut key));
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

#[inline(never)]
fn deep_in_the_stack<T>(work: impl FnOnce() -> T) -> T {
    let mut used = [0_u8; USED_STACK_BYTES];
    black_box(&mut used);
    let outcome = work();
    black_box(&mut used);
    outcome
}

/// The longest stretch between two checkpoints so far, and the largest.
struct Stretches {
    node: Arc<NodeMemory>,
    budget: Budget,
    /// Processor time is slow to read, so it is read once in a millisecond at most.
    timed_at: (Instant, Duration),
    cancel_at: Duration,
    /// The most that a checkpoint has seen held, or asked for.
    allowed_bytes: u64,
    longest: Duration,
    largest_bytes: u64,
}

impl Stretches {
    fn end_one(&mut self, asked_bytes: u64) {
        let taken_bytes = self.node.take_peak_bytes().saturating_sub(self.allowed_bytes);
        self.largest_bytes = self.largest_bytes.max(taken_bytes);
        // A block that doubles is filled only as further checkpoints pass.
        self.allowed_bytes = self.allowed_bytes.max(2 * (self.node.held_bytes() + asked_bytes));
        if self.timed_at.0.elapsed() >= Duration::from_millis(1) {
            let time = processor_time();
            self.longest = self.longest.max(time - self.timed_at.1);
            self.timed_at = (Instant::now(), time);
            if time >= self.cancel_at {
                self.budget.cancel();
            }
        }
    }
}

impl Case {
    fn fault(&self) -> Option<String> {
        self.fault_when_stopped().or_else(|| self.fault_between_checkpoints())
    }

    fn fault_between_checkpoints(&self) -> Option<String> {
        let node = NodeMemory::new(u64::MAX >> 8);
        let (budget, began) = (Budget::open(&node.tenant(1)), processor_time());
        budget.limit_memory(Some(GAUGED_BYTES));
        let stretches = Rc::new(RefCell::new(Stretches {
            node,
            budget: budget.clone(),
            timed_at: (Instant::now(), began),
            cancel_at: began + GAUGED_TIME,
            allowed_bytes: 0,
            longest: Duration::ZERO,
            largest_bytes: 0,
        }));
        let shared = stretches.clone();
        let gauge = Box::new(move |asked_bytes| shared.borrow_mut().end_one(asked_bytes));
        _ = budget.charge_gauged(gauge, || interruptible(&self.work));
        stretches.borrow_mut().end_one(0);
        let Stretches { longest, largest_bytes, .. } = *stretches.borrow();
        (longest > STRETCH_TIME_MAX || largest_bytes > self.bytes_max()).then(|| {
            format!("{}: {longest:?}, {largest_bytes} bytes between checkpoints", self.name)
        })
    }

    fn bytes_max(&self) -> u64 {
        BUDGET_BYTES + OVERSHOOT_MAX * self.input_bytes as u64
    }

    fn fault_when_stopped(&self) -> Option<String> {
        let node = NodeMemory::new(u64::MAX >> 8);
        let (budget, began) = (&Budget::open(&node.tenant(1)), processor_time());
        budget.limit_memory(Some(BUDGET_BYTES));
        thread::scope(|scope| {
            let (_running, end) = mpsc::channel::<()>();
            scope.spawn(move || {
                if end.recv_timeout(CANCELLED_AFTER) == Err(RecvTimeoutError::Timeout) {
                    budget.cancel();
                }
            });
            _ = budget.charge(|| interruptible(&self.work));
        });
        let (time, bytes) = (processor_time() - began, node.take_peak_bytes());
        (time > TIME_MAX || bytes > self.bytes_max())
            .then(|| format!("{}: {time:?}, {bytes} bytes", self.name))
    }
}

#[test]
fn a_stretch_is_found_though_it_begins_after_many_checkpoints() {
    let spin = || {
        let end = processor_time() + STRETCH_TIME_MAX + CANCELLED_AFTER;
        while processor_time() < end {}
    };
    let stretches: [fn(); 3] = [|| (), spin, || drop(black_box(vec![0_u8; 64 * TEXT_BYTES]))];
    let is_found = stretches.map(|stretch| {
        let work = Box::new(move || {
            (0..1000).for_each(|_| rookery_budget::checkpoint());
            stretch();
            rookery_budget::checkpoint();
        });
        Case { name: String::new(), input_bytes: TEXT_BYTES, work }
            .fault_between_checkpoints()
            .is_some()
    });
    assert_eq!(is_found, [false, true, true]);
}

#[test]
fn nothing_large_repetitive_or_deep_overflows_overshoots_or_cannot_be_stopped() {
    let worker = || thread::Builder::new().stack_size(STACK_BYTES);
    let (cases, next) = (worker().spawn(cases).unwrap().join().unwrap(), AtomicUsize::new(0));
    let work = || {
        let own = std::iter::from_fn(|| cases.get(next.fetch_add(1, Ordering::Relaxed)));
        interruptible(|| deep_in_the_stack(|| Vec::from_iter(own.filter_map(Case::fault)))).unwrap()
    };
    let faults = thread::scope(|scope| {
        let threads = [(); THREADS].map(|()| worker().spawn_scoped(scope, work).unwrap());
        threads.map(|it| it.join().unwrap()).concat()
    });
    assert!(cases.len() > 5000 && faults.is_empty(), "{faults:#?}");
}
