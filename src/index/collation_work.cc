// Prices a document under an index's collation. See collation/work.h.
#include "collation/work.h"
#include "filter/path.h"
#include "index/keys.h"

namespace underway::index {
namespace {

// Of all that a path which names no position reaches within `value`.
size_t WorkAlong(bson::Value value, std::optional<std::string_view> path) {
  if (!path) return collation::Work(value);
  if (value.is(bson::Type::kDocument)) {
    const auto [head, rest] = filter::SplitPath(*path);
    return WorkAlong(value.AsView()[head], rest);
  }
  if (!value.is(bson::Type::kArray)) return 0;
  size_t work = 0;
  for (const bson::Element& element : value.AsView()) work += WorkAlong(element.value, path);
  return work;
}

}  // namespace

// Each field collates each of its values once, however many keys repeat it.
size_t KeyGenerator::CollationWork(bson::View document) const {
  constexpr size_t kWorthMatching = 4 << 10;
  if (collator_ == nullptr) return 0;
  const size_t of_filter = partial_ ? partial_->CollationWork(document) : 0;
  if (of_filter > kMaxCollationWork) return of_filter;
  size_t of_keys = 0;
  for (const KeyField& field : fields_) {
    of_keys += WorkAlong(document[field.head],
                         field.positional ? std::nullopt : filter::SplitPath(field.path).rest);
  }
  const bool left_out = partial_ && of_keys > kWorthMatching && of_filter <= kWorthMatching &&
                        !partial_->Matches(document);
  return of_filter + (left_out ? 0 : of_keys);
}

Error CollationWorkError(size_t work, std::string_view index_name) {
  if (work >= collation::kRefusedWork) {
    return {Code::kBadValue,
            fmt::format("in index {}, {}", index_name, collation::TooManyMarksError().what())};
  }
  return {Code::kBadValue,
          fmt::format("a document may have {} MiB of text to collate in index {}, counted for each "
                      "indexed field and each condition of a partial filter",
                      kMaxCollationWork >> 20, index_name)};
}

}  // namespace underway::index
