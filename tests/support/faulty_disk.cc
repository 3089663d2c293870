#include "support/faulty_disk.h"

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <atomic>
#include <fstream>
#include <mutex>

#include "base/check.h"

namespace underway::test {
namespace {

namespace fs = std::filesystem;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// An image shares its files' bytes with the disk, which may still append to them.
std::mutex shared_bytes_mutex;

struct Node {
  using Names = std::map<std::string, std::shared_ptr<Node>>;

  static std::shared_ptr<Node> NewFile() {
    return std::make_shared<Node>(Node{.bytes = std::make_shared<std::string>()});
  }

  std::shared_ptr<std::string> bytes;  // Null for a directory.
  size_t synced = 0;
  bool sync_failed = false;
  Names names;
  Names synced_names;
};

std::shared_ptr<Node> LoadTree(const fs::path& path) {
  const auto node = fs::is_directory(path) ? std::make_shared<Node>() : Node::NewFile();
  if (node->bytes) {
    CHECK(rocksdb::ReadFileToString(rocksdb::Env::Default(), path, node->bytes.get()).ok());
    node->synced = node->bytes->size();
  } else {
    for (const fs::path& child : fs::directory_iterator(path)) {
      node->names[child.filename()] = LoadTree(child);
    }
    node->synced_names = node->names;
  }
  return node;
}

}  // namespace

// The analyzer loses track of the message that an IOStatus owns.
// NOLINTBEGIN(clang-analyzer-cplusplus.NewDeleteLeaks)
class FaultyFileSystem : public rocksdb::FileSystemWrapper {
 public:
  explicit FaultyFileSystem(const fs::path& root)
      : FileSystemWrapper(FileSystem::Default()), root_path_(root), root_(LoadTree(root)) {}

