#include "aggregate/join_table.h"

#include <algorithm>

#include "base/sort_distinct.h"
#include "bson/key.h"

namespace underway::aggregate {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

constexpr size_t kEntryBytes = 96;

void CollectValues(Value value, std::span<const std::string_view> path, std::vector<Value>& found) {
  if (path.empty() && !value.is(Type::kArray)) {
    if (!value.missing()) found.push_back(value);
  } else if (value.is(Type::kDocument)) {
    CollectValues(value.AsView()[path[0]], path.subspan(1), found);
  } else if (value.is(Type::kArray)) {
    if (const auto index = path.empty() ? std::nullopt : expr::ParseIndex(path[0])) {
      return CollectValues(expr::ElementAt(value.AsView(), *index), path.subspan(1), found);
    }
    for (const Element& element : value.AsView()) {
      if (path.empty()) {
        found.push_back(element.value);
      } else if (element.value.is(Type::kDocument)) {
        CollectValues(element.value, path, found);
      }
    }
  }
}

class Selection : public query::Stream {
 public:
  Selection(const std::vector<bson::Document>& documents, std::vector<size_t> places)
      : documents_(documents), places_(std::move(places)) {}

  std::optional<View> Next(Operation& op) override {
    if (returned_ == places_.size()) return std::nullopt;
    op.Tick();
    return documents_[places_[returned_++]].view();
  }

 private:
  const std::vector<bson::Document>& documents_;
  std::vector<size_t> places_;
  size_t returned_ = 0;
};

}  // namespace

std::vector<Value> ValuesAt(View document, const expr::Path& path) {
  std::vector<Value> found;
  CollectValues(document.AsDocument(), path, found);
  return found;
}

std::optional<JoinTable> JoinTable::Build(query::Stream& collection, const expr::Path& path,
                                          size_t max_bytes, Operation& op) {
  for (const std::string_view part : path) {
    if (part.find_first_not_of("0123456789") == part.npos) return std::nullopt;
  }
  JoinTable table;
  while (const std::optional<View> document = collection.Next(op)) {
    for (const Value value : ValuesAt(*document, path)) {
      table.places_[bson::Key(value)].push_back(table.documents_.size());
      table.bytes_ += kEntryBytes + value.bytes().size();
    }
    table.documents_.emplace_back(*document);
    table.bytes_ += kEntryBytes + document->bytes().size();
    if (table.bytes_ > max_bytes) return std::nullopt;
  }
  return table;
}

std::unique_ptr<query::Stream> JoinTable::Candidates(std::span<const Value> values) const {
  if (values.empty()) return nullptr;
  std::vector<std::string> keys;
  for (const Value value : values) {
    if (value.IsNullish() || value.is(Type::kArray)) return nullptr;
    keys.push_back(bson::Key(value));
  }
  SortDistinct(keys);
  std::vector<size_t> places;
  for (const std::string& key : keys) {
    const auto found = places_.find(key);
    if (found != places_.end()) std::ranges::copy(found->second, std::back_inserter(places));
  }
  SortDistinct(places);
  return std::make_unique<Selection>(documents_, std::move(places));
}

}  // namespace underway::aggregate
