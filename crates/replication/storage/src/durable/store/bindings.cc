// What RocksDB's C interface lacks: a file's bounds and epoch (TREE-5 in trees.rs), a compaction's outcome (TREE-6),
// the end of its flush (listings.rs), a say in where its files end (edges.rs), and a filter that flushes pass too (pacing.rs).
// Also opening a file by itself, hearing of links and flushes (links.rs, flushed.rs), a say in what is cached (passing.rs),
// and changing the options of an open database.

#include <algorithm>
#include <cstring>
#include <deque>
#include <functional>
#include <mutex>

#include "rocksdb/advanced_cache.h"
#include "rocksdb/compaction_filter.h"
#include "rocksdb/convenience.h"
#include "rocksdb/db.h"
#include "rocksdb/file_system.h"
#include "rocksdb/listener.h"
#include "rocksdb/metadata.h"
#include "rocksdb/sst_file_reader.h"
#include "rocksdb/sst_partitioner.h"
#include "rocksdb/table.h"

// As in RocksDB's db/c.cc.
struct rocksdb_options_t {
  rocksdb::Options rep;
};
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

extern "C" void rookery_open_file(const rocksdb_options_t* options, Text path, char** failure) {
  auto status = rocksdb::SstFileReader(options->rep).Open(string(path));
  if (!status.ok()) *failure = strdup(status.ToString().c_str());
}

// The change holds even if there is no room to note it in the file of options.
extern "C" void rookery_set_options(rocksdb_t* db, Text options) {
  std::unordered_map<std::string, std::string> each;
  if (rocksdb::StringToMap(string(options), &each).ok()) db->rep->SetDBOptions(each);
}

// Of the compaction that this thread has asked for.
static thread_local std::function<void()> after_flush;

// RocksDB asks the tree for a partitioner as soon as it is past its flush, on this thread, if it has both bounds.
extern "C" void rookery_compact(rocksdb_t* db, rocksdb_column_family_handle_t* tree, Text start, Text end,
                                bool rewrites_last_level, void* state, void (*has_flushed)(void*),
                                char** failure) {
  using LastLevel = rocksdb::BottommostLevelCompaction;
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rewrites_last_level ? LastLevel::kForceOptimized : LastLevel::kSkip;
  rocksdb::Slice first{start.start, start.length}, last{end.start, end.length};
  after_flush = [=] { has_flushed(state); };
  auto status = db->rep->CompactRange(options, tree->rep, &first, &last);
  after_flush = nullptr;
  if (!status.ok()) *failure = strdup(status.ToString().c_str());
}

namespace {

using EndsFile = bool (*)(Text last, Text next, uint64_t file_bytes);

struct Edges : rocksdb::SstPartitioner {
  EndsFile ends_file;
  explicit Edges(EndsFile it) : ends_file(it) {}
  const char* Name() const override { return "edges"; }
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& it) override {
    Text last{it.prev_user_key->data(), it.prev_user_key->size()};
    Text next{it.current_user_key->data(), it.current_user_key->size()};
    return ends_file(last, next, it.current_output_file_size) ? rocksdb::kRequired : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice&, const rocksdb::Slice&) override { return true; }
};

struct EdgesFactory : rocksdb::SstPartitionerFactory {
  EndsFile ends_file;
  explicit EdgesFactory(EndsFile it) : ends_file(it) {}
  const char* Name() const override { return "edges"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(const Edges::Context&) const override {
    if (after_flush) after_flush();
    return ends_file ? std::make_unique<Edges>(ends_file) : nullptr;
  }
};

struct Pace {
  std::shared_ptr<void> state;
  void (*step)(void* state, bool is_flush);
  uint64_t step_bytes, row_bytes_min;
};

struct Paced : rocksdb::CompactionFilter {
  Pace pace;
  bool is_flush;
  mutable uint64_t bytes = 0;
  Paced(Pace it, bool is_flush) : pace(std::move(it)), is_flush(is_flush) {}
  const char* Name() const override { return "pace"; }
  // It drops no row.
  bool Filter(int, const rocksdb::Slice& key, const rocksdb::Slice& value, std::string*, bool*) const override {
    bytes += std::max<uint64_t>(pace.row_bytes_min, key.size() + value.size());
    for (; bytes >= pace.step_bytes; bytes -= pace.step_bytes) pace.step(pace.state.get(), is_flush);
    return false;
  }
};

struct PacedFactory : rocksdb::CompactionFilterFactory {
  using Reason = rocksdb::TableFileCreationReason;
  Pace pace;
  explicit PacedFactory(Pace it) : pace(std::move(it)) {}
  const char* Name() const override { return "pace"; }
  bool ShouldFilterTableFileCreation(Reason it) const override {
    return it == Reason::kFlush || it == Reason::kCompaction;
  }
  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(const Paced::Context& it) override {
    return std::make_unique<Paced>(pace, it.reason == Reason::kFlush);
  }
};

// As in passing.rs.
enum class Stay : uint8_t { kLasting, kPassing, kRefused };
using Judge = Stay (*)();

struct GuardedCache : rocksdb::CacheWrapper {
  Judge judge;
  size_t bytes_per_passing_byte, passing_bytes = 0;
  std::mutex mutex;
  // Keys and sizes, the oldest first.
  std::deque<std::pair<std::string, size_t>> passing;

