//! The [`Machine`] of a simulated node, on which nothing takes processor time.

use std::time::Duration;

use rookery_control::Machine;

pub struct SimulatedMachine;

impl Machine for SimulatedMachine {
    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }
}
