//! The [`Machine`] of a simulated node, on which nothing takes processor time.

use std::time::Duration;

use rookery_control::Machine;

pub struct SimulatedMachine;

impl Machine for SimulatedMachine {
    fn room_bytes(&self) -> u64 {
        u64::MAX
    }

    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }
}
