//! How RocksDB is set up, by the node's memory and cores.

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, DBCompressionType,
    DataBlockIndexType, MergeOperands, Options, WriteBufferManager,
};

use super::edges::{NAME_BYTES, end_files_anywhere, end_files_with_indexes};
use super::passing::guard_cache;
use crate::durable::{StorageOptions, pacing};
use crate::{Merge, Result};

const CACHE_PERCENT_OF_MEMORY: u64 = 40;
/// A node needs about this much however small it is, so a small one has less for its cache.
const UPKEEP_BYTES: u64 = 176 << 20;
const CACHE_PERCENT_OF_SPARE: u64 = 60;
pub(super) const CACHE_BYTES_MIN: u64 = 16 << 20;
/// Single rows and blocks are each sure of a third of the cache.
const CACHE_BYTES_PER_SURE_BYTE: u64 = 3;
/// The blocks leave this part free for the rows to grow into.
const CACHE_BYTES_PER_FREE_BYTE: u64 = 16;
const CHECKING_CACHE_BYTES: usize = 1 << 20;
const MEMTABLE_PERCENT_OF_MEMORY: u64 = 4;
const MEMTABLE_BYTES_MIN: u64 = 4 << 20;
const MEMTABLE_BYTES_MAX: u64 = 64 << 20;
pub(super) const MEMTABLES_MAX: i32 = 4;
/// Flushed files are compacted this many at a time. RocksDB slows all writers at five times as many.
pub(super) const FLUSHED_FILES: u64 = 4;
/// Rows may compress to a tenth, and levels are measured after that.
const FIRST_LEVEL_BYTES_MAX: u64 = 96 << 20;
const ZSTD_LEVEL: i32 = 1;
/// Every range deletion in the memtable slows the reads after it, so this many cause a flush.
const RANGE_DELETIONS_MAX: usize = 512;
/// A file is compacted for a dense run of so many deletions. That rewrites about a hundred megabytes at
/// each level, so scans jump over shorter runs instead (`gaps.rs`).
const DELETIONS_MAX: usize = 256 << 10;
/// Deletions leave the upper levels after this long at the latest, and so do the rows that they hide.
const UPPER_FILE_SECONDS_MAX: u64 = 30 * 24 * 3600;

/// A new manifest is begun once it has so many bytes, and is so many percent longer than when it began.
pub(super) const MANIFEST_LIMIT: &str = "max_manifest_file_size=4M;max_manifest_space_amp_pct=500";
/// The same, at its next record.
pub(super) const NO_MANIFEST_GROWTH: &str = "max_manifest_file_size=1;max_manifest_space_amp_pct=0";

pub fn cache_bytes(options: &StorageOptions) -> u64 {
    let spare_bytes = options.memory_bytes.saturating_sub(UPKEEP_BYTES);
    let usual_bytes = options.memory_bytes / 100 * CACHE_PERCENT_OF_MEMORY;
    usual_bytes.min(spare_bytes / 100 * CACHE_PERCENT_OF_SPARE).max(CACHE_BYTES_MIN)
}

/// Among rows and blocks, by what each holds now. Where both want more the rows get it, since a block has few that are in use.
/// The blocks shrink only as others come in, so the rows follow what those really hold.
pub(super) fn divide_cache(bytes: u64, (in_rows, in_blocks): (u64, u64)) -> (u64, usize) {
    let least = bytes / CACHE_BYTES_PER_SURE_BYTE;
    let beside = |other: u64| bytes.saturating_sub(other).clamp(least, bytes - least);
    (beside(in_blocks), beside(in_rows + bytes / CACHE_BYTES_PER_FREE_BYTE) as usize)
}

pub(super) fn table_format() -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_bloom_filter(10.0, false);
    table.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
    // Whole ones outgrow the cache at five times the memory, and each miss then reads a megabyte.
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_pin_top_level_index_and_filter(true);
    table
}

/// For checking files. Opening one then reads all of its filter, as the store may, and nothing else does.
/// The cache is new each time, since a damaged copy would find its original's blocks in any other.
pub(super) fn checking_options() -> Options {
    let (mut options, mut table) = (Options::default(), table_format());
    table.set_block_cache(&Cache::new_lru_cache(CHECKING_CACHE_BYTES));
    table.set_partition_pinning_tier(BlockBasedTablePinningTier::All);
    options.set_block_based_table_factory(&table);
    options
}

pub(super) fn compress_last_level(options: &mut Options) {
    options.set_bottommost_compression_type(DBCompressionType::Zstd);
    options.set_bottommost_compression_options(-14, ZSTD_LEVEL, 0, 0, true);
}

pub struct Tuning {
    /// Of the database too.
    pub default: Options,
    /// Of a large owner's tree.
    pub own: Options,
    pub memtable_bytes: u64,
    memtables: WriteBufferManager,
}

