//! What the simulator and the nodes log, stamped with the world's time and the process.

use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use std::sync::Arc;

use parking_lot::Mutex;
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt};

use crate::world::World;

const TIMESTAMPS: &str = "timestamps";

#[derive(Default)]
pub struct Trace {
    /// Only if they were asked for.
    pub lines: Option<String>,
    /// How often each place in the code logged, by its first message. It shows what a run reached.
    pub counts: BTreeMap<&'static str, (String, u64)>,
    /// Of commits, by their tokens as those are logged.
    pub timestamps: BTreeMap<String, u64>,
}

/// Prints the lines if a story fails.
#[cfg(test)]
pub struct TellOnFailure(pub Arc<Mutex<Trace>>);

#[cfg(test)]
impl Drop for TellOnFailure {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.0.lock().lines.take().unwrap_or_default());
        }
    }
}

struct Recorder {
    world: Arc<World>,
    trace: Arc<Mutex<Trace>>,
}

/// Records what this thread logs until the guard is dropped.
pub fn record(world: &Arc<World>, lines: bool) -> (Arc<Mutex<Trace>>, DefaultGuard) {
    let trace = Arc::new(Mutex::new(Trace { lines: lines.then(String::new), ..Trace::default() }));
    let recorder = Recorder { world: world.clone(), trace: trace.clone() };
    let level = if lines { LevelFilter::TRACE } else { LevelFilter::DEBUG };
    let filter = Targets::new().with_default(level).with_target(TIMESTAMPS, LevelFilter::TRACE);
    let subscriber = tracing_subscriber::registry().with(filter).with(recorder);
    (trace, tracing::subscriber::set_default(subscriber))
}

impl<S: tracing::Subscriber> Layer<S> for Recorder {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        let trace = &mut *self.trace.lock();
        let counted = trace.counts.entry(event.metadata().name());
        counted.or_insert_with(|| (describe(event, false), 0)).1 += 1;
        if event.metadata().target() == TIMESTAMPS {
            let (mut token, mut timestamp) = (String::new(), None);
            event.record(&mut |field: &Field, value: &dyn Debug| match field.name() {
                "token" => token = format!("{value:?}"),
                "timestamp" => timestamp = format!("{value:?}").parse::<u64>().ok(),
                _ => {}
            });
            trace.timestamps.extend(timestamp.map(|it| (token, it)));
        }
        if let Some(lines) = &mut trace.lines {
            let process = self.world.running().map(|it| it.name.clone()).unwrap_or_default();
            let (seconds, event) = (self.world.now().as_secs_f64(), describe(event, true));
            writeln!(lines, "{seconds:11.6} {process:7} {event}").expect("a string takes anything");
        }
    }
}

fn describe(event: &tracing::Event<'_>, with_fields: bool) -> String {
    let mut words = Vec::new();
    event.record(&mut |field: &Field, value: &dyn Debug| match field.name() {
        "message" => words.insert(0, format!("{value:?}")),
        name if with_fields => words.push(format!("{name}={value:?}")),
        _ => {}
    });
    words.join(" ")
}
