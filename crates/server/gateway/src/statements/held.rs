//! The rows of a cursor that scrolls or outlives its transaction, which are all brought here.

use bytes::Bytes;
use rookery_syntax::Direction;

pub struct Held {
    /// DataRow messages.
    rows: Vec<Bytes>,
    /// The number of the row that the cursor is on, from one. It may be just beyond either end.
    pub position: i64,
    pub bytes: usize,
    pub scrolls: bool,
    pub outlives: bool,
}

impl Held {
    pub fn new(scrolls: bool, outlives: bool) -> Held {
        Held { rows: Vec::new(), position: 0, bytes: 0, scrolls, outlives }
    }

    pub fn push(&mut self, row: Bytes) {
        self.bytes += size_of_val(&row) + row.len();
        self.rows.push(row);
    }

    /// Moves as FETCH does, and gives the rows that it would.
    pub fn fetch(&mut self, direction: Direction, count: i64) -> impl Iterator<Item = &Bytes> {
        let (start, beyond) = (self.position, self.rows.len() as i64 + 1);
        let end = match direction {
            Direction::Forward | Direction::Relative => start.saturating_add(count),
            Direction::Backward => start.saturating_sub(count),
            Direction::Absolute if count < 0 => beyond.saturating_add(count),
            Direction::Absolute => count,
        };
        self.position = end.clamp(0, beyond);
        let (end, walks) =
            (self.position, matches!(direction, Direction::Forward | Direction::Backward));
        let steps = if walks && count != 0 { (end - start).abs() } else { 1 };
        let numbers = (0..steps).rev().map(move |short| end - short * (end - start).signum());
        numbers.filter_map(|number| self.rows.get(usize::try_from(number - 1).ok()?))
    }
}
