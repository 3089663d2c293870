#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <optional>

#include "bson/builder.h"
#include "bson/json.h"
#include "bson/key.h"
#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway::store {

inline const std::string kNs = "db.invoices";
inline const catalog::Format kFormat1;
inline const catalog::Format kFormat2{2, "firm"};

inline std::string IntKey(int32_t number) { return bson::Key(bson::OwnedValue::Int32(number)); }

inline std::optional<Code> CodeOf(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.code();
  }
  return std::nullopt;
}

class StoreTest : public testing::Test {
 protected:
  StoreTest() { Reopen(); }

  std::filesystem::path path() const { return dir_.path() / "store"; }
  void Reopen() {
    held_.reset();
    db_.emplace(path());
  }
  Store& store() { return db_->store(); }

  void Create(const catalog::Format& format = kFormat1) {
    db_->Change(catalog::CreateCollection{kNs, format});
  }
  // Valid until the next call.
  const CollectionView& collection() {
    held_ = db_->Current();
    return *held_->Find(kNs);
  }
  catalog::CollectionId id() const { return db_->Current()->Find(kNs)->definition().id; }

  // Documents with ids from `first` on, ten firms, and padding that does not compress.
  void Fill(int first, int count, size_t padding = 0) {
    std::vector<bson::Document> documents;
    for (int i = first; i < first + count; ++i) {
      const std::string noise = RandomBytes(padding);
      documents.push_back(bson::Builder()
                              .Add("_id", i)
                              .Add("firm", i % 10)
                              .Add("pad", bson::Binary{noise})
                              .Finish());
    }
    db_->Put(kNs, documents);
  }

  uint64_t DiskBytes() const {
    uint64_t bytes = 0;
    std::error_code vanished;
    for (const auto& file : std::filesystem::recursive_directory_iterator(path())) {
      const uint64_t size = file.file_size(vanished);
      if (!vanished) bytes += size;
    }
    return bytes;
  }

  test::TempDir dir_;
  std::optional<test::AppliedStore> db_;
  std::shared_ptr<const Snapshot> held_;
};

}  // namespace underway::store
