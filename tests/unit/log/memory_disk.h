// A disk in memory that fails on demand and loses what was not synced. Thread-safe.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <random>

#include "base/error.h"
#include "log/disk.h"

namespace underway::log {

class MemoryDisk final : public Disk {
 public:
  struct Inode {
    std::string cached;
    std::string durable;
  };

  // Called before each change with "write", "sync", "rename", "remove" or "sync directory". It
  // throws to fail the change.
  std::function<void(std::string_view)> before = [](std::string_view) {};

  std::unique_ptr<File> Open(const std::filesystem::path& path) override {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<Inode>& inode = names_[path.filename()];
    if (!inode) inode = std::make_shared<Inode>();
    return std::make_unique<MemoryFile>(*this, inode);
  }
  void Rename(const std::filesystem::path& from, const std::filesystem::path& to) override {
    const auto lock = Enter("rename");
    names_[to.filename()] = names_.at(from.filename());
    names_.erase(from.filename());
  }
  void Remove(const std::filesystem::path& path) override {
    const auto lock = Enter("remove");
    names_.erase(path.filename());
  }
  std::vector<std::string> List(const std::filesystem::path&) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> names;
    names.reserve(names_.size());
    for (const auto& [name, inode] : names_) names.push_back(name);
    return names;
  }
  void SyncDirectory(const std::filesystem::path&) override {
    const auto lock = Enter("sync directory");
    durable_names_ = names_;
  }

  // Each unsynced sector, and the unsynced names as a whole, survive or not at random.
  void CutPower(std::mt19937& random) {
    constexpr size_t kSector = 512;
    if (random() % 2 == 0) names_ = durable_names_;
    durable_names_ = names_;
    for (auto& [name, inode] : names_) {
      if (random() % 2 == 0) inode->durable.resize(inode->cached.size());
      for (size_t at = 0; at < inode->durable.size(); at += kSector) {
        const size_t size = std::min(kSector, inode->durable.size() - at);
        if (random() % 4 != 0) inode->durable.replace(at, size, inode->cached, at, size);
      }
      inode->cached = inode->durable;
    }
  }

  void FlipByte(const std::string& name, size_t offset) {
    Inode& inode = *names_.at(name);
    inode.durable.at(offset) = inode.cached.at(offset) ^= 0x40;
  }

  size_t TotalBytes() const {
    size_t bytes = 0;
    for (const auto& [name, inode] : names_) bytes += inode->cached.size();
    return bytes;
  }

 private:
  class MemoryFile final : public File {
   public:
    MemoryFile(MemoryDisk& disk, std::shared_ptr<Inode> inode)
        : disk_(disk), inode_(std::move(inode)) {}

    uint64_t Size() const override {
      const std::lock_guard lock(disk_.mutex_);
      return inode_->cached.size();
    }
    std::string Read(uint64_t offset, size_t size) const override {
      const std::lock_guard lock(disk_.mutex_);
      return inode_->cached.substr(std::min(offset, inode_->cached.size()), size);
    }
    void Write(uint64_t offset, std::string_view bytes) override {
      const auto lock = disk_.Enter("write");
      inode_->cached.resize(std::max(inode_->cached.size(), offset + bytes.size()));
      inode_->cached.replace(offset, bytes.size(), bytes);
    }
    void Sync() override {
      const auto lock = disk_.Enter("sync");
      inode_->durable = inode_->cached;
    }
    void DropCache() override {}

   private:
    MemoryDisk& disk_;
    std::shared_ptr<Inode> inode_;
  };

  std::unique_lock<std::mutex> Enter(std::string_view change) {
    before(change);
    return std::unique_lock(mutex_);
  }

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Inode>> names_;
  std::map<std::string, std::shared_ptr<Inode>> durable_names_;
};

}  // namespace underway::log
