//! The [`Machine`] of a server.

use std::time::Duration;

use rookery_control::Machine;
use rustix::time::{ClockId, clock_gettime};

pub struct RealMachine;

impl Machine for RealMachine {
    fn cpu_time(&self) -> Duration {
        clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }
}
