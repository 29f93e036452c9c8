//! How frames share a link.
//!
//! A link has four lanes, which each send one frame after another. A write takes a bounded turn from every lane,
//! cutting a frame into pieces if need be, so a large frame delays only those behind it in its lane.
//! One-way messages of all sizes share a lane, since consensus is quicker when they stay in order.
//! Huge calls are paced, or they would fill the sockets' buffers, where all lanes wait in one line.
//! In the lanes of large and huge calls tenants take turns, and a request can be taken back.
//!
//! A piece is a [`Header`] in `postcard`, and then its bytes. The handshake settles the version.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes, BytesMut};
use rookery_budget::Budget;
use rookery_runtime::{MESSAGE_BYTES_MAX, ServiceId};
use serde::{Deserialize, Serialize};

pub const TURN_BYTES_MAX: usize = 64 << 10;
const HEADER_BYTES_MAX: usize = 40;
/// Beyond this, one-way messages are dropped. Calls are bounded by their number, and by the budgets
/// of their callers, who keep a request until it is answered.
const LANE_BYTES_MAX: usize = 64 << 20;

const MESSAGES: usize = 0;
const SMALL_CALLS: usize = 1;
const LARGE_CALLS: usize = 2;
const HUGE_CALLS: usize = 3;
const LANES: usize = 4;
/// Batches of rows and of COPY data are smaller. Only a single large value makes a call huge.
const LARGE_CALL_BYTES_MAX: usize = 2 << 20;
/// What the lane of huge calls sends between one [`Outbox::resume`] and the next.
const HUGE_TURNS_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

/// The tenant that a call is made for, if any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow(pub Option<u64>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Message(ServiceId),
    Request(ServiceId, CallId, Flow),
    Reply(CallId),
    /// Nobody serves the request's service yet.
    Unserved(CallId),
    /// The reply was too large to send.
    Unanswerable(CallId),
    /// Where the other nodes of the sender's cell listen.
    Addresses,
    /// Asks for a `Pong` with the same bytes.
    Ping,
    /// What the sender makes of this link.
    Stance,
    Pong,
    /// The sender has lost a link, so look to your own.
    Alert,
    /// The cluster that the sender belongs to. Nothing that is queued later overtakes it.
    Cluster,
    /// The rest of the frame that this lane had begun will not come.
    Withdrawn,
    /// So many of the link's bytes have arrived. Only on a link that can be resumed.
    Received(u64),
}

#[derive(Serialize, Deserialize)]
struct Header {
    lane: usize,
    kind: Kind,
    frame_bytes: usize,
    piece_bytes: usize,
}

#[derive(Default)]
pub struct Outbox {
    lanes: [Lane; LANES],
    huge_turns: usize,
}

#[derive(Default)]
struct Lane {
    /// In order of their rounds. Only the first can have been begun.
    frames: VecDeque<Frame>,
    bytes: usize,
}

struct Frame {
    kind: Kind,
    frame_bytes: usize,
    /// What is left of it to send.
    rest: Bytes,
    flow: Flow,
    /// Where tenants take turns, each has at most one frame in a round.
    round: u64,
    /// That on which a request was made.
    budget: Option<Budget>,
}

impl Lane {
    /// The first that has yet to begin, and in which `flow` has no frame.
    fn next_round(&self, flow: Flow) -> u64 {
        let latest = self.frames.iter().rfind(|frame| frame.flow == flow);
        latest.or(self.frames.front()).map_or(0, |frame| frame.round + 1)
    }

    fn withdraw(&mut self, budget: &Budget, withdrawn: &mut Vec<CallId>) {
        self.frames.retain_mut(|frame| {
            let Kind::Request(_, id, _) = frame.kind else { return true };
            if frame.budget.take_if(|it| it == budget).is_none() {
                return true;
            }
            withdrawn.push(id);
            let was_begun = frame.rest.len() < frame.frame_bytes;
            self.bytes -= frame.rest.len() + if was_begun { 0 } else { HEADER_BYTES_MAX };
            (frame.kind, frame.frame_bytes, frame.rest) = (Kind::Withdrawn, 0, Bytes::new());
            was_begun
        });
    }
}

fn lane_for(kind: Kind, body: &[u8]) -> usize {
    match kind {
        Kind::Message(_) | Kind::Cluster => MESSAGES,
        _ if body.len() <= TURN_BYTES_MAX => SMALL_CALLS,
        _ if body.len() <= LARGE_CALL_BYTES_MAX => LARGE_CALLS,
        _ => HUGE_CALLS,
    }
}

impl Outbox {
    pub fn has_room_for_message(&self, body: &[u8]) -> bool {
        body.len() <= MESSAGE_BYTES_MAX && self.lanes[MESSAGES].bytes < LANE_BYTES_MAX
    }

