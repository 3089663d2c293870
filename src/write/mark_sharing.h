// Gives every member the marks that any member has.
//
// Marks decide a query's order, and each member takes its own from the versions of documents that
// it has met. Nearly always those are the same: see store/batch_marks.cc. But a member that misses
// a migration keeps an older copy, and earlier releases left differences. So each member tells the
// leader the marks that the catalog lacks, until the leader has logged them.
//
// Invariant: a member plans with its own marks and the catalog's, and both only grow. So sharing
// changes no answer, and once no member has a mark to tell, all have the same.
#pragma once

#include <atomic>
#include <string_view>

namespace underway::write {

struct Services;

// A note to the leader begins with this, and goes on with an encoded catalog::AddMarks.
inline constexpr std::string_view kMarksNote = "marks ";

class MarkSharing {
 public:
  explicit MarkSharing(Services& services);

  // On every member, now and then.
  void Tell();

 private:
  void Log(std::string_view encoded);

  Services& services_;
  std::atomic<bool> logging_ = false;  // Notes that come meanwhile are dropped, and sent again.
};

}  // namespace underway::write
