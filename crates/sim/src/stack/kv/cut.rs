//! Ways to split a tenant's two indexes. Any is correct, however foolish.

use std::collections::BTreeMap;

use rookery_kv::IndexId;
use rookery_layout::{
    FamilyMap, Field, KeyColumn, PartitionId, Placement, Rule, Scheme, Slot, Table,
};
use rookery_value::Type;
use rookery_value::key::Order;

use super::steps::{BIRTH, ROWS, WITNESSES, column, encode_key};
use crate::world::Dice;

const PARTITIONS_MAX: usize = 4;

#[derive(Clone, Debug)]
pub struct Cut {
    pub partitions: usize,
    /// How many of the present partitions stay, if there are that many. The home always does.
    pub kept: usize,
    placements: BTreeMap<IndexId, Placement>,
    /// The slot of each hash bucket of families, or if `by_ranges`, of each key.
    slots: Vec<u8>,
    by_ranges: bool,
}

fn by_key() -> Placement {
    let fields = vec![Field { ty: Type::Int4, order: Order::ASCENDING }];
    Placement::ByKey { fields, family: vec![0], map: 0 }
}

impl Cut {
    pub fn draw(dice: &Dice) -> Cut {
        let partitions = 1 + dice.below(PARTITIONS_MAX);
        let field = Field { ty: Type::Bytea, order: Order::ASCENDING };
        // A row that is placed by a list changes its family with every append.
        let columns = vec![KeyColumn { column: dice.pick(&[BIRTH, column(0)]), field }];
        let rows = dice.pick(&[
            Placement::Hashed,
            Placement::Copied,
            Placement::Whole(Slot(0)),
            by_key(),
            by_key(),
            Placement::ByColumns { columns: columns.clone(), map: 0 },
            Placement::WithParent { parent: IndexId(WITNESSES.0 + 1), columns },
        ]);
        let beside = Placement::WithRow { table: ROWS };
        let witnesses = dice.pick(&[Placement::Hashed, Placement::Whole(Slot(0)), beside]);
        Cut {
            partitions,
            kept: dice.pick(&[1, 2, PARTITIONS_MAX, PARTITIONS_MAX]),
            placements: [(ROWS, rows), (WITNESSES, witnesses)].into(),
            slots: (0..1 + dice.below(8)).map(|_| dice.below(partitions) as u8).collect(),
            by_ranges: dice.one_in(2),
        }
    }

    /// Row `n` goes to the partition at `slots[n]`, and the witnesses stay at the home.
    #[cfg(test)]
    pub fn by_row(slots: Vec<u8>) -> Cut {
        let partitions = 1 + usize::from(*slots.iter().max().expect("there are rows"));
        let placements = [(ROWS, by_key()), (WITNESSES, Placement::Whole(Slot(0)))].into();
        Cut { partitions, kept: partitions, placements, slots, by_ranges: true }
    }

    /// There may be fewer `partitions` than it asked for.
    pub fn over(self, partitions: Vec<PartitionId>) -> Scheme {
        let slots = self.slots.iter().map(|slot| Slot(slot % partitions.len() as u8));
        let bound = |key| if key == 0 { Vec::new() } else { encode_key(key) };
        let rule = match self.by_ranges {
            true => Rule::Ranges((0..).map(|key| bound(key).into()).zip(slots).collect()),
            false => Rule::Buckets(slots.collect()),
        };
        let maps = vec![FamilyMap { table: Table::default(), rule }];
        Scheme { partitions, placements: self.placements, maps }
    }
}
