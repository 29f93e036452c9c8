//! The [`Machine`] of a server.

use std::path::Path;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rookery_admission::{Gauges, LogUse, Shares};
use rookery_cluster::Cluster;
use rookery_control::api::{AuditEntry, AuditQuery, DatabaseEvent, DatabaseLogQuery};
use rookery_control::{FormerFiles, LoginKey, Machine};
use rookery_packer::{Capacity, CpuUse, DiskLearner, SavedDiskModel, Written};
use rookery_runtime::format::{self, Format, Formats};
use rookery_storage::{DiskActivity, DiskGauge, DiskProbe, Scrubber};
use rustix::time::{ClockId, clock_gettime};

use crate::audit::Audit;
use crate::database_logs::DatabaseLogs;
use crate::disk::data_dir::DataDir;
use crate::threads::cpu::CpuMeter;

const LESSONS_FILE: &str = "disk-lessons";
const SAVE_PAUSE: Duration = Duration::from_secs(20);
const UNLEARNED_FLUSHES_MAX: usize = 1 << 15;

/// The pause before each probe of the disk. One alone might fall in a busy moment.
const PROBE_PAUSES: [Duration; 3] =
    [Duration::from_millis(300), Duration::from_secs(2), Duration::from_secs(6)];

pub struct RealMachine {
    cpu: CpuMeter,
    cache_bytes: u64,
    data_dir: Arc<DataDir>,
    /// Directories are set aside only as a node starts.
    set_aside: Vec<String>,
    /// Of a simulated disk, which holds the data directory and nothing else.
    disk_bytes: Option<u64>,
    gauge: DiskGauge,
    scrubber: Arc<Scrubber>,
    audit: Audit,
    pub database_logs: Arc<DatabaseLogs>,
    learner: Mutex<(DiskLearner, Instant)>,
    unlearned: Mutex<Unlearned>,
    pub shares: OnceLock<Weak<Shares>>,
}

/// What the shares have taken from the gauge since the learner's last lesson, and that lesson's knee.
#[derive(Default)]
struct Unlearned {
    activity: DiskActivity,
    knee_bytes: Option<f64>,
}

pub struct NodeGauges(pub Arc<RealMachine>, pub Weak<Cluster>);

impl Gauges for NodeGauges {
    fn take_log_use(&self) -> LogUse {
        self.0.take_log_use()
    }

    fn format_in_force(&self) -> Format {
        self.1.upgrade().map_or(Format::BASE, |cluster| cluster.format())
    }
}

impl RealMachine {
    pub fn start(
        cores: usize,
        cache_bytes: u64,
        data_dir: &Arc<DataDir>,
        disk_bytes: Option<u64>,
        gauge: DiskGauge,
        scrubber: &Arc<Scrubber>,
    ) -> Arc<RealMachine> {
        let learner = Mutex::new((DiskLearner::default(), Instant::now()));
        let audit = Audit::new(data_dir.path().join("audit"));
        let database_logs = Arc::new(DatabaseLogs::new(data_dir.path().join("audit/databases")));
        let machine = Arc::new(RealMachine {
            cpu: CpuMeter::new(cores),
            cache_bytes,
            data_dir: data_dir.clone(),
            set_aside: data_dir.list_set_aside(),
            disk_bytes,
            gauge,
            scrubber: scrubber.clone(),
            audit,
            database_logs,
            learner,
            unlearned: Mutex::default(),
            shares: OnceLock::new(),
        });
        let (student, logs) = (machine.clone(), machine.database_logs.clone());
        std::thread::spawn(move || logs.keep_writing());
        std::thread::spawn(move || {
            student.probe_disk();
            student.keep_lessons()
        });
        machine
    }

    fn take_log_use(&self) -> LogUse {
        let (new, Unlearned { activity, knee_bytes }) =
            (self.gauge.take_activity(), &mut *self.unlearned.lock());
        let mean_write = new.flush_seconds.iter().sum::<f32>() / new.flush_seconds.len() as f32;
        let room = UNLEARNED_FLUSHES_MAX - activity.flush_seconds.len();
        activity.flush_seconds.extend(new.flush_seconds.iter().take(room));
        activity.log_bytes += new.log_bytes;
        activity.bulk_bytes += new.bulk_bytes;
        activity.squared_bytes = activity.squared_bytes.saturating_add(new.squared_bytes);
        activity.all_bytes += new.all_bytes;
        let mean_write = Duration::try_from_secs_f32(mean_write).unwrap_or_default();
        LogUse { bytes: new.log_bytes, mean_write, knee_bytes: *knee_bytes }
    }

