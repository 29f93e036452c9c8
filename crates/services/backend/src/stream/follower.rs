//! Reading the stream from a checkpoint, in *rounds*: each takes a cut, and has the reader of commits give all up to it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_commits::{DeletionsInMemory, Epoch, Excerpt, Logs, MissingRun, Reader, Span};
use rookery_coordinator::StreamCut;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{Layout, PartitionId};
use rookery_runtime::format;
use rookery_sql::kv_error;
use rookery_transaction::{
    BacklogExcerpt, Change, Fragment, Kept, KeptEffect, KeptKey, LogEffect, LogRecord, RunId,
    Timestamp, Write,
};
use rookery_value::{Error, Lsn, Result, SqlState};
use tokio::sync::mpsc;

use super::former_names::{self, FormerNames};
use super::sendings::diverged;
use super::{Checkpoint, Encoder, Lease, Reach, Route, StreamAsk, position_of};

const MEMORY_BYTES: usize = 8 << 20;
const BATCH_BYTES: usize = 64 << 10;
/// Between two rounds. It doubles while there is nothing new.
const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(160);
/// After so many such rounds it reads the backlog even so, which may have runs that were rolled back.
const IDLE_ROUNDS_MAX: u32 = 64;
/// A round whose entries are gone begins again: their partition may have left the tenant meanwhile.
const ATTEMPTS_MAX: u32 = 3;
/// No partition draws such an id. With an entry's index, it is that of the run that has the entry's head.
const HEAD_RUN: u64 = 1 << 63;

/// What the consumer is to be sent next.
#[derive(Default)]
pub struct Batch {
    pub wire: Vec<u8>,
    /// With it the consumer has all the transactions up to here.
    pub position: Lsn,
    /// At the end of a round.
    pub checkpoint: Option<Checkpoint>,
}

/// Sends the transactions that end after `start`, for as long as anybody receives them.
pub async fn follow(
    (route, lease): (&Route, &Lease),
    (from, sent): (Checkpoint, Option<Reach>),
    start: Lsn,
    encoder: Encoder,
    batches: mpsc::Sender<Batch>,
) -> Error {
    let (batch, reached) = Default::default();
    let mut output = Output { lease, encoder, batches, batch, start, reached };
    let mut follower = Follower { sent, ..Follower::new(route, from) };
    let mut idle_rounds = IDLE_ROUNDS_MAX;
    if let Err(error) = follower.skip_to(start).await {
        return follower.give_up(lease, error).await;
    }
    lease.offer(follower.checkpoint());
    loop {
        let known = Some(follower.at.position).filter(|_| idle_rounds < IDLE_ROUNDS_MAX);
        let pause = match follower.go_on(known, &mut output).await {
            Err(error) => return follower.give_up(lease, error).await,
            Ok(false) if known.is_some() => {
                idle_rounds += 1;
                PAUSE_MAX.min(PAUSE_MIN * (1 << idle_rounds.min(8)))
            }
            Ok(has_read) => {
                // Or each would be stored, and so make the log longer, for ever.
                let is_news = has_read || output.batch.position == Lsn(0);
                output.batch.checkpoint = is_news.then(|| follower.checkpoint());
                output.batch.position = follower.at.position;
                output.send().await;
                idle_rounds = 0;
                PAUSE_MIN
            }
        };
        route.cluster.env().sleep(pause).await;
    }
}

/// The last checkpoint that is not beyond `to`.
pub(super) async fn pass_over(route: &Route, from: Checkpoint, to: Lsn) -> Result<Checkpoint> {
    let mut follower = Follower::new(route, from);
    follower.skip_to(to).await.map(|()| follower.checkpoint())
}

struct Output<'a> {
    lease: &'a Lease,
    encoder: Encoder,
    batches: mpsc::Sender<Batch>,
    batch: Batch,
    start: Lsn,
    /// The end of the last message that has been dealt with. A round that begins again sends none twice.
    reached: Lsn,
}

impl Output<'_> {
    async fn send(&mut self) {
        let next = Batch { position: self.batch.position, ..Batch::default() };
        if self.batches.send(std::mem::replace(&mut self.batch, next)).await.is_err() {
            std::future::pending().await
        }
    }
}