  GuardedCache(std::shared_ptr<Cache> cache, Judge judge, size_t bytes_per_passing_byte)
      : CacheWrapper(std::move(cache)), judge(judge), bytes_per_passing_byte(bytes_per_passing_byte) {}
  const char* Name() const override { return "guarded"; }

  void make_room_to_pass(const rocksdb::Slice& key, size_t bytes) {
    std::lock_guard guard(mutex);
    passing_bytes += bytes;
    for (; !passing.empty() && passing_bytes > GetCapacity() / bytes_per_passing_byte; passing.pop_front()) {
      Erase(passing.front().first);
      passing_bytes -= passing.front().second;
    }
    passing.emplace_back(key.ToString(), bytes);
  }

  // A block that is refused lasts as long as its handle.
  rocksdb::Status Insert(const rocksdb::Slice& key, ObjectPtr block, const CacheItemHelper* helper, size_t bytes,
                         Handle** handle, Priority priority, const rocksdb::Slice& compressed,
                         rocksdb::CompressionType compression) override {
    auto stay = handle && block ? judge() : Stay::kLasting;
    if (stay == Stay::kPassing) make_room_to_pass(key, bytes);
    if (stay != Stay::kRefused) {
      return target_->Insert(key, block, helper, bytes, handle, priority, compressed, compression);
    }
    *handle = target_->CreateStandalone(key, block, helper, bytes, true);
    return rocksdb::Status::OK();
  }
};

struct WatchedLinks : rocksdb::FileSystemWrapper {
  bool (*has_linked)(Text);
  explicit WatchedLinks(bool (*it)(Text)) : FileSystemWrapper(rocksdb::FileSystem::Default()), has_linked(it) {}
  const char* Name() const override { return "links"; }
  rocksdb::IOStatus LinkFile(const std::string& file, const std::string& link, const rocksdb::IOOptions& options,
                             rocksdb::IODebugContext* context) override {
    auto status = target()->LinkFile(file, link, options, context);
    if (!status.ok() || has_linked(text(link))) return status;
    return rocksdb::IOStatus::IOError("While syncing the folder of", link);
  }
};

struct WatchedFlushes : rocksdb::EventListener {
  std::shared_ptr<void> state;
  void (*has_flushed)(void*, uint64_t);
  WatchedFlushes(std::shared_ptr<void> state, void (*it)(void*, uint64_t)) : state(std::move(state)), has_flushed(it) {}
  void OnFlushCompleted(rocksdb::DB*, const rocksdb::FlushJobInfo& it) override {
    has_flushed(state.get(), it.largest_seqno);
  }
};

}  // namespace

extern "C" void rookery_watch_flushes(rocksdb_options_t* options, void* state, void (*has_flushed)(void*, uint64_t),
                                      void (*release)(void*)) {
  options->rep.listeners.push_back(std::make_shared<WatchedFlushes>(std::shared_ptr<void>(state, release), has_flushed));
}

// It is always given the same function.
extern "C" void rookery_watch_links(rocksdb_options_t* options, bool (*has_linked)(Text)) {
  static auto* env = rocksdb::NewCompositeEnv(std::make_shared<WatchedLinks>(has_linked)).release();
  options->rep.env = env;
}

extern "C" void rookery_pace(rocksdb_options_t* options, void* state, void (*step)(void*, bool),
                             void (*release)(void*), uint64_t step_bytes, uint64_t row_bytes_min) {
  Pace pace{{state, release}, step, step_bytes, row_bytes_min};
  options->rep.compaction_filter_factory = std::make_shared<PacedFactory>(std::move(pace));
}

extern "C" void rookery_guard_cache(rocksdb_options_t* options, Judge judge, size_t bytes_per_passing_byte) {
  auto table = *options->rep.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.block_cache = std::make_shared<GuardedCache>(table.block_cache, judge, bytes_per_passing_byte);
  options->rep.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
}

extern "C" void rookery_end_files(rocksdb_options_t* options, EndsFile ends_file) {
  options->rep.sst_partitioner_factory = std::make_shared<EdgesFactory>(ends_file);
}
