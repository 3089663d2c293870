// The `_id`s of a collection's documents, in the order of the hash of one field, for a $lookup that
// no index serves. It moves to disk when it outgrows its memory. Of a view it holds each
// document once, ahead of the records that point to it.
//
// Invariant: the candidates for some values include every document whose field equals one of them,
// each once and in natural order. The caller still applies its filter.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bson/value.h"
#include "expr/path.h"
#include "query/sort.h"
#include "query/stream.h"
#include "query/temporary_file.h"
#include "store/snapshot.h"

namespace underway::aggregate {

// The values at `path`, looking into arrays on the way and into one at the end. A number in the
// path selects an element.
std::vector<bson::Value> ValuesAt(bson::View document, const expr::Path& path);

class JoinTable {
 public:
  // Null if it does not fit in memory and may not use the disk.
  static std::unique_ptr<JoinTable> Build(const std::shared_ptr<const store::Snapshot>& snapshot,
                                          std::string_view ns, std::string_view path,
                                          const collation::Collator* collator,
                                          const query::SortOptions& options, Operation& op);

  static std::unique_ptr<JoinTable> OfView(query::Stream& documents, std::string_view path,
                                           const collation::Collator* collator,
                                           const query::SortOptions& options, Operation& op) {
    return Build(documents, nullptr, path, collator, options, op);
  }

  // The stream borrows the table.
  std::unique_ptr<query::Stream> Candidates(std::span<const bson::Value> values) const;

  size_t bytes() const { return unwritten_.size() + blocks_.size() * sizeof(Block); }

 private:
  class Selection;
  struct Block {
    uint64_t first_hash;
    uint64_t offset;  // In the file, which `unwritten_` continues.
  };

  static std::unique_ptr<JoinTable> Build(query::Stream& documents,
                                          const store::CollectionView* collection,
                                          std::string_view path,
                                          const collation::Collator* collator,
                                          const query::SortOptions& options, Operation& op);
  // Returns the payload that points to it.
  std::string AppendDocument(bson::View document, const query::SortOptions& options);
  void AppendRecord(std::string_view record, const query::SortOptions& options);
  void SpillIfFull(const query::SortOptions& options);
  uint64_t written() const { return file_ ? file_->size() : 0; }
  uint64_t end() const { return written() + unwritten_.size(); }
  // No spill may have fallen within these bytes.
  std::string Read(uint64_t offset, size_t size) const;
  std::string ReadBlock(size_t block) const;

  const store::CollectionView* collection_ = nullptr;  // Null if it holds documents.
  const collation::Collator* collator_ = nullptr;
  std::vector<Block> blocks_;
  std::optional<query::TemporaryFile> file_;
  std::string unwritten_;
  MemoryCharge memory_;
};

}  // namespace underway::aggregate
