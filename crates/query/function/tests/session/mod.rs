//! A session in New York, at a fixed moment.

use std::collections::BTreeMap;

use rookery_function::{Context, Effort};
use rookery_value::{Result, Settings, TimeZone, Timestamp};

pub struct Session {
    pub settings: Settings,
    changed: BTreeMap<String, String>,
    effort: Effort,
}

impl Default for Session {
    fn default() -> Session {
        let zone = TimeZone::named("America/New_York").unwrap();
        Session {
            settings: Settings { zone, ..Settings::default() },
            changed: BTreeMap::new(),
            effort: Effort::default(),
        }
    }
}

impl Context for Session {
    fn settings(&self) -> &Settings {
        &self.settings
    }

    fn effort(&mut self) -> &mut Effort {
        &mut self.effort
    }

    fn statement_start(&self) -> Timestamp {
        self.settings.now
    }

    fn wall_clock(&self) -> Timestamp {
        self.settings.now
    }

    fn fill_random(&mut self, bytes: &mut [u8]) {
        bytes.fill(0xff);
    }

    fn database(&self) -> &str {
        "postgres"
    }

    fn user(&self) -> &str {
        "postgres"
    }

    fn backend_pid(&self) -> i32 {
        1
    }

    fn setting(&self, name: &str) -> Option<String> {
        self.changed.get(name).cloned()
    }

    fn set_setting(&mut self, name: &str, value: Option<&str>, _: bool) -> Result<String> {
        let value = value.unwrap_or_default().to_owned();
        self.changed.insert(name.to_owned(), value.clone());
        Ok(value)
    }
}
