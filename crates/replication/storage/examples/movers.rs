//! Races four designs of a mover on one real store, with no log and no network: `movers DIRECTORY ROWS`.
//!
//! The tenant has a table of parents, a table of children with surrogate ids, and an index of the children.
//! No key says which family its row has. See journal/moving-differences.md.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rookery_storage::{Order, Reach, Storage, StorageOptions, Store, StoreBatch, StoreWrite};
use xxhash_rust::xxh3::xxh3_64;

const BUCKETS: u64 = 240;
const CHILDREN_PER_PARENT: u64 = 8;
/// Parents, children, and the children's index.
const INDEXES: [u8; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    /// Every index is built again beside the old one.
    Rebuild,
    /// Rows that leave are marked and copied, and deleted after the handover.
    Differences,
    /// Keys start with a bucket of families, and a move hands over ranges.
    Buckets,
    /// A partition that loses rows is rewritten as several, which then move whole.
    Divide,
}

struct Tenant {
    design: Design,
    store: Arc<dyn Store>,
    batch: StoreBatch,
    /// By bucket.
    owners: Vec<u8>,
    /// By partition.
    generations: [u8; 5],
}

fn hash(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

fn number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.first_chunk().expect("eight bytes"))
}

fn end_of(prefix: [u8; 4]) -> [u8; 4] {
    (u32::from_be_bytes(prefix) + 1).to_be_bytes()
}

impl Tenant {
    fn prefix(&self, partition: u8, index: u8, bucket: u8) -> [u8; 4] {
        let bucket = if self.design == Design::Buckets { bucket } else { 0 };
        [partition, self.generations[usize::from(partition)], bucket, index]
    }

    fn write(&mut self, prefix: [u8; 4], write: StoreWrite<'_>) {
        self.batch.push_under(&prefix, write);
        if self.batch.size_bytes() > 256 << 10 {
            self.commit();
        }
    }

    fn commit(&mut self) {
        self.store.write(std::mem::take(&mut self.batch)).expect("the store takes it");
    }

    fn erase(&mut self, prefix: [u8; 4]) {
        self.batch.push(StoreWrite::DeleteRange { start: &prefix, end: &end_of(prefix) });
    }

    fn each(&mut self, prefix: [u8; 4], mut visit: impl FnMut(&mut Tenant, &[u8], &[u8])) {
        self.commit();
        let (view, end) = (self.store.snapshot(), end_of(prefix));
        view.scan(&prefix[..]..&end, Order::Ascending, Reach::Disk, &mut |key, value| {
            visit(self, &key[4..], value);
            ControlFlow::Continue(())
        })
        .expect("the store is sound");
        self.commit();
    }

    fn copy(&mut self, from: [u8; 4], to: [u8; 4]) {
        self.each(from, |tenant, key, value| tenant.write(to, StoreWrite::Put { key, value }));
        self.erase(from);
    }

    /// Each row starts with its bucket, which spares all four designs the search for parents.
    fn load(&mut self, rows: u64) {
        for index in INDEXES {
            for id in 0..if index == 0 { rows / CHILDREN_PER_PARENT } else { rows } {
                let parent = if index == 0 { id } else { hash(id) % (rows / CHILDREN_PER_PARENT) };
                let bucket = hash(!parent) % BUCKETS;
                let noise = (0..if index == 2 { 0 } else { 16 }).map(|it| hash(id << 8 | it));
                let noise = Vec::from_iter(noise.flat_map(u64::to_le_bytes));
                let value = [&bucket.to_be_bytes()[..], &noise, &noise].concat();
                let key = if index == 2 { hash(id) } else { id }.to_be_bytes();
                let prefix = self.prefix(0, index, bucket as u8);
                self.write(prefix, StoreWrite::Put { key: &key, value: &value });
            }
        }
        self.commit();
    }

    #[expect(clippy::too_many_lines, reason = "the designs are read side by side")]
    fn move_to(&mut self, owners: Vec<u8>) {
        let before = std::mem::replace(&mut self.owners, owners.clone());
        let moves =
            Vec::from_iter((0..).zip(before.iter().zip(&owners)).filter(|it| it.1.0 != it.1.1));
        let loses = |partition| moves.iter().any(|it| *it.1.0 == partition);
        let (owner, old) = (|row: &[u8]| owners[number(row) as usize], self.generations);
        let aside = |partition, kind: u8, index| [partition, 200 + kind, 0, index];
        for partition in 0..5 {
            let is_rewritten =
                self.design == Design::Rebuild || self.design == Design::Divide && loses(partition);
            self.generations[usize::from(partition)] += u8::from(is_rewritten);
        }
        for (index, source) in
            INDEXES.into_iter().flat_map(|it| (0..5).map(move |source| (it, source)))
        {
            let from = [source, old[usize::from(source)], 0, index];
            match self.design {
                Design::Buckets => {
                    for &(bucket, (_, &to)) in moves.iter().filter(|it| *it.1.0 == source) {
                        self.copy(
                            self.prefix(source, index, bucket),
                            self.prefix(to, index, bucket),
                        );
                    }
                }
                Design::Rebuild => {
                    self.each(from, |it, key, value| {
                        it.write(it.prefix(owner(value), index, 0), StoreWrite::Put { key, value })
                    });
                    self.erase(from);
                }
                _ if !loses(source) => {}
                Design::Divide => {
                    self.each(from, |it, key, value| {
                        let to = owner(value);
                        let prefix = if to == source {
                            it.prefix(to, index, 0)
                        } else {
                            aside(source, to, index)
                        };
                        it.write(prefix, StoreWrite::Put { key, value });
                    });
                    self.erase(from);
                    (0..5).for_each(|to| {
                        self.copy(aside(source, to, index), self.prefix(to, index, 0))
                    });
                }
                Design::Differences => {
                    self.each(from, |it, key, value| {
                        let to = owner(value);
                        if to != source {
                            it.write(
                                aside(source, 0, index),
                                StoreWrite::Put { key, value: &[0; 12] },
                            );
                            let prefix = if before.contains(&to) {
                                aside(to, 1, index)
                            } else {
                                it.prefix(to, index, 0)
                            };
                            it.write(prefix, StoreWrite::Put { key, value });
                        }
                    });
                    self.each(aside(source, 0, index), |it, key, _| {
                        it.write(from, StoreWrite::Delete { key })
                    });
                    self.erase(aside(source, 0, index));
                    for to in (0..5).filter(|to| before.contains(to)) {
                        self.copy(aside(to, 1, index), self.prefix(to, index, 0));
                    }
                }
            }
        }
        self.commit();
    }

