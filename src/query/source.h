// Runs a candidate: yields each matching document once, in the candidate's order.
#pragma once

#include <cstddef>
#include <memory>

#include "base/operation.h"
#include "filter/filter.h"
#include "query/candidate.h"
#include "query/failures.h"
#include "query/find.h"

namespace underway::query {

// What the sources of one plan share. It outlives them.
struct SharedState {
  // Whether a source must stop for now, in a race of candidates. It goes on at the next Advance.
  bool Pauses() {
    paused = stats.keys_examined + stats.documents_examined >= pause_at;
    return paused;
  }

  bool Matches(bson::View document) const try {
    return filter->Matches(document);
  } catch (const filter::Undecided& failure) {
    failures->Add(failure, document);
    return false;
  }

  const store::CollectionView* collection = nullptr;
  const filter::Filter* filter = nullptr;
  Failures* failures = nullptr;
  size_t memory_bytes = 0;  // for remembering which documents were seen
  bool bulk = false;        // the whole result will be read
  int64_t wanted = 0;       // how many results will be read, if that is known
  // What is read of each document, sort keys included. Set only for a scan that gains by it.
  expr::FieldSet fields{.whole_document = true};
  Reducer* reducer = nullptr;
  Stats stats;
  int64_t pause_at = INT64_MAX;  // keys and documents examined
  bool paused = false;
};

// Beyond the one that every document costs. Reading and matching take time by the byte.
inline int64_t TicksFor(bson::View document) { return std::ssize(document.bytes()) / 4096; }

// Fetches the document of an index's entry, and counts that.
void FetchIndexed(const store::CollectionView& collection, std::string_view doc_key,
                  store::Record& record, Stats& stats, Operation& op);
// Before the documents of an index's next entries are fetched: `count` of them, or all if 0.
void PrefetchDocuments(const store::CollectionView& collection, const store::Cursor& index,
                       int64_t count);

store::Access WholeScanAccess(const SharedState& shared);

class Source {
 public:
  virtual ~Source() = default;

  // Moves to the next matching document, without reading it if it need not. False at the end,
  // or if `shared` is paused.
  virtual bool Advance(Operation& op) = 0;
  // The current document, or as much of it as the goal's fields. Valid until the next Advance.
  virtual bson::View Current(Operation& op) = 0;

  // Only if the candidate covers the sort. `part` has the fields that the sort reads.
  struct Entry {
    bson::View part;
    std::string_view doc_key;
  };
  virtual Entry CurrentEntry(Operation&) { UNREACHABLE(); }

  // The caller needs no more documents that have the current one's value at the distinct path.
  virtual void SkipValue() {}
  // The same, but for the last of them.
  virtual void SkipToLastOfValue(Operation&) {}
  // As up to `most` calls of Advance. Returns how many found a document. None is then current.
  virtual int64_t PassOver(int64_t most, Operation& op) {
    int64_t passed = 0;
    while (passed < most && Advance(op)) ++passed;
    return passed;
  }
  // As Stream::Park.
  virtual size_t Park() { return 0; }
};

// Borrows both arguments.
std::unique_ptr<Source> OpenSource(const Candidate& candidate, SharedState& shared);

// Counts a use of the candidate's indexes.
void CountUse(const Candidate& candidate, const store::CollectionView& collection);

// Whether the candidate reads the documents as they lie, for no key's sake.
bool IsCollectionScan(const Candidate& candidate);

}  // namespace underway::query
