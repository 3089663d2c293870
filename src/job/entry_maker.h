// Turns the documents of a scan into the entries of all of a job's targets. One thread.
//
// Each entry goes to a sink, with its slot as the first byte of its key:
//
//   char* Reserve(size_t bytes)                        as in SortBuffer
//   void Commit(size_t key, size_t value, Fields)      likewise. An entry may come twice
//   void Add(PaddedKey, string_view value, Fields)     in place of both
//   bool full()
//   void AddMultikey(size_t slot, uint32_t fields)
//   void Release()                                     give back what a large document took
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "job/build_limits.h"
#include "job/migration/reference.h"
#include "sort/radix.h"
#include "store/documents/cached_documents.h"
#include "store/documents/document_scan.h"
#include "store/indexes/plain_entry.h"

namespace underway::job {

struct Targets {
  // By slot. Null for a target that was dropped.
  std::vector<std::shared_ptr<const store::TargetFunction>> functions;
  // Their copy, if it is not the documents' own.
  std::optional<store::Copy> new_copy;
  // Null unless the indexes may yet be refused.
  BuildLimits* limits = nullptr;

  // What they read of a document: first the fields of each index in turn. None if they need it all.
  std::optional<std::vector<std::string>> Paths() const;
};

// Keys can be far larger than a worker's memory, so only one worker at a time makes such keys.
struct LargeKeys {
  size_t least_bytes;
  std::mutex mutex;
};

class EntryMaker {
 public:
  // `paths` are Targets::Paths, or whole. The other arguments must outlive it.
  EntryMaker(const Targets& targets, const column::Paths& paths, LargeKeys& large);

  // From now on, the first slot's entry holds a reference if its document is cached.
  void ReferToCached(const store::CollectionView& collection) { cached_.emplace(collection); }

  // Returns the size of the document, if it had to look at that. A build may skip some slots.
  size_t Make(store::DocumentScan& scan, auto& sink, uint64_t skipped_slots = 0) {
    if (targets_.new_copy) return MakeForCopy(scan, sink);
    const bool plain = scan.group() == nullptr && !values_.empty() && scan.Plain(values_);
    size_t bytes = 0;
    for (Slot& slot : slots_) {
      if (skipped_slots != 0 && (skipped_slots >> slot.number & 1) != 0) continue;
      if (slot.plain) {
        const index::PartialFilter* partial = slot.function.generator()->partial();
        if (partial != nullptr && !partial->Matches(scan.document())) continue;
        if (plain && MakePlain(slot, scan.key(), sink)) continue;
        if (scan.group() &&
            (MakeRows(slot, scan, 1, sink) != 0 || MakeExpanded(slot, scan, sink))) {
          continue;
        }
      }
      const bson::View document = scan.document();
      if (bytes == 0) AssignKey(scan.key(), document);
      bytes = document.bytes().size();
      Make(slot, document, sink);
    }
    return bytes;
  }

  // The same for up to `most` documents from the scan's on, while they are rows of plain values.
  // Returns how many. The scan is left at the last, so none but the first may find the sink full.
  uint32_t MakeRows(store::DocumentScan& scan, uint32_t most, auto& sink) {
    if (!takes_rows_ || scan.group() == nullptr || most == 0) return 0;
    const uint32_t made = MakeRows(slots_[0], scan, std::min(most, scan.rows_in_turn()), sink);
    if (made > 1) scan.Skip(made - 1);
    return made;
  }

  // By the targets' own definition alone.
  void Make(std::string_view key, bson::View document, auto& sink) {
    AssignKey(key, document);
    for (const Slot& slot : slots_) Make(slot, document, sink);
  }

 private:
  static constexpr size_t kMostShortBytes = 2048;

  struct Slot {
    uint8_t number;
    const store::TargetFunction& function;
    std::optional<store::PlainEntry> plain;
    std::span<column::PlainValue> values;  // Within `values_`.
  };

  [[gnu::always_inline]] bool MakePlain(Slot& slot, std::string_view document_key, auto& sink) {
    if (slot.plain->LeavesOut(slot.values)) return true;
    const size_t room = 1 + store::PlainEntry::MostBytes(slot.values, document_key);
    if (room > large_.least_bytes || room > store::kLongKeyBytes) return false;
    Write(slot, slot.values, document_key, slot.plain->Hint(slot.values), room, sink);
    AddMarks(slot, slot.plain->Marks(slot.values), sink);
    return true;
  }

