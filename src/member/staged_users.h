// The users that restores have staged through this member, and not yet merged. Every mongorestore
// drops the same collection before and after its work, and also sends the merge if its dump has no
// users. Only these notes tell such a dump from one whose users another restore has dropped.
#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/types.h"

namespace underway::member {

// Thread-safe.
class StagedUsers {
 public:
  // Of one insert, each as "database.name".
  void Add(std::vector<std::string> ids) {
    const std::lock_guard lock(mutex_);
    listers_.clear();
    if (ids.empty()) return;
    if (inserts_.size() == kMaxInserts) inserts_.pop_front();
    inserts_.push_back({std::move(ids), Clock::now() + kLife});
  }

  // A restore lists collections before it stages anything.
  void NoteListing(Term term, uint64_t connection) {
    const std::lock_guard lock(mutex_);
    listers_.emplace(term, connection);
    if (listers_.size() > kMaxListers) listers_.erase(listers_.begin());
  }

  // Whether this member has led since the connection's listing, and nobody has staged a user.
  bool NoneSinceListing(Term term, uint64_t connection) {
    const std::lock_guard lock(mutex_);
    return term != 0 && listers_.contains({term, connection});
  }

  // Those of one database, or all if it is empty.
  std::vector<std::string> Take(std::string_view database) {
    const auto is_meant = [&](std::string_view id) {
      return database.empty() || id.substr(0, id.find('.')) == database;
    };
    const auto has_some = [&](const Insert& each) {
      return std::ranges::any_of(each.ids, is_meant);
    };
    const std::lock_guard lock(mutex_);
    std::erase_if(inserts_, [](const Insert& each) { return each.expiry < Clock::now(); });
    // Then it is this restore's own, which means to leave the rest out.
    const bool is_alone = std::ranges::count_if(inserts_, has_some) == 1;
    std::vector<std::string> ids;
    for (Insert& each : inserts_) {
      if (!has_some(each)) continue;
      std::ranges::copy_if(each.ids, std::back_inserter(ids), is_meant);
      std::erase_if(each.ids, [&](std::string_view id) { return is_alone || is_meant(id); });
    }
    return ids;
  }

 private:
  static constexpr size_t kMaxInserts = 64;
  static constexpr size_t kMaxListers = 4096;
  static constexpr std::chrono::minutes kLife{10};  // Its restore may have died.

  struct Insert {
    std::vector<std::string> ids;
    Deadline expiry;
  };

  std::mutex mutex_;
  std::deque<Insert> inserts_;
  std::set<std::pair<Term, uint64_t>> listers_;
};

}  // namespace underway::member
