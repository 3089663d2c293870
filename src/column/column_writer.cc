#include <absl/container/flat_hash_map.h>

#include <bit>
#include <cmath>
#include <numeric>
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
  absl::flat_hash_map<std::string_view, int64_t, BytesHash> known;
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

void ColumnWriter::StartRun(uint64_t mark) {
  CHECK(mark >> 32 >= run_end_ >> 32);
  runs_.push_back({mark, run_end_});
}

void ColumnWriter::PutRuns(std::string& out, bool unfit) const {
  std::vector<int64_t> list(runs_.size());
  const auto put = [&](const auto& field) {
    for (size_t i = 0; i < runs_.size(); ++i) {
      const uint64_t end = i + 1 < runs_.size() ? runs_[i + 1].previous_end : run_end_;
      list[i] = static_cast<int64_t>(field(runs_[i], end));
    }
    PutIntegers(out, list);
  };
  put([](Run run, uint64_t /*end*/) { return (run.first >> 32) - (run.previous_end >> 32); });
  put([unfit](Run run, uint64_t /*end*/) {
    return unfit ? static_cast<uint8_t>(kUnfit) : static_cast<uint8_t>(run.first);
  });
  put([](Run run, uint64_t /*end*/) { return static_cast<uint16_t>(run.first >> 8); });
  put([](Run run, uint64_t end) { return (end - run.first) >> 32; });
}

void ColumnWriter::AddScalar(uint32_t slot, uint16_t rank, bson::Value value) {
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

bool ColumnWriter::AddInKey(uint32_t slot, uint16_t rank, bson::Value value, std::string_view key) {
  const bool sized = value.is(Type::kString) || value.is(Type::kBinary);
  if (!sized && !value.is(Type::kObjectId)) return false;
  const std::string_view bytes = value.bytes().substr(sized ? sizeof(uint32_t) : 0);
  if (!key.ends_with(bytes)) return false;
  const Type type = !sized ? kObjectIdInKey : value.is(Type::kString) ? kStringInKey : kBinaryInKey;
  AddNumber(slot, rank, type, std::ssize(bytes));
  return true;
}

ColumnWriter::Lengths ColumnWriter::MeanLengths() const {
  if (sizes_.empty()) return {};
  const size_t count = std::min(sizes_.size(), kSampledValues);
  const std::string_view sample = bytes_.view().substr(
      0, std::reduce(sizes_.begin(), sizes_.begin() + static_cast<ptrdiff_t>(count)));
  const auto mean = [count](auto sum) {
    return static_cast<double>(sum) / static_cast<double>(count);
  };
  return {mean(sample.size()), mean(std::ranges::count(sample, ' '))};
}

std::string ColumnWriter::Encode() const {
  std::string out;
  PutRuns(out, /*unfit=*/false);
  PutIntegers(out, numbers_);
  PutIntegers(out, wide_);
  if (!PutDictionary(out, sizes_, bytes_.view())) {
    PutIntegers(out, sizes_);
    PutCompressed(out, bytes_.view());
    PutIntegers(out, {});
  }
  return out;
}

std::string ColumnWriter::EncodePresence() const {
  std::string out;
  PutRuns(out, /*unfit=*/true);
  PutIntegers(out, {});
  PutIntegers(out, {});
  PutDictionary(out, {}, {});
  return out;
}

void ColumnWriter::Clear() {
  const auto clear = [](auto& list) {
    if (list.capacity() > 4 * list.size()) list = std::remove_reference_t<decltype(list)>();
    list.clear();
  };
  if (sizes_.capacity() > 4 * sizes_.size()) bytes_ = {};
  bytes_.clear();
  for (std::vector<int64_t>* list : {&numbers_, &wide_, &sizes_}) clear(*list);
  clear(runs_);
  run_end_ = documents_ = elements_ = unfit_ = 0;
}

}  // namespace underway::column
