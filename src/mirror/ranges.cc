#include "mirror/ranges.h"

#include "bson/builder.h"
#include "bson/key.h"

namespace underway::mirror {

using bson::Type;

void Add(Ids& ids, bson::Value id) { ids.try_emplace(bson::Key(id), id); }

bson::Document IdDocument(bson::Value id) { return bson::Builder().Add("_id", id).Finish(); }

std::vector<Range> CutAt(const Ids& samples, size_t step) {
  const bson::Document greatest = IdDocument({Type::kMaxKey, ""});
  std::vector<Range> ranges = {{IdDocument({Type::kMinKey, ""}), greatest}};
  size_t seen = 0;
  for (const auto& [key, id] : samples) {
    if (++seen % step != 0 || id.type() == Type::kMinKey || id.type() == Type::kMaxKey) continue;
    ranges.back().to = IdDocument(id);
    ranges.push_back({IdDocument(id), greatest});
  }
  ranges.push_back({greatest, greatest});
  return ranges;
}

bool HoldAll(const std::vector<Range>& ranges) {
  bson::Value next{Type::kMinKey, ""};
  for (const Range& range : ranges) {
    if (range.excludes_from || !range.from["_id"].Identical(next)) return false;
    next = range.to["_id"];
  }
  return !ranges.empty() && ranges.back().IsMaxKey();
}

void EraseWithin(Ids& ids, const Range& range) {
  const std::string from = bson::Key(range.from["_id"]);
  ids.erase(range.excludes_from ? ids.upper_bound(from) : ids.lower_bound(from),
            range.IsMaxKey() ? ids.end() : ids.lower_bound(bson::Key(range.to["_id"])));
}

}  // namespace underway::mirror
