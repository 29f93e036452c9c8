//! What a terminal's user types (clauses 2.4.1 to 2.8.1), in the mix of clause 5.2.3.

use rust_decimal::Decimal;

use super::random::Random;
use super::{DISTRICTS, ITEMS, Scale};

pub const UNUSED_ITEM: i32 = ITEMS + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct District {
    pub warehouse: i32,
    pub id: i32,
}

#[derive(Debug)]
pub enum Input {
    NewOrder(NewOrder),
    Payment(Payment),
    OrderStatus { district: District, customer: Customer },
    Delivery { warehouse: i32, carrier: i32 },
    StockLevel { district: District, threshold: i32 },
}

#[derive(Debug)]
pub struct NewOrder {
    pub district: District,
    pub customer: i32,
    /// Sorted, so that any two orders lock their stock in the same order and cannot deadlock.
    pub lines: Vec<Line>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    pub item: i32,
    pub supplier: i32,
    pub quantity: i32,
}

#[derive(Debug)]
pub struct Payment {
    pub district: District,
    pub customer_district: District,
    pub customer: Customer,
    pub amount: Decimal,
}

#[derive(Debug)]
pub enum Customer {
    Id(i32),
    LastName(String),
}

pub struct User {
    random: Random,
    warehouses: i32,
    /// Only Stock-Level keeps to the district. The others keep to its warehouse.
    home: District,
}

impl User {
    /// Users are dealt out over the warehouses, and then over their districts.
    pub fn new(seed: u64, number: u32, warehouses: i32, scale: Scale) -> User {
        let place = number as i32;
        let home =
            District { warehouse: place % warehouses + 1, id: place / warehouses % DISTRICTS + 1 };
        User { random: Random::new(seed, number, scale), warehouses, home }
    }

    pub fn next_input(&mut self) -> Input {
        match self.random.number(1..=100) {
            ..=45 => Input::NewOrder(self.new_order()),
            46..=88 => Input::Payment(self.payment()),
            89..=92 => Input::OrderStatus { district: self.district(), customer: self.customer() },
            93..=96 => {
                let carrier = self.random.number(1..=10);
                Input::Delivery { warehouse: self.home.warehouse, carrier }
            }
            97.. => {
                Input::StockLevel { district: self.home, threshold: self.random.number(10..=20) }
            }
        }
    }

    fn new_order(&mut self) -> NewOrder {
        let mut lines: Vec<Line> = (0..self.random.number(5..=15)).map(|_| self.line()).collect();
        if self.random.percent(1) {
            // Sorting makes it the last line, as clause 2.4.1.4 requires.
            lines[0].item = UNUSED_ITEM;
        }
        lines.sort_unstable();
        NewOrder { district: self.district(), customer: self.random.customer(), lines }
    }

    fn line(&mut self) -> Line {
        let supplier = if self.random.percent(1) { self.remote() } else { self.home.warehouse };
        Line { item: self.random.item(), supplier, quantity: self.random.number(1..=10) }
    }

    fn payment(&mut self) -> Payment {
        let district = self.district();
        let customer_district = match self.random.percent(15) {
            true => District { warehouse: self.remote(), ..self.district() },
            false => district,
        };
        let amount = self.random.decimal(100..=500_000, 2);
        Payment { district, customer_district, customer: self.customer(), amount }
    }

    fn district(&mut self) -> District {
        District { id: self.random.number(1..=DISTRICTS), ..self.home }
    }

    fn customer(&mut self) -> Customer {
        match self.random.percent(60) {
            true => Customer::LastName(self.random.last_name_to_find()),
            false => Customer::Id(self.random.customer()),
        }
    }

    /// Any warehouse but the home one, unless there is no other.
    fn remote(&mut self) -> i32 {
        let ahead = self.random.number(1..=(self.warehouses - 1).max(1));
        (self.home.warehouse - 1 + ahead) % self.warehouses + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_come_in_the_specified_shares() {
        let mut user = User::new(1, 2, 4, Scale::FULL);
        let (mut orders, mut payments) = (Vec::new(), Vec::new());
        const INPUTS: usize = 200_000;
        for _ in 0..INPUTS {
            match user.next_input() {
                Input::NewOrder(order) => orders.push(order),
                Input::Payment(payment) => payments.push(payment),
                _ => {}
            }
        }
        let percent = |part: usize, whole: usize| (100.0 * part as f64 / whole as f64).round();
        assert_eq!(percent(orders.len(), INPUTS), 45.0);
        assert_eq!(percent(payments.len(), INPUTS), 43.0);

        let doomed = orders.iter().filter(|order| order.lines.last().unwrap().item == UNUSED_ITEM);
        assert_eq!(percent(doomed.count(), orders.len()), 1.0);
        let lines = orders.iter().flat_map(|order| &order.lines);
        let remote = lines.clone().filter(|line| line.supplier != 3);
        assert_eq!(percent(remote.count(), lines.count()), 1.0);

        let remote = payments.iter().filter(|payment| payment.customer_district.warehouse != 3);
        assert_eq!(percent(remote.count(), payments.len()), 15.0);
        let named = payments.iter().filter(|paid| matches!(paid.customer, Customer::LastName(_)));
        assert_eq!(percent(named.count(), payments.len()), 60.0);
    }
}
