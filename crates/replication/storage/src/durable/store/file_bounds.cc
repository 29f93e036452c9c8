// A file's bounds and epoch, which RocksDB's C interface can neither read nor set (TREE-5 in trees.rs).

#include "rocksdb/metadata.h"

// As in RocksDB's db/c.cc.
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
