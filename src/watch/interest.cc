#include "watch/interest.h"

#include <algorithm>

#include "bson/key.h"
#include "filter/path.h"

namespace underway::watch {
namespace {

using bson::Type;
using bson::Value;
using Kind = effect::Notice::Kind;

constexpr size_t kMostValues = 64;

uint64_t Hash(Value value, uint64_t seed) { return Checksum(bson::Key(value), seed); }

// 0 for a path that no topic covers. A higher one is likely to rule more out.
int RankOf(std::string_view path) {
  if (path == "documentKey._id" || path.starts_with("documentKey._id.")) return 4;
  if (path.starts_with("fullDocument.")) return 3;
  return path == "ns.coll" ? 2 : path == "operationType" ? 1 : 0;
}

// The node holds only if the value at its path is an array or one of these. Empty if not so.
std::span<const Value> ValuesOf(const filter::Node& node) {
  std::span<const Value> values;
  if (node.op == filter::Op::kEq) values = {&node.operand, 1};
  if (node.op == filter::Op::kIn && node.compiled->patterns.empty()) values = node.compiled->values;
  const bool usable = node.collator == nullptr && values.size() <= kMostValues &&
                      std::ranges::none_of(values, &Value::IsNullish);
  return usable ? values : std::span<const Value>();
}

}  // namespace

bool Scope::Holds(const event::Event& event) const {
  const std::string_view name = event.collection_name();
  const std::string_view of = event.database();
  if (name.starts_with("system.")) return false;
  if (event.Is(Kind::kRename) && Holds({.ns = event.notice->to})) return true;
  if (database.empty()) return of != "admin" && of != "config" && of != "local";
  return of == database && (collection.empty() || name == collection);
}

bool Scope::EndsAt(const event::Event& event) const {
  if (event.notice == nullptr || database.empty()) return false;
  if (event.Is(Kind::kRename)) return !collection.empty() && Holds(event);
  return event.Is(collection.empty() ? Kind::kDropDatabase : Kind::kDrop) && Holds(event);
}

uint64_t Topic::HashOf(std::string_view ns) const {
  return Checksum(ns.substr(0, by_collection ? ns.size() : by_database ? ns.find('.') : 0));
}

std::optional<uint64_t> Topic::HashOf(const event::Event& event,
                                      std::optional<bson::View> document) const {
  if (event.notice != nullptr) return Interest::kEveryStream;
  const uint64_t unknown = HashOf(event.ns);
  if (path.empty()) return unknown;
  auto [head, rest] = filter::SplitPath(path);
  if (head == "ns") return Hash(bson::OwnedValue::String(event.collection_name()), unknown);
  if (!rest) return Hash(bson::OwnedValue::String(event::TypeName(event)), unknown);
  Value value = event.id;
  if (head == "documentKey") {
    rest = filter::SplitPath(*rest).rest;
  } else {
    value = document ? document->AsDocument() : Value();
  }
  for (; rest && value.is(Type::kDocument); rest = filter::SplitPath(*rest).rest) {
    value = value.AsView()[filter::SplitPath(*rest).head];
  }
  if (value.is(Type::kArray)) return unknown;
  return rest || value.missing() ? std::nullopt : std::optional(Hash(value, unknown));
}

Interest Interest::Of(const Scope& scope, const event::Form& form,
                      std::span<const filter::Filter> filters) {
  Topic topic{.by_database = !scope.database.empty(), .by_collection = !scope.collection.empty()};
  std::span<const Value> values;
  for (const filter::Filter& filter : filters) {
    for (const filter::Node& node : filter.root().conjuncts()) {
      if (ValuesOf(node).empty() || RankOf(node.path) <= RankOf(topic.path)) continue;
      topic.path = node.path;
      values = ValuesOf(node);
    }
  }
  topic.looks_up = form.after == event::Image::kLookup && topic.path.starts_with("fullDocument");
  const uint64_t unknown = topic.HashOf(scope.database + "." + scope.collection);
  Interest interest{std::move(topic), {kEveryStream, unknown}};
  for (const Value value : values) interest.hashes.push_back(Hash(value, unknown));
  return interest;
}

}  // namespace underway::watch
