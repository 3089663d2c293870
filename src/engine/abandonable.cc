#include "engine/abandonable.h"

namespace underway::engine {

class Abandonable::Table : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  Table(std::unique_ptr<rocksdb::FSWritableFile> file, Abandonable& owner)
      : FSWritableFileOwnerWrapper(std::move(file)), owner_(owner) {}

  using FSWritableFileOwnerWrapper::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* debug) override {
    return owner_.Note(owner_.go_on_() ? target()->Append(data, options, debug)
                                       : rocksdb::IOStatus::NoSpace("given up"));
  }

 private:
  Abandonable& owner_;
};

rocksdb::IOStatus Abandonable::Note(rocksdb::IOStatus status) {
  abandoned_ |= status.IsNoSpace();
  return status;
}

rocksdb::IOStatus Abandonable::FileSystem::NewWritableFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSWritableFile>* file, rocksdb::IODebugContext* debug) {
  rocksdb::IOStatus status = target()->NewWritableFile(path, options, file, debug);
  if (current_ == nullptr || !path.ends_with(".sst")) return status;
  if (status.ok()) *file = std::make_unique<Table>(std::move(*file), *current_);
  return current_->Note(std::move(status));
}

}  // namespace underway::engine