struct Follower<'a> {
    route: &'a Route,
    /// Its entries leave out the `open` runs, which a round need not read before they have ended.
    at: Checkpoint,
    /// The entry before the first of each run that a later commit may publish.
    open: BTreeMap<(PartitionId, RunId), u64>,
    /// What the slot has sent before, until a round has added up to that (SENT-3).
    sent: Option<Reach>,
    has_diverged: bool,
}

enum Failure {
    Trimmed,
    Other(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Other(error)
    }
}

impl From<kv::Error> for Failure {
    fn from(error: kv::Error) -> Failure {
        kv_error(error).into()
    }
}

impl From<MissingRun> for Failure {
    fn from(_: MissingRun) -> Failure {
        incomplete().into()
    }
}

/// STREAM-3.
pub(super) fn incomplete() -> Error {
    Error::new(
        SqlState::DATA_CORRUPTED,
        "the change stream's backlog lacks some of the database's commits",
    )
    .with_hint("Drop the slot, and copy the tables again with a new one.")
}

impl<'a> Follower<'a> {
    fn new(route: &'a Route, at: Checkpoint) -> Follower<'a> {
        Follower { route, at, open: BTreeMap::new(), sent: None, has_diverged: false }
    }

    fn checkpoint(&self) -> Checkpoint {
        let mut checkpoint = self.at.clone();
        for (&(origin, _), &start) in &self.open {
            checkpoint.after.entry(origin).and_modify(|it| *it = start.min(*it));
        }
        checkpoint
    }

    /// SENT-4.
    async fn give_up(&self, lease: &Lease, error: Error) -> Error {
        if self.has_diverged {
            lease.doubt().await;
        }
        error
    }

    /// Takes one round, unless the stream seems to end at the `known` position. Says whether it has read anything.
    async fn go_on(&mut self, known: Option<Lsn>, output: &mut Output<'_>) -> Result<bool> {
        for _ in 0..ATTEMPTS_MAX {
            let Some(cut) = self.route.ask(StreamAsk::Cut(known)).await? else { return Ok(false) };
            match self.send_round(&cut, output).await {
                Ok(has_read) => return Ok(has_read),
                Err(Failure::Other(error)) => return Err(error),
                Err(Failure::Trimmed) => {}
            }
        }
        Err(incomplete())
    }

    async fn send_round(
        &mut self,
        cut: &StreamCut,
        output: &mut Output<'_>,
    ) -> Result<bool, Failure> {
        output.encoder.former_names = None;
        let outcome = self.round(cut, Some(output)).await;
        if !std::mem::take(&mut output.encoder.lacks_former_names) {
            return outcome;
        }
        let mut names = self.find_farewells(cut).await?;
        names.memberships =
            output.lease.announce(Reach::NONE).await?.and_then(former_names::appended);
        output.encoder.former_names = Some(names);
        self.round(cut, Some(output)).await
    }

    /// NAME-1. A farewell is far shorter than a fragment.
    async fn find_farewells(&self, cut: &StreamCut) -> Result<FormerNames, Failure> {
        let span = Span { after: self.at.timestamp, up_to: cut.timestamp.max(self.at.timestamp) };
        let (epochs, survey) = (self.epochs(cut), Mutex::default());
        let logs = Backlogs { route: self.route, span, survey: &survey, last: BTreeMap::new() };
        let mut reader =
            Reader::new(logs, DeletionsInMemory::default(), &epochs, span, MEMORY_BYTES);
        let (mut names, mut position, mut is_first) =
            (FormerNames::default(), self.at.position, true);
        while let Some(mut commit) = reader.next().await? {
            while let Some(piece) = commit.next().await? {
                for bytes in piece.writes.iter().map(fragment_of) {
                    position.0 += bytes.len() as u64;
                    let Some(fragment) = Fragment::of(bytes) else { continue };
                    if std::mem::replace(&mut is_first, fragment.is_last) && fragment.is_last {
                        names.note(fragment.bytes, position);
                    }
                }
            }
        }
        Ok(names)
    }

    /// The entries that a round reads.
    fn epochs(&self, cut: &StreamCut) -> [Epoch; 1] {
        let to_read = |(&origin, kept): (&PartitionId, &Range<u64>)| {
            let ended =
                self.open.iter().filter(|it| it.0.0 == origin && !cut.staged.contains(it.0));
            let after = ended
                .map(|it| *it.1)
                .fold(self.at.after.get(&origin).copied().unwrap_or(0), u64::min);
            (origin, after.clamp(kept.start.min(kept.end), kept.end)..kept.end)
        };
        // No row is copied or floats, so the layout is of no account.
        [Epoch {
            layout: Layout::whole(self.route.home),
            entries: cut.entries.iter().map(to_read).collect(),
        }]
    }

    /// Takes a round that sends nothing, and goes as far as it can without passing `position`. Other rounds go to the
    /// present, and a consumer that stops short of that would never confirm a checkpoint.
    async fn skip_to(&mut self, position: Lsn) -> Result<()> {
        if position <= self.at.position {
            return Ok(());
        }
        let Some::<StreamCut>(mut cut) = self.route.ask(StreamAsk::Cut(None)).await? else {
            return Ok(());
        };
        let skip = async {
            if position < position_of(cut.streamed_bytes) {
                cut.timestamp = self.last_timestamp_within(&cut, position).await?;
            }
            self.round(&cut, None).await
        };
        match skip.await {
            Err(Failure::Other(error)) => Err(error),
            Ok(_) | Err(Failure::Trimmed) => Ok(()),
        }
    }

    /// The commits up to it end at or before `end`.
    async fn last_timestamp_within(&self, cut: &StreamCut, end: Lsn) -> Result<Timestamp, Failure> {
        let span = Span { after: self.at.timestamp, up_to: cut.timestamp.max(self.at.timestamp) };
        let (epochs, survey) = (self.epochs(cut), Mutex::default());
        let logs = Backlogs { route: self.route, span, survey: &survey, last: BTreeMap::new() };
        let mut reader =
            Reader::new(logs, DeletionsInMemory::default(), &epochs, span, MEMORY_BYTES);
        let (mut position, mut whole, mut last) = (self.at.position, span.after, span.after);
        while let Some(mut commit) = reader.next().await? {
            if commit.timestamp() > last {
                (whole, last) = (last, commit.timestamp());
            }
            while let Some(piece) = commit.next().await? {
                position.0 +=
                    piece.writes.iter().map(|it| fragment_of(it).len() as u64).sum::<u64>();
                if position > end {
                    return Ok(whole);
                }
            }
        }
        Ok(last)
    }

    async fn round(
        &mut self,
        cut: &StreamCut,
        mut output: Option<&mut Output<'_>>,
    ) -> Result<bool, Failure> {
        if self.at.precedes_a_salvage(cut) {
            return Err(
                diverged("the database has gone on without some of its disks".into()).into()
            );
        }
        let span = Span { after: self.at.timestamp, up_to: cut.timestamp.max(self.at.timestamp) };
        let epochs = self.epochs(cut);
        let survey = Mutex::new(Survey {
            sent_through: self.sent.map(|it| it.timestamp),
            ..Survey::default()
        });
        let logs = Backlogs { route: self.route, span, survey: &survey, last: BTreeMap::new() };
        let mut reader =
            Reader::new(logs, DeletionsInMemory::default(), &epochs, span, MEMORY_BYTES);
        let mut place = Place { position: self.at.position, ..Place::default() };
        let mut is_announced = false;
        loop {
            let commit = reader.next().await?;
            // All entries have been surveyed by now.
            let position = self.add_up(&survey.lock(), cut)?;
            let Some(output) = output.as_deref_mut() else { break };
            if !std::mem::replace(&mut is_announced, true) {
                let reach = Reach { timestamp: span.up_to, position };
                output.encoder.heed(output.lease.announce(reach).await?);
            }
            let Some(mut commit) = commit else { break };
            let timestamp = commit.timestamp();
            while let Some(piece) = commit.next().await? {
                piece.writes.iter().try_for_each(|write| place.take(write, timestamp, output))?;
                if output.batch.wire.len() >= BATCH_BYTES {
                    output.send().await;
                }
            }
            if place.position < place.commit_end {
                return Err(incomplete().into());
            }
        }
        drop(reader);
        let survey = survey.into_inner();
        let next = |(origin, entries): &(PartitionId, Range<u64>)| {
            (*origin, survey.before_later.get(origin).copied().unwrap_or(entries.end))
        };
        let (position, after) = (
            Lsn(self.at.position.0 + survey.bytes.0),
            epochs[0].entries.iter().map(next).collect(),
        );
        self.at = Checkpoint { timestamp: span.up_to, position, after };
        for (&run, &start) in &survey.runs {
            self.open.entry(run).or_insert(start);
        }
        self.open.retain(|run, _| cut.staged.contains(run) || survey.later_runs.contains(run));
        Ok(survey.has_rows)
    }

    /// STREAM-3 and SENT-3. It gives the position at which the round ends.
    fn add_up(&mut self, survey: &Survey, cut: &StreamCut) -> Result<Lsn> {
        let ((due_bytes, later_bytes), Lsn(start)) = (survey.bytes, self.at.position);
        let sent = self.sent.filter(|it| it.timestamp > self.at.timestamp);
        self.has_diverged = true;
        if start + due_bytes + later_bytes != position_of(cut.streamed_bytes).0 {
            return Err(incomplete());
        } else if sent.is_some_and(|it| start + survey.sent_bytes != it.position.0) {
            return Err(diverged("the change stream no longer has what this slot has sent".into()));
        }
        (self.sent, self.has_diverged) = (None, false);
        Ok(Lsn(start + due_bytes))
    }
}

fn fragment_of<'a>(write: &Write<'a>) -> &'a [u8] {
    let Change::Put(bytes) = write.change else { unreachable!("a backlog only puts") };
    bytes
}

