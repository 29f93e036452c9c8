//! How many requests this node's leaders have had from other partitions, by what they were for.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::route::key_map::MapAsk;
use crate::two_phase::op::Op;
use crate::two_phase::participant::Request;

const KINDS: [&str; 9] = [
    "rows",
    "confirmation",
    "commit",
    "location",
    "new_key",
    "sequence",
    "deadlock",
    "serial_lock",
    "other",
];

#[derive(Default)]
pub(crate) struct RequestCounts([AtomicU64; KINDS.len()]);

impl RequestCounts {
    pub fn count(&self, request: &Request) {
        let kind = match request {
            Request::TimedWork(work)
                if matches!(work.op, Op::Reconfirm | Op::Certify | Op::AdvanceClock(_)) =>
            {
                "confirmation"
            }
            Request::TimedWork(_) | Request::IsOpen(_) | Request::AreOpen(_) => "rows",
            Request::PrepareAt(..) | Request::Decide(..) | Request::Inquire(_) => "commit",
            Request::KeyMap(MapAsk::Register(..)) | Request::Survey(_) => "new_key",
            Request::Probe(..) | Request::Neighbours(..) | Request::KeyMap(_) => "location",
            Request::SequenceDraw(..)
            | Request::SequenceDraws(..)
            | Request::UnconfirmedDraws(_)
            | Request::ConfirmedTerm
            | Request::SequenceGiveBack(..) => "sequence",
            Request::Waits | Request::SessionWaits(_) => "deadlock",
            Request::Contention(_) => "serial_lock",
            _ => "other",
        };
        let place = KINDS.iter().position(|&it| it == kind).expect("every kind is listed");
        self.0[place].fetch_add(1, Relaxed);
    }

    pub fn read(&self) -> Vec<(&'static str, u64)> {
        KINDS.into_iter().zip(self.0.iter().map(|it| it.load(Relaxed))).collect()
    }
}
