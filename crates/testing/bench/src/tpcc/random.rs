//! The specification's random numbers and strings (clauses 2.1.6 and 4.3.2).

use std::ops::RangeInclusive;

use rand::distr::Alphanumeric;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rust_decimal::Decimal;

use super::Scale;

/// NURand's `C` for each field. Clause 2.1.6.1 has the two for last names differ by 65 to 119, but
/// by neither 96 nor 112, so that the names most asked for are not the commonest ones.
const LAST_NAME_SHIFT_LOADING: i32 = 157;
const LAST_NAME_SHIFT_RUNNING: i32 = 223;
const CUSTOMER_SHIFT: i32 = 259;
const ITEM_SHIFT: i32 = 7_911;

const SYLLABLES: [&str; 10] =
    ["BAR", "OUGHT", "ABLE", "PRI", "PRES", "ESE", "ANTI", "CALLY", "ATION", "EING"];
const BRAND: &str = "ORIGINAL";

pub struct Random {
    source: SmallRng,
    pub scale: Scale,
}

impl Random {
    /// One of many independent streams under a seed.
    pub fn new(seed: u64, stream: u32, scale: Scale) -> Random {
        Random { source: SmallRng::seed_from_u64(seed.rotate_left(32) ^ u64::from(stream)), scale }
    }

    pub fn number(&mut self, range: RangeInclusive<i32>) -> i32 {
        self.source.random_range(range)
    }

    pub fn percent(&mut self, share: i32) -> bool {
        self.number(1..=100) <= share
    }

    /// `units` counts in the last of `scale` decimal places.
    pub fn decimal(&mut self, units: RangeInclusive<i32>, scale: u32) -> Decimal {
        Decimal::new(self.number(units).into(), scale)
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.source);
    }

    pub fn customer(&mut self) -> i32 {
        self.skewed(1023, CUSTOMER_SHIFT, 1..=self.scale.customers())
    }

    pub fn item(&mut self) -> i32 {
        self.skewed(8191, ITEM_SHIFT, 1..=self.scale.items())
    }

    pub fn last_name_to_load(&mut self) -> String {
        last_name(self.skewed(255, LAST_NAME_SHIFT_LOADING, 0..=self.scale.last_names() - 1))
    }

    pub fn last_name_to_find(&mut self) -> String {
        last_name(self.skewed(255, LAST_NAME_SHIFT_RUNNING, 0..=self.scale.last_names() - 1))
    }

    /// NURand.
    fn skewed(&mut self, mask: i32, shift: i32, range: RangeInclusive<i32>) -> i32 {
        let (low, high) = (*range.start(), *range.end());
        ((self.number(0..=mask) | self.number(range)) + shift) % (high - low + 1) + low
    }

    pub fn text(&mut self, length: RangeInclusive<usize>) -> String {
        let length = self.source.random_range(length);
        (&mut self.source).sample_iter(Alphanumeric).take(length).map(char::from).collect()
    }

    pub fn digits(&mut self, length: usize) -> String {
        (0..length).map(|_| self.source.random_range('0'..='9')).collect()
    }

    /// An item's or a stock's data, of which a tenth name the brand.
    pub fn product_data(&mut self) -> String {
        let mut data = self.text(26..=50);
        if self.percent(10) {
            let start = self.source.random_range(0..=data.len() - BRAND.len());
            data.replace_range(start..start + BRAND.len(), BRAND);
        }
        data
    }
}

/// A syllable for each of the number's three digits.
pub fn last_name(number: i32) -> String {
    [100, 10, 1].map(|place| SYLLABLES[(number / place % 10) as usize]).concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_names_are_those_of_the_specification() {
        assert_eq!(last_name(371), "PRICALLYOUGHT");
        assert_eq!(last_name(40), "BARPRESBAR");
    }

    #[test]
    fn a_fifth_of_the_items_get_most_of_the_orders() {
        const DRAWS: usize = 2_000_000;
        let mut random = Random::new(1, 0, Scale::FULL);
        let mut orders = vec![0; random.scale.items() as usize];
        (0..DRAWS).for_each(|_| orders[random.item() as usize - 1] += 1);
        orders.sort_unstable_by(|a, b| b.cmp(a));
        let hottest: usize = orders[..orders.len() / 5].iter().sum();
        // Leutenegger and Dias (1993) derive 84%.
        assert!((83..=85).contains(&(100 * hottest / DRAWS)), "{hottest}");
    }
}
