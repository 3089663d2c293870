#include "fuzz/corpus.h"

#include <filesystem>
#include <fstream>
#include <set>

#include "base/error.h"
#include "bson/json.h"
#include "expr/arena.h"

namespace underway::fuzz {
namespace {

using bson::Type;
using bson::Value;
using bson::View;

constexpr char kEdges[] = R"json([
  0, -1, 2147483647, -2147483648, 1e308, -1e308, 5e-324, -0.0, 9.3e18, 0.5,
  {"$numberLong": "9223372036854775807"}, {"$numberLong": "-9223372036854775808"},
  {"$numberLong": "4611686018427387904"}, {"$numberLong": "199999999999"},
  {"$numberDouble": "NaN"}, {"$numberDouble": "-Infinity"}, {"$numberDecimal": "NaN"},
  {"$numberDecimal": "9.999999999999999999999999999999999E+6144"}, {"$numberDecimal": "-1E-6176"},
  {"$date": {"$numberLong": "9223372036854775807"}}, {"$date": {"$numberLong": "-9223372036854775808"}},
  "", ".", "$", "$$", "$$ROOT", "$$REMOVE", "$$this", "$$NOW.a", "$a.", "$_id", "a\u0000b", "%", "+",
  null, true, {}, [], [[]], {"": {"": 1}}, {"$undefined": true}, {"$symbol": "s"},
  {"$minKey": 1}, {"$timestamp": {"t": 4294967295, "i": 1}},
  {"$regularExpression": {"pattern": "(?=a\\K)|\\C|(?<=\\K.)", "options": "x"}}
])json";

constexpr std::string_view kOddNames[] = {"",
                                          "a.",
                                          ".",
                                          "a..b",
                                          "a.$.$",
                                          "a.$[",
                                          "$[]",
                                          "a.$[].$[e]",
                                          "_id.a",
                                          "a.007",
                                          "a.99999999999999999999",
                                          "$expr",
                                          "$regex",
                                          "$options",
                                          "$mod",
                                          "$bitsAllSet",
                                          "$nor",
                                          "$currentDate",
                                          "$replaceRoot",
                                          "$rand",
                                          "$type",
                                          "$ref"};

std::string ReplaceAll(std::string text, std::string_view from, std::string_view to) {
  for (size_t at = 0; (at = text.find(from, at)) != text.npos;) text.replace(at, from.size(), to);
  return text;
}

// Extended JSON would take these operators for literals, so they pass through it disguised.
bson::Document ParseCase(std::string line) {
  constexpr std::pair<std::string_view, std::string_view> kDisguises[] = {
      {"$type", "~type"}, {"$regex", "~regex"}, {"$options", "~options"}};
  for (const auto& [name, disguise] : kDisguises)
    line = ReplaceAll(std::move(line), name, disguise);
  std::string bytes = bson::FromJson(line).Release();
  for (const auto& [name, disguise] : kDisguises)
    bytes = ReplaceAll(std::move(bytes), disguise, name);
  return bson::Document(std::move(bytes));
}

bool IsContainer(Value value) { return value.is(Type::kDocument) || value.is(Type::kArray); }

int64_t CountFields(View document) {
  int64_t count = 0;
  for (const auto& [name, value] : document) {
    count += 1 + (IsContainer(value) ? CountFields(value.AsView()) : 0);
  }
  return count;
}

}  // namespace

const Corpus& Corpus::Get() noexcept {
  static const Corpus corpus;
  return corpus;
}

Corpus::Corpus() : edges_(bson::FromJson(kEdges)), edge_values_(expr::ElementsOf(edges_)) {
  using std::literals::operator""sv;
  edge_values_.emplace_back(Type::kCode, "\2\0\0\0c\0"sv);
  edge_values_.emplace_back(Type::kCodeWithScope, "\17\0\0\0\2\0\0\0c\0\5\0\0\0\0"sv);
  edge_values_.emplace_back(Type::kDbPointer, "\2\0\0\0c\0twelve bytes"sv);
  const std::filesystem::directory_iterator listing(CASES_DIRECTORY);
  for (const auto& path : std::set<std::filesystem::path>(begin(listing), end(listing))) {
    if (path.extension() != ".jsonl") continue;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      bson::Document parsed = ParseCase(line);
      Collect(parsed["command"].AsView());
      cases_[std::string(parsed["command"].AsView().front().name)].push_back(std::move(parsed));
    }
  }
  std::ranges::sort(names_);
  names_.erase(std::ranges::unique(names_).begin(), names_.end());
}

void Corpus::Collect(View document) {
  for (const auto& [name, value] : document) {
    names_.push_back(name);
    values_.push_back(value);
    if (IsContainer(value)) Collect(value.AsView());
  }
}

View Corpus::Case(std::string_view command, Random& random) const {
  return random.Pick(cases_.find(command)->second);
}

Value Corpus::AnyValue(Random& random) const {
  return random.Pick(random.Below(2) == 0 ? edge_values_ : values_);
}

bson::Document Corpus::Mutate(View document, Random& random) const {
  auto countdown = static_cast<int64_t>(random.Below(CountFields(document) + 1));
  bson::Builder out;
  Copy(document.AsDocument(), countdown, out, random);
  bson::Document result = out.Finish();
  return random.Below(3) == 0 ? Mutate(result, random) : result;
}

void Corpus::Copy(Value container, int64_t& countdown, bson::Builder& out, Random& random) const {
  const bool array = container.is(Type::kArray);
  const auto add = [&](std::string_view name, Value value) {
    array ? out.Push(value) : out.Add(name, value);
  };
  for (const auto& [name, value] : container.AsView()) {
    if (countdown-- != 0) {
      bson::Builder nested;
      if (IsContainer(value)) Copy(value, countdown, nested, random);
      const bson::Document copy = nested.Finish();
      add(name, IsContainer(value) ? Value(value.type(), copy.bytes()) : value);
      continue;
    }
    const std::string_view other =
        random.Below(4) == 0 ? random.Pick(kOddNames) : random.Pick(names_);
    // clang-format off
    switch (random.Below(9)) {
      case 0: break;
      case 1: case 2: add(other, value); break;
      case 3: add(name, value); add(name, AnyValue(random)); break;
      case 4: add(name, bson::Builder().Push(value).Push(AnyValue(random)).Finish().view().AsArray()); break;
      case 5: add(name, bson::Builder().Add(other, value).Finish().view().AsDocument()); break;
      default: add(name, AnyValue(random));
    }
    // clang-format on
  }
}

}  // namespace underway::fuzz
