//! Who the tenants are: their classes, their peaks, and the plans that they declare.
//!
//! A tenant depends only on the seed, its class and its number there, so a larger fleet contains a
//! smaller one, and every part of a run sees the same.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use clap::{Args, FromArgMatches, ValueEnum};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{abuse, shop};
use crate::report;

const GB: u64 = 1_000_000_000;
const PLANS_TPS: [u32; 4] = [50, 200, 1_000, 5_000];
const PLANS_BYTES: [u64; 4] = [GB, 10 * GB, 100 * GB, 400 * GB];
const WAREHOUSE_BYTES: u64 = 100_000_000;
const LARKSPUR_TENANTS: u64 = 9_000;
/// A flood is this many times the declared rate.
const FLOOD_FACTOR: f64 = 50.0;
/// Of `--shops`: how many are large, how many small, and the large ones' share of the traffic.
const SHOPS: (u64, u64, f64) = (40, 480, 0.8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    /// Large, and runs TPC-C at a level rate.
    Orders,
    Steady,
    /// Busy by day or by night.
    Daily,
    /// All of these are ten times as busy for the same tenth of each day.
    Peaking,
    /// Each of its transactions writes a large document.
    LogHeavy,
    /// Connects about once in two minutes, for a second's work.
    Waking,
    /// Does nothing, and is only checked.
    Idle,
    /// Idle, until all of these connect and claim their rates as the measuring starts.
    Claiming,
    /// Sends fifty times the rate that it declared.
    Flooding,
    /// Steady, and scans a huge table on many more connections.
    Scanning,
    /// Steady, and sorts a huge table on many more connections.
    Sorting,
    /// Steady, and rewrites a table again and again, in transactions of many megabytes.
    Loading,
    /// Steady, and opens connections as fast as it can.
    Storming,
    /// A large shop, at a level rate.
    Large,
    /// The same, but in the measure's day it outgrows a node.
    Growing,
}

impl Class {
    /// How many of Larkspur's tenants are like this, and their mean peak. The rest are idle.
    fn in_larkspur(self) -> (u64, f64) {
        match self {
            Class::Orders => (40, 100.0),
            Class::Steady => (360, 5.0),
            Class::Daily => (270, 10.0),
            Class::Peaking => (180, 20.0),
            Class::LogHeavy => (45, 10.0),
            Class::Waking => (1_800, 3.0),
            Class::Idle => (0, 0.0),
            Class::Flooding => (1, 50.0),
            Class::Large => (0, 1_000.0),
            _ => (0, 50.0),
        }
    }

    /// Only these are promised the limit.
    pub fn keeps_to_target(self) -> bool {
        !(Class::Flooding..=Class::Storming).contains(&self)
    }
}

impl fmt::Display for Class {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no class is hidden").get_name())
    }
}

