#include "engine/compaction_room.h"

#include <optional>
#include <utility>
#include <vector>

namespace underway::engine {
namespace {

using rocksdb::IOStatus;

constexpr const char* kPutOff = "a compaction is put off";

thread_local bool compacting = false;

// The compaction that a Condition spans.
struct Conditional {
  const std::function<bool()>* go_on;
  std::vector<std::string> tables;
  bool given_up = false;  // One of its tables failed, so RocksDB uses none of them.
};
thread_local std::optional<Conditional> conditional;

IOStatus Note(IOStatus status) {
  if (!status.IsNoSpace()) return status;
  if (conditional) conditional->given_up = true;
  return IOStatus::NoSpace(kPutOff);
}

class Table : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  Table(std::unique_ptr<rocksdb::FSWritableFile> file, std::function<bool()> has_room)
      : FSWritableFileOwnerWrapper(std::move(file)), has_room_(std::move(has_room)) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* debug) override {
    const bool goes_on = has_room_() && (!conditional || (*conditional->go_on)());
    return Note(goes_on ? target()->Append(data, options, debug) : IOStatus::NoSpace());
  }

 private:
  const std::function<bool()> has_room_;
};

}  // namespace

void CompactionRoom::OnTableStarted(bool by_compaction) { compacting = by_compaction; }

bool CompactionRoom::IsCompacting() { return compacting; }

bool CompactionRoom::GaveUp(const rocksdb::Status& failure) {
  return failure.ToString().ends_with(kPutOff);
}

CompactionRoom::Condition::Condition(rocksdb::Env& env, const std::function<bool()>& go_on)
    : env_(env) {
  conditional = Conditional{.go_on = &go_on};
}

CompactionRoom::Condition::~Condition() {
  if (conditional->given_up) {
    for (const std::string& table : conditional->tables)
      env_.DeleteFile(table).PermitUncheckedError();
  }
  conditional.reset();
}

IOStatus CompactionRoom::NewWritableFile(const std::string& path,
                                         const rocksdb::FileOptions& options,
                                         std::unique_ptr<rocksdb::FSWritableFile>* file,
                                         rocksdb::IODebugContext* debug) {
  IOStatus status = target()->NewWritableFile(path, options, file, debug);
  if (!path.ends_with(".sst") || !std::exchange(compacting, false)) return status;
  if (conditional) conditional->tables.push_back(path);
  const auto has_room = [this] { return ledger_.Room(runtime::Claim::kCompactions) > 0; };
  if (status.ok()) *file = std::make_unique<Table>(std::move(*file), has_room);
  return Note(std::move(status));
}

}  // namespace underway::engine
