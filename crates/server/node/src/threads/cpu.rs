//! What Linux tells of the processors that this node may run on, and of how long it waits for them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rookery_packer::CpuUse;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::threads::priority;

/// The store's flushes and compactions count by their mean over about so long.
const UPKEEP_MEMORY_SECONDS: f32 = 120.0;
const STORE_THREADS: &str = "rocksdb:";

pub struct CpuMeter {
    cores: usize,
    last: Mutex<Option<Counters>>,
    upkeep: Mutex<Upkeep>,
}

/// The store's threads take all that is idle for seconds at a time, and give way to any other. So only their mean fills the node.
#[derive(Default)]
struct Upkeep {
    mean_cores: f32,
}

struct Counters {
    at: Instant,
    own: Duration,
    ticks: Ticks,
    threads: Threads,
}

#[derive(Default)]
struct Threads {
    /// How long each has been ready to run and not running. By thread, since those that block come and go.
    waited_nanos: BTreeMap<OsString, u64>,
    /// How long the store's have run.
    upkeep: Duration,
}

/// Sums over some processors.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    processors: u64,
    all: u64,
    idle: u64,
    stolen: u64,
}

impl CpuMeter {
    pub fn new(cores: usize) -> CpuMeter {
        CpuMeter { cores, last: Mutex::default(), upkeep: Mutex::default() }
    }

    /// A container's limit can change while it runs.
    pub fn cores(&self) -> f32 {
        let allowed = sched_getaffinity(None).map(|set| set.count() as f32);
        allowed.into_iter().chain(cgroup_cores()).fold(self.cores as f32, f32::min)
    }

    /// Since the last call. `own` is all the time that the process has used.
    pub fn take(&self, own: Duration) -> Option<CpuUse> {
        let allowed = sched_getaffinity(None).ok()?;
        let is_allowed = |number| number < CpuSet::MAX_CPU && allowed.is_set(number);
        let ticks = Ticks::parse(&fs::read_to_string("/proc/stat").ok()?, is_allowed);
        let mut last = self.last.lock();
        let now = Counters { at: Instant::now(), own, ticks, threads: Threads::read() };
        let (then, now) = (last.replace(now)?, last.as_ref()?);
        let seconds = (now.at - then.at).as_secs_f32();
        let all = ticks.all.checked_sub(then.ticks.all).filter(|&all| all > 0)? as f32;
        let waited = now.threads.waited_nanos.iter().map(|(thread, nanos)| {
            nanos.saturating_sub(then.threads.waited_nanos.get(thread).copied().unwrap_or(0))
        });
        let idle_share = ticks.idle.saturating_sub(then.ticks.idle) as f32 / all;
        let cores = |now: Duration, then| now.saturating_sub(then).as_secs_f32() / seconds;
        let upkeep = cores(now.threads.upkeep, then.threads.upkeep);
        let burst = self.upkeep.lock().burst(upkeep, seconds);
        (ticks.processors == then.ticks.processors).then(|| CpuUse {
            cores: self.cores(),
            processors: ticks.processors as f32,
            own_cores: (cores(own, then.own) - burst).max(0.0),
            idle_cores: idle_share * ticks.processors as f32,
            stolen_share: ticks.stolen.saturating_sub(then.ticks.stolen) as f32 / all,
            waiting_threads: waited.sum::<u64>() as f32 / 1e9 / seconds,
        })
    }
}

impl Upkeep {
    /// Notes that it has taken `cores` for so long, and returns how far that is above its mean.
    fn burst(&mut self, cores: f32, seconds: f32) -> f32 {
        self.mean_cores += (cores - self.mean_cores) * (seconds / UPKEEP_MEMORY_SECONDS).min(1.0);
        (cores - self.mean_cores).max(0.0)
    }
}

impl Ticks {
    /// Of the lines of `/proc/stat` for the processors that are wanted.
    fn parse(text: &str, is_wanted: impl Fn(usize) -> bool) -> Ticks {
        let each = text.lines().filter_map(|line| {
            let (number, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
            number.parse().ok().filter(|&number| is_wanted(number))?;
            let columns = columns.split(' ').map_while(|it| it.parse().ok()).take(8);
            <[u64; 8]>::try_from(Vec::from_iter(columns)).ok()
        });
        each.fold(Ticks::default(), |sum, columns| {
            // Work that is niced gives way to the node, so its time is there to be had.
            let [_user, nice, _system, idle, io_wait, _interrupts, _soft, stolen] = columns;
            Ticks {
                processors: sum.processors + 1,
                all: sum.all + columns.iter().sum::<u64>(),
                idle: sum.idle + nice + idle + io_wait,
                stolen: sum.stolen + stolen,
            }
        })
    }
}

impl Threads {
    /// Empty if the kernel does not count that.
    fn read() -> Threads {
        let mut threads = Threads::default();
        for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let (name, read) =
                (thread.file_name(), |file| fs::read_to_string(thread.path().join(file)));
            let nanos = |column| read("schedstat").ok()?.split(' ').nth(column)?.parse().ok();
            let id = name.to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
            if !id.is_some_and(priority::is_demoted) {
                threads.waited_nanos.extend(nanos(1).map(|it| (name, it)));
            } else if read("comm").is_ok_and(|it| it.starts_with(STORE_THREADS)) {
                threads.upkeep += Duration::from_nanos(nanos(0).unwrap_or(0));
            }
        }
        threads
    }
}

/// The least quota of this process's cgroup and those above it, in either version of cgroups.
fn cgroup_cores() -> Option<f32> {
    let quota = |directory: &Path| {
        let read = |name| fs::read_to_string(directory.join(name)).ok();
        let text = read("cpu.max")
            .or_else(|| Some(read("cpu.cfs_quota_us")? + &read("cpu.cfs_period_us")?))?;
        let mut micros = text.split_whitespace().map(|it| it.parse::<u64>().ok());
        Some(micros.next()?? as f32 / micros.next()?? as f32)
    };
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let quotas = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        controllers.split(',').find(|it| matches!(*it, "" | "cpu"))?;
        let root = Path::new("/sys/fs/cgroup").join(controllers);
        Path::new(group).ancestors().filter_map(|it| quota(&root.join(it))).reduce(f32::min)
    });
    quotas.reduce(f32::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compaction_hardly_fills_a_node_and_compactions_that_go_on_do() {
        let mut upkeep = Upkeep::default();
        let counted = Vec::from_iter((0..300).map(|_| 0.4 - upkeep.burst(0.4, 2.0)));
        assert!(counted[5] < 0.05 && counted[299] > 0.39, "{counted:?}");
        assert_eq!(upkeep.burst(0.0, 2.0), 0.0);
    }

    #[test]
    fn only_the_processors_that_the_node_may_run_on_are_counted() {
        let text = "cpu  900 9 9 9 9 9 9 9 0 0\n\
                    cpu0 500 0 0 0 0 0 0 0 0 0\n\
                    cpu1 10 1 20 30 2 3 14 20 7 0\n\
                    intr 5 1 1 1 1 1 1 1 1\n";
        let expected = Ticks { processors: 1, all: 100, idle: 33, stolen: 20 };
        assert_eq!(Ticks::parse(text, |number| number == 1), expected);
    }
}
