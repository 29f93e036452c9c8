//! A tenant's history, cut into rounds that are short enough to check.
//!
//! Each round has rows of its own, so no dependency leads from one to another. All are checked only
//! at the end, so what an early round committed has to survive every later fault.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rookery_checker::{AttemptId, History, Key, LISTS, Mark, Step};
use serde::{Deserialize, Serialize};

const ATTEMPTS_PER_ROUND: usize = 2_000;
/// From a few rows that everyone fights over, to enough for commits to overlap freely.
const KEYS: [Key; 4] = [12, 40, 6, 24];

pub type SharedRound = Arc<Mutex<Round>>;

#[derive(Serialize, Deserialize)]
pub struct Round {
    pub number: i64,
    /// Differs between runs, since a database remembers idempotency keys when its tables are gone.
    pub salt: u64,
    pub history: History,
    /// For each attempt, when it began and through which address.
    pub origins: Vec<String>,
    /// Who drew which transaction id.
    pub ids: Vec<(AttemptId, u64)>,
    pub latest_mark: Mark,
    pub latest_idempotency_key: u32,
}

impl Round {
    fn open(number: usize) -> SharedRound {
        Arc::new(Mutex::new(Round {
            number: number as i64,
            salt: rand::random(),
            history: History::default(),
            origins: Vec::new(),
            ids: Vec::new(),
            latest_mark: 0,
            latest_idempotency_key: 0,
        }))
    }

    pub fn keys(&self) -> Key {
        KEYS[self.number as usize % KEYS.len()]
    }

    pub fn scan_of_everything(&self) -> Step {
        let last = self.keys() - 1;
        Step::Scan { first: 0, last, backward: false, limit: None, lists: [true; LISTS] }
    }

    pub fn mark(&mut self) -> Mark {
        self.latest_mark += 1;
        self.latest_mark
    }
}

/// A round that no client is in any more is kept packed, in a tenth of the memory.
enum Shelved {
    Open(SharedRound),
    Packed(Vec<u8>),
}

pub struct Rounds {
    /// Each with the moment when it opened.
    shelf: Mutex<Vec<(Instant, Shelved)>>,
}

impl Rounds {
    pub fn new() -> Rounds {
        Rounds { shelf: Mutex::default() }
    }

    pub fn current(&self) -> SharedRound {
        let mut shelf = self.shelf.lock();
        if let Some((_, Shelved::Open(round))) = shelf.last()
            && round.lock().history.attempts.len() < ATTEMPTS_PER_ROUND
        {
            return round.clone();
        }
        for (_, shelved) in shelf.iter_mut() {
            if let Shelved::Open(round) = shelved
                && Arc::strong_count(round) == 1
            {
                let packed = postcard::to_stdvec(&*round.lock()).expect("a round is plain data");
                *shelved = Shelved::Packed(packed);
            }
        }
        let round = Round::open(shelf.len());
        shelf.push((Instant::now(), Shelved::Open(round.clone())));
        round
    }

    /// Once the clients have left.
    pub fn drain(&self) -> impl Iterator<Item = (Instant, SharedRound)> + use<> {
        let unpack = |shelved| match shelved {
            Shelved::Open(round) => round,
            Shelved::Packed(bytes) => {
                Arc::new(Mutex::new(postcard::from_bytes(&bytes).expect("it was packed here")))
            }
        };
        let shelf = std::mem::take(&mut *self.shelf.lock());
        shelf.into_iter().map(move |(opened, shelved)| (opened, unpack(shelved)))
    }
}
