// The distinct values at a path. An array at its end gives its elements, and a missing field none.
#include <map>
#include <string>
#include <utility>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/key.h"
#include "expr/path.h"
#include "filter/path.h"
#include "query/find.h"
#include "query/profiled.h"

namespace underway::query {
namespace {

using bson::Type;

// An element's type and name in the reply.
constexpr size_t kElementOverheadBytes = 9;

class ValueSet {
 public:
  // Returns whether the document has any value at the path.
  bool AddAll(bson::View document, std::string_view path) {
    const auto [head, rest] = filter::SplitPath(path);
    const bson::Value value = document[head];
    if (!rest) {
      if (value.is(Type::kArray)) {
        for (const bson::Element& element : value.AsView()) Add(element.value);
      } else if (!value.missing()) {
        Add(value);
      }
      return !value.missing();
    }
    if (value.is(Type::kDocument) ||
        (value.is(Type::kArray) && expr::ParseIndex(filter::SplitPath(*rest).head))) {
      return AddAll(value.AsView(), *rest);
    }
    if (!value.is(Type::kArray)) return false;
    bool any = false;
    for (const auto& [index, element] : value.AsView()) {
      if (element.is(Type::kDocument)) any = AddAll(element.AsView(), *rest) || any;
    }
    return any;
  }

  bson::Document Finish() const {
    bson::Builder array;
    for (const auto& [key, value] : values_) array.Push(value.value());
    return array.Finish();
  }

 private:
  void Add(bson::Value value) {
    key_.clear();
    bson::AppendKey(key_, value);
    if (!values_.try_emplace(key_, value).second) return;
    bytes_ += value.bytes().size() + kElementOverheadBytes;
    if (bytes_ > bson::kMaxDocumentBytes) Fail(Code{17217}, "distinct too big, 16mb cap");
  }

  std::map<std::string, bson::OwnedValue> values_;
  std::string key_;
  size_t bytes_ = 0;
};

}  // namespace

bson::Document Distinct(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                        std::string_view path, Query query, Operation& op) {
  if (path.empty()) Fail(Code{40352}, "the key of distinct cannot be empty");
  expr::FieldSet fields;
  fields.AddPath(path);
  query.fields = &fields;
  query.sort = {};
  Profiled plan(std::move(snapshot), ns, query, path);
  ValueSet values;
  while (const std::optional<bson::View> document = plan.Next(op)) {
    // A document without the field shares its key with those where it is null.
    if (values.AddAll(*document, path)) plan.SkipValue();
  }
  return values.Finish();
}

}  // namespace underway::query