impl Tuning {
    /// `finish` adds what all trees have alike.
    pub fn new(
        options: &StorageOptions,
        blocks: &Cache,
        finish: impl FnOnce(&mut Options),
    ) -> Result<Tuning> {
        let share_bytes = options.memory_bytes / 100 * MEMTABLE_PERCENT_OF_MEMORY;
        let memtable_bytes = share_bytes.clamp(MEMTABLE_BYTES_MIN, MEMTABLE_BYTES_MAX);
        let mut default = tuning(options, blocks, memtable_bytes)?;
        let memtables =
            WriteBufferManager::new_write_buffer_manager(memtable_bytes as usize, false);
        default.set_write_buffer_manager(&memtables);
        finish(&mut default);

        let mut own = default.clone();
        compress_last_level(&mut own);
        end_files_with_indexes(&mut own);
        // All writers wait while the files of an import are opened.
        own.set_target_file_size_base(memtable_bytes);
        // It may have a small part of each flush.
        own.set_max_bytes_for_level_base(memtable_bytes / 2);
        own.set_memtable_prefix_bloom_ratio(0.01);
        own.set_arena_block_size((memtable_bytes / 256) as usize);
        Ok(Tuning { default, own, memtable_bytes, memtables })
    }

    /// The trees' memtables are flushed when together they hold about what one may. An empty one
    /// already has its filter and a block.
    pub fn allow_for(&self, trees: usize) {
        let bytes = self.memtable_bytes as usize;
        self.memtables.set_buffer_size(bytes * 3 / 2 + trees * (bytes / 60));
    }
}

fn tuning(options: &StorageOptions, blocks: &Cache, memtable_bytes: u64) -> Result<Options> {
    let mut table = table_format();
    table.set_block_cache(blocks);
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);

    // The second drops a deleted file's blocks from the cache, which would otherwise fill with them.
    // The third keeps a new file from taking, unseen, all the room that it might come to need.
    // With the fourth, the memtable remembers where it put an index's last key, so a rising key needs no search.
    let mut tuning = Options::default().get_options_from_string(format!(
        "memtable_max_range_deletions={RANGE_DELETIONS_MAX};uncache_aggressiveness=300;\
         allow_fallocate=false;{MANIFEST_LIMIT};\
         memtable_insert_with_hint_prefix_extractor=capped:{NAME_BYTES}"
    ))?;
    tuning.set_allow_concurrent_memtable_write(false);
    tuning.set_block_based_table_factory(&table);
    guard_cache(&mut tuning);
    tuning.set_compression_type(DBCompressionType::Lz4);
    let merge = options.merge;
    tuning.set_merge_operator_associative(
        "cells",
        move |_: &[u8], base: Option<&[u8]>, patches: &MergeOperands| {
            merge_all(merge, base.into_iter().chain(patches))
        },
    );

    tuning.set_atomic_flush(true); // TREE-1
    end_files_anywhere(&mut tuning);
    tuning.set_write_buffer_size(memtable_bytes as usize);
    tuning.set_max_write_buffer_number(MEMTABLES_MAX);
    tuning.set_memtable_whole_key_filtering(true);
    tuning.set_memtable_prefix_bloom_ratio(0.02);
    // Writers that wait for each other sleep: spinning would spend processor time that tenants need.
    tuning.set_enable_write_thread_adaptive_yield(false);

    tuning.set_target_file_size_base(memtable_bytes / 2);
    // With eight, two flushes could run at once, and a later one of other trees could take effect first (S1).
    tuning.set_max_background_jobs(options.cores.clamp(2, 6) as i32);
    // Flushed files span all keys, so compacting them rewrites the whole level beneath. That level
    // is kept as small as they are, and the one compaction that all wait for gets several threads.
    tuning.set_level_zero_file_num_compaction_trigger(FLUSHED_FILES as i32);
    tuning.set_max_bytes_for_level_base(FIRST_LEVEL_BYTES_MAX.min(FLUSHED_FILES * memtable_bytes));
    tuning.set_max_subcompactions((options.cores / 2).clamp(1, 4) as u32);
    // A file that is written back as it grows does not hold up the log's syncs at its end.
    tuning.set_bytes_per_sync(2 * pacing::STEP_BYTES);
    tuning.set_writable_file_max_buffer_size(pacing::STEP_BYTES);
    tuning.add_compact_on_deletion_collector_factory(2 * DELETIONS_MAX, DELETIONS_MAX, 0.0);
    // For the pacer, which is a filter, RocksDB would rewrite every file each month. The scrubber reads them daily.
    tuning.set_periodic_compaction_seconds(0);
    tuning.set_ttl(UPPER_FILE_SECONDS_MAX);
    tuning.set_avoid_unnecessary_blocking_io(true);
    tuning.set_stats_dump_period_sec(0);
    tuning.set_stats_persist_period_sec(0);
    Ok(tuning)
}

fn merge_all<'a>(merge: Merge, mut layers: impl Iterator<Item = &'a [u8]>) -> Option<Vec<u8>> {
    let lowest = layers.next()?;
    let start = layers.next().map_or_else(|| lowest.to_vec(), |patch| merge(lowest, patch));
    Some(layers.fold(start, |merged, patch| merge(&merged, patch)))
}
