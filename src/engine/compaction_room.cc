#include "engine/compaction_room.h"

#include <utility>

namespace underway::engine {
namespace {

using rocksdb::IOStatus;

thread_local bool compacting = false;
thread_local bool gave_up = false;
thread_local const std::function<bool()>* condition = nullptr;

IOStatus Note(IOStatus status) {
  gave_up |= status.IsNoSpace();
  return status;
}

class Table : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  Table(std::unique_ptr<rocksdb::FSWritableFile> file, std::function<bool()> has_room)
      : FSWritableFileOwnerWrapper(std::move(file)), has_room_(std::move(has_room)) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                  rocksdb::IODebugContext* debug) override {
    const bool goes_on = has_room_() && (condition == nullptr || (*condition)());
    return Note(goes_on ? target()->Append(data, options, debug)
                        : IOStatus::NoSpace("a compaction is put off"));
  }

 private:
  const std::function<bool()> has_room_;
};

}  // namespace

void CompactionRoom::OnTableStarted(bool by_compaction) {
  compacting = by_compaction;
  gave_up = false;
}

bool CompactionRoom::GaveUp() { return std::exchange(gave_up, false); }

CompactionRoom::Condition::Condition(const std::function<bool()>& go_on) { condition = &go_on; }

CompactionRoom::Condition::~Condition() { condition = nullptr; }

IOStatus CompactionRoom::NewWritableFile(const std::string& path,
                                         const rocksdb::FileOptions& options,
                                         std::unique_ptr<rocksdb::FSWritableFile>* file,
                                         rocksdb::IODebugContext* debug) {
  IOStatus status = target()->NewWritableFile(path, options, file, debug);
  if (!path.ends_with(".sst") || !std::exchange(compacting, false)) return status;
  const auto has_room = [this, path] {
    uint64_t free = 0;
    return !GetFreeSpace(path, {}, &free, nullptr).ok() || free > kept_bytes_();
  };
  if (status.ok()) *file = std::make_unique<Table>(std::move(*file), has_room);
  return Note(std::move(status));
}

}  // namespace underway::engine
