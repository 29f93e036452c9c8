//! SET, RESET and SHOW, and how long a change lasts.

use std::collections::BTreeMap;

use bytes::BytesMut;
use pgwire::messages::startup::ParameterStatus;
use rookery_backend::protocol::{Change, Work};
use rookery_backend::settings::{self, IDEMPOTENCY_KEY, PINNED_ROLES, REPORTED, Settings, Summary};
use rookery_backend::wire::Column;
use rookery_syntax::{Setting, TransactionModes};
use rookery_value::{Encoding, Error, Notice, Result, SqlState, Type, Typmod};

use crate::outcome::Ending;
use crate::session::Session;
use crate::wire::message::Output;

const IDENTITY: [&str; 2] = ["session_authorization", "role"];
const MODES: [&str; 3] =
    ["transaction_isolation", "transaction_read_only", "transaction_deferrable"];

pub struct Layers {
    /// What RESET returns to. It names every setting of the application's own that was ever set.
    initial: Settings,
    /// What a rollback returns to.
    committed: Settings,
    now: Snapshot,
    /// What the client was last told.
    reported: Option<Settings>,
    /// The last that was asked for, and what it is of.
    summary: (Summary, Encoding, Settings),
}

#[derive(Clone)]
pub struct Snapshot {
    /// What remains if the transaction commits.
    lasting: Settings,
    /// That, and what SET LOCAL has added.
    current: Settings,
}

fn summarize(settings: &Settings) -> (Summary, Encoding, Settings) {
    let encoding = Encoding::of_setting(settings.explicit("client_encoding").unwrap_or_default());
    (settings.summary(), encoding, settings.clone())
}

impl Layers {
    pub fn new(initial: Settings) -> Layers {
        let now = Snapshot { lasting: initial.clone(), current: initial.clone() };
        let summary = summarize(&initial);
        Layers { committed: initial.clone(), initial, now, reported: None, summary }
    }

    /// For a session that has yet to set any.
    pub fn begin_with(&mut self, initial: Settings) {
        *self = Layers { reported: self.reported.take(), ..Layers::new(initial) };
    }

    /// Of the current settings.
    pub fn summary(&mut self) -> &Summary {
        let current = &self.now.current;
        if !self.summary.2.is_same(current) {
            self.summary = summarize(current);
        }
        &self.summary.0
    }

    pub fn encoding(&mut self) -> Encoding {
        self.summary();
        self.summary.1
    }

    pub fn current(&self) -> &Settings {
        &self.now.current
    }

    /// Without what SET LOCAL has added.
    pub fn lasting(&self) -> &Settings {
        &self.now.lasting
    }

    pub fn snapshot(&self) -> Snapshot {
        self.now.clone()
    }

    pub fn restore(&mut self, snapshot: &Snapshot) {
        let restored = |then: &Settings, now: &Settings| {
            if then == now { then.clone() } else { then.with_names_of(&self.initial) }
        };
        self.now = Snapshot {
            lasting: restored(&snapshot.lasting, &self.now.lasting),
            current: restored(&snapshot.current, &self.now.current),
        };
    }

    /// Other changes outlast the savepoint that they were made under, but READ ONLY does not.
    pub fn release(&mut self, snapshot: &Snapshot) -> Result<()> {
        if self.now.current.is_read_only() == snapshot.current.is_read_only() {
            return Ok(());
        }
        self.keep_modes(&snapshot.current)
    }

    pub fn end_transaction(&mut self, committed: bool) {
        if self.now.current.is_same(&self.committed) && self.now.lasting.is_same(&self.committed) {
            return;
        }
        if committed {
            self.committed = self.now.lasting.clone();
        }
        self.now = Snapshot { lasting: self.committed.clone(), current: self.committed.clone() };
    }

