//! A cut as a scheme for the two indexes.

use rookery_kv::IndexId;
use rookery_layout::{
    FamilyMap, Field, KeyColumn, PartitionId, Placement, Rule, Scheme, Slot, Table,
};
use rookery_value::Type;
use rookery_value::key::Order;

use super::steps::{BIRTH, ROWS, WITNESSES, column, encode_key};
use crate::stack::{Cut, Place};

/// There may be fewer `partitions` than the cut asked for.
pub fn of(cut: &Cut, partitions: Vec<PartitionId>) -> Scheme {
    let slots = cut.slots.iter().map(|slot| Slot(slot % partitions.len() as u8));
    let bound = |key| if key == 0 { Vec::new() } else { encode_key(key) };
    let rule = match cut.by_ranges {
        true => Rule::Ranges((0..).map(|key| bound(key).into()).zip(slots).collect()),
        false => Rule::Buckets(slots.collect()),
    };
    let witnesses = match cut.witnesses {
        Place::WithParent { .. } => Placement::WithRow { table: ROWS },
        place => placement(place),
    };
    let placements = [(ROWS, placement(cut.rows)), (WITNESSES, witnesses)].into();
    Scheme { partitions, placements, maps: vec![FamilyMap { table: Table::default(), rule }] }
}

fn placement(place: Place) -> Placement {
    let field = |ty| Field { ty, order: Order::ASCENDING };
    let columns = |changes| {
        vec![KeyColumn {
            column: if changes { column(0) } else { BIRTH },
            field: field(Type::Bytea),
        }]
    };
    match place {
        Place::Hashed => Placement::Hashed,
        Place::Copied => Placement::Copied,
        Place::Whole => Placement::Whole(Slot(0)),
        Place::ByKey => {
            Placement::ByKey { fields: vec![field(Type::Int4)], family: vec![0], map: 0 }
        }
        Place::ByColumn { changes } => Placement::ByColumns { columns: columns(changes), map: 0 },
        Place::WithParent { changes } => {
            Placement::WithParent { parent: IndexId(WITNESSES.0 + 1), columns: columns(changes) }
        }
    }
}
