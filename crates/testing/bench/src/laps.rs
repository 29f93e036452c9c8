//! How long each stage of one request took.

use std::time::Duration;

use tokio::time::Instant;

/// A run keeps millions of laps, so they are small: in these units, and at most 655 ms.
const UNIT_MICROS: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// From when it was due until a connection took it.
    Queue,
    /// With the lookup of the name, TLS, and the preparing of statements.
    Login,
    Read,
    Begin,
    Update,
    Insert,
    Commit,
}

impl Stage {
    pub const ALL: [Stage; 7] = {
        use Stage::*;
        [Queue, Login, Read, Begin, Update, Insert, Commit]
    };
}

#[derive(Clone, Copy, Default)]
pub struct Laps([u16; Stage::ALL.len()]);

impl Laps {
    pub fn add(&mut self, stage: Stage, took: Duration) {
        let units = took.as_micros().div_ceil(UNIT_MICROS.into()).try_into().unwrap_or(u16::MAX);
        self.0[stage as usize] = self.0[stage as usize].saturating_add(units);
    }

    pub async fn time<T>(&mut self, stage: Stage, work: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let result = work.await;
        self.add(stage, began.elapsed());
        result
    }

    pub fn micros(&self, stage: Stage) -> u32 {
        u32::from(self.0[stage as usize]) * UNIT_MICROS
    }
}
