#include "expr/array_places.h"

#include <algorithm>
#include <functional>

#include "expr/path.h"

namespace underway::expr {
namespace {

constexpr size_t kMinArrayBytes = 512;
constexpr size_t kMaxArrays = 16;

}  // namespace

ArrayPlaces::Known* ArrayPlaces::Find(bson::View array) {
  const char* start = array.bytes().data();
  const std::less<> before;
  if (array.bytes().size() < kMinArrayBytes || before(start, root_.bytes().begin()) ||
      !before(start, root_.bytes().end())) {
    return nullptr;
  }
  const auto found = std::ranges::find(known_, start, &Known::array);
  if (found != known_.end()) return &*found;
  if (known_.size() < kMaxArrays) known_.push_back({start, {}});
  return nullptr;
}

bson::Value ArrayPlaces::At(bson::View array, int64_t index, Arena& arena) {
  Known* const known = Find(array);
  if (known == nullptr || known->offsets.empty()) arena.Work(array.bytes().size() / 64);
  if (known == nullptr) {
    if (index < 0) index += static_cast<int64_t>(array.Count());
    return index < 0 ? bson::Value() : ElementAt(array, index);
  }
  std::vector<uint32_t>& offsets = known->offsets;
  if (offsets.empty()) {
    // An element's type comes just before its name.
    for (const auto& [name, value] : array) offsets.push_back(name.data() - 1 - known->array);
  }
  if (index < 0) index += std::ssize(offsets);
  if (index < 0 || index >= std::ssize(offsets)) return {};
  return bson::View::Iterator(known->array + offsets[index])->value;
}

}  // namespace underway::expr
