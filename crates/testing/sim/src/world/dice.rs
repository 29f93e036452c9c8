//! All the chance there is.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fastrand::Rng;

/// A world has one thread, so the state needs no lock, which would be a tenth of all its work.
pub struct Dice(AtomicU64);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(seed.into())
    }

    fn roll<T>(&self, roll: impl FnOnce(&mut Rng) -> T) -> T {
        let mut rng = Rng::with_seed(self.0.load(Ordering::Relaxed));
        let rolled = roll(&mut rng);
        self.0.store(rng.get_seed(), Ordering::Relaxed);
        rolled
    }

    pub fn number(&self) -> u64 {
        self.roll(|rng| rng.u64(..))
    }

    pub fn below(&self, limit: usize) -> usize {
        self.roll(|rng| rng.u64(..limit as u64)) as usize
    }

    /// Never, if `odds` is zero.
    pub fn one_in(&self, odds: u32) -> bool {
        odds > 0 && self.roll(|rng| rng.u32(..odds)) == 0
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Up to `count` of `choices`, in random order.
    pub fn several<T>(&self, count: usize, choices: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        self.roll(|rng| rng.shuffle(&mut choices));
        choices.truncate(count);
        choices
    }

    /// A duration for which every order of magnitude in `range` is about as likely.
    pub fn spread(&self, range: Range<Duration>) -> Duration {
        let (least, most) = (range.start.as_micros() as u64, range.end.as_micros() as u64);
        let floor = least << self.below((most / least).ilog2().max(1) as usize);
        let ceiling = if floor * 4 > most { most } else { floor * 2 };
        Duration::from_micros(self.roll(|rng| rng.u64(floor..=ceiling)))
    }

    pub fn fill(&self, bytes: &mut [u8]) {
        self.roll(|rng| rng.fill(bytes));
    }
}
