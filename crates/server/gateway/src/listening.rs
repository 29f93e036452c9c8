//! LISTEN and UNLISTEN, and passing notifications on between transactions. See [`rookery_backend::channels`].
//!
//! Nothing may fail after a commit. So LISTEN subscribes at once, and the session keeps back what it should not hear.

use std::collections::BTreeSet;
use std::task::{Context, Poll};

use pgwire::messages::response::NotificationResponse;
use rookery_backend::channels::{ChannelAction, Delivery, HubRoute};
use rookery_backend::rights::withdrawn;
use rookery_value::{AbortCause, Error, Result, SqlState};
use tokio::sync::mpsc;

use crate::authentication::login::ask_home;
use crate::session::Session;
use crate::wire::message::Output;

const CHANNELS_MAX: usize = 1024;
const CHANGES_MAX: usize = 4 * CHANNELS_MAX;

pub struct Listening {
    route: HubRoute,
    id: u64,
    /// As of the last commit.
    channels: BTreeSet<String>,
    /// As the hub has them: those, and any that the transaction may add.
    subscribed: BTreeSet<String>,
    /// The transaction's, each with the number of savepoints that it is under.
    changes: Vec<(usize, Change)>,
    deliveries: mpsc::Receiver<Vec<Delivery>>,
    /// Before the client's next message, if both are there.
    pub goes_first: bool,
    /// It has been told that it may have missed one.
    pub is_cut_off: bool,
}

enum Change {
    Listen(String),
    Unlisten(Option<String>),
}

impl Listening {
    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<Vec<Delivery>>> {
        let lost = || {
            self.is_cut_off = true;
            let message = "terminating connection because it may have missed a notification";
            Error::new(SqlState::ADMIN_SHUTDOWN, message).with_hint("Connect and LISTEN again.")
        };
        self.deliveries.poll_recv(context).map(|next| next.ok_or_else(lost))
    }

    pub fn roll_back_to(&mut self, depth: usize) {
        self.changes.retain(|change| change.0 <= depth);
    }

    pub fn keep_savepoints(&mut self, count: usize) {
        self.changes.iter_mut().for_each(|change| change.0 = change.0.min(count));
    }

    fn note(&mut self, depth: usize, change: Change) -> Result<()> {
        if self.changes.len() == CHANGES_MAX {
            let message = "too many LISTEN and UNLISTEN in one transaction";
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.changes.push((depth, change));
        Ok(())
    }

    async fn subscribe(&mut self, channels: BTreeSet<String>) -> Result<()> {
        if channels.len() > CHANNELS_MAX {
            let message = format!("a session may listen to at most {CHANNELS_MAX} channels");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        if channels != self.subscribed {
            let (listener, is_new) = (self.id, self.subscribed.is_empty());
            let subscribe =
                ChannelAction::Subscribe { listener, is_new, channels: channels.clone() };
            let lost = || Error::aborted(AbortCause::Failover, "LISTEN was lost in a failover");
            self.route.ask(subscribe).await.ok_or_else(lost)?;
            self.subscribed = channels;
        }
        Ok(())
    }
}

/// Until the hub or the session has given the listener up.
async fn fetch(route: HubRoute, listener: u64, session: mpsc::Sender<Vec<Delivery>>) {
    let fetching = async {
        while let Ok(room) = session.reserve().await
            && let Some(deliveries) = route.ask(ChannelAction::Poll { listener }).await
        {
            if !deliveries.is_empty() {
                room.send(deliveries);
            }
        }
    };
    tokio::select! {
        biased;
        () = session.closed() => {}
        () = fetching => {}
    }
    drop(session);
    route.ask(ChannelAction::Leave { listener }).await;
}

impl Session {
    pub async fn listen(&mut self, channel: &str) -> Result<&'static str> {
        let (sender, deliveries) = mpsc::channel(1);
        let login = self.seat.credentials.login;
        let (is_new, tenant) = (self.listening.is_none(), self.remote.tenant().await);
        let listening = self.listening.get_or_insert_with(|| {
            let hints = tenant.replicas.get(&tenant.home).cloned().unwrap_or_default();
            let route = HubRoute {
                cluster: self.gateway.cluster.clone(),
                account: tenant.account,
                home: tenant.home,
                hints,
                login: Some(login),
            };
            let (channels, subscribed, changes) = Default::default();
            Box::new(Listening {
                route,
                id: self.gateway.env.random_u64(),
                channels,
                subscribed,
                changes,
                deliveries,
                goes_first: true,
                is_cut_off: false,
            })
        });
        let channels = listening.subscribed.iter().cloned().chain([channel.to_owned()]).collect();
        let outcome = listening.subscribe(channels).await;
        let outcome = outcome
            .and_then(|()| listening.note(self.block.depth(), Change::Listen(channel.into())));
        if is_new {
            self.gateway.env.spawn(fetch(listening.route.clone(), listening.id, sender));
            self.listening.take_if(|_| outcome.is_err());
        }
        // The hub does not say why it has refused.
        if outcome.is_err()
            && let Some([Some(withdrawal)]) =
                ask_home(&self.gateway.cluster, self.remote.last_tenant(), vec![login])
                    .await
                    .as_deref()
        {
            let error = withdrawn(*withdrawal);
            self.seat.credentials.heed(&self.gateway, &self.seat.signal, &error);
            return Err(error);
        }
        outcome.map(|()| "LISTEN")
    }

    pub fn unlisten(&mut self, channel: Option<String>) -> Result<&'static str> {
        if let Some(listening) = &mut self.listening {
            listening.note(self.block.depth(), Change::Unlisten(channel))?;
        }
        Ok("UNLISTEN")
    }

    pub async fn settle_channels(&mut self, committed: bool) {
        let Some(listening) = self.listening.as_mut().filter(|it| !it.changes.is_empty()) else {
            return;
        };
        for (_, change) in listening.changes.drain(..).filter(|_| committed) {
            match change {
                Change::Listen(channel) => _ = listening.channels.insert(channel),
                Change::Unlisten(Some(channel)) => _ = listening.channels.remove(&channel),
                Change::Unlisten(None) => listening.channels.clear(),
            }
        }
        if listening.channels.is_empty() {
            self.listening = None;
        } else {
            // If this fails, the hub only sends more than is passed on.
            _ = listening.subscribe(listening.channels.clone()).await;
        }
    }

    pub async fn pass_on(&mut self, deliveries: Vec<Delivery>) -> Result<()> {
        for (pid, it) in deliveries {
            if self.listening.as_ref().is_some_and(|own| own.channels.contains(&it.channel)) {
                // As in PostgreSQL, this ends the session.
                self.client.encoding.encode(&it.channel)?;
                self.client.encoding.encode(&it.payload)?;
                self.client.output.send(NotificationResponse::new(pid, it.channel, it.payload));
                self.flush_if_full().await?;
            }
        }
        self.client.flush().await
    }
}
