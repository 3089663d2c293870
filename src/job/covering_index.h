// A ready index that holds every field of a new one, as the source of its entries. One thread.
//
// Its entries move when their documents change, so all of it must be read at one snapshot.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "job/entry_maker.h"

namespace underway::job {

class CoveringIndex {
 public:
  // One that has exactly one entry for each document. The arguments must outlive the result.
  static std::optional<CoveringIndex> Find(const store::CollectionView& collection,
                                           const Targets& targets);

  store::Prefix prefix() const { return prefix_; }

  // As EntryMaker::Make, from one of its entries. The key has no section.
  void Make(std::string_view key, std::string_view value, EntryMaker& maker, auto& sink) {
    Reader reader(value);
    const std::string_view document_key = key.substr(key.size() - reader.Varint());
    if (!SameBytes(reader.rest(), held_hint_) && !TakeHint(reader.rest())) {
      Unordered<std::remove_reference_t<decltype(sink)>> unordered{sink};
      return maker.Make(document_key, Rebuild(key, reader.rest(), document_key), unordered);
    }
    for (size_t i = 0, end = 0; i + 1 < held_.size(); ++i) {
      ends_[i + 1] = end += bson::KeySize(key.substr(end), held_[i].descending);
    }
    ends_[held_.size()] = key.size() - document_key.size();
    char* const begin = sink.Reserve(2 + key.size() + kMaxVarintBytes + hint_.size());
    char* at = begin;
    *at++ = 0;
    *at++ = static_cast<char>(store::Section::kData);
    sort::Fields fields;
    for (size_t i = 0; i < picks_.size(); ++i) {
      const auto [from, flipped] = picks_[i];
      char* const first = at;
      at = CopyBytes(at, key.substr(ends_[from], ends_[from + 1] - ends_[from]));
      for (char* byte = first; flipped && byte != at; ++byte) *byte = static_cast<char>(~*byte);
      fields.SetEnd(i, at - begin);
    }
    // Documents come in no order, so their keys are sorted as one more field.
    at = CopyBytes(at, document_key);
    const size_t size = at - begin;
    fields.SetEnd(picks_.size(), size);
    at = CopyBytes(WriteVarint(at, document_key.size()), hint_);
    sink.Commit(size, at - begin - size,
                size < sort::Fields::kMostKeyBytes ? fields : sort::Fields());
  }

 private:
  struct Pick {
    size_t from;
    bool flipped;
  };

  // A sink for entries whose documents come in no order.
  template <class Sink>
  struct Unordered {
    char* Reserve(size_t bytes) { return sink.Reserve(bytes); }
    void Commit(size_t key, size_t value, sort::Fields /*fields*/) { sink.Commit(key, value, {}); }
    void AddMultikey(size_t slot, uint32_t fields) { sink.AddMultikey(slot, fields); }
    void Release() { sink.Release(); }

    Sink& sink;
  };

  // Sets both hints, unless this one is more than a byte for each field.
  bool TakeHint(std::string_view held);
  bson::View Rebuild(std::string_view key, std::string_view hint, std::string_view document_key);

  const store::CollectionView* collection_;
  store::Prefix prefix_;
  std::span<const index::KeyField> held_;
  std::vector<Pick> picks_;
  std::string held_hint_, hint_;  // The latest, and what it becomes.
  std::vector<size_t> ends_;
  std::string document_;
};

}  // namespace underway::job