/// How far a round has come among the messages.
#[derive(Default)]
struct Place {
    position: Lsn,
    commit_end: Lsn,
    /// The fragments so far of a message that has several.
    message: Vec<u8>,
}

impl Place {
    fn take(
        &mut self,
        write: &Write<'_>,
        timestamp: Timestamp,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let bytes = fragment_of(write);
        let is_head = !write.key.is_empty();
        if is_head != (self.position >= self.commit_end) {
            return Err(incomplete());
        } else if is_head {
            let length = u64::from_be_bytes(*write.key.first_chunk().expect("it is a head"));
            self.commit_end = Lsn(self.position.0 + length);
            return Ok(());
        }
        self.position.0 += bytes.len() as u64;
        if self.commit_end <= output.start || self.position <= output.reached {
            return Ok(()); // STREAM-5
        }
        let fragment = Fragment::of(bytes)
            .filter(|_| self.position <= self.commit_end)
            .ok_or_else(incomplete)?;
        if !fragment.is_last || !self.message.is_empty() {
            rookery_budget::check()?;
            self.message.extend_from_slice(fragment.bytes);
        }
        if fragment.is_last {
            let whole = std::mem::take(&mut self.message);
            let message = if whole.is_empty() { fragment.bytes } else { &whole };
            output.encoder.encode(
                message,
                self.position,
                (self.commit_end, timestamp),
                &mut output.batch.wire,
            )?;
            output.reached = self.position;
        }
        if self.position == self.commit_end {
            output.batch.position = self.position;
        }
        Ok(())
    }
}

