//! Clients of what needs `fleet upgrade`: functions, triggers, GIN indexes, exclusion constraints and row security
//! (`bookings`), deferred triggers and concurrent index builds (`depot`), EXCEPTION blocks and carried transactions (`couriers`),
//! and LISTEN (`notifications`). Beside them others take `advisory_locks`.
//!
//! Each has tables of its own, and judges its answers at once.

pub mod advisory_locks;
mod bookings;
mod couriers;
mod depot;
mod notifications;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::Rng;
use tokio::time::sleep;

use super::errors::{Error, Intent};
use super::session::Session;

const REST_MILLIS: Range<u64> = 0..60;

#[derive(Clone, Copy)]
pub enum Client {
    Booker,
    SlowReader,
    LockHolder,
    Notifier,
    Listener,
    Storekeeper,
    IndexBuilder,
    Courier,
}

/// Those of one tenant. Each kind of writer has a rival.
pub const CLIENTS: [Client; 15] = {
    use Client::*;
    [
        Booker,
        Booker,
        SlowReader,
        LockHolder,
        LockHolder,
        Notifier,
        Notifier,
        Listener,
        Listener,
        Storekeeper,
        Storekeeper,
        IndexBuilder,
        Courier,
        Courier,
        Courier,
    ]
};

/// Replaces what an earlier run left.
pub async fn create(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Write, &[]).await?;
    session.begin().await?;
    for sql in [
        bookings::SCHEMA,
        advisory_locks::SCHEMA,
        notifications::SCHEMA,
        rookery_checker::depot::SCHEMA,
        rookery_checker::couriers::SCHEMA,
    ]
    .concat()
    {
        session.query(sql, &[]).await?;
    }
    session.commit().await
}

impl Client {
    pub async fn work(self, mut session: Session, leaving: Arc<AtomicBool>) {
        while !leaving.load(Ordering::Relaxed) {
            _ = match self {
                Client::Booker => bookings::improvise(&mut session).await,
                Client::SlowReader => bookings::read_slowly(&mut session).await,
                Client::LockHolder => advisory_locks::count_under_lock(&mut session).await,
                Client::Notifier => notifications::notify(&mut session).await,
                Client::Listener => notifications::listen(&mut session).await,
                Client::Storekeeper => depot::improvise(&mut session).await,
                Client::IndexBuilder => depot::build(&mut session).await,
                Client::Courier => couriers::travel(&mut session).await,
            };
            sleep(Duration::from_millis(session.dice.random_range(REST_MILLIS))).await;
        }
    }
}

/// Of a tenant whose clients have left, or of its backup.
pub async fn audit(session: &mut Session) -> anyhow::Result<()> {
    session.insist("audit the bookings", bookings::audit).await?;
    session.insist("audit the depots", depot::audit).await?;
    session.insist("take the advisory lock", advisory_locks::audit).await
}
