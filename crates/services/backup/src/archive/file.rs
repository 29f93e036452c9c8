//! One file of the archive: stretches of some partitions' logs, behind a head that describes them.
//!
//! ```text
//! Head | its signatures, from format 16 on | each section's records, compressed with LZ4
//! ```
//!
//! Its name gives the length and the checksum of the first two, so they can be read by themselves. The head has each
//! section's checksum.

use std::ops::Range;

use bytes::Bytes;
use rookery_cluster::Position;
use rookery_layout::{Layout, PartitionId, TenantId};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::{self, Format};
use rookery_transaction::{LogRecord, Timestamp};
use serde::{Deserialize, Serialize};

use super::authorship::Signatures;
use super::clean_cuts::{CleanCut, Doubt};
use super::resolved::Cut;
use crate::manifest::{Checksum, checksum};

const SUFFIX: &str = ".log";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contents {
    pub sections: Vec<Section>,
    pub resolved: Vec<(TenantId, Cut)>,
    /// From format 10 on.
    pub clean_cuts: Vec<CleanCut>,
    /// Only in format 11.
    doubts: Vec<Doubt>,
}

/// [`Contents`] that have no doubts.
#[derive(Serialize, Deserialize)]
struct FileHead {
    sections: Vec<Section>,
    resolved: Vec<(TenantId, Cut)>,
    clean_cuts: Vec<CleanCut>,
}

/// A [`FileHead`] that has no clean cuts.
#[derive(Serialize, Deserialize)]
struct ArchiveHead {
    sections: Vec<Section>,
    resolved: Vec<(TenantId, Cut)>,
}

/// What a run of one partition's entries did to its tenant's rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Section {
    pub tenant: TenantId,
    pub partition: PartitionId,
    /// The index of the entry before its first.
    pub after: u64,
    pub last: Position,
    /// The greatest of its commits'.
    pub timestamp: Timestamp,
    /// They had all been applied by then, in the cell's time.
    pub applied_by: UnixMicros,
    pub handovers: Vec<LoggedLayout>,
    pub bytes: u64,
    pub checksum: Checksum,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LoggedLayout {
    pub index: u64,
    pub timestamp: Timestamp,
    pub layout: Layout,
}

/// A file that is being put together.
#[derive(Default)]
pub(super) struct Draft {
    pub head: Contents,
    bodies: Vec<u8>,
}

/// What a file's name says. What its `numbers` mean depends on its folder.
pub(super) struct Name<const N: usize> {
    pub numbers: [u64; N],
    checksum: u64,
    pub head_bytes: u64,
}

pub(crate) fn is_log_name(name: &str) -> bool {
    name.ends_with(SUFFIX)
}

pub(super) fn short_checksum(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*checksum(bytes).first_chunk().expect("it has 32 bytes"))
}

impl<const N: usize> Name<N> {
    pub fn parse(name: &str) -> Option<Name<N>> {
        let fields = name.strip_suffix(SUFFIX)?.split('-');
        let fields: Option<Vec<_>> = fields.map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let [ref numbers @ .., checksum, head_bytes] = fields?[..] else { return None };
        Some(Name { numbers: numbers.try_into().ok()?, checksum, head_bytes })
    }

    /// From the start of the file. `None` if that is damaged.
    pub fn head(&self, file: &[u8]) -> Option<(Contents, Option<Signatures>)> {
        let head = file.get(..self.head_bytes as usize)?;
        let head = Some(head).filter(|it| short_checksum(it) == self.checksum)?;
        if let Ok((contents, signatures)) = format::decode(head) {
            return Some((contents, Some(signatures)));
        }
        let contents = format::decode(head).ok().or_else(|| {
            let FileHead { sections, resolved, clean_cuts } =
                format::decode(head).ok().or_else(|| {
                    let ArchiveHead { sections, resolved } = format::decode(head).ok()?;
                    Some(FileHead { sections, resolved, clean_cuts: Vec::new() })
                })?;
            Some(Contents { sections, resolved, clean_cuts, doubts: Vec::new() })
        });
        Some((contents?, None))
    }

    /// Each with where its body lies in the file.
    pub fn locate<'a>(
        &self,
        sections: &'a [Section],
    ) -> impl Iterator<Item = (&'a Section, Range<usize>)> {
        let mut end = self.head_bytes as usize;
        let next = move |section: &'a Section| {
            let start = end;
            end = end.saturating_add(section.bytes as usize);
            (section, start..end)
        };
        sections.iter().map(next)
    }
}

/// As much of it as a file has that may have been cut short.
pub(super) fn body_in(file: &[u8], range: Range<usize>) -> &[u8] {
    file.get(range).unwrap_or_default()
}

pub(super) fn pack(records: &[LogRecord]) -> Vec<u8> {
    lz4_flex::compress_prepend_size(&format::encode(records))
}

impl Section {
    /// ARCHIVE-6. It has no entries, and says that the log had come this far by then.
    pub fn mark(
        tenant: TenantId,
        partition: PartitionId,
        last: Position,
        applied_by: UnixMicros,
    ) -> (Section, Vec<u8>) {
        let body = pack(&[]);
        let section = Section {
            tenant,
            partition,
            after: last.index,
            last,
            timestamp: Timestamp::ZERO,
            applied_by,
            handovers: Vec::new(),
            bytes: body.len() as u64,
            checksum: checksum(&body),
        };
        (section, body)
    }

    pub fn is_mark(&self) -> bool {
        self.after == self.last.index
    }

    /// `None` if the body is not the one that was packed.
    pub fn unpack(&self, body: &[u8]) -> Option<Vec<LogRecord>> {
        let body = Some(body).filter(|it| checksum(it) == self.checksum)?;
        format::decode(&lz4_flex::decompress_size_prepended(body).ok()?).ok()
    }
}

impl Draft {
    pub fn push(&mut self, section: Section, body: &[u8]) {
        self.head.sections.push(Section { bytes: body.len() as u64, ..section });
        self.bodies.extend_from_slice(body);
    }

    pub fn size_bytes(&self) -> usize {
        self.bodies.len()
    }

    pub fn is_empty(&self) -> bool {
        self.head.sections.is_empty()
            && self.head.resolved.is_empty()
            && self.head.clean_cuts.is_empty()
    }

    /// Its name, which begins with `numbers`, and its bytes.
    pub fn seal(&self, numbers: &[u64], signatures: Option<Signatures>) -> (String, Bytes) {
        // Earlier builds pass over the last two lists and the signatures, and would take a later format for damage.
        let head = match signatures {
            Some(signatures) => format::encode_in(Format::SIX, &(&self.head, signatures)),
            None => {
                let mut head = format::encode_in(Format::SIX, &self.head);
                head.pop();
                head.pop_if(|_| self.head.clean_cuts.is_empty());
                head
            }
        };
        let fields = numbers.iter().copied().chain([short_checksum(&head), head.len() as u64]);
        let name = Vec::from_iter(fields.map(|it| format!("{it:x}"))).join("-") + SUFFIX;
        (name, [&head[..], &self.bodies].concat().into())
    }
}
