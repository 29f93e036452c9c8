//! Short statements that ask for endless work or memory, and enormous ones.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::Attack;
use super::sql::try_out;
use crate::database::Database;
use crate::repetition::expand;
use crate::wire::{Protocol, Wire};

/// A statement that outlives its time limit by this much could not be cancelled.
const LATENESS_MAX: Duration = Duration::from_secs(30);
const SETTING: &str = "
    create table t (id int primary key, a text);
    insert into t select n, 'a' from generate_series(1, 3000) n;
    set statement_timeout = '300ms'";

impl Attack<'_> {
    pub fn ask_too_much(&mut self, victim: &Database) -> Result<usize> {
        let lines = include_str!("excess.txt").lines();
        let forms: Vec<_> = lines.filter(|it| !it.is_empty() && !it.starts_with('#')).collect();
        let form = forms[self.seed as usize / 2 % forms.len()];
        let (mut wire, sql) = (Wire::connect(victim)?, expand(form));
        wire.rows(SETTING)?;
        let started = Instant::now();
        try_out(&mut wire, &sql, Protocol::Simple)?;
        let took = started.elapsed();
        if took.as_secs_f64() > self.report.slowest_excess.0 {
            self.report.slowest_excess = (took.as_secs_f64(), form.to_owned());
        }
        ensure!(took < LATENESS_MAX, "it took {took:.0?} to stop: {form}");
        // Nothing of it may be left, such as a lock.
        wire.rows("rollback; set statement_timeout = 0; drop table t cascade")?;
        Ok(1)
    }
}