/// What a round has learned from reading each entry for the first time.
#[derive(Default)]
struct Survey {
    through: BTreeMap<PartitionId, u64>,
    has_rows: bool,
    /// Those of the commits in the round's span, and of those beyond it.
    bytes: (u64, u64),
    /// Those of them up to this timestamp.
    sent_bytes: u64,
    sent_through: Option<Timestamp>,
    /// The entry before each run's first.
    runs: BTreeMap<(PartitionId, RunId), u64>,
    /// The entry before each origin's first commit beyond the span, and the runs of all such commits.
    before_later: BTreeMap<PartitionId, u64>,
    later_runs: BTreeSet<(PartitionId, RunId)>,
}

impl Survey {
    fn note(&mut self, origin: PartitionId, entry: u64, effect: &KeptEffect, span: Span) {
        if self.through.get(&origin).is_some_and(|&it| entry <= it) {
            return;
        }
        self.through.insert(origin, entry);
        self.has_rows = true;
        if let KeptEffect::Commit { timestamp, bytes, .. } = *effect
            && span.after < timestamp
            && Some(timestamp) <= self.sent_through
        {
            self.sent_bytes += bytes;
        }
        match effect {
            KeptEffect::Stage(run) => _ = self.runs.entry((origin, *run)).or_insert(entry - 1),
            KeptEffect::Commit { timestamp, runs, bytes } if *timestamp > span.up_to => {
                self.bytes.1 += bytes;
                self.before_later.entry(origin).or_insert(entry - 1);
                self.later_runs.extend(runs.iter().map(|&run| (origin, run)));
            }
            KeptEffect::Commit { timestamp, bytes, .. } if *timestamp > span.after => {
                self.bytes.0 += bytes
            }
            KeptEffect::Commit { .. } => {}
        }
    }
}