  [[gnu::noinline]] uint32_t MakeRows(Slot& slot, const store::DocumentScan& scan, uint32_t most,
                                      auto& sink) {
    const column::Group& group = *scan.group();
    const auto* const roots = group.roots() + (slot.values.data() - values_.data());
    const uint32_t first = scan.row();
    const size_t base_size = group.keys()[first].size() - scan.key().size();
    const uint32_t end = first + most;
    const size_t room = 1 + slot.plain->MostRowBytes({});
    store::PlainEntry& plain = *slot.plain;
    uint32_t row = first;
    while (row < end) {
      std::string_view document_key = group.keys()[row];
      document_key.remove_prefix(base_size);
      char* const at = sink.Reserve(room + document_key.size());
      at[0] = static_cast<char>(slot.number);
      sort::Fields fields;
      const auto sizes = plain.WriteRow(roots, group.top(row), slot.values, document_key, at + 1,
                                        [&](size_t i, size_t size) { fields.SetEnd(i, 1 + size); });
      if (!sizes) break;
      if (sizes->key != 0) Commit(*sizes, fields, sink);
      ++row;
      if (sink.full()) break;
    }
    if (const uint32_t marks = plain.TakeMarks(); row != first) AddMarks(slot, marks, sink);
    return row - first;
  }

  // Columns hold only short values, and few enough for any limit on a document's keys.
  bool MakeExpanded(const Slot& slot, const store::DocumentScan& scan, auto& sink) {
    const size_t first = slot.values.data() - values_.data();
    if (!expansion_.Run(*scan.group(), scan.row(), first, slot.values.size())) return false;
    const std::string_view hint = slot.plain->Hint(expansion_);
    for (size_t i = 0, count = expansion_.size(); i < count; ++i) {
      const store::PlainEntry::Values values = expansion_[i];
      if (slot.plain->LeavesOut(values)) continue;
      Write(slot, values, scan.key(), hint, 1 + store::PlainEntry::MostBytes(values, scan.key()),
            sink);
    }
    const uint32_t marks = slot.function.generator()->keeps_marks() ? expansion_.marks() : 0;
    sink.AddMultikey(slot.number, expansion_.multikey() | marks);
    return true;
  }

  [[gnu::always_inline]] static void Write(const Slot& slot, store::PlainEntry::Values values,
                                           std::string_view document_key, std::string_view hint,
                                           size_t room, auto& sink) {
    char* const at = sink.Reserve(room);
    at[0] = static_cast<char>(slot.number);
    sort::Fields fields;
    const store::PlainEntry::Sizes sizes =
        slot.plain->Write(values, document_key, hint, at + 1,
                          [&](size_t i, size_t end) { fields.SetEnd(i, 1 + end); });
    Commit(sizes, fields, sink);
  }

  static void AddMarks(const Slot& slot, uint32_t marks, auto& sink) {
    if (marks != 0) sink.AddMultikey(slot.number, marks);
  }

  [[gnu::always_inline]] static void Commit(store::PlainEntry::Sizes sizes, sort::Fields fields,
                                            auto& sink) {
    sink.Commit(1 + sizes.key, sizes.value,
                sizes.key < sort::Fields::kMostKeyBytes ? fields : sort::Fields());
  }

  void Make(const Slot& slot, bson::View document, auto& sink) {
    if (targets_.limits != nullptr) BuildLimits::CheckWork(slot.function, document, key_);
    const bool small =
        slot.function.generator() == nullptr || document.bytes().size() < large_.least_bytes;
    if (small && slot.function.Generate(document, key_, entries_, large_.least_bytes)) {
      return Pour(slot, entries_, sink);
    }
    sink.Reserve(0);  // A full buffer is written before others have to wait for that.
    const std::lock_guard lock(large_.mutex);
    store::Entries entries;
    slot.function.Generate(document, key_, entries);
    Pour(slot, entries, sink);
    if (entries.bytes() >= large_.least_bytes) sink.Release();
  }

  // One walk over the document finds the values of its new key and of every plain index.
  size_t MakeForCopy(store::DocumentScan& scan, auto& sink) {
    if (cached_) cached_->Prefetch(scan.key());
    const bool plain =
        own_paths_ ? own_paths_->Plain(scan.document(), values_) : scan.Plain(values_);
    if (!plain || !AssignPlainKey(scan.key())) AssignKey(scan.key(), scan.document());
    // The documents come last, which gives the cache time to answer.
    for (Slot& slot : std::views::reverse(slots_)) {
      if (!MakeShortEntry(slot, scan, plain, sink)) Make(slot, scan.document(), sink);
    }
    return own_paths_ ? scan.document().bytes().size() : 0;
  }

