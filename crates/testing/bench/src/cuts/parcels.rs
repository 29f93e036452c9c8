//! Parcels at depots. They have serial ids, clients know them by a unique code, and a few go on to another depot.

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::app::{App, Connection, skewed};

const PARCELS_PER_DEPOT: usize = 20;

const SCHEMA: &str = "
    CREATE TABLE depots (id integer PRIMARY KEY, held integer NOT NULL);
    CREATE TABLE parcels (
        id bigserial PRIMARY KEY, code text NOT NULL UNIQUE, depot integer NOT NULL REFERENCES depots,
        scans integer NOT NULL DEFAULT 0
    );
    CREATE TABLE scans (id bigserial PRIMARY KEY, parcel bigint NOT NULL REFERENCES parcels, at timestamptz NOT NULL DEFAULT now());
    CREATE INDEX ON scans (parcel);";

pub struct Parcels {
    /// The codes of those that each depot has taken in.
    codes: RwLock<Vec<Vec<String>>>,
}

pub enum Request {
    TakeIn { depot: i32, code: String },
    Scan { code: String },
    Track { code: String },
    SendOn { code: String, to: i32 },
}

impl Parcels {
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.02;

    pub fn new(depots: usize) -> Parcels {
        let codes = |depot| (0..PARCELS_PER_DEPOT).map(|n| format!("{depot}-{n}")).collect();
        Parcels { codes: RwLock::new((0..depots).map(codes).collect()) }
    }
}

impl App for Parcels {
    type Request = Request;
    type Made = Option<(i32, String)>;

    const ADDED: &str = "SELECT (SELECT count(*) FROM parcels) + (SELECT count(*) FROM scans)";
    const FLAWS: &[&str] = &[
        "SELECT count(*) FROM depots LEFT JOIN (SELECT depot, count(*) FROM parcels GROUP BY 1) p ON depot = id
        WHERE held <> coalesce(count, 0)",
        "SELECT count(*) FROM parcels LEFT JOIN (SELECT parcel, count(*) FROM scans GROUP BY 1) s ON parcel = id
        WHERE scans <> coalesce(count, 0)",
    ];

    fn script(&self) -> Vec<String> {
        let fill = format!(
            "INSERT INTO depots SELECT generate_series(0, {} - 1), {PARCELS_PER_DEPOT};
            INSERT INTO parcels (code, depot) SELECT id || '-' || n, id FROM generate_series(0, {PARCELS_PER_DEPOT} - 1) n, depots",
            self.codes.read().len()
        );
        vec![SCHEMA.to_owned(), fill]
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let all = self.codes.read();
        let depot = skewed(dice, all.len());
        let code = all[depot].choose(dice).expect("it began with some").clone();
        match dice.random_range(0..100) {
            ..10 => {
                Request::TakeIn { depot: depot as i32, code: format!("{:x}", dice.random::<u64>()) }
            }
            10..60 => Request::Scan { code },
            60..98 => Request::Track { code },
            98.. => Request::SendOn { code, to: dice.random_range(0..all.len() as i32) },
        }
    }

    fn kind(request: &Request) -> &'static str {
        match request {
            Request::TakeIn { .. } => "take in",
            Request::Scan { .. } => "scan",
            Request::Track { .. } => "track",
            Request::SendOn { .. } => "send on",
        }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request, Request::TakeIn { .. } | Request::Scan { .. })
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<Self::Made> {
        let count = "UPDATE depots SET held = held + $2 WHERE id = $1 RETURNING 1";
        match request {
            Request::TakeIn { depot, code } => {
                sql.rows("INSERT INTO parcels (code, depot) VALUES ($1, $2)", &[code, depot])
                    .await?;
                sql.row(count, &[depot, &1]).await?;
                return Ok(Some((*depot, code.clone())));
            }
            Request::Scan { code } => {
                let scan = "UPDATE parcels SET scans = scans + 1 WHERE code = $1 RETURNING id";
                let id: i64 = sql.row(scan, &[code]).await?.try_get(0)?;
                sql.rows("INSERT INTO scans (parcel) VALUES ($1)", &[&id]).await?;
            }
            Request::Track { code } => {
                let parcel =
                    sql.row("SELECT id, scans FROM parcels WHERE code = $1", &[code]).await?;
                let (id, scans): (i64, i32) = (parcel.try_get(0)?, parcel.try_get(1)?);
                let listed =
                    sql.rows("SELECT at FROM scans WHERE parcel = $1", &[&id]).await?.len();
                ensure!(
                    listed == scans as usize,
                    "{code} has {scans} scans, and {listed} were listed"
                );
            }
            Request::SendOn { code, to } => {
                let find = "SELECT id, depot FROM parcels WHERE code = $1 FOR UPDATE";
                let parcel = sql.row(find, &[code]).await?;
                let (id, from): (i64, i32) = (parcel.try_get(0)?, parcel.try_get(1)?);
                sql.rows("UPDATE parcels SET depot = $2 WHERE id = $1", &[&id, to]).await?;
                // In one order, or two could deadlock.
                let mut changes = [(from, -1), (*to, 1)];
                changes.sort_unstable();
                for (depot, change) in changes {
                    sql.row(count, &[&depot, &change]).await?;
                }
            }
        }
        Ok(None)
    }

    fn committed(&self, made: Self::Made) {
        if let Some((depot, code)) = made {
            self.codes.write()[depot as usize].push(code);
        }
    }
}