/// The backlogs as logs. Each write is a fragment, but for a commit's first, its *head*, whose key is the commit's length.
struct Backlogs<'a> {
    route: &'a Route,
    span: Span,
    survey: &'a Mutex<Survey>,
    /// The last entries that were read of each origin, unless they were many. Mostly they are all that a round has.
    last: BTreeMap<PartitionId, (Range<u64>, Vec<LogRecord>)>,
}

impl Backlogs<'_> {
    fn records(&self, origin: PartitionId, excerpt: &BacklogExcerpt) -> Result<Vec<LogRecord>> {
        let (mut records, mut survey) = (Vec::new(), self.survey.lock());
        for rows in excerpt.rows.chunk_by(|a, b| KeptKey::entry_of(&a.0) == KeptKey::entry_of(&b.0))
        {
            let entry = KeptKey::entry_of(&rows[0].0);
            let rows =
                rows.iter().map(|row| format::decode::<Kept<'_>>(&row.1).map_err(|_| incomplete()));
            let rows = rows.collect::<Result<Vec<_>>>()?;
            let put =
                |key, bytes| Write { index: IndexId::STREAM, key, change: Change::Put(bytes) };
            let fragments = rows.iter().flat_map(|it| &it.fragments).map(|it| put(&[], it));
            survey.note(origin, entry, &rows[0].effect, self.span);
            let (timestamp, runs, length) = match &rows[0].effect {
                KeptEffect::Stage(run) => {
                    records.push(LogRecord::new(
                        entry,
                        LogEffect::Stage(*run),
                        &Vec::from_iter(fragments),
                    ));
                    continue;
                }
                KeptEffect::Commit { timestamp, runs, bytes } => {
                    (*timestamp, runs, bytes.to_be_bytes())
                }
            };
            // One that is missing for another reason leaves the commit too short.
            let mut runs = Vec::from_iter(
                runs.iter().copied().filter(|&it| survey.runs.contains_key(&(origin, it))),
            );
            let mut head = Some(put(&length, &[]));
            if let Some(head) = head.take_if(|_| !runs.is_empty()) {
                runs.insert(0, RunId(HEAD_RUN | entry));
                records.push(LogRecord::new(entry, LogEffect::Stage(runs[0]), &[head]));
            }
            let effect = LogEffect::Commit { timestamp, runs, discards: Vec::new() };
            records.push(LogRecord::new(
                entry,
                effect,
                &Vec::from_iter(head.into_iter().chain(fragments)),
            ));
        }
        Ok(records)
    }
}

impl Logs for Backlogs<'_> {
    type Error = Failure;

    fn read(
        &mut self,
        origin: PartitionId,
        entries: Range<u64>,
    ) -> BoxFuture<'_, Result<Excerpt, Failure>> {
        Box::pin(async move {
            if let Some((known, records)) =
                self.last.get(&origin).filter(|it| it.0.contains(&entries.start))
            {
                let through = known.end.min(entries.end);
                let wanted =
                    records.iter().filter(|it| entries.start < it.index && it.index <= through);
                return Ok(Excerpt { records: wanted.cloned().collect(), through });
            }
            let excerpt = self.route.ask(StreamAsk::Read(origin, entries.clone())).await?;
            let Some::<BacklogExcerpt>(excerpt) = excerpt else { return Err(Failure::Trimmed) };
            let (records, through) = (self.records(origin, &excerpt)?, excerpt.through);
            self.last.insert(origin, (entries.start..through, records.clone()));
            let bytes = self.last.values().flat_map(|it| &it.1).map(LogRecord::size_bytes);
            if bytes.sum::<usize>() > MEMORY_BYTES / 2 {
                self.last.clear();
            }
            Ok(Excerpt { records, through })
        })
    }
}