    /// `value` has been checked. `None` is a reset.
    fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        // A new default is for later transactions.
        if name.strip_prefix("default_").is_some_and(settings::is_transaction_mode) {
            self.keep_modes(&self.now.current.clone())?;
        }
        self.define(name)?;
        let resets_role = name == "session_authorization" && value.is_none();
        let value = value.or_else(|| self.initial.explicit(name));
        self.now.current = self.now.current.with(name, value)?;
        if !local && !settings::is_transaction_mode(name) {
            self.now.lasting = self.now.lasting.with(name, value)?;
        }
        if resets_role && self.initial.explicit("role").is_some() {
            self.set("role", None, local)?;
        }
        Ok(())
    }

    /// A setting of the application's own exists from its first mention on, whatever is rolled back.
    fn define(&mut self, name: &str) -> Result<()> {
        if settings::is_custom(name) && self.initial.explicit(name).is_none() {
            self.initial = self.initial.with(name, None)?;
            for layer in [&mut self.committed, &mut self.now.lasting, &mut self.now.current] {
                *layer = layer.with_names_of(&self.initial);
            }
        }
        Ok(())
    }

    /// Takes up the changes that a statement made at the leader, which has checked them. It may have committed, so it
    /// is too late to fail. Only a change that would overflow the settings, and that the leader could not foresee, is lost.
    pub fn adopt(&mut self, changes: Vec<Change>, has_succeeded: bool) {
        let (custom, others): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|it| settings::is_custom(&it.name));
        for Change { name, value, local } in others.into_iter().filter(|_| has_succeeded) {
            _ = match (PINNED_ROLES.iter().find(|it| it.1 == name), value) {
                (Some(&names), Some(value)) => self.pin_role(names, &value),
                (_, value) => self.set(&name, value.as_deref(), local),
            };
        }
        if !custom.is_empty() {
            self.adopt_custom(&custom, has_succeeded);
        }
    }

    /// There may be thousands, so each layer is rebuilt for all of them at once.
    fn adopt_custom(&mut self, changes: &[Change], has_succeeded: bool) {
        let none: Settings = Settings::default();
        let names = none.with_custom(changes.iter().map(|it| (&*it.name, "")));
        let Layers { initial, committed, now: Snapshot { lasting, current }, .. } = self;
        for layer in [&mut *initial, committed, &mut *lasting, &mut *current] {
            *layer = layer.with_names_of(&names);
        }
        if has_succeeded {
            let defaults = BTreeMap::from_iter(initial.pairs());
            let values = changes.iter().map(|Change { name, value, local }| {
                let value = value.as_deref().or(defaults.get(&**name).copied());
                ((&**name, value.unwrap_or_default()), *local)
            });
            *lasting = lasting.with_custom(values.clone().filter(|it| !it.1).map(|it| it.0));
            *current = current.with_custom(values.map(|it| it.0));
        }
    }

    /// In each layer that names that role, and has no pin yet.
    fn pin_role(&mut self, (setting, pin): (&str, &str), value: &str) -> Result<()> {
        let name = value.split_once(' ').map(|it| it.1);
        for layer in [&mut self.committed, &mut self.now.lasting, &mut self.now.current] {
            if layer.explicit(setting) == name && layer.explicit(pin).is_none() {
                *layer = layer.with(pin, Some(value))?;
            }
        }
        Ok(())
    }

    /// Gives the transaction the modes that it has in `other`.
    pub fn keep_modes(&mut self, other: &Settings) -> Result<()> {
        MODES.iter().try_for_each(|mode| self.set(mode, other.get(mode), true))
    }

    pub fn reset_all(&mut self) -> Result<()> {
        let Snapshot { current: before, lasting } = self.now.clone();
        self.now = Snapshot { lasting: self.initial.clone(), current: self.initial.clone() };
        if before.explicit("role").is_some() {
            let kept = || IDENTITY.into_iter().chain(PINNED_ROLES.map(|it| it.1));
            kept().try_for_each(|name| self.set(name, lasting.explicit(name), false))?;
            kept().try_for_each(|name| self.set(name, before.explicit(name), true))?;
        }
        self.keep_modes(&before)
    }

    /// Unlike RESET ALL, it also returns to the role that logged in.
    pub fn discard(&mut self) -> Result<()> {
        if self.now.current.explicit("role").is_some() {
            IDENTITY.iter().try_for_each(|name| self.set(name, None, false))?;
        }
        self.reset_all()
    }

    /// Whether nothing has been set since [`Layers::report`].
    pub fn are_reported(&self) -> bool {
        self.reported.as_ref().is_some_and(|it| it.is_same(&self.now.current))
    }

    /// Tells the client of the settings that drivers follow, if they have changed.
    pub fn report(&mut self, output: &mut BytesMut) {
        let current = &self.now.current;
        if self.are_reported() {
            return;
        }
        for name in REPORTED {
            let value = current.get(name);
            if self.reported.as_ref().is_none_or(|reported| reported.get(name) != value) {
                let value = value.unwrap_or_default();
                output.send(ParameterStatus::new(settings::spelling(name).into(), value.into()));
            }
        }
        self.reported = Some(current.clone());
    }

    pub fn show_columns(&self, name: Option<&str>) -> Result<Vec<Column>> {
        let names = match name {
            Some(name) if self.current().get(name).is_none() => {
                return Err(settings::unrecognized(name));
            }
            Some(name) => &[settings::spelling(name)][..],
            None => &["name", "setting", "description"],
        };
        let (ty, typmod) = (Type::Text, Typmod::NONE);
        let column =
            |name: &&str| Column { name: name.to_string(), ty, typmod, table: 0, attribute: 0 };
        Ok(names.iter().map(column).collect())
    }
}

