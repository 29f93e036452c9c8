//! Ways to split a tenant's rows and witnesses. Any is correct, however foolish.

use crate::world::Dice;

const PARTITIONS_MAX: usize = 4;

#[derive(Clone, Debug)]
pub struct Cut {
    pub partitions: usize,
    /// How many of the present partitions stay, if there are that many. The home always does.
    pub kept: usize,
    pub rows: Place,
    pub witnesses: Place,
    /// The slot of each hash bucket of families, or if `by_ranges`, of each key.
    pub slots: Vec<u8>,
    pub by_ranges: bool,
    /// Where there is a cutter, it chooses all but the number of partitions.
    pub is_learnt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Hashed,
    Copied,
    Whole,
    ByKey,
    /// If the column `changes`, appends take rows to other families.
    ByColumn {
        changes: bool,
    },
    WithParent {
        changes: bool,
    },
}

impl Cut {
    pub fn draw(dice: &Dice) -> Cut {
        use Place::*;
        let (partitions, changes) = (1 + dice.below(PARTITIONS_MAX), dice.one_in(2));
        let floating = [ByColumn { changes }, WithParent { changes }];
        Cut {
            partitions,
            rows: dice.pick(&[Hashed, Copied, Whole, ByKey, ByKey, floating[0], floating[1]]),
            witnesses: dice.pick(&[Hashed, Whole, WithParent { changes: false }]),
            kept: dice.pick(&[1, 2, PARTITIONS_MAX, PARTITIONS_MAX]),
            slots: (0..1 + dice.below(8)).map(|_| dice.below(partitions) as u8).collect(),
            by_ranges: dice.one_in(2),
            is_learnt: dice.one_in(4),
        }
    }

    /// Row `n` goes to the partition at `slots[n]`, and the witnesses stay at the home.
    #[cfg(test)]
    pub fn by_row(slots: Vec<u8>) -> Cut {
        let partitions = 1 + usize::from(*slots.iter().max().expect("there are rows"));
        let (rows, witnesses) = (Place::ByKey, Place::Whole);
        Cut {
            partitions,
            kept: partitions,
            rows,
            witnesses,
            slots,
            by_ranges: true,
            is_learnt: false,
        }
    }
}
