//! Searching an inverted index: the lists of each term's rows are merged, or intersected by leapfrogging.
//!
//! A list is locked wherever it is read. Every row that is passed over lacks a term which it needs, at a
//! place where that term's list was read. So it cannot come to match without meeting a lock.

use std::collections::{BTreeMap, VecDeque};

use futures::future::BoxFuture;
use rookery_kv::{self as kv, Access, IndexId, KeyRange, Pair, cells};
use rookery_value::Result;

use super::{Frame, Snapshot};
use crate::context::Context;
use crate::error::KvResult;
use crate::plan::Scan;
use crate::terms::{self, TermQuery};

/// A list is read in batches that grow, until some of it is skipped.
const BATCH_ROWS_MIN: usize = 16;
const BATCH_ROWS_MAX: usize = 512;
/// Further terms would each cost a scan, and leave out little more.
const INTERSECTED_MAX: usize = 8;
const SEEK_STEPS: usize = 256;

pub(super) struct Postings {
    root: Node,
    /// The least row key that is yet to come, unless none is.
    next: Option<Vec<u8>>,
}

enum Node {
    List(Box<List>),
    All(Vec<Node>),
    /// Those that have not ended, by their last answer and their number.
    Any(BTreeMap<(Vec<u8>, usize), Node>),
}

struct List {
    /// What comes before the row's key.
    prefix: Vec<u8>,
    scan: kv::Scan,
    entries: VecDeque<Pair>,
}

impl Postings {
    /// `like` is a scan of the index.
    pub async fn open(
        plan: &Scan,
        like: &kv::Scan,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Postings> {
        let mut tests = Vec::new();
        for test in &plan.path.terms {
            let query = match test.operand.value(context, frame).await? {
                operand if operand.is_null() => TermQuery::Any(Vec::new()),
                operand => test.class.query(test.operator, &operand),
            };
            tests.push(Node::new(query, test.part, like));
        }
        let every_row = || Node::list(Vec::new(), (plan.row.table.rows, Access::EXISTS), like);
        // No key is empty.
        Ok(Postings { root: Node::all(tests).unwrap_or_else(every_row), next: Some(vec![0]) })
    }

    /// Up to so many entries, as an ordered index would have them.
    pub async fn batch(
        &mut self,
        rows: Option<usize>,
        snapshot: Option<&Snapshot>,
        context: &mut Context<'_>,
    ) -> Result<Vec<Pair>> {
        let mut entries = Vec::new();
        while entries.len() < rows.unwrap_or(BATCH_ROWS_MAX)
            && let Some(least) = self.next.take()
            && let Some(key) = self.root.seek(&least, snapshot, context).await?
        {
            self.next = Some(KeyRange::successor(&key));
            entries.push((Vec::new(), cells::single(&key)));
        }
        Ok(entries)
    }
}

impl Node {
    /// `None` if every row will do.
    fn new(query: TermQuery, part: usize, like: &kv::Scan) -> Option<Node> {
        let each = |queries: Vec<_>| queries.into_iter().map(|query| Node::new(query, part, like));
        rookery_budget::checkpoint();
        match query {
            TermQuery::Has(term) => {
                Some(Node::list(terms::prefix(part, &term), (like.index, like.access), like))
            }
            TermQuery::All(queries) => Node::all(each(queries)),
            TermQuery::Any(queries) => {
                let unasked = each(queries)
                    .enumerate()
                    .map(|(number, node)| Some(((Vec::new(), number), node?)));
                unasked.collect::<Option<_>>().map(Node::Any)
            }
        }
    }

    fn all(nodes: impl IntoIterator<Item = Option<Node>>) -> Option<Node> {
        let mut nodes = Vec::from_iter(nodes.into_iter().flatten().take(INTERSECTED_MAX));
        if nodes.len() > 1 { Some(Node::All(nodes)) } else { nodes.pop() }
    }

    fn list(prefix: Vec<u8>, (index, access): (IndexId, Access), like: &kv::Scan) -> Node {
        let scan =
            kv::Scan { index, access, range: KeyRange::prefixed(&prefix), limit: None, ..*like };
        Node::List(Box::new(List { prefix, scan, entries: VecDeque::new() }))
    }

    /// Its first row key that is no less than `least`, which never goes back.
    fn seek<'a>(
        &'a mut self,
        least: &'a [u8],
        snapshot: Option<&'a Snapshot>,
        context: &'a mut Context<'_>,
    ) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        Box::pin(async move {
            context.take_turns(SEEK_STEPS).await;
            match self {
                Node::List(list) => list.seek(least, snapshot, context).await,
                Node::All(nodes) => {
                    let (mut key, mut agreeing, mut turn) = (least.to_vec(), 0, 0);
                    while agreeing < nodes.len() {
                        let Some(found) = nodes[turn].seek(&key, snapshot, context).await? else {
                            return Ok(None);
                        };
                        agreeing = if found == key { agreeing + 1 } else { 1 };
                        (key, turn) = (found, (turn + 1) % nodes.len());
                    }
                    Ok(Some(key))
                }
                Node::Any(nodes) => {
                    while let Some(first) = nodes.first_entry().filter(|it| *it.key().0 < *least) {
                        let ((_, number), mut node) = first.remove_entry();
                        nodes.extend(
                            node.seek(least, snapshot, context)
                                .await?
                                .map(|key| ((key, number), node)),
                        );
                    }
                    Ok(nodes.first_key_value().map(|((key, _), _)| key.clone()))
                }
            }
        })
    }
}

impl List {
    async fn seek(
        &mut self,
        least: &[u8],
        snapshot: Option<&Snapshot>,
        context: &mut Context<'_>,
    ) -> Result<Option<Vec<u8>>> {
        let (skip, scan) = (self.prefix.len(), &mut self.scan);
        while self.entries.pop_front_if(|entry| entry.0[skip..] < *least).is_some() {}
        if self.entries.is_empty() && !scan.range.is_empty() {
            let start = [&self.prefix, least].concat();
            let grown = scan.limit.filter(|_| start <= scan.range.start).map(|rows| 2 * rows);
            scan.limit = Some(grown.unwrap_or(BATCH_ROWS_MIN).min(BATCH_ROWS_MAX));
            scan.range.start = start.max(std::mem::take(&mut scan.range.start));
            self.entries = match snapshot {
                Some(snapshot) => snapshot.scan(context.kv, scan).await?.into(),
                None => context.kv.scan(scan).await.sql()?.into(),
            };
        }
        Ok(self.entries.front().map(|entry| entry.0[skip..].to_vec()))
    }
}
