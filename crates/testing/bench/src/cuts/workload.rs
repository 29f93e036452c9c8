//! The workloads, behind one face.

use std::sync::Arc;

use anyhow::{Result, bail};
use futures::future::try_join_all;

use super::app::Running;
use super::bank::Bank;
use super::carts::Carts;
use super::clinics::Clinics;
use super::documents::Documents;
use super::market::Market;
use super::meters::Meters;
use super::outbox::Outbox;
use super::parcels::Parcels;
use super::postings::Postings;
use super::rooms::Rooms;
use super::schools::Schools;
use super::stretch::{Gauge, Stretch};
use super::tills::Tills;
use super::tracker::Tracker;
use crate::database::Database;
use crate::driver::Load;
use crate::tpcc::{self, Ledger, Manner, Names, Scale, Terminal};

const LOADERS: usize = 8;
/// Of TPC-C's transactions: 45% are orders, 9.5% of them remote, and 43% payments, 15% of them.
const TPCC_REMOTE_SHARE: f64 = 0.107;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// A quarter of the warehouses have twice as many terminals as the rest
    Tpcc,
    /// The same with meaningless names of columns, and no foreign keys
    TpccDisguised,
    /// An issue tracker as an ORM writes it
    Orm,
    /// Shops with one catalogue, which each order reads first. Only some foreign keys are declared
    Market,
    /// Bookkeeping, in which a posting names no owner and no column shows which accounts belong together
    Postings,
    /// The same with 64 firms, the busiest of which has an eighth of the postings
    HotPostings,
    /// Documents under UUIDs that their clients choose, with a queue of jobs
    Documents,
    /// Transfers within circles of accounts, which nothing in the rows reveals. They can drift
    Circles,
    /// Transfers between any two accounts, for which there is no good cut
    Strangers,
    /// Appointments, with seven lone queries for three bookings
    Clinics,
    /// Sales that begin with a receipt under a random id
    Tills,
    /// Every change leaves a message, and senders take those in batches
    Outbox,
    /// Chat, in which most transactions read the rooms that others are writing
    Rooms,
    /// Batches of readings, each one statement
    Meters,
    /// Parcels that are found by a unique code, of which a few change depots
    Parcels,
    /// Carts that are filled by upserts, and emptied when they are paid
    Carts,
    /// Schools under names, whose marks are read and then written back
    Schools,
}

impl Kind {
    pub fn usual_groups(self) -> u32 {
        match self {
            Kind::Tpcc | Kind::TpccDisguised => 16,
            Kind::HotPostings => 64,
            Kind::Circles | Kind::Strangers => 200,
            _ => 500,
        }
    }
}

pub enum Workload {
    /// With the SQL that takes off its disguise, if it has one.
    Tpcc(Box<Database>, Arc<Ledger>, Option<String>),
    Tracker(Arc<Running<Tracker>>),
    Market(Arc<Running<Market>>),
    Postings(Arc<Running<Postings>>),
    Documents(Arc<Running<Documents>>),
    Bank(Arc<Running<Bank>>),
    Clinics(Arc<Running<Clinics>>),
    Tills(Arc<Running<Tills>>),
    Outbox(Arc<Running<Outbox>>),
    Rooms(Arc<Running<Rooms>>),
    Meters(Arc<Running<Meters>>),
    Parcels(Arc<Running<Parcels>>),
    Carts(Arc<Running<Carts>>),
    Schools(Arc<Running<Schools>>),
}

impl Workload {
    pub async fn load(
        kind: Kind,
        at: Database,
        (groups, scale): (usize, Scale),
        seed: u64,
    ) -> Result<Workload> {
        Ok(match kind {
            Kind::Tpcc | Kind::TpccDisguised => {
                tpcc::load(&at, groups as i32, scale, LOADERS).await?;
                let ledger = Arc::new(Ledger::open(&at).await?);
                let undo = if kind == Kind::Tpcc { None } else { Some(tpcc::disguise(&at).await?) };
                Workload::Tpcc(at.into(), ledger, undo)
            }
            Kind::Orm => Workload::Tracker(Running::load(at, Tracker::new(groups, seed)).await?),
            Kind::Market => Workload::Market(Running::load(at, Market::new(groups, seed)).await?),
            Kind::Postings => {
                Workload::Postings(Running::load(at, Postings::new(groups, 0.5, seed)).await?)
            }
            Kind::HotPostings => {
                Workload::Postings(Running::load(at, Postings::new(groups, 1.0, seed)).await?)
            }
            Kind::Documents => {
                Workload::Documents(Running::load(at, Documents::new(groups, seed)).await?)
            }
            Kind::Clinics => Workload::Clinics(Running::load(at, Clinics(groups)).await?),
            Kind::Tills => Workload::Tills(Running::load(at, Tills(groups)).await?),
            Kind::Outbox => Workload::Outbox(Running::load(at, Outbox(groups)).await?),
            Kind::Rooms => Workload::Rooms(Running::load(at, Rooms(groups)).await?),
            Kind::Meters => Workload::Meters(Running::load(at, Meters(groups)).await?),
            Kind::Carts => Workload::Carts(Running::load(at, Carts(groups)).await?),
            Kind::Schools => Workload::Schools(Running::load(at, Schools(groups)).await?),
            Kind::Parcels => Workload::Parcels(Running::load(at, Parcels::new(groups)).await?),
            Kind::Circles | Kind::Strangers => {
                let bank = Bank::new(groups, kind == Kind::Circles, seed);
                Workload::Bank(Running::load(at, bank).await?)
            }
        })
    }

