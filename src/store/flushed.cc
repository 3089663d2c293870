#include "store/flushed.h"

#include <algorithm>
#include <span>

#include "store/database.h"
#include "store/rocks.h"
#include "store/table_file.h"

namespace underway::store {

Flushed::Flushed(Store& store, Prefix documents) : database_(store.database()), prefix_(documents) {
  rocksdb::DB& db = database_->db();
  rocksdb::ColumnFamilyHandle* family = database_->handle(documents.family);
  const auto version = [&] {
    uint64_t number = 0;
    CHECK(db.GetIntProperty(family, rocksdb::DB::Properties::kCurrentSuperVersionNumber, &number));
    return number;
  };
  // The iterator is never moved. It pins the files listed, if no flush or compaction came between.
  // One that is installed but not yet announced can slip through; a scan may then fail to open a
  // file.
  rocksdb::ReadOptions options = BaseReadOptions();
  options.read_tier = rocksdb::kBlockCacheTier;
  rocksdb::ColumnFamilyMetaData listing;
  for (uint64_t before = 0; !pin_ || version() != before;) {
    before = version();
    pin_.reset(db.NewIterator(options, family));
    db.GetColumnFamilyMetaData(family, &listing);
  }

  const KeyRange own = KeyRange::Within(PrefixBytes(documents));
  for (rocksdb::LevelMetaData& level : listing.levels) {
    bool first = true;
    // Level 0 lists its files newest first, and they may overlap.
    for (const rocksdb::SstFileMetaData& file : level.files) {
      if (file.largestkey < own.begin || file.smallestkey >= own.end) continue;
      if (std::exchange(first, false) || level.level == 0) levels_.emplace_back();
      levels_.back().push_back({file.directory + "/" + file.relative_filename, file.size,
                                file.smallestkey, file.largestkey});
    }
  }
}

Flushed::~Flushed() = default;

class Flushed::Scan::LevelReader {
 public:
  LevelReader(rocksdb::FileSystem& files, const Level& level, std::string_view begin,
              std::string_view end)
      : files_(&files),
        unread_(std::ranges::lower_bound(level, begin, {}, &File::last),
                std::ranges::lower_bound(level, end, {}, &File::first)) {
    Open(begin);
  }

  bool valid() const { return table_ != nullptr; }
  const TableFile* operator->() const { return table_.get(); }
  void Next() {
    table_->Next();
    if (!table_->valid()) Open({});
  }

 private:
  void Open(std::string_view begin) {
    for (table_.reset(); !table_ && !unread_.empty(); unread_ = unread_.subspan(1)) {
      table_ = std::make_unique<TableFile>(*files_, unread_[0].path, unread_[0].bytes, begin);
      if (!table_->valid()) table_.reset();
    }
  }

  rocksdb::FileSystem* files_;
  std::span<const File> unread_;
  std::unique_ptr<TableFile> table_;
};

Flushed::Scan::Scan(const Flushed& flushed, const KeyRange& range) : flushed_(flushed) {
  const std::string base = PrefixBytes(flushed.prefix_) + static_cast<char>(Section::kData);
  base_size_ = base.size();
  begin_ = base + range.begin;
  end_ = base + range.end;
  if (begin_ < end_) Next();
}

Flushed::Scan::~Scan() = default;

void Flushed::Scan::Next() {
  try {
    if (leader_ == nullptr) Open();
    do {
      valid_ = Advance();
    } while (valid_ && (*leader_)->deleted());
    if (valid_) value_ = (*leader_)->value();
  } catch (const Error& error) {
    if (error.code() != Code::kDataCorruptionDetected) throw;
    flushed_.database_->RequireRead(rocksdb::Status::Corruption(error.what()),
                                    flushed_.prefix_.family);
    UNREACHABLE();
  }
}

void Flushed::Scan::Open() {
  rocksdb::FileSystem& files = *flushed_.database_->db().GetFileSystem();
  readers_.reserve(flushed_.levels_.size());
  for (const Level& level : flushed_.levels_) readers_.emplace_back(files, level, begin_, end_);
}

// To the newest version of the next key. One level holds most keys, so it usually stays the leader.
bool Flushed::Scan::Advance() {
  if (leader_ == nullptr) return Elect();
  do {
    leader_->Next();
  } while (leader_->valid() && SameBytes((*leader_)->key(), key_.view()));
  if (!leader_->valid() || !fence_.Admits((*leader_)->key(), (*leader_)->shared())) return Elect();
  key_.assign((*leader_)->key());
  return true;
}

bool Flushed::Scan::Elect() {
  leader_ = nullptr;
  std::string_view limit = end_;
  for (LevelReader& reader : readers_) {
    while (reader.valid() && reader->key() <= key_.view()) reader.Next();
    if (!reader.valid() || reader->key() >= limit) continue;
    if (leader_ == nullptr || reader->key() < (*leader_)->key()) {
      if (leader_ != nullptr) limit = (*leader_)->key();
      leader_ = &reader;
    } else {
      limit = reader->key();
    }
  }
  fence_ = Fence(limit);
  if (leader_ != nullptr) key_.assign((*leader_)->key());
  return leader_ != nullptr;
}

}  // namespace underway::store