impl Session {
    /// Returns the command's tag.
    pub async fn set(
        &mut self,
        setting: &Setting,
        local: bool,
        last: bool,
    ) -> Result<&'static str> {
        let is_brief = local || matches!(setting, Setting::Transaction(_));
        let what = if local { "SET LOCAL" } else { "SET TRANSACTION" };
        if is_brief && let Err(error) = self.block.require_shared(what) {
            self.notice(&Notice::warning(error.state, &error.message));
        }
        match setting {
            Setting::Values { name, values } => {
                let value = settings::join(name, values)?;
                self.assign(name, Some(&value), local)?;
                if IDENTITY.contains(&&**name) {
                    // The leader checks the role at every step.
                    self.step(
                        Work::Describe { text: "SELECT", declared: Vec::new() },
                        Ending::AsFound,
                    )
                    .await?;
                }
                if name == IDEMPOTENCY_KEY {
                    // All alone, the key would be used up by a transaction that does nothing.
                    if last {
                        self.block.require_shared(&format!("SET LOCAL {name}"))?;
                    }
                    self.step(Work::ClaimIdempotencyKey(&value), Ending::Stay).await?;
                }
            }
            Setting::Default(name) | Setting::Reset(Some(name)) => {
                self.assign(name, None, local)?
            }
            Setting::Reset(None) => self.settings.reset_all()?,
            Setting::Transaction(modes) => self.set_modes(*modes, "transaction", true)?,
            Setting::Snapshot(id) => Box::pin(self.import_snapshot(id)).await?,
            Setting::SessionCharacteristics(modes) => {
                self.set_modes(*modes, "default_transaction", local)?;
            }
        }
        Ok(if matches!(setting, Setting::Reset(_)) { "RESET" } else { "SET" })
    }

    async fn import_snapshot(&mut self, id: &str) -> Result<()> {
        const WHAT: &str = "SET TRANSACTION SNAPSHOT";
        self.block.require_shared(WHAT)?;
        if self.block.has_queried || self.block.depth() > 0 {
            let message = format!("{WHAT} must be called before any query");
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        // What it read would be out of date. Debezium only reads, but does not say so.
        self.assign("transaction_read_only", Some("on"), true)?;
        (self.block.has_queried, self.block.has_snapshot) = (true, true);
        self.step(Work::ImportSnapshot(id), Ending::Stay).await.map(drop)
    }

    pub fn set_modes(&mut self, modes: TransactionModes, prefix: &str, local: bool) -> Result<()> {
        let flag = |on| if on { "on" } else { "off" };
        let values = [
            ("isolation", modes.isolation.map(|level| level.name())),
            ("read_only", modes.read_only.map(flag)),
            ("deferrable", modes.deferrable.map(flag)),
        ];
        let mut given = values.into_iter().filter(|(_, value)| value.is_some());
        given.try_for_each(|(mode, value)| self.assign(&format!("{prefix}_{mode}"), value, local))
    }

    fn assign(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        if name == IDEMPOTENCY_KEY {
            settings::check_idempotency_key(value, local)?;
        }
        let value = self.settings.current().admit(name, value)?;
        let changes = value.as_deref() != self.settings.current().get(name);
        let is_after = |event| event || self.block.depth() > 0;
        let is_late = match name {
            "transaction_read_only" => {
                changes && value.as_deref() != Some("on") && is_after(self.block.has_queried)
            }
            "transaction_isolation" => changes && is_after(self.block.has_snapshot),
            "transaction_deferrable" => is_after(self.block.has_snapshot),
            _ => false,
        };
        if is_late {
            let message = format!("{name} must be set before any query or savepoint");
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.settings.set(name, value.as_deref(), local)
    }

    /// Sends the rows of SHOW, and returns its tag.
    pub fn show(&mut self, name: Option<&str>) -> &'static str {
        let (current, output) = (self.settings.current(), &mut self.client.output);
        let shown = |text| crate::wire::transcoding::lossily(self.client.encoding, text);
        match name {
            Some(name) => output.text_row(&[shown(current.get(name).unwrap_or_default())]),
            None => current
                .all()
                .iter()
                .for_each(|(name, value)| output.text_row(&[*name, *value, ""].map(shown))),
        }
        "SHOW"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_that_are_taken_up_together_come_to_what_they_would_one_by_one() {
        let none: Settings = Settings::default();
        let initial = none.with("app.n0", Some("first")).unwrap();
        let (mut together, mut singly) = (Layers::new(initial.clone()), Layers::new(initial));
        let changes = Vec::from_iter((0..43).map(|it| Change {
            name: format!("app.n{}", it % 7),
            value: (it % 3 > 0).then(|| it.to_string()),
            local: it % 2 > 0,
        }));
        changes.iter().for_each(|it| singly.set(&it.name, it.value.as_deref(), it.local).unwrap());
        together.adopt(changes, true);
        let all = |it: &Layers| {
            [&it.initial, &it.committed, it.lasting(), it.current()]
                .map(|layer| format!("{:?}", BTreeMap::from_iter(layer.pairs())))
        };
        assert_eq!(all(&together), all(&singly));
    }
}
