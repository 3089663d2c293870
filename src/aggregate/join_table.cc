#include "aggregate/join_table.h"

#include <algorithm>

#include "base/coding.h"
#include "base/sort_distinct.h"
#include "bson/builder.h"
#include "bson/key.h"
#include "collation/collator.h"
#include "expr/arena.h"
#include "filter/path.h"
#include "query/find.h"

namespace underway::aggregate {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

constexpr size_t kBlockBytes = 2048;

uint64_t HashOf(Value value, const collation::Collator* collator) {
  return Checksum(collation::Key(value, collator));
}

struct Record {
  static Record Take(Reader& reader) {
    return {reader.Fixed<uint64_t>(), reader.Varint(), reader.Bytes()};
  }

  uint64_t hash;
  uint64_t place;  // Of the document in the scan.
  std::string_view payload;
};

void CollectValues(Value value, std::span<const std::string_view> path, std::vector<Value>& found) {
  if (path.empty() && !value.is(Type::kArray)) {
    if (!value.missing()) found.push_back(value);
  } else if (value.is(Type::kDocument)) {
    CollectValues(value.AsView()[path[0]], path.subspan(1), found);
  } else if (value.is(Type::kArray)) {
    if (const auto index = path.empty() ? std::nullopt : expr::ParseIndex(path[0])) {
      return CollectValues(expr::ElementAt(value.AsView(), *index), path.subspan(1), found);
    }
    for (const Element& element : value.AsView()) {
      if (path.empty()) {
        found.push_back(element.value);
      } else if (element.value.is(Type::kDocument)) {
        CollectValues(element.value, path, found);
      }
    }
  }
}

}  // namespace

std::vector<Value> ValuesAt(View document, const expr::Path& path) {
  std::vector<Value> found;
  CollectValues(document.AsDocument(), path, found);
  return found;
}

// Merges the records of each hash, a block at a time.
class JoinTable::Selection : public query::Stream {
 public:
  Selection(const JoinTable& table, std::vector<uint64_t> hashes)
      : table_(table), hashes_(std::move(hashes)) {}

  std::optional<View> Next(Operation& op) override {
    for (const uint64_t hash : std::exchange(hashes_, {})) {
      const auto after = std::ranges::lower_bound(table_.blocks_, hash, {}, &Block::first_hash);
      Refill({.hash = hash,
              .next_block =
                  static_cast<size_t>(std::max<ptrdiff_t>(after - table_.blocks_.begin() - 1, 0))},
             op);
    }
    while (!heap_.empty()) {
      std::ranges::pop_heap(heap_, std::greater(), &Run::place);
      Run run = std::move(heap_.back());
      heap_.pop_back();
      auto [place, payload] = std::move(run.found.back());
      run.found.pop_back();
      Refill(std::move(run), op);
      if (std::exchange(latest_, place) == place) continue;
      if (table_.collection_ == nullptr) {
        Reader pointer(payload);
        const uint64_t offset = pointer.Varint();
        held_ = bson::Document(table_.Read(offset, pointer.Varint()));
        op.Tick(1 + std::ssize(held_.bytes()) / 4096);
        return held_.view();
      }
      CHECK(table_.collection_->FindById(payload, document_));
      op.Tick(1 + std::ssize(document_.bytes()) / 4096);
      return document_.document();
    }
    return std::nullopt;
  }

 private:
  struct Run {
    uint64_t place() const { return found.back().first; }

    uint64_t hash;
    size_t next_block;
    std::vector<std::pair<uint64_t, std::string>> found;  // The earliest last.
  };

  // Puts the run on the heap unless it has ended.
  void Refill(Run run, Operation& op) {
    const std::vector<Block>& blocks = table_.blocks_;
    while (run.found.empty()) {
      if (run.next_block == blocks.size() || blocks[run.next_block].first_hash > run.hash) return;
      op.Tick();
      const std::string block = table_.ReadBlock(run.next_block++);
      for (Reader reader(block); !reader.done();) {
        const Record record = Record::Take(reader);
        if (record.hash == run.hash) run.found.emplace_back(record.place, record.payload);
      }
      std::ranges::reverse(run.found);
    }
    heap_.push_back(std::move(run));
    std::ranges::push_heap(heap_, std::greater(), &Run::place);
  }

  const JoinTable& table_;
  std::vector<uint64_t> hashes_;  // Not yet sought.
  std::vector<Run> heap_;
  std::optional<uint64_t> latest_;
  store::Record document_;
  bson::Document held_;
};