    pub fn push(&mut self, kind: Kind, body: Bytes, flow: Flow, budget: Option<Budget>) {
        let index = lane_for(kind, &body);
        let lane = &mut self.lanes[index];
        lane.bytes += HEADER_BYTES_MAX + body.len();
        let frame = Frame { kind, frame_bytes: body.len(), rest: body, flow, round: 0, budget };
        if index < LARGE_CALLS {
            return lane.frames.push_back(frame);
        }
        let round = lane.next_round(flow);
        let place = lane.frames.partition_point(|other| other.round < round);
        lane.frames.insert(place, Frame { round, ..frame });
    }

    /// Takes back the large requests that were made on `budget`. The peer will see none of them.
    pub fn withdraw(&mut self, budget: &Budget) -> Vec<CallId> {
        let mut withdrawn = Vec::new();
        self.lanes[LARGE_CALLS..].iter_mut().for_each(|it| it.withdraw(budget, &mut withdrawn));
        withdrawn
    }

    /// Whether it has nothing that it may send just now.
    pub fn is_empty(&self) -> bool {
        self.lanes[..self.open_lanes()].iter().all(|lane| lane.frames.is_empty())
    }

    pub fn is_paused(&self) -> bool {
        self.huge_turns == HUGE_TURNS_MAX
    }

    pub fn resume(&mut self) {
        self.huge_turns = 0;
    }

    fn open_lanes(&self) -> usize {
        if self.is_paused() { HUGE_CALLS } else { LANES }
    }

    /// Moves one turn of every lane to the end of `output`.
    pub fn take_turn(&mut self, output: &mut Vec<u8>) {
        let open_lanes = self.open_lanes();
        if open_lanes == LANES && !self.lanes[HUGE_CALLS].frames.is_empty() {
            self.huge_turns += 1;
        }
        for (index, lane) in self.lanes[..open_lanes].iter_mut().enumerate() {
            let turn_end = output.len() + TURN_BYTES_MAX;
            while output.len() < turn_end
                && let Some(&mut Frame { kind, frame_bytes, ref mut rest, .. }) =
                    lane.frames.front_mut()
            {
                let piece_bytes = rest.len().min(turn_end - output.len());
                let header = Header { lane: index, kind, frame_bytes, piece_bytes };
                let mut space = [0; HEADER_BYTES_MAX];
                let header = postcard::to_slice(&header, &mut space).expect("a header fits");
                output.extend_from_slice(header);
                output.extend_from_slice(&rest[..piece_bytes]);
                rest.advance(piece_bytes);
                lane.bytes -= piece_bytes;
                if rest.is_empty() {
                    lane.frames.pop_front();
                    lane.bytes -= HEADER_BYTES_MAX;
                }
            }
        }
    }
}

/// Puts frames together again.
#[derive(Default)]
pub struct Inbox {
    partial: [Vec<u8>; LANES],
}