#[derive(clap::Args)]
pub struct Roll {
    /// Larkspur's mix of classes, scaled to this many tenants.
    #[arg(long, required_unless_present_any = ["mix", "shops"])]
    tenants: Option<u64>,
    /// Instead of Larkspur's classes with lasting traffic: 40 large shops and 480 steady ones, of
    /// uneven sizes, that together peak at this rate. Two fifths of it are payments, and each pool
    /// holds 30 ms of traffic and at most 128 connections.
    #[arg(long, value_name = "TPS")]
    shops: Option<f64>,
    /// The large shops have products of this many MiB together, and half of their look-ups are of those.
    #[arg(long, default_value_t = 0, requires = "shops")]
    products_mib: u32,
    /// The most connections that a tenant's pool holds [default: 128 with --shops, and otherwise 256]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pool_max: Option<u32>,
    /// Every tenant sends only this share of its peak, and declares the same plan.
    #[arg(long, default_value_t = 100.0)]
    load_percent: f64,
    /// Classes to have besides, or in other numbers, such as steady=20,log-heavy=20@40,flooding=0.
    /// With @TPS all of the class peak at exactly that rate, and with ~TPS unevenly around it. The
    /// classes: orders, steady, daily, peaking, log-heavy, waking, idle, claiming, flooding,
    /// scanning, sorting, loading, storming, large, growing.
    #[arg(long, value_delimiter = ',', value_name = "CLASS=COUNT[@TPS],...")]
    mix: Vec<Group>,
    /// Multiplies the rates that --mix does not state.
    #[arg(long, default_value_t = 1.0)]
    pace: f64,
    /// The mean size of the tenants that run orders. Their sizes are as uneven as their rates.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    warehouses: u32,
    /// None of them has fewer warehouses than this. Thirteen are a gigabyte.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    warehouses_min: u32,
    /// What each transaction of a log-heavy tenant writes.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..=4096))]
    document_kib: u32,
    /// In the table that is scanned, sorted or rewritten, each of about 150 bytes.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(i32).range(1..))]
    bulk_rows: i32,
    /// Begins each tenant's name.
    #[arg(long, default_value = "lark")]
    prefix: String,
    /// Decides the tenants and their traffic.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy)]
struct Group {
    class: Class,
    count: u64,
    mean_tps: Option<f64>,
    is_even: bool,
}

impl FromStr for Group {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Group> {
        let (class, rest) =
            text.split_once('=').context("write it as steady=20 or steady=20@40")?;
        let (count, tps) = rest.split_once(['@', '~']).map_or((rest, None), |(a, b)| (a, Some(b)));
        Ok(Group {
            class: Class::from_str(class, true).map_err(|_| anyhow!("no class is {class:?}"))?,
            count: count.parse()?,
            mean_tps: tps.map(str::parse).transpose()?,
            is_even: rest.contains('@'),
        })
    }
}

/// What all the tenants of a fleet have in common.
#[derive(Clone, Copy)]
pub struct Habits {
    /// Of a shop's transactions. The rest are look-ups.
    pub payments_percent: u32,
    /// A tenant has connections enough for every transaction to take this long at its peak.
    pool_seconds: f64,
    pool_max: u32,
    /// A shop names its statements as no known driver does.
    pub hides_driver: bool,
}

impl Habits {
    const LARKSPUR: Habits =
        Habits { payments_percent: 50, pool_seconds: 0.05, pool_max: 256, hides_driver: false };
    const SHOPS: Habits =
        Habits { payments_percent: 40, pool_seconds: 0.03, pool_max: 128, hides_driver: false };
}

#[derive(Clone, Serialize)]
pub struct Tenant {
    pub name: String,
    pub class: Class,
    /// What it sends at its busiest.
    pub peak_tps: f64,
    /// The rate that it declares.
    pub tps: u32,
    /// The size that it declares.
    pub size_bytes: u64,
    pub warehouses: i32,
    pub accounts: usize,
    pub products: usize,
    #[serde(skip)]
    pub habits: Habits,
    pub document_bytes: usize,
    pub bulk_rows: i32,
    #[serde(skip)]
    pub seed: u64,
}

impl Tenant {
    pub fn connections(&self) -> u32 {
        match self.class {
            Class::Idle => 0,
            Class::Waking => 1,
            _ => {
                let Habits { pool_seconds, pool_max, .. } = self.habits;
                let pool = (2 + (self.peak_tps * pool_seconds) as u32).min(pool_max);
                // Each terminal keeps to one warehouse.
                pool.next_multiple_of(self.warehouses.max(1).unsigned_abs())
            }
        }
    }
}

impl Roll {
    /// What these flags would say, with the defaults of the others.
    pub fn from_flags(flags: &str) -> Result<Roll> {
        let command = Roll::augment_args(clap::Command::new("roll").no_binary_name(true));
        Ok(Roll::from_arg_matches(&command.try_get_matches_from(flags.split_whitespace())?)?)
    }

    pub fn call(&self) -> Plan {
        let each = |group: Group| (0..group.count).map(move |number| self.tenant(group, number));
        Plan { tenants: self.groups().into_values().flat_map(each).collect() }
    }

    fn groups(&self) -> BTreeMap<Class, Group> {
        let total = self.tenants.unwrap_or(0);
        let group = |class, count| (class, Group { class, count, mean_tps: None, is_even: false });
        let scaled = |&class: &Class| match class.in_larkspur().0 {
            1 => group(class, total.min(1)),
            count => group(class, (count * total).div_ceil(LARKSPUR_TENANTS)),
        };
        let mut groups: BTreeMap<_, _> = Class::value_variants().iter().map(scaled).collect();
        if let Some(tps) = self.shops {
            let (large, small, large_share) = SHOPS;
            groups.retain(|&class, _| class == Class::Waking);
            groups.extend([
                self.group_that_sends(Class::Large, large, tps * large_share),
                self.group_that_sends(Class::Steady, small, tps * (1.0 - large_share)),
            ]);
        }
        let busy: u64 = groups.values().map(|group| group.count).sum();
        groups.extend([group(Class::Idle, total.saturating_sub(busy))]);
        groups.extend(self.mix.iter().map(|group| (group.class, *group)));
        groups
    }

    /// Uneven tenants, whose peaks add up to `tps` exactly.
    fn group_that_sends(&self, class: Class, count: u64, tps: f64) -> (Class, Group) {
        let group = Group { class, count, mean_tps: None, is_even: false };
        let weights: f64 = (0..count).map(|number| self.draw(group, number).0).sum();
        (class, Group { mean_tps: Some(tps / weights), ..group })
    }