std::unique_ptr<JoinTable> JoinTable::Build(const std::shared_ptr<const store::Snapshot>& snapshot,
                                            std::string_view ns, std::string_view path,
                                            const collation::Collator* collator,
                                            const query::SortOptions& options, Operation& op) {
  expr::FieldSet fields;
  fields.AddPath("_id");
  fields.AddPath(path);
  const bson::Document natural = bson::Builder().Add("$natural", 1).Finish();
  query::Query scan{.fields = &fields};
  scan.hint = natural.view().AsDocument();  // A covering index has another order.
  return Build(*query::Open(snapshot, ns, scan), snapshot->Find(ns), path, collator, options, op);
}

std::unique_ptr<JoinTable> JoinTable::Build(query::Stream& documents,
                                            const store::CollectionView* collection,
                                            std::string_view path,
                                            const collation::Collator* collator,
                                            const query::SortOptions& options, Operation& op) {
  auto table = std::make_unique<JoinTable>();
  table->collection_ = collection;
  table->collator_ = collator;
  query::Sorter sorter(0, options);
  std::string record;
  std::string boxed;
  try {
    for (uint64_t place = 0; const std::optional<View> document = documents.Next(op); ++place) {
      const std::string payload = collection != nullptr ? bson::Key((*document)["_id"])
                                                        : table->AppendDocument(*document, options);
      if (options.spill_directory.empty() && table->bytes() > options.memory_bytes) return nullptr;
      // These are the values that a filter's equality tries.
      filter::PathWalk(filter::Leaf::kElementsAndWhole, [&](Value value) {
        const uint64_t hash = HashOf(expr::OrNull(value), collator);
        record.clear();
        PutFixed(record, hash);
        PutVarint(record, place);
        PutBytes(record, payload);
        std::string key(record, 0, sizeof hash);
        std::ranges::reverse(key);
        boxed.clear();
        boxed = bson::Builder(std::move(boxed)).Add("", bson::Binary{record}).FinishBytes();
        sorter.Add(key, View(boxed));
        op.Tick();
        return false;
      }).Any(*document, path);
    }
  } catch (const Error& error) {
    if (error.code() != Code::kQueryExceededMemoryLimitNoDiskUseAllowed) throw;
    return nullptr;
  }
  while (const std::optional<View> sorted = sorter.Next(op))
    table->AppendRecord(sorted->front().value.AsBinary(), options);
  return table;
}

std::string JoinTable::AppendDocument(View document, const query::SortOptions& options) {
  SpillIfFull(options);
  memory_.Set(bytes() + document.bytes().size());
  std::string pointer;
  PutVarint(pointer, end());
  PutVarint(pointer, document.bytes().size());
  unwritten_ += document.bytes();
  return pointer;
}

void JoinTable::AppendRecord(std::string_view record, const query::SortOptions& options) {
  if (blocks_.empty() || end() - blocks_.back().offset >= kBlockBytes) {
    blocks_.push_back({Load<uint64_t>(record.data()), end()});
    SpillIfFull(options);
    memory_.Set(bytes() + kBlockBytes);
  }
  unwritten_ += record;
}

void JoinTable::SpillIfFull(const query::SortOptions& options) {
  const bool full = unwritten_.size() > options.memory_bytes / 2 ||
                    (unwritten_.size() > bytes() / 2 && memory_.ShouldShrink());
  if (!full || options.spill_directory.empty()) return;
  if (!file_) file_.emplace(options.spill_directory);
  file_->Append(unwritten_);
  std::string().swap(unwritten_);
}

std::string JoinTable::Read(uint64_t offset, size_t size) const {
  if (offset >= written()) return unwritten_.substr(offset - written(), size);
  std::string bytes(size, '\0');
  file_->Read(offset, bytes);
  return bytes;
}

std::string JoinTable::ReadBlock(size_t block) const {
  const uint64_t begin = blocks_[block].offset;
  return Read(begin, (block + 1 < blocks_.size() ? blocks_[block + 1].offset : end()) - begin);
}

std::unique_ptr<query::Stream> JoinTable::Candidates(std::span<const Value> values) const {
  std::vector<uint64_t> hashes(values.size());
  std::ranges::transform(values, hashes.begin(),
                         [this](Value value) { return HashOf(value, collator_); });
  SortDistinct(hashes);
  return std::make_unique<Selection>(*this, std::move(hashes));
}

}  // namespace underway::aggregate
