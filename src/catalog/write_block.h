// Write blocks, with which a mirror keeps one writer at a time on the data that it moves.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::catalog {

// A part of a set's data. The databases admin, config and local are in none.
struct Scope {
  bool Covers(std::string_view ns) const;
  // The path at which that collection names the firm, or empty for every document.
  std::string_view KeyIn(std::string_view ns) const;
  // `where`, at that path.
  bson::Document WhereIn(std::string_view ns) const;
  bool operator==(const Scope&) const = default;

  std::string database;                       // Empty for all.
  std::set<std::string, std::less<>> except;  // Databases and namespaces.
  bson::Document where;                       // {path: value}, or empty for every document.
  // By namespace, the paths that stand in for that of `where`. They need set version 9.
  std::map<std::string, std::string, std::less<>> keys;
};

void Fields(Scope& scope, auto&& field) {
  field("db", scope.database);
  field("except", scope.except);
  field("where", scope.where);
  // Release 0.6.1 refuses a command with this field, so it is left out if it can be.
  auto keys = scope.keys.empty() ? std::nullopt : std::optional(scope.keys);
  field("keys", keys);
  if (keys && scope.keys.empty()) scope.keys = std::move(*keys);
}

// Throws unless `where` is empty or one equality, and each key can stand in for its path.
void CheckFirm(const Scope& scope);

// From this epoch on, the data's new set may have been opened. See mirror/blocks.h.
inline constexpr int64_t kSealedEpoch = 3;

// Refuses every write to its scope, and expiry too, unless the write has its pass.
struct WriteBlock {
  std::string Pass() const { return name + "/" + std::to_string(epoch); }
  // Whether it is of a firm that another set now owns, so that what is left of it here is stale.
  bool IsDeparture() const {
    return !scope.where.empty() && (moved_to || (!incoming && epoch >= kSealedEpoch));
  }

  std::string name;
  int64_t epoch = 0;  // It only rises, which voids the earlier passes.
  Scope scope;
  // The documents are arriving, so even with `where` their collections cannot be dropped or
  // renamed.
  bool incoming = false;
  // The leader lifts it after this long.
  std::optional<int64_t> limit_ms;
  // These two need set version 9.
  std::optional<std::string> moved_to;  // The name of the set that a firm has left for.
  std::optional<bool> emptied;          // None of the firm's documents is left.
};

void Fields(WriteBlock& block, auto&& field) {
  field("name", block.name);
  field("epoch", block.epoch);
  field("scope", block.scope);
  field("incoming", block.incoming);
  field("limitMS", block.limit_ms);
  field("movedTo", block.moved_to);
  field("emptied", block.emptied);
}

// A command carries a pass as this field of its comment.
inline constexpr std::string_view kPassInComment = "writeBlockPass";
// With this field of its comment, a find or a count reads departed firms like any other.
inline constexpr std::string_view kWithDepartedInComment = "withDeparted";
inline constexpr size_t kMaxWriteBlocks = 1'000;

[[noreturn]] void FailBlocked(const WriteBlock& block);
[[noreturn]] void FailVoidPass();

}  // namespace underway::catalog
