// Write blocks, with which a mirror keeps one writer at a time on the data that it moves.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::catalog {

// A part of a set's data. The databases admin, config and local are in none.
struct Scope {
  bool Covers(std::string_view ns) const;
  bool operator==(const Scope&) const = default;

  std::string database;                       // Empty for all.
  std::set<std::string, std::less<>> except;  // Databases and namespaces.
  bson::Document where;                       // {path: value}, or empty for every document.
};

void Fields(Scope& scope, auto&& field) {
  field("db", scope.database);
  field("except", scope.except);
  field("where", scope.where);
}

// Throws unless it is empty or one equality.
void CheckWhere(bson::View where);

// Refuses every write to its scope, and expiry too, unless the write has its pass.
struct WriteBlock {
  std::string Pass() const { return name + "/" + std::to_string(epoch); }

  std::string name;
  int64_t epoch = 0;  // It only rises, which voids the earlier passes.
  Scope scope;
  // The documents are arriving, so even with `where` their collections cannot be dropped or
  // renamed.
  bool incoming = false;
  // The leader lifts it after this long.
  std::optional<int64_t> limit_ms;
};

void Fields(WriteBlock& block, auto&& field) {
  field("name", block.name);
  field("epoch", block.epoch);
  field("scope", block.scope);
  field("incoming", block.incoming);
  field("limitMS", block.limit_ms);
}

// A command carries a pass as this field of its comment.
inline constexpr std::string_view kPassInComment = "writeBlockPass";
inline constexpr size_t kMaxWriteBlocks = 1'000;

[[noreturn]] void FailBlocked(const WriteBlock& block);

}  // namespace underway::catalog
