#include "catalog/write_block.h"

#include <algorithm>

#include "base/coding.h"
#include "base/error.h"
#include "bson/json.h"
#include "catalog/unfinished_output.h"

namespace underway::catalog {

namespace {

bool IsOutputTo(const decltype(Scope::except)& names, std::string_view ns) {
  const auto output = UnfinishedOutput::Parse(ns.substr(ns.find('.') + 1));
  return output && output->destination && std::ranges::any_of(names, [&](const std::string& name) {
           return Checksum(name) == output->destination;
         });
}

}  // namespace

bool Scope::Covers(std::string_view ns) const {
  const std::string_view db = ns.substr(0, ns.find('.'));
  return db != "admin" && db != "config" && db != "local" && (database.empty() || db == database) &&
         !except.contains(db) && !except.contains(ns) && !IsOutputTo(except, ns);
}

void CheckWhere(bson::View where) {
  constexpr size_t kMaxBytes = 1024;
  if (where.empty()) return;
  const auto [path, value] = where.front();
  const bool is_operator =
      value.is(bson::Type::kDocument) && value.AsView().front().name.starts_with('$');
  if (where.Count() != 1 || where.bytes().size() > kMaxBytes || path.empty() ||
      path.starts_with('$') || is_operator || value.is(bson::Type::kRegex) ||
      value.is(bson::Type::kUndefined)) {
    Fail(Code::kBadValue, R"(where must be one equality of up to {} bytes, such as {{"firm": 42}})",
         kMaxBytes);
  }
}

void FailBlocked(const WriteBlock& block) {
  const bson::View where = block.scope.where;
  Fail(Code::kUserWritesBlocked, "User writes blocked: {} {}",
       where.empty() ? "this data" : bson::ToJson(where),
       block.incoming ? "is still being mirrored to this set"
                      : "is moving or has moved to another set");
}

}  // namespace underway::catalog
