#include "update/timestamps.h"

#include <algorithm>
#include <atomic>

#include "base/coding.h"
#include "base/set_time.h"
#include "bson/builder.h"

namespace underway::update {
namespace {

std::atomic<uint64_t> last = 0;

}  // namespace

uint64_t NextTimestamp() {
  RaiseTimestamps(static_cast<uint64_t>(SetMillis() / 1000) << 32);
  return ++last;
}

uint64_t LastTimestamp() { return last; }

void RaiseTimestamps(uint64_t floor) {
  for (uint64_t seen = last; seen < floor && !last.compare_exchange_weak(seen, floor);) continue;
}

void FillEmptyTimestamps(bson::Document& document) {
  const auto is_empty = [](const bson::Element& field) {
    return field.value.is(bson::Type::kTimestamp) &&
           Load<uint64_t>(field.value.bytes().data()) == 0 && field.name != "_id";
  };
  if (std::ranges::none_of(document, is_empty)) return;
  bson::Builder filled;
  for (const bson::Element& field : document) {
    std::string now;
    if (is_empty(field)) PutFixed(now, NextTimestamp());
    filled.Add(field.name, now.empty() ? field.value : bson::Value(bson::Type::kTimestamp, now));
  }
  document = filled.Finish();
}

}  // namespace underway::update
