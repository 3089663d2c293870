#include "store/table_writer.h"

#include <rocksdb/sst_file_writer.h>

#include "base/short_bytes.h"
#include "store/column_output.h"
#include "store/database.h"
#include "store/rocks.h"
#include "store/store.h"
#include "store/table_builder.h"

namespace underway::store {
namespace {

class RocksTable final : public TableBuilder {
 public:
  RocksTable(Database& database, Prefix target, const std::string& path) {
    rocksdb::ColumnFamilyHandle* family = database.handle(target.family);
    rocksdb::Options options = database.db().GetOptions(family);
    // They serve flushes and compactions, and cost a call for each entry.
    options.table_properties_collector_factories.clear();
    writer_ =
        std::make_unique<rocksdb::SstFileWriter>(rocksdb::EnvOptions(options), options, family,
                                                 /*invalidate_page_cache=*/false);
    Require(writer_->Open(path), "create a table file");
    key_.assign(PrefixBytes(target));
  }

  void Add(std::string_view key, std::string_view value) override {
    key_.resize(kPrefixBytes);
    key_.append(key);
    const rocksdb::Status status = writer_->Put(key_.view(), value);
    CHECK(!status.IsInvalidArgument());  // Keys out of order.
    Require(status, "write a table file");
    held_bytes_ += kFilterBytesPerEntry + key.size() / kEntriesPerSeparator;
  }
  void Finish() override { Require(writer_->Finish(), "finish a table file"); }
  uint64_t file_bytes() const override { return writer_->FileSize(); }
  uint64_t held_bytes() const override { return held_bytes_; }

 private:
  static constexpr uint64_t kFilterBytesPerEntry = 8;
  static constexpr uint64_t kEntriesPerSeparator = 8;

  uint64_t held_bytes_ = 0;
  std::unique_ptr<rocksdb::SstFileWriter> writer_;
  ByteBuffer key_;
};

}  // namespace

struct TableWriter::State {
  ~State() {
    builder.reset();
    database->db().GetEnv()->DeleteFile(path).PermitUncheckedError();
  }

  std::shared_ptr<Database> database;
  std::string path;
  std::unique_ptr<TableBuilder> builder;  // From the first entry until Finish.
  uint64_t finished_bytes = 0;
  std::optional<ColumnOutput> columns;  // For a table of documents.
  ByteBuffer whole_key;
};

TableWriter::TableWriter(Store& store, Prefix target)
    : target_(target), state_(std::make_unique<State>()) {
  static std::atomic<uint64_t> next_number = 0;
  state_->database = store.database();
  state_->path = state_->database->files().Path(fmt::format("table-{}.tmp", next_number++));
  if (target.family == Family::kDocuments || target.family == Family::kClustered) {
    state_->columns.emplace(state_->database->columns(),
                            std::filesystem::path(state_->path).stem());
    state_->whole_key.assign(PrefixBytes(target));
  }
}

TableWriter::~TableWriter() = default;
TableWriter::TableWriter(TableWriter&&) noexcept = default;
TableWriter& TableWriter::operator=(TableWriter&&) noexcept = default;

void TableWriter::Add(std::string_view key, std::string_view value) {
  State& s = *state_;
  if (!s.builder) {
    s.builder = target_.family == Family::kIndexes
                    ? NewIndexTable(*s.database, target_, s.path)
                    : std::make_unique<RocksTable>(*s.database, target_, s.path);
  }
  if (s.columns) {
    s.whole_key.resize(kPrefixBytes);
    s.whole_key.append(key);
    s.columns->Add(s.whole_key.view(), value, s.builder->file_bytes());
  }
  s.builder->Add(key, value);
  ++entries_;
}

void TableWriter::Add(PaddedKey key, std::string_view value) {
  if (!state_->builder || state_->columns) return Add(key.bytes, value);
  ++entries_;
  state_->builder->AddPadded(key, value);
}

void TableWriter::Finish() {
  if (!state_->builder) return;
  state_->builder->Finish();
  state_->finished_bytes = state_->builder->file_bytes();
  state_->builder.reset();
  if (state_->columns) state_->columns->Finish(state_->path, state_->finished_bytes);
}

uint64_t TableWriter::file_bytes() const {
  return state_->builder ? state_->builder->file_bytes() : state_->finished_bytes;
}

uint64_t TableWriter::held_bytes() const {
  return state_->builder ? state_->builder->held_bytes() : 0;
}

const std::string& TableWriter::path() const { return state_->path; }

}  // namespace underway::store
