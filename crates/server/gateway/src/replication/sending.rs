//! START_REPLICATION: sending the stream, and hearing how far the consumer has got.

use std::pin::pin;
use std::time::Duration;

use bytes::Buf;
use futures::future::poll_fn;
use rookery_backend::stream::{Batch, Encoder, Lease, Route, follow, keepalive};
use rookery_backend::wire::frame;
use rookery_value::{Error, Lsn, Result, SqlState, Timestamp};
use tokio::sync::mpsc;

use crate::session::Session;
use crate::watch::Watch;
use crate::wire::client::{Frame, gone, violation};
use crate::wire::message::Output;

/// The consumer is sent something this often, and its login is checked.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// One that has been silent for so long is asked to answer.
const REPLY_INTERVAL: Duration = Duration::from_secs(10);
/// One that reads, and leaves so many such requests unanswered, is taken for dead.
const UNANSWERED_MAX: u32 = 50;

enum Event {
    Frame(Frame),
    Batch(Batch),
    Silence,
}

/// What is known of one consumer.
struct Consumer<'a> {
    lease: &'a Lease,
    /// It has been sent all the transactions up to here.
    sent: Lsn,
    /// It may also confirm what it can have been sent on an earlier connection, which ends here.
    earlier: Lsn,
}

impl Consumer<'_> {
    /// Says whether it wants a reply.
    fn hear(&self, mut body: &[u8]) -> Result<bool> {
        match (body.try_get_u8(), body.len()) {
            (Ok(b'r'), 33) => {
                let (_written, flushed) = (body.get_u64(), Lsn(body.get_u64()));
                self.lease.confirm(flushed.min(self.sent.max(self.earlier)));
                Ok(body[16] != 0)
            }
            // Hot standby feedback, which is about a physical copy.
            (Ok(b'h'), _) => Ok(false),
            _ => Err(violation("invalid standby message")),
        }
    }
}

impl Session {
    pub(super) async fn start_replication(
        &mut self,
        slot: &str,
        requested: Lsn,
        publications: Vec<String>,
        is_binary: bool,
    ) -> Result<()> {
        if self.remote.is_begun() {
            let message = "START_REPLICATION cannot run inside a transaction that has run a query";
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        let (route, holder) = self.as_holder();
        let (lease, is_temporary) = match self.take_lease(slot) {
            Some(lease) => (lease, true),
            None => (Lease::new(&route, slot, holder), false),
        };
        let outcome = self.send_stream(&route, &lease, requested, (publications, is_binary)).await;
        if is_temporary {
            self.replication().temporary.push(lease);
        } else if outcome.is_ok() {
            lease.release().await?;
        }
        outcome.map(|()| self.client.output.complete("COPY 0"))
    }

    async fn send_stream(
        &mut self,
        route: &Route,
        lease: &Lease,
        requested: Lsn,
        (publications, is_binary): (Vec<String>, bool),
    ) -> Result<()> {
        let progress = self.unless_stopped(lease.resume(publications.clone())).await?;
        let sent = self.unless_stopped(lease.check_start(requested)).await?;
        let present = self.unless_stopped(route.present_position()).await?;
        if requested > present {
            let message = format!(
                "requested starting point {requested} is ahead of the change stream, which ends at {present}"
            );
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .with_hint("The position may be of another database, or from before a restore."));
        }
        let now = Timestamp::from_unix_micros(self.gateway.env.wall_clock().0);
        let encoder =
            Encoder::new(publications, is_binary, self.settings.current().for_values(now)?);
        let (start, (sender, mut batches)) = (requested.max(progress.confirmed), mpsc::channel(1));
        let earlier = sent.map_or(present, |it| it.position.max(requested));
        let mut consumer = Consumer { lease, sent: progress.confirmed, earlier };
        frame(&mut self.client.output, b'W', |out| out.extend_from_slice(&[0; 3]));
        let follower =
            pin!(follow((route, lease), (progress.restart, sent), start, encoder, sender));
        let outcome = tokio::select! {
            biased;
            outcome = self.converse_with(&mut consumer, &mut batches) => outcome,
            error = lease.failure() => Err(error),
            // If its slot is lost, that is the better reason.
            error = follower => Err(lease.resume(Vec::new()).await.err().unwrap_or(error)),
        };
        // It may have confirmed more as it left.
        while outcome.is_err() && self.client.ahead().next().is_some_and(|it| it.0 == b'd') {
            let Ok(Some(Frame { body: Ok(body), .. })) = self.client.take_frame() else { break };
            _ = consumer.hear(&body);
        }
        outcome
    }

    /// Until the consumer ends the copy.
    async fn converse_with(
        &mut self,
        consumer: &mut Consumer<'_>,
        batches: &mut mpsc::Receiver<Batch>,
    ) -> Result<()> {
        let (env, signal) = (self.gateway.env.clone(), self.seat.signal.clone());
        let (mut heard_at, mut kept_alive_at, mut unanswered) = (env.now(), env.now(), 0);
        loop {
            if let Err(error) = self.client.flush().await {
                // What it has sent can still be read.
                _ = futures::poll!(poll_fn(|context| self.client.poll_hung_up(context)));
                return Err(error);
            }
            let event = tokio::select! {
                biased;
                error = Watch { env: &*env, signal: &signal, deadline: None }.alarm() => return Err(error),
                () = poll_fn(|context| signal.poll_closed(context)) => return Err(crate::shutting_down()),
                frame = poll_fn(|context| self.client.poll_frame(context)) => Event::Frame(frame?),
                Some(batch) = batches.recv() => Event::Batch(batch),
                () = env.sleep(kept_alive_at + KEEPALIVE_INTERVAL - env.now()) => Event::Silence,
            };
            let mut is_keepalive_due = env.now() - kept_alive_at >= KEEPALIVE_INTERVAL;
            match event {
                Event::Frame(Frame { tag: b'd', body }) => {
                    is_keepalive_due |= consumer.hear(&body?)?;
                    (heard_at, unanswered) = (env.now(), 0);
                }
                Event::Frame(Frame { tag: b'c', .. }) => {
                    frame(&mut self.client.output, b'c', |_| ());
                    return Ok(());
                }
                Event::Frame(Frame { tag: b'X', .. }) => return Err(gone()),
                Event::Frame(Frame { tag, .. }) => {
                    return Err(violation(format!("invalid standby message type {tag}")));
                }
                Event::Batch(Batch { wire, position, checkpoint }) => {
                    self.client.output.extend_from_slice(&wire);
                    consumer.sent = consumer.sent.max(position);
                    // So that it can confirm the transactions that had nothing for it.
                    is_keepalive_due |= checkpoint.is_some();
                    checkpoint.into_iter().for_each(|it| consumer.lease.offer(it));
                    env.yield_now().await;
                }
                Event::Silence => {}
            }
            if is_keepalive_due {
                self.check_login().await?;
                let wants_reply =
                    env.now() - heard_at >= REPLY_INTERVAL + KEEPALIVE_INTERVAL * unanswered;
                unanswered += u32::from(wants_reply);
                if unanswered > UNANSWERED_MAX {
                    let message = "terminating walsender process due to replication timeout";
                    return Err(Error::new(SqlState::CONNECTION_FAILURE, message));
                }
                self.client.output.extend_from_slice(&keepalive(
                    consumer.sent,
                    env.wall_clock(),
                    wants_reply,
                ));
                kept_alive_at = env.now();
            }
        }
    }
}