impl Inbox {
    /// Consumes whole pieces of `input` until one ends a frame. Each frame is copied out, so that
    /// keeping a small one does not pin the buffer that it was read into.
    pub fn next(&mut self, input: &mut BytesMut) -> io::Result<Option<(Kind, Bytes)>> {
        let malformed = || io::Error::other("the peer sent a malformed frame");
        loop {
            let (header, rest) = match postcard::take_from_bytes::<Header>(input) {
                Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(None),
                outcome => outcome.map_err(|_| malformed())?,
            };
            let frame = self.partial.get_mut(header.lane).ok_or_else(malformed)?;
            if header.kind == Kind::Withdrawn {
                *frame = Vec::new();
            }
            if header.frame_bytes > MESSAGE_BYTES_MAX
                || header.piece_bytes > TURN_BYTES_MAX
                || frame.len() + header.piece_bytes > header.frame_bytes
            {
                return Err(malformed());
            }
            let Some((piece, rest)) = rest.split_at_checked(header.piece_bytes) else {
                return Ok(None);
            };
            frame.reserve_exact(header.frame_bytes - frame.len());
            frame.extend_from_slice(piece);
            let consumed = input.len() - rest.len();
            input.advance(consumed);
            if frame.len() == header.frame_bytes {
                return Ok(Some((header.kind, std::mem::take(frame).into())));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE: Kind = Kind::Message(ServiceId::Replication);

    impl Outbox {
        fn push_plain(&mut self, kind: Kind, body: Bytes) {
            self.push(kind, body, Flow(None), None);
        }
    }

    #[test]
    fn small_calls_pass_large_frames_and_messages_stay_in_order() {
        let body = |length: usize| (0..length).map(|at| (at % 251) as u8).collect::<Bytes>();
        let frames = [
            (Kind::Reply(CallId(1)), body(900_000)),
            (MESSAGE, body(300_000)),
            (MESSAGE, body(0)),
            (Kind::Request(ServiceId::Backend, CallId(u64::MAX), Flow(Some(u64::MAX))), body(10)),
        ];
        let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
        frames.iter().for_each(|(kind, body)| outbox.push_plain(*kind, body.clone()));
        while !outbox.is_empty() {
            outbox.take_turn(&mut wire);
        }
        let (mut inbox, mut input, mut arrived) = (Inbox::default(), BytesMut::new(), Vec::new());
        for byte in wire {
            input.extend([byte]);
            arrived.extend(inbox.next(&mut input).unwrap());
        }
        assert!(arrived == [3, 1, 2, 0].map(|index| frames[index].clone()));
    }

    #[test]
    fn a_huge_call_is_paced_and_holds_up_no_other() {
        let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
        outbox.push_plain(Kind::Reply(CallId(1)), vec![0; LANE_BYTES_MAX].into());
        let large = Bytes::from(vec![1; 1 << 20]);
        assert!(outbox.has_room_for_message(&large));
        outbox.push_plain(Kind::Reply(CallId(2)), large.clone());
        while !outbox.is_empty() {
            outbox.take_turn(&mut wire);
        }
        assert!(wire.len() < 2 << 20);
        let arrived = Inbox::default().next(&mut BytesMut::from(&wire[..])).unwrap();
        assert!(arrived == Some((Kind::Reply(CallId(2)), large)));
        outbox.resume();
        assert!(!outbox.is_empty());
    }

    /// Sends all that is queued, and returns the kinds that arrive.
    fn drain(outbox: &mut Outbox, mut wire: Vec<u8>) -> Vec<Kind> {
        outbox.resume();
        while !outbox.is_empty() {
            outbox.take_turn(&mut wire);
            outbox.resume();
        }
        assert!(outbox.lanes.iter().all(|lane| lane.bytes == 0));
        let (mut inbox, mut input) = (Inbox::default(), BytesMut::from(&wire[..]));
        std::iter::from_fn(|| inbox.next(&mut input).unwrap()).map(|(kind, _)| kind).collect()
    }

    #[test]
    fn a_large_call_waits_for_only_one_of_another_tenants() {
        for bytes in [TURN_BYTES_MAX + 1, LARGE_CALL_BYTES_MAX + 1] {
            let (mut outbox, body) = (Outbox::default(), Bytes::from(vec![0; bytes]));
            for (id, tenant) in (0..).zip([1, 1, 1, 1, 2, 2]) {
                outbox.push(Kind::Reply(CallId(id)), body.clone(), Flow(Some(tenant)), None);
            }
            let expected = [0, 4, 1, 5, 2, 3].map(|id| Kind::Reply(CallId(id)));
            assert_eq!(drain(&mut outbox, Vec::new()), expected);
        }
    }

    #[test]
    fn a_request_that_is_taken_back_never_arrives_though_it_was_begun() {
        let tenant = rookery_budget::NodeMemory::new(1 << 30).tenant(1);
        let (stopped, other) = (Budget::open(&tenant), Budget::open(&tenant));
        let (mut outbox, mut wire, flow) = (Outbox::default(), Vec::new(), Flow(Some(1)));
        let request = |id| Kind::Request(ServiceId::Backend, CallId(id), flow);
        for (id, budget) in (0..).zip([&stopped, &other, &stopped]) {
            outbox.push(request(id), vec![0; 3 << 20].into(), flow, Some(budget.clone()));
        }
        outbox.take_turn(&mut wire);
        assert_eq!(outbox.withdraw(&stopped), [CallId(0), CallId(2)]);
        assert_eq!(drain(&mut outbox, wire), [Kind::Withdrawn, request(1)]);
        assert!(outbox.withdraw(&other).is_empty());
    }

    #[test]
    fn a_full_lane_refuses_messages_until_it_drains() {
        let mut outbox = Outbox::default();
        outbox.push_plain(MESSAGE, vec![0; LANE_BYTES_MAX].into());
        assert!(!outbox.has_room_for_message(b""));
        outbox.take_turn(&mut Vec::new());
        assert!(outbox.has_room_for_message(b""));
    }

    #[test]
    fn any_damage_to_a_stream_gives_frames_or_an_error() {
        let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
        outbox.push_plain(MESSAGE, vec![1; 9].into());
        outbox.push_plain(
            Kind::Request(ServiceId::Backend, CallId(300), Flow(None)),
            vec![2; 200].into(),
        );
        outbox.push_plain(Kind::Ping, Bytes::new());
        outbox.take_turn(&mut wire);
        for (at, byte) in (0..wire.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let (mut inbox, mut input) = (Inbox::default(), BytesMut::from(&wire[..]));
            input[at] = byte;
            let frames = std::iter::from_fn(|| inbox.next(&mut input).ok()?);
            assert!(frames.map(|(_, body)| 1 + body.len()).sum::<usize>() <= wire.len());
        }
    }

    #[test]
    fn impossible_headers_are_refused() {
        for (lane, frame_bytes, piece_bytes) in [(LANES, 0, 0), (0, usize::MAX, 0), (0, 1, 2)] {
            let header = Header { lane, kind: Kind::Ping, frame_bytes, piece_bytes };
            let mut input = BytesMut::from(&postcard::to_stdvec(&header).unwrap()[..]);
            assert!(Inbox::default().next(&mut input).is_err());
        }
    }
}
