#include "engine/compaction_room.h"

#include <optional>
#include <utility>
#include <vector>

namespace underway::engine {
namespace {

using rocksdb::IOStatus;

constexpr const char* kPutOff = "a compaction is put off";

thread_local bool compacting = false;
thread_local int current_job = 0;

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
  Table(std::unique_ptr<rocksdb::FSWritableFile> file, std::string path,
        const runtime::DiskLedger& ledger, CompactionOutputs& outputs)
      : FSWritableFileOwnerWrapper(std::move(file)),
        path_(std::move(path)),
        ledger_(ledger),
        outputs_(outputs) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* debug) override {
    const bool goes_on =
        ledger_.Room(runtime::Claim::kCompactions) > 0 && (!conditional || (*conditional->go_on)());
    IOStatus status = goes_on ? target()->Append(data, options, debug) : IOStatus::NoSpace();
    status.ok() ? outputs_.Add(job_, path_, data.size()) : outputs_.Forget(job_);
    return Note(std::move(status));
  }

 private:
  const int job_ = current_job;
  const std::string path_;
  const runtime::DiskLedger& ledger_;
  CompactionOutputs& outputs_;
};

}  // namespace

void CompactionRoom::OnTableStarted(bool by_compaction, int job) {
  compacting = by_compaction;
  current_job = job;
}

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
  if (status.ok()) *file = std::make_unique<Table>(std::move(*file), path, ledger_, outputs_);
  return Note(std::move(status));
}

}  // namespace underway::engine
