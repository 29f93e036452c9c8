// What RocksDB's C interface lacks: a file's bounds and epoch (TREE-5 in trees.rs), and a compaction's outcome (TREE-6).

#include <cstring>

#include "rocksdb/db.h"
#include "rocksdb/metadata.h"

// As in RocksDB's db/c.cc.
struct rocksdb_t {
  rocksdb::DB* rep;
};
struct rocksdb_column_family_handle_t {
  rocksdb::ColumnFamilyHandle* rep;
  bool immortal;
};
struct rocksdb_column_family_metadata_t {
  rocksdb::ColumnFamilyMetaData rep;
};
struct rocksdb_livefile_t {
  rocksdb::LiveFileMetaData rep;
};

// As in trees.rs.
struct Text {
  const char* start;
  size_t length;
};
struct FilePlace {
  Text name, smallest, largest;
  uint64_t bytes, epoch, first_sequence, last_sequence;
  int32_t level;
};

static Text text(const std::string& it) { return {it.data(), it.size()}; }
static std::string string(Text it) { return {it.start, it.length}; }

extern "C" void rookery_visit_files(const rocksdb_column_family_metadata_t* tree, void* state,
                                    void (*visit)(void*, const FilePlace*)) {
  for (const auto& level : tree->rep.levels) {
    for (const auto& it : level.files) {
      FilePlace place{text(it.relative_filename), text(it.smallest), text(it.largest), it.size,
                      it.epoch_number,            it.smallest_seqno, it.largest_seqno, level.level};
      visit(state, &place);
    }
  }
}

extern "C" void rookery_place_file(rocksdb_livefile_t* file, const FilePlace* place) {
  auto& it = file->rep;
  it.name = string(place->name);
  it.smallest = string(place->smallest);
  it.largest = string(place->largest);
  it.size = place->bytes;
  it.epoch_number = place->epoch;
  it.smallest_seqno = place->first_sequence;
  it.largest_seqno = place->last_sequence;
  it.level = place->level;
}

// Both bounds may be null.
extern "C" void rookery_compact(rocksdb_t* db, rocksdb_column_family_handle_t* tree, const Text* start,
                                const Text* end, bool rewrites_last_level, char** failure) {
  using LastLevel = rocksdb::BottommostLevelCompaction;
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rewrites_last_level ? LastLevel::kForceOptimized : LastLevel::kSkip;
  rocksdb::Slice first, last;
  if (start) first = {start->start, start->length};
  if (end) last = {end->start, end->length};
  auto status = db->rep->CompactRange(options, tree->rep, start ? &first : nullptr, end ? &last : nullptr);
  if (!status.ok()) *failure = strdup(status.ToString().c_str());
}