  const char* Name() const override { return "FaultyFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    const auto node = Node::NewFile();
    IOStatus status = Do(
        DiskOp::kCreate, path,
        [&] { return target()->NewWritableFile(path, options, file, debug); },
        [&] { Slot(path) = node; });
    if (status.ok()) *file = std::make_unique<File>(*this, path, node, std::move(*file));
    return status;
  }
  IOStatus ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* file,
                              IODebugContext* debug) override {
    IOStatus status = target()->ReopenWritableFile(path, options, file, debug);
    const std::lock_guard lock(mutex_);
    if (status.ok()) *file = std::make_unique<File>(*this, path, Slot(path), std::move(*file));
    return status;
  }
  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* directory,
                        IODebugContext* debug) override {
    IOStatus status = target()->NewDirectory(path, options, directory, debug);
    const std::lock_guard lock(mutex_);
    if (status.ok()) *directory = std::make_unique<Directory>(*this, path, Walk(path));
    return status;
  }
  IOStatus CreateDir(const std::string& path, const IOOptions& options,
                     IODebugContext* debug) override {
    return Do(
        DiskOp::kCreate, path, [&] { return target()->CreateDir(path, options, debug); },
        [&] { Slot(path) = std::make_shared<Node>(); });
  }
  IOStatus CreateDirIfMissing(const std::string& path, const IOOptions& options,
                              IODebugContext* debug) override {
    return fs::exists(path) ? IOStatus::OK() : CreateDir(path, options, debug);
  }
  IOStatus DeleteFile(const std::string& path, const IOOptions& options,
                      IODebugContext* debug) override {
    return Do(
        DiskOp::kDelete, path, [&] { return target()->DeleteFile(path, options, debug); },
        [&] { Take(path); });
  }
  IOStatus DeleteDir(const std::string& path, const IOOptions& options,
                     IODebugContext* debug) override {
    return Do(
        DiskOp::kDelete, path, [&] { return target()->DeleteDir(path, options, debug); },
        [&] { Take(path); });
  }
  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& options,
                      IODebugContext* debug) override {
    return Do(
        DiskOp::kRename, to, [&] { return target()->RenameFile(from, to, options, debug); },
        [&] { Slot(to) = Take(from); });
  }
  IOStatus LinkFile(const std::string& from, const std::string& to, const IOOptions& options,
                    IODebugContext* debug) override {
    return Do(
        DiskOp::kLink, to, [&] { return target()->LinkFile(from, to, options, debug); },
        [&] { Slot(to) = Slot(from); });
  }

  void SetHook(FaultyDisk::Hook hook) {
    const std::lock_guard lock(hook_mutex_);
    hook_ = std::move(hook);
  }

  DiskImage Image(Crash crash) const {
    const std::lock_guard lock(mutex_);
    DiskImage image;
    AddTree(image, {}, *root_, crash);
    return image;
  }

  std::atomic<bool> full = false;
  FaultyDisk::Observer observer;

 private:
  class File : public rocksdb::FSWritableFileOwnerWrapper {
   public:
    File(FaultyFileSystem& owner, std::string path, std::shared_ptr<Node> node,
         std::unique_ptr<FSWritableFile> real)
        : FSWritableFileOwnerWrapper(std::move(real)),
          owner_(owner),
          path_(std::move(path)),
          node_(std::move(node)) {}

    IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                    IODebugContext* debug) override {
      return owner_.Do(
          DiskOp::kAppend, path_, [&] { return target()->Append(data, options, debug); },
          [&] {
            const std::lock_guard lock(shared_bytes_mutex);
            node_->bytes->append(data.ToStringView());
          });
    }
    IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                    const rocksdb::DataVerificationInfo& /*info*/, IODebugContext* debug) override {
      return Append(data, options, debug);
    }
    IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
      IOStatus status = owner_.Do(DiskOp::kSync, path_, IOStatus::OK, [&] {
        if (!node_->sync_failed) node_->synced = node_->bytes->size();
      });
      const std::lock_guard lock(owner_.mutex_);
      node_->sync_failed |= !status.ok();
      return status;
    }
    IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override {
      return Sync(options, debug);
    }

   private:
    FaultyFileSystem& owner_;
    std::string path_;
    std::shared_ptr<Node> node_;
  };

  class Directory : public rocksdb::FSDirectory {
   public:
    Directory(FaultyFileSystem& owner, std::string path, std::shared_ptr<Node> node)
        : owner_(owner), path_(std::move(path)), node_(std::move(node)) {}

    IOStatus Fsync(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
      return owner_.Do(DiskOp::kSyncDirectory, path_, IOStatus::OK,
                       [&] { node_->synced_names = node_->names; });
    }
    IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
      return IOStatus::OK();
    }

   private:
    FaultyFileSystem& owner_;
    std::string path_;
    std::shared_ptr<Node> node_;
  };

  // Asks the hook, acts on the real directory, and if that succeeds notes it in the tree.
  IOStatus Do(DiskOp op, const std::string& path, const std::function<IOStatus()>& act,
              const std::function<void()>& note) {
    if (observer) observer(op, path);
    if (const std::lock_guard lock(hook_mutex_); hook_ && hook_(op, path)) {
      if (full) return IOStatus::NoSpace(path);
      return IOStatus::IOError("injected failure", path);
    }
    const std::lock_guard lock(mutex_);
    IOStatus status = act();
    if (status.ok()) note();
    return status;
  }

  std::shared_ptr<Node> Walk(const fs::path& path) const {
    std::shared_ptr<Node> node = root_;
    for (const fs::path& name : path.lexically_normal().lexically_relative(root_path_)) {
      if (!name.empty() && name != ".") node = node->names.at(name);
    }
    return node;
  }
  std::shared_ptr<Node>& Slot(const fs::path& path) {
    return Walk(path.parent_path())->names[path.filename()];
  }
  // Null for RocksDB's lock file, which it creates by other means.
  std::shared_ptr<Node> Take(const fs::path& path) {
    auto taken = Walk(path.parent_path())->names.extract(path.filename());
    return taken ? taken.mapped() : nullptr;
  }

  static void AddTree(DiskImage& image, const fs::path& path, const Node& directory, Crash crash) {
    for (const auto& [name, node] :
         crash == Crash::kSyncedOnly ? directory.synced_names : directory.names) {
      DiskImage::File& file = image.files_[path / name] = {node->bytes, node->synced};
      if (!node->bytes) {
        AddTree(image, path / name, *node, crash);
      } else if (crash != Crash::kSyncedOnly) {
        file.size += (node->bytes->size() - node->synced) / (crash == Crash::kProcess ? 1 : 2);
      }
    }
  }

  const fs::path root_path_;
  mutable std::mutex mutex_;  // Guards the tree.
  const std::shared_ptr<Node> root_;
  std::mutex hook_mutex_;
  FaultyDisk::Hook hook_;
};
// NOLINTEND(clang-analyzer-cplusplus.NewDeleteLeaks)

void DiskImage::WriteTo(const fs::path& directory) const {
  for (const auto& [path, file] : files_) {
    if (file.bytes) {
      const std::lock_guard lock(shared_bytes_mutex);
      std::ofstream(directory / path) << std::string_view(*file.bytes).substr(0, file.size);
    } else {
      fs::create_directories(directory / path);
    }
  }
}

FaultyDisk::FaultyDisk(const fs::path& root)
    : files_(std::make_shared<FaultyFileSystem>(root)), env_(rocksdb::NewCompositeEnv(files_)) {}

FaultyDisk::~FaultyDisk() = default;

void FaultyDisk::SetHook(Hook hook) { files_->SetHook(std::move(hook)); }
void FaultyDisk::SetObserver(Observer observer) { files_->observer = std::move(observer); }
void FaultyDisk::SetFull(bool full) { files_->full = full; }
DiskImage FaultyDisk::Image(Crash crash) const { return files_->Image(crash); }

}  // namespace underway::test