    /// A tenant's size beside the mean of its group, and the seed of its traffic.
    fn draw(&self, group: Group, number: u64) -> (f64, u64) {
        let class = group.class;
        let mut random = SmallRng::seed_from_u64(self.seed << 40 ^ (class as u64) << 32 ^ number);
        let is_even = group.is_even || (Class::Claiming..=Class::Storming).contains(&class);
        // The largest of a class is some forty times the smallest, or ten times among the large.
        let spread = if matches!(class, Class::Orders | Class::Large) { 1.2 } else { 1.8 };
        let weight = if is_even { 1.0 } else { log_uniform(&mut random, spread) };
        (weight, random.random())
    }

    fn tenant(&self, group: Group, number: u64) -> Tenant {
        let (class, (weight, seed)) = (group.class, self.draw(group, number));
        let usual_tps = class.in_larkspur().1 * if class < Class::Waking { self.pace } else { 1.0 };
        let honest_tps = weight * group.mean_tps.unwrap_or(usual_tps);
        let tps = PLANS_TPS.into_iter().find(|&plan| f64::from(plan) >= honest_tps);
        let tps = tps.unwrap_or(honest_tps.ceil() as u32);

        let warehouses = (weight * f64::from(self.warehouses)).round() as u32;
        let warehouses = warehouses.max(self.warehouses_min) as i32;
        let warehouses = if class == Class::Orders { warehouses } else { 0 };
        let document_bytes = if class == Class::LogHeavy { self.document_kib << 10 } else { 0 };
        let is_bulky = matches!(class, Class::Scanning | Class::Sorting | Class::Loading);
        let bulk_rows = if is_bulky { self.bulk_rows } else { 0 };
        let accounts = if class >= Class::Large { shop::LARGE_ACCOUNTS } else { shop::ACCOUNTS };
        let share =
            self.shops.filter(|_| class == Class::Large).map(|all| honest_tps / all / SHOPS.2);
        let product_bytes = share.unwrap_or(0.0) * f64::from(self.products_mib) * report::MIB;
        let bytes = warehouses as u64 * WAREHOUSE_BYTES
            + product_bytes as u64
            + u64::from(document_bytes) * accounts as u64
            + bulk_rows as u64 * abuse::ROW_BYTES;
        // With room to grow while it runs.
        let size_bytes = PLANS_BYTES.into_iter().find(|&plan| plan >= 2 * bytes);
        let peak_tps = match class {
            Class::Flooding => FLOOD_FACTOR * f64::from(tps),
            _ => honest_tps,
        };
        let habits = if self.shops.is_some() { Habits::SHOPS } else { Habits::LARKSPUR };
        Tenant {
            name: format!("{}_{class}_{number}", self.prefix).replace('-', "_"),
            class,
            peak_tps: peak_tps * self.load_percent / 100.0,
            tps,
            size_bytes: size_bytes.unwrap_or(2 * bytes),
            warehouses,
            accounts,
            products: product_bytes as usize / shop::PRODUCT_BYTES,
            habits: Habits { pool_max: self.pool_max.unwrap_or(habits.pool_max), ..habits },
            document_bytes: document_bytes as usize,
            bulk_rows,
            seed,
        }
    }
}

/// A weight with a mean of one, whose logarithm lies within `spread` of its middle.
fn log_uniform(random: &mut SmallRng, spread: f64) -> f64 {
    random.random_range(-spread..spread).exp() * spread / spread.sinh()
}

#[derive(Serialize)]
pub struct Plan {
    pub tenants: Vec<Tenant>,
}

impl report::Report for Plan {
    fn wrong(&self) -> &[String] {
        &[]
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "class       tenants   peak tps  declared tps  declared GB  connections")?;
        let classes = self.tenants.chunk_by(|a, b| a.class == b.class);
        let classes = classes.map(|tenants| (tenants[0].class.to_string(), tenants));
        for (name, tenants) in classes.chain([("all".to_owned(), &self.tenants[..])]) {
            let sum = |of: fn(&Tenant) -> f64| tenants.iter().map(of).sum::<f64>();
            write!(f, "{name:<10}{:>9}{:>11.0}", tenants.len(), sum(|it| it.peak_tps))?;
            write!(f, "{:>14}", sum(|it| it.tps.into()))?;
            write!(f, "{:>13}", sum(|it| it.size_bytes as f64 / GB as f64))?;
            writeln!(f, "{:>13}", sum(|it| it.connections().into()))?;
        }
        Ok(())
    }
}
