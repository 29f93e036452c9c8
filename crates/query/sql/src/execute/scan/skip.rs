//! Skip scans (Leslie et al., "Efficient Search of Multidimensional B-Trees"): `day = 7` by an index on `(shop, day)`
//! finds each shop with one seek, and then reads that shop's day.
//!
//! A seek locks the gap that it crosses, so no new shop can appear unnoticed.

use rookery_kv::{self as kv, Direction, KeyRange, Stretch};
use rookery_value::{Result, key};

use super::Scanning;
use crate::catalog::row;
use crate::context::Context;
use crate::error::KvResult;
use crate::execute::Frame;
use crate::execute::frame::Charge;
use crate::execute::range::Stretches;
use crate::plan::SKIPS_MAX;
use crate::tree::given;

impl Scanning {
    /// Puts each value of the index's first part before `tails`. Of both, the last is to be read first.
    pub(super) async fn under_each_value(
        &mut self,
        tails: Stretches,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Stretches> {
        let tails = Vec::from_iter(tails.into_iter().rev().filter_map(|it| match it {
            Stretch::Range(range) if !range.is_empty() => Some(range),
            _ => None,
        }));
        let (mut stretches, mut charge) = (Stretches::new(), Charge::default());
        let mut rest = if tails.is_empty() { KeyRange::EMPTY } else { KeyRange::ALL };
        while !rest.is_empty() {
            // A plan by chance gives up sooner.
            if stretches.len() >= self.plan.morsel_rows.unwrap_or(SKIPS_MAX) {
                stretches.push(Stretch::Range(rest));
                break;
            }
            let Some(head) = self.first_value(rest.clone(), context).await? else { break };
            let (all, whole) = (KeyRange::prefixed(&head), |tail: &[u8]| [&head, tail].concat());
            for KeyRange { start, end } in &tails {
                let (start, end) = (whole(start), end.as_deref().map(whole).or(all.end.clone()));
                charge.add(
                    frame,
                    size_of::<Stretch>() + start.len() + end.as_ref().map_or(0, Vec::len),
                )?;
                stretches.push(Stretch::Range(KeyRange { start, end }));
            }
            rest = match self.plan.path.direction {
                Direction::Forward => {
                    all.end.map_or(KeyRange::EMPTY, |start| KeyRange { start, end: None })
                }
                Direction::Backward => KeyRange { start: Vec::new(), end: Some(all.start) },
            };
            self.count_entries(1, context, frame);
            frame.take_turns(context).await;
        }
        stretches.reverse();
        Ok(stretches)
    }

    /// As it is encoded in the first key of `range`.
    async fn first_value(
        &mut self,
        range: KeyRange,
        context: &mut Context<'_>,
    ) -> Result<Option<Vec<u8>>> {
        let mut seek = kv::Scan { limit: Some(1), ..self.kv_scan(range) };
        let entries = match &self.snapshot {
            Some(snapshot) => Box::pin(snapshot.scan(context.kv, &mut seek)).await?,
            None => context.kv.scan(&mut seek).await.sql()?,
        };
        let Some((entry_key, _)) = entries.first() else { return Ok(None) };
        let (table, mut after) = (&self.plan.row.table, &entry_key[..]);
        let part = &table.indexes[given(self.plan.path.index)?].parts[0];
        key::skip(&mut after, table.column(given(part.column())?).ty, row::order(part))?;
        Ok(Some(entry_key[..entry_key.len() - after.len()].to_vec()))
    }
}