  // False if it takes the target's own definition.
  [[gnu::always_inline]] bool MakeShortEntry(Slot& slot, store::DocumentScan& scan, bool plain,
                                             auto& sink) {
    if (key_.bytes().size() > kMostShortBytes / 2) return false;
    char* const at = entry_.data();
    at[0] = static_cast<char>(slot.number);
    at[1] = static_cast<char>(store::Section::kData);
    sort::Fields fields;
    const auto add = [&](const char* end, std::string_view value) __attribute__((always_inline)) {
      const PaddedKey key{{at, end}};
      sink.Add(key, value, key.size() <= sort::Fields::kMostKeyBytes ? fields : sort::Fields());
      return true;
    };
    if (slot.function.kind() == store::TargetKind::kIds) {
      fields.SetEnd(0, sort::kHeadBytes + (ids_ascend_ ? 0 : key_.id().size()));
      return add(CopyBytes(at + sort::kHeadBytes, key_.id()), key_.cluster());
    }
    if (slot.function.kind() == store::TargetKind::kDocuments) {
      if (!plain && key_.cluster() == store::ArrayClusterKey()) return false;
      AddKeyFields(fields, 0, sort::kHeadBytes);
      const bool refers = cached_ && cached_->Has(scan.key());
      return add(CopyBytes(at + sort::kHeadBytes, key_.bytes()),
                 refers ? Reference(scan.key()) : scan.document().bytes());
    }
    if (!plain || !slot.plain ||
        1 + store::PlainEntry::MostBytes(slot.values, key_.bytes()) > kMostShortBytes) {
      return false;
    }
    const index::PartialFilter* partial = slot.function.generator()->partial();
    if (slot.plain->LeavesOut(slot.values) || (partial && !partial->Matches(scan.document()))) {
      return true;
    }
    const store::PlainEntry::Sizes sizes =
        slot.plain->Write(slot.values, key_.bytes(), slot.plain->Hint(slot.values), at + 1,
                          [&](size_t i, size_t end) { fields.SetEnd(i, 1 + end); });
    AddKeyFields(fields, slot.values.size(), 1 + sizes.key - key_.bytes().size());
    add(at + 1 + sizes.key, {at + 1 + sizes.key, sizes.value});
    AddMarks(slot, slot.plain->Marks(slot.values), sink);
    return true;
  }

  // In a new copy, the document key that begins at `begin` is part of the order.
  void AddKeyFields(sort::Fields& fields, size_t next, size_t begin) const {
    if (!key_.cluster().empty()) fields.SetEnd(next++, begin + key_.cluster().size());
    if (!ids_ascend_) fields.SetEnd(next, begin + key_.bytes().size());
  }

  std::string_view Reference(std::string_view old_key) {
    reference_.assign(old_key);
    reference_.push_back(kReferenceEnd);
    return reference_.view();
  }

  [[gnu::always_inline]] void Put(const Slot& slot, const store::Entry& entry, auto& sink) const {
    char* const at = sink.Reserve(1 + entry.key.size() + entry.value.size());
    at[0] = static_cast<char>(slot.number);
    CopyBytes(CopyBytes(at + 1, entry.key), entry.value);
    sink.Commit(1 + entry.key.size(), entry.value.size(), FieldsOf(slot, entry.key));
  }

  void Pour(const Slot& slot, const store::Entries& entries, auto& sink) const {
    if (targets_.limits != nullptr) targets_.limits->CheckKeys(slot.number, entries, key_);
    for (const store::Entry& entry : entries) Put(slot, entry, sink);
    if (entries.multikey() != 0) sink.AddMultikey(slot.number, entries.multikey());
  }

  void AssignKey(std::string_view key, bson::View document) {
    targets_.new_copy ? key_.Assign(*targets_.new_copy, document) : key_.Assign(key, 0);
    ids_ascend_ = key.size() == key_.id().size();
  }
  bool AssignPlainKey(std::string_view old_key);
  sort::Fields FieldsOf(const Slot& slot, std::string_view key) const;

  const Targets& targets_;
  LargeKeys& large_;
  std::vector<Slot> slots_;
  std::vector<column::PlainValue> values_;  // By path. Empty unless a slot has a use for them.
  bool takes_rows_ = false;                 // There is one index, and it has no filter.
  store::ColumnExpansion expansion_;
  store::DocumentKey key_;
  store::Entries entries_;

  // For a new copy.
  std::optional<column::Paths> own_paths_;  // Those of `values_`, if the scan has none.
  bool ids_ascend_ = true;                  // The scan's keys are ids alone.
  std::array<char, kMostShortBytes + kPaddingBytes> entry_{};
  std::optional<store::CachedDocuments> cached_;
  ByteBuffer reference_;
};

}  // namespace underway::job
