#include "catalog/write_block.h"

#include <algorithm>

#include "base/coding.h"
#include "base/error.h"
#include "bson/builder.h"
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

}  // namespace

bool Scope::Covers(std::string_view ns) const {
  const std::string_view db = ns.substr(0, ns.find('.'));
  return db != "admin" && db != "config" && db != "local" && (database.empty() || db == database) &&
         !except.contains(db) && !except.contains(ns) && !IsOutputTo(except, ns);
}

std::string_view Scope::KeyIn(std::string_view ns) const {
  const auto key = keys.find(ns);
  return key != keys.end() ? key->second : where.view().front().name;
}

bson::Document Scope::WhereIn(std::string_view ns) const {
  if (where.empty()) return {};
  return bson::Builder().Add(KeyIn(ns), where.view().front().value).Finish();
}

void CheckFirm(const Scope& scope) {
  CheckWhere(scope.where);
  for (const auto& [ns, path] : scope.keys) {
    if (scope.where.empty()) Fail(Code::kBadValue, "a key needs a firm, in where");
    if (!scope.Covers(ns)) Fail(Code::kBadValue, "{} has a key, but is not in the move", ns);
    if (path.empty() || path.starts_with('$') || path.find('\0') != std::string::npos) {
      Fail(Code::kBadValue, "the key of {} must be the path of a field", ns);
    }
    CheckWhere(scope.WhereIn(ns));
  }
}

void FailBlocked(const WriteBlock& block) {
  const bson::View where = block.scope.where;
  const std::string data = where.empty() ? "this data" : bson::ToJson(where);
  if (!block.IsDeparture()) {
    Fail(Code::kUserWritesBlocked, "User writes blocked: {} {}", data,
         block.incoming ? "is still being mirrored to this set"
                        : "is moving or has moved to another set");
  }
  if (!block.moved_to) Fail(Code::kUserWritesBlocked, "{} has moved to another set", data);
  throw Error(Code::kUserWritesBlocked,
              fmt::format("{} has moved to the set {}", data, *block.moved_to),
              bson::Builder().Add("movedTo", *block.moved_to).FinishBytes());
}

void FailVoidPass() {
  Fail(Code::kUserWritesBlocked, "the write block of this pass has been lifted or taken over");
}

}  // namespace underway::catalog