    /// The share of transactions that join two groups. The best cut keeps each group whole, and so
    /// leaves that share crossing, less the one in K whose groups happen to be together.
    pub fn share_between_groups(&self) -> f64 {
        match self {
            Workload::Tpcc(..) => TPCC_REMOTE_SHARE,
            Workload::Tracker(_) => Tracker::SHARE_BETWEEN_GROUPS,
            Workload::Market(_) => Market::SHARE_BETWEEN_GROUPS,
            Workload::Postings(_) => Postings::SHARE_BETWEEN_GROUPS,
            Workload::Documents(_) => Documents::SHARE_BETWEEN_GROUPS,
            Workload::Clinics(_) | Workload::Tills(_) => 0.0,
            Workload::Outbox(_) => Outbox::SHARE_BETWEEN_GROUPS,
            Workload::Rooms(_) => Rooms::SHARE_BETWEEN_GROUPS,
            Workload::Meters(_) => Meters::SHARE_BETWEEN_GROUPS,
            Workload::Parcels(_) => Parcels::SHARE_BETWEEN_GROUPS,
            Workload::Carts(_) => Carts::SHARE_BETWEEN_GROUPS,
            Workload::Schools(_) => Schools::SHARE_BETWEEN_GROUPS,
            Workload::Bank(bank) => bank.app.share_between_groups,
        }
    }

    pub fn drift(&self, percent: u64, seed: u64) -> Result<()> {
        let Workload::Bank(bank) = self else { bail!("only circles can drift") };
        bank.app.regroup(percent, seed);
        Ok(())
    }

    pub async fn drive(&self, load: Load, gauge: Gauge<'_>) -> Result<Stretch> {
        match self {
            Workload::Tpcc(database, ledger, undo) => {
                let names = if undo.is_some() { Names::Meaningless } else { Names::Specified };
                let terminals = skewed_terminals(ledger.warehouses() as u32).map(|number| {
                    let manner = Manner { names, ..Manner::USUAL };
                    Terminal::open(database, number, load.seed, manner, ledger.clone())
                });
                let terminals = try_join_all(terminals.take(load.clients as usize)).await?;
                gauge.drive(terminals, load).await
            }
            Workload::Tracker(tracker) => tracker.drive(load, gauge).await,
            Workload::Market(market) => market.drive(load, gauge).await,
            Workload::Postings(postings) => postings.drive(load, gauge).await,
            Workload::Documents(documents) => documents.drive(load, gauge).await,
            Workload::Bank(bank) => bank.drive(load, gauge).await,
            Workload::Clinics(clinics) => clinics.drive(load, gauge).await,
            Workload::Tills(tills) => tills.drive(load, gauge).await,
            Workload::Outbox(outbox) => outbox.drive(load, gauge).await,
            Workload::Rooms(rooms) => rooms.drive(load, gauge).await,
            Workload::Meters(meters) => meters.drive(load, gauge).await,
            Workload::Parcels(parcels) => parcels.drive(load, gauge).await,
            Workload::Carts(carts) => carts.drive(load, gauge).await,
            Workload::Schools(schools) => schools.drive(load, gauge).await,
        }
    }

    /// A sentence for each thing that is wrong with the database.
    pub async fn audit(&self) -> Result<Vec<String>> {
        match self {
            Workload::Tpcc(database, ledger, undo) => {
                database.connect().await?.batch_execute(undo.as_deref().unwrap_or("")).await?;
                let mut wrong = tpcc::check(database).await?;
                ledger.audit(database, &mut wrong).await.map(|_| wrong)
            }
            Workload::Tracker(tracker) => tracker.audit().await,
            Workload::Market(market) => market.audit().await,
            Workload::Postings(postings) => postings.audit().await,
            Workload::Documents(documents) => documents.audit().await,
            Workload::Bank(bank) => bank.audit().await,
            Workload::Clinics(clinics) => clinics.audit().await,
            Workload::Tills(tills) => tills.audit().await,
            Workload::Outbox(outbox) => outbox.audit().await,
            Workload::Rooms(rooms) => rooms.audit().await,
            Workload::Meters(meters) => meters.audit().await,
            Workload::Parcels(parcels) => parcels.audit().await,
            Workload::Carts(carts) => carts.audit().await,
            Workload::Schools(schools) => schools.audit().await,
        }
    }
}

/// A terminal's number decides its warehouse. Every other round is for a quarter of them alone.
fn skewed_terminals(warehouses: u32) -> impl Iterator<Item = u32> {
    (0..).filter(move |it| (it / warehouses).is_multiple_of(2) || it % warehouses < warehouses / 4)
}
