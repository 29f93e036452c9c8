//! What a transaction has to tell listeners if it commits.

use std::collections::BTreeMap;

use rookery_value::{Error, Result, SqlState, Value};
use serde::{Deserialize, Serialize};

use crate::Context;
use crate::expr::Effect;

const CHANNEL_BYTES_MAX: usize = 63;
const PAYLOAD_BYTES_MAX: usize = 7999;
const TRANSACTION_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Notification {
    pub channel: String,
    pub payload: String,
}

impl Notification {
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.channel.len() + self.payload.len()
    }
}

#[derive(Default)]
pub struct Notifications {
    /// Each with how many came before it. One that is repeated is sent once.
    order: BTreeMap<Notification, usize>,
    bytes: usize,
}

impl Notifications {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub(crate) fn len(&self) -> usize {
        self.order.len()
    }

    pub(crate) fn truncate(&mut self, count: usize) {
        if self.len() > count {
            self.order.retain(|_, earlier| *earlier < count);
            self.bytes = self.order.keys().map(Notification::size_bytes).sum();
        }
    }

    pub fn take(&mut self) -> Vec<Notification> {
        let all = std::mem::take(self).order.into_iter();
        BTreeMap::from_iter(all.map(|(it, earlier)| (earlier, it))).into_values().collect()
    }
}

pub fn functions() -> Vec<Effect> {
    let notify = Effect::action("pg_notify(text, text) -> void", |a, c| {
        let [channel, payload] = [&a[0], &a[1]].map(|it| it.as_str().unwrap_or_default());
        Box::pin(async move { c.send_notification(channel, payload).map(|()| Value::Void) })
    });
    vec![notify.taking_nulls()]
}

impl Context<'_> {
    pub(crate) fn send_notification(&mut self, channel: &str, payload: &str) -> Result<()> {
        self.session.refuse_if_reading_ahead()?;
        let fault = match (channel.len(), payload.len()) {
            (0, _) => Some("channel name cannot be empty"),
            (..=CHANNEL_BYTES_MAX, ..=PAYLOAD_BYTES_MAX) => None,
            (..=CHANNEL_BYTES_MAX, _) => Some("payload string too long"),
            _ => Some("channel name too long"),
        };
        if let Some(message) = fault {
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        let all = &mut self.state.notifications;
        let new = Notification { channel: channel.into(), payload: payload.into() };
        if !all.order.contains_key(&new) {
            if all.bytes > TRANSACTION_BYTES_MAX {
                let message = "a transaction may send at most 16 MiB of notifications";
                return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            all.bytes += new.size_bytes();
            all.order.insert(new, all.order.len());
        }
        Ok(())
    }
}
