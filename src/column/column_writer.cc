#include <absl/container/flat_hash_map.h>

#include <bit>
#include <cmath>
#include <optional>

#include "column/column.h"
#include "column/format.h"
#include "column/packing.h"

namespace underway::column {
namespace {

using bson::Type;

constexpr size_t kSampledValues = 128;
constexpr size_t kMaxDictionaryEntries = 1024;

std::optional<int64_t> Hundredths(double value) {
  if (!(std::abs(value) < 1e13)) return std::nullopt;
  const auto count = static_cast<int64_t>(value * 100 + std::copysign(0.5, value));
  if (std::bit_cast<int64_t>(FromHundredths(count)) != std::bit_cast<int64_t>(value)) return {};
  return count;
}

// Writes each distinct value once, and then which one each slot holds. False if few repeat.
bool PutDictionary(std::string& out, std::span<const int64_t> sizes, std::string_view bytes) {
  absl::flat_hash_map<std::string_view, int64_t> known;
  std::vector<int64_t> choices;
  std::vector<int64_t> entry_sizes;
  std::string entries;
  for (const int64_t size : sizes) {
    const auto [entry, added] = known.try_emplace(bytes.substr(0, size), known.size());
    bytes.remove_prefix(size);
    choices.push_back(entry->second);
    if (!added) continue;
    const bool unique = known.size() == kSampledValues && choices.size() <= kSampledValues + 2;
    if (unique || known.size() > kMaxDictionaryEntries) return false;
    entry_sizes.push_back(size);
    entries.append(entry->first);
  }
  PutIntegers(out, entry_sizes);
  PutCompressed(out, entries);
  PutIntegers(out, choices);
  return true;
}

}  // namespace

void ColumnWriter::StartRun(uint32_t slot, int64_t tag) {
  CHECK(slot >= next_slot_);
  run_gaps_.push_back(slot - next_slot_);
  run_types_.push_back(tag & 0xff);
  run_ranks_.push_back(tag >> 8);
  run_lengths_.push_back(0);
  tag_ = tag;
}

void ColumnWriter::AddOtherScalar(uint32_t slot, uint16_t rank, bson::Value value) {
  const std::string_view bytes = value.bytes();
  Type type = value.type();
  if (type == Type::kDouble) {
    const std::optional<int64_t> hundredths = Hundredths(value.AsDouble());
    if (hundredths) type = kHundredths;
    hundredths ? numbers_.push_back(*hundredths) : wide_.push_back(value.AsInt64());
  } else if (type == Type::kDecimal) {
    numbers_.push_back(Load<int64_t>(bytes.data()));
    wide_.push_back(Load<int64_t>(bytes.data() + sizeof(int64_t)));
  } else if (type == Type::kBool) {
    numbers_.push_back(bytes[0]);
  } else if (type == Type::kBinary) {
    AddBytes(bytes.substr(sizeof(uint32_t)));
  } else if (!bytes.empty()) {
    AddBytes(bytes);
  }
  Mark(slot, rank, type);
}

std::string ColumnWriter::Encode() const {
  std::string out;
  for (const auto* list :
       {&run_gaps_, &run_types_, &run_ranks_, &run_lengths_, &numbers_, &wide_}) {
    PutIntegers(out, *list);
  }
  if (!PutDictionary(out, sizes_, bytes_.view())) {
    PutIntegers(out, sizes_);
    PutCompressed(out, bytes_.view());
    PutIntegers(out, {});
  }
  return out;
}

}  // namespace underway::column