    /// Lessons can be learned again, so a file that cannot be read holds none.
    fn probe_disk(&self) {
        let saved = self.data_dir.read(LESSONS_FILE).ok().flatten();
        let mut earlier: Option<SavedDiskModel> =
            saved.and_then(|bytes| format::decode(&bytes).ok());
        for pause in PROBE_PAUSES {
            std::thread::sleep(pause);
            match self.gauge.probe() {
                Ok(DiskProbe { bytes_per_second, busy_flush }) => {
                    let (learner, _) = &mut *self.learner.lock();
                    learner.probe(bytes_per_second, busy_flush.as_secs_f64());
                    earlier.take_if(|lessons| learner.recall(lessons));
                }
                Err(error) => tracing::warn!(%error, "cannot probe the disk"),
            }
        }
    }

    /// Never returns. An idle node learns nothing, and so writes nothing.
    fn keep_lessons(&self) {
        let mut saved = self.learner.lock().0.lessons().clone();
        loop {
            std::thread::sleep(SAVE_PAUSE);
            let lessons = self.learner.lock().0.lessons().clone();
            if lessons != saved {
                match self.data_dir.write(LESSONS_FILE, &format::encode(&lessons)) {
                    Ok(()) => saved = lessons,
                    Err(error) => tracing::warn!(%error, "cannot save what is known of the disk"),
                }
            }
        }
    }
}

impl Machine for RealMachine {
    fn audit(&self, entry: &AuditEntry) {
        self.audit.add(entry);
    }

    fn audit_copy(&self, entry: &AuditEntry) -> std::io::Result<()> {
        self.audit.add_copy(entry)
    }

    fn audited(&self, query: &AuditQuery) -> Vec<AuditEntry> {
        self.audit.latest(query)
    }

    fn log_for_database(&self, login: LoginKey, event: &DatabaseEvent) {
        rookery_budget::uncharged(|| self.database_logs.add(login, event));
    }

    fn database_log(&self, login: LoginKey, query: &DatabaseLogQuery) -> Vec<DatabaseEvent> {
        self.database_logs.latest(login, query)
    }

    fn erase_database_log(&self, login: LoginKey) {
        self.database_logs.erase(login);
    }

    fn logged_databases(&self) -> std::collections::BTreeSet<LoginKey> {
        self.database_logs.logins()
    }

    fn formats(&self) -> Formats {
        *self.data_dir.formats.lock()
    }

    fn require_format(&self, format: Format) -> std::io::Result<()> {
        self.data_dir.require_format(format)
    }

    fn adopt_files(&self) -> std::io::Result<()> {
        self.data_dir.adopt_files()
    }

    fn former_files(&self) -> Vec<FormerFiles> {
        self.set_aside.iter().filter_map(|name| self.data_dir.former_files(name)).collect()
    }

    fn remove_former_files(&self, name: &str) -> std::io::Result<()> {
        self.data_dir.remove_former_files(name)
    }

    fn damage(&self) -> Option<String> {
        self.scrubber.damage().map(str::to_owned)
    }

    fn verify_within(&self, age: Duration) -> bool {
        self.scrubber.verify_within(age)
    }

    fn cpu_time(&self) -> Duration {
        clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    fn cpu_use(&self) -> Option<CpuUse> {
        self.cpu.take(self.cpu_time())
    }

    fn capacity(&self) -> Option<Capacity> {
        let (learner, since) = &mut *self.learner.lock();
        self.take_log_use();
        let DiskActivity { flush_seconds, log_bytes, bulk_bytes, squared_bytes, all_bytes } =
            std::mem::take(&mut self.unlearned.lock().activity);
        let seconds = std::mem::replace(since, Instant::now()).elapsed().as_secs_f64();
        let written = Written { log_bytes, bulk_bytes, squared_bytes, all_bytes };
        tracing::trace!(seconds, ?written, ?flush_seconds);
        learner.observe(seconds, &flush_seconds, written);
        let disk = learner.model()?;
        self.unlearned.lock().knee_bytes = Some(disk.knee_bytes());
        Some(Capacity {
            cores: self.cpu.cores(),
            cache_bytes: self.cache_bytes,
            free_bytes: self.room_bytes(),
            disk,
        })
    }

    fn is_short(&self) -> bool {
        self.shares.get().and_then(Weak::upgrade).is_some_and(|it| it.is_short())
    }

    fn used_bytes(&self) -> Option<u64> {
        Some(stored_bytes(self.data_dir.path()))
    }

    fn room_bytes(&self) -> u64 {
        let path = self.data_dir.path();
        let free = rustix::fs::statvfs(path).map_or(0, |it| it.f_bavail * it.f_frsize);
        let left = |size: u64| size.saturating_sub(stored_bytes(path));
        self.disk_bytes.map_or(free, |size| left(size).min(free))
    }
}

/// Files come and go meanwhile, and one that has gone counts for nothing.
pub fn stored_bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| stored_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}
