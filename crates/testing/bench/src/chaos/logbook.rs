//! What happened during a run and when: faults, errors, and broken promises.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;

/// One bug tends to give the same wrong answer thousands of times, and must not hide another.
const WRONG_OF_A_KIND_MAX: usize = 2;
/// How much of a finding, without its numbers, tells its kind.
const KIND_CHARS: usize = 70;
const SECONDS_PER_DAY: f64 = 86_400.0;

pub struct Logbook {
    started: Instant,
    pages: Mutex<Pages>,
}

#[derive(Clone, Default, serde::Serialize)]
pub struct Pages {
    pub timeline: Vec<String>,
    pub wrong: Vec<String>,
    pub faults: BTreeMap<String, u64>,
    pub effects: BTreeMap<String, u64>,
    pub changes: BTreeMap<String, u64>,
    pub autopilot: BTreeMap<String, u64>,
    pub errors: BTreeMap<String, u64>,
    pub longest_waits_seconds: BTreeMap<&'static str, f64>,
}

impl Logbook {
    pub fn new() -> Logbook {
        Logbook { started: Instant::now(), pages: Mutex::default() }
    }

    pub fn seconds(&self) -> f64 {
        self.started.elapsed().as_secs_f64()
    }

    pub fn note(&self, event: impl Display) {
        let line = format!("{} {event}", time_of_day());
        eprintln!("{line}");
        self.pages.lock().timeline.push(line);
    }

    pub fn wrong(&self, finding: impl Display) {
        let mut pages = self.pages.lock();
        let kind = |line: &str| without_numbers(line).chars().take(KIND_CHARS).collect::<String>();
        let line = format!("{} {finding}", time_of_day());
        if pages.wrong.iter().filter(|it| kind(it) == kind(&line)).count() < WRONG_OF_A_KIND_MAX {
            pages.wrong.push(line);
            drop(pages);
            self.note(format_args!("WRONG: {finding}"));
        }
    }

    pub fn count_fault(&self, fault: impl Display) {
        *self.pages.lock().faults.entry(fault.to_string()).or_default() += 1;
    }

    /// A sign that a fault did what it was meant to.
    pub fn count_effect(&self, effect: &str) {
        *self.pages.lock().effects.entry(effect.to_owned()).or_default() += 1;
    }

    /// A change of schema, layout or placement that was carried out.
    pub fn count_change(&self, change: &str) {
        *self.pages.lock().changes.entry(change.to_owned()).or_default() += 1;
    }

    /// So that a run which nearly failed does not look like any other.
    pub fn record_wait(&self, what: &'static str, wait: Duration) {
        let waits = &mut self.pages.lock().longest_waits_seconds;
        let longest = waits.entry(what).or_default();
        *longest = longest.max(wait.as_secs_f64());
    }

    /// Something that the autopilot did unasked.
    pub fn count_deed(&self, deed: &str) {
        *self.pages.lock().autopilot.entry(deed.to_owned()).or_default() += 1;
    }

    /// Errors that differ only in their numbers count as one.
    pub fn count_error(&self, error: impl Display) {
        let kind = error.to_string();
        let (code, message) = kind.split_once(' ').unwrap_or((&kind, ""));
        let kind = format!("{code} {}", without_numbers(message));
        *self.pages.lock().errors.entry(kind).or_default() += 1;
    }

    pub fn pages(&self) -> Pages {
        self.pages.lock().clone()
    }
}

fn without_numbers(text: &str) -> String {
    text.replace(|it: char| it.is_ascii_digit(), "")
}

/// In UTC, to lay beside the nodes' logs.
pub fn time_of_day() -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let seconds = now.as_secs_f64() % SECONDS_PER_DAY;
    let minutes = seconds as u64 / 60;
    format!("{:02}:{:02}:{:06.3}", minutes / 60, minutes % 60, seconds % 60.0)
}
