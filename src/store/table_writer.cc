#include "store/table_writer.h"

#include <rocksdb/sst_file_writer.h>

#include "store/database.h"
#include "store/rocks.h"
#include "store/store.h"

namespace underway::store {

struct TableWriter::State {
  ~State() {
    writer.reset();
    database->db().GetEnv()->DeleteFile(path).PermitUncheckedError();
  }

  std::shared_ptr<Database> database;
  std::string path;
  std::string key;
  std::optional<rocksdb::SstFileWriter> writer;  // From the first entry until Finish.
  uint64_t finished_bytes = 0;
};

TableWriter::TableWriter(Store& store, Prefix target)
    : target_(target), state_(std::make_unique<State>()) {
  static std::atomic<uint64_t> next_number = 0;
  state_->database = store.database();
  state_->path = state_->database->files().Path(fmt::format("table-{}.tmp", next_number++));
  state_->key = PrefixBytes(target);
}

TableWriter::~TableWriter() = default;
TableWriter::TableWriter(TableWriter&&) noexcept = default;
TableWriter& TableWriter::operator=(TableWriter&&) noexcept = default;

void TableWriter::Add(std::string_view key, std::string_view value) {
  State& s = *state_;
  if (!s.writer) {
    rocksdb::ColumnFamilyHandle* family = s.database->handle(target_.family);
    rocksdb::Options options = s.database->db().GetOptions(family);
    // They serve flushes and compactions, and cost a call for each entry.
    options.table_properties_collector_factories.clear();
    s.writer.emplace(rocksdb::EnvOptions(options), options, family,
                     /*invalidate_page_cache=*/false);
    Require(s.writer->Open(s.path), "create a table file");
  }
  s.key.resize(kPrefixBytes);
  s.key.append(key);
  const rocksdb::Status status = s.writer->Put(s.key, value);
  CHECK(!status.IsInvalidArgument());  // Keys out of order.
  Require(status, "write a table file");
  ++entries_;
}

void TableWriter::Finish() {
  if (!state_->writer) return;
  Require(state_->writer->Finish(), "finish a table file");
  state_->finished_bytes = state_->writer->FileSize();
  state_->writer.reset();
}

uint64_t TableWriter::file_bytes() const {
  return state_->writer ? state_->writer->FileSize() : state_->finished_bytes;
}

const std::string& TableWriter::path() const { return state_->path; }

}  // namespace underway::store
