//! All the chance there is.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;

pub struct Dice(Mutex<Rng>);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(Mutex::new(Rng::with_seed(seed)))
    }

    pub fn number(&self) -> u64 {
        self.0.lock().u64(..)
    }

    pub fn below(&self, limit: usize) -> usize {
        self.0.lock().u64(..limit as u64) as usize
    }

    /// Never, if `odds` is zero.
    pub fn one_in(&self, odds: u32) -> bool {
        odds > 0 && self.0.lock().u32(..odds) == 0
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Up to `count` of `choices`, in random order.
    pub fn several<T>(&self, count: usize, choices: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        self.0.lock().shuffle(&mut choices);
        choices.truncate(count);
        choices
    }

    /// A duration for which every order of magnitude in `range` is about as likely.
    pub fn spread(&self, range: Range<Duration>) -> Duration {
        let (least, most) = (range.start.as_micros() as u64, range.end.as_micros() as u64);
        let mut rng = self.0.lock();
        let floor = least << rng.u32(..(most / least).ilog2().max(1));
        let ceiling = if floor * 4 > most { most } else { floor * 2 };
        Duration::from_micros(rng.u64(floor..=ceiling))
    }

    pub fn fill(&self, bytes: &mut [u8]) {
        self.0.lock().fill(bytes);
    }
}