    /// The ranges of the store that have the first partition's rows of an index.
    fn ranges(&self, index: u8) -> Vec<[u8; 4]> {
        let buckets = (0..).zip(&self.owners).filter(|it| *it.1 == 0);
        let mut ranges = Vec::from_iter(buckets.map(|it| self.prefix(0, index, it.0)));
        ranges.dedup();
        ranges
    }

    /// Reads up to `wanted` entries of the first partition in the order of the index.
    fn scan(&self, start: u64, wanted: usize) -> usize {
        let (view, ranges) = (self.store.snapshot(), self.ranges(2));
        let ahead = wanted.div_ceil(ranges.len()).min(512);
        let fetch = |heap: &mut BinaryHeap<_>, prefix: [u8; 4], start: u64| {
            let (first, end, mut count) =
                ([&prefix[..], &start.to_be_bytes()].concat(), end_of(prefix), 0);
            view.scan(&first[..]..&end, Order::Ascending, Reach::Disk, &mut |key, _| {
                count += 1;
                heap.push(Reverse((number(&key[4..]), (count == ahead).then_some(prefix))));
                if count < ahead { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })
            .expect("the store is sound");
        };
        let (mut heap, mut count) = (BinaryHeap::new(), 0);
        ranges.iter().for_each(|&prefix| fetch(&mut heap, prefix, start));
        while let Some(Reverse((key, more))) = heap.pop() {
            count += 1;
            if count == wanted {
                break;
            }
            more.into_iter().for_each(|prefix| fetch(&mut heap, prefix, key + 1));
        }
        count
    }

    fn find(&self, id: u64) -> bool {
        let view = self.store.snapshot();
        let get =
            |prefix: &[u8; 4]| view.get(&[&prefix[..], &id.to_be_bytes()].concat(), Reach::Disk);
        self.ranges(1).iter().any(|prefix| get(prefix).expect("the store is sound").is_some())
    }

    /// What the process has written to files, once compactions have ended.
    fn settle(&self) -> u64 {
        self.store.flush().expect("the store is sound");
        let written = || {
            let io = std::fs::read_to_string("/proc/self/io").expect("this is Linux");
            io.split_whitespace().nth(3).and_then(|it| it.parse::<u64>().ok()).expect("a count")
        };
        loop {
            let before = written();
            std::thread::sleep(Duration::from_millis(1500));
            if written() == before {
                return before;
            }
        }
    }
}

fn micros_each(count: u64, work: impl Fn(u64)) -> f64 {
    let began = Instant::now();
    (0..count).for_each(work);
    began.elapsed().as_secs_f64() * 1e6 / count as f64
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let rows: u64 = arguments[2].parse().expect("a number of rows");
    let four = Vec::from_iter((0..BUCKETS).map(|it| (it % 4) as u8));
    let five = Vec::from_iter((0..BUCKETS).map(|it| if it % 5 == 4 { 4 } else { (it % 4) as u8 }));
    let one = [&[1], &five[1..]].concat();
    for design in [Design::Rebuild, Design::Differences, Design::Buckets, Design::Divide] {
        let directory = tempfile::tempdir_in(&arguments[1]).expect("a directory");
        let merge = |_: &[u8], patch: &[u8]| patch.to_vec();
        let options = StorageOptions {
            merge,
            salt: [0; 16],
            disk: Default::default(),
            memory_bytes: 2 << 30,
            cores: 4,
        };
        let Storage { store, .. } = Storage::create(directory.path(), options).expect("a store");
        let (batch, generations) = Default::default();
        let mut tenant =
            Tenant { design, store, batch, owners: vec![0; BUCKETS as usize], generations };
        tenant.load(rows);
        print!("{design:?} of {} MB:", tenant.store.written_bytes() >> 20);
        for (name, owners) in [("1 to 4", &four), ("4 to 5", &five), ("a bucket", &one)] {
            let (files, batches, began) =
                (tenant.settle(), tenant.store.written_bytes(), Instant::now());
            tenant.move_to(owners.clone());
            let took = began.elapsed();
            let (files, batches) =
                (tenant.settle() - files, tenant.store.written_bytes() - batches);
            print!(" | {name} {took:.2?}, {} MB, {} in files", batches >> 20, files >> 20);
        }
        let page = micros_each(3000, |it| _ = tenant.scan(hash(it), 10));
        let whole = micros_each(3, |_| _ = tenant.scan(0, usize::MAX)) / 1000.0;
        let lookup = micros_each(10_000, |it| _ = tenant.find(hash(it) % rows));
        println!(" | ten in order {page:.0} us, all {whole:.0} ms, by id {lookup:.1} us");
    }
}
