#include "support/random_log.h"

#include <algorithm>
#include <deque>
#include <set>

#include "bson/builder.h"
#include "bson/json.h"
#include "effect/entry.h"

namespace underway::test {
namespace {

using namespace std::string_view_literals;

const std::vector<bson::Value>& EveryType() {
  static const bson::Document array = bson::FromJson(R"([
      1.5, {"$numberDouble": "-0.0"}, {"$numberDouble": "NaN"}, "", "text", {"a": {"b": [1]}}, {},
      {"$binary": {"base64": "AAH/", "subType": "80"}}, {"$undefined": true},
      {"$oid": "00ff00ff00ff00ff00ff00ff"}, true, {"$date": {"$numberLong": "-1"}}, null,
      {"$regularExpression": {"pattern": "^a", "options": "i"}},
      {"$symbol": "text"}, 1,
      {"$timestamp": {"t": 1, "i": 2}}, {"$numberLong": "1"}, {"$numberDecimal": "1.00"},
      {"$minKey": 1}, {"$maxKey": 1}, [], [1, "two", [3]]])");
  static const std::vector<bson::Value> values = [] {
    // libbson cannot parse these inside an array.
    std::vector<bson::Value> all = {
        {bson::Type::kDbPointer, "\2\0\0\0c\0twelve bytes"sv},
        {bson::Type::kCode, "\2\0\0\0f\0"sv},
        {bson::Type::kCodeWithScope, "\17\0\0\0\2\0\0\0g\0\5\0\0\0\0"sv}};
    for (const bson::Element& element : array) all.push_back(element.value);
    return all;
  }();
  return values;
}

bson::OwnedValue Id(int number) {
  if (number % 4 != 0) return bson::OwnedValue::Int32(number);
  return bson::OwnedValue::String(std::to_string(number / 4));
}

// Tests of this log index anything but the padding.
bson::Document KeyFields(bson::View document) {
  bson::Builder fields;
  for (const bson::Element& field : document) {
    if (field.name != "pad") fields.Add(field);
  }
  return fields.Finish();
}

}  // namespace

RandomLog::RandomLog(uint64_t seed, catalog::CollectionId collection, int ids)
    : random_(seed), collection_(collection), ids_(ids) {}

std::vector<std::string> RandomLog::Next(size_t entries) {
  std::vector<std::string> payloads(entries);
  std::ranges::generate(payloads, [&] { return NextEntry(); });
  return payloads;
}

bson::Document RandomLog::NewVersion(bson::Value id, const bson::Document* old) {
  const auto below = [&](size_t limit) { return static_cast<int32_t>(random_() % limit); };
  const auto any = [&] { return EveryType()[below(EveryType().size())]; };
  bson::Builder out;
  const auto keep = [&](std::string_view name) {
    const bool kept = old != nullptr && below(2) == 0;
    if (kept) out.Add(name, (*old)[name]);
    return kept || below(10) == 0;
  };
  out.Add("_id", id);
  if (!keep("firm")) below(4) == 0 ? out.Add("firm", any()) : out.Add("firm", below(20));
  if (!keep("status")) out.Add("status", below(5));
  if (!keep("tags")) {
    out.OpenArray("tags");
    for (int tags = below(4); tags > 0; --tags) out.Push(below(6));
    out.Close();
  }
  return out.Add("any", any()).Add("pad", std::string(below(200), 'x')).Finish();
}

std::string RandomLog::NextEntry() {
  std::set<int> numbers;
  for (auto writes = 1 + random_() % 3; writes > 0; --writes) {
    const int among = random_() % 8 == 0 ? 3 : ids_;
    numbers.insert(static_cast<int>(random_() % among));
  }
  effect::Writes entry{.collection = collection_};
  std::deque<bson::Document> written;
  for (const int number : numbers) {
    const auto found = documents_.find(number);
    const bson::Document* old = found == documents_.end() ? nullptr : &found->second;
    effect::Write& write = entry.writes.emplace_back();
    if (old != nullptr) {
      write.kind = random_() % 4 == 0 ? effect::Kind::kDelete : effect::Kind::kUpdate;
      write.old_bytes = old->bytes().size();
      if (write.old_bytes % 2 == 0) write.old_fields = written.emplace_back(KeyFields(*old));
    }
    if (write.kind == effect::Kind::kDelete) {
      write.document = written.emplace_back(bson::Builder().Add("_id", Id(number)).Finish());
      documents_.erase(found);
    } else {
      write.document = written.emplace_back(NewVersion(Id(number), old));
      documents_[number] = written.back();
    }
  }
  const std::string session = std::to_string(random_() % 40);
  const std::string result = random_() % 5 == 0 ? "" : std::to_string(random_());
  entry.sessions.push_back({session, result});
  return effect::Encode({.body = entry});
}

Model::Model(std::span<const std::string> payloads) {
  std::map<std::string_view, std::string_view> by_id;
  for (const std::string& payload : payloads) {
    const effect::Entry entry = effect::Decode(payload);
    const auto* writes = std::get_if<effect::Writes>(&entry.body);
    if (writes == nullptr) continue;
    for (const effect::Write& write : writes->writes) {
      by_id[write.id().bytes()] = write.document.bytes();
      if (write.kind == effect::Kind::kDelete) by_id.erase(write.id().bytes());
    }
    for (const auto& [key, value] : writes->sessions) sessions[std::string(key)] = value;
  }
  std::erase_if(sessions, [](const auto& session) { return session.second.empty(); });
  for (const auto& [id, document] : by_id) documents.emplace_back(document);
  std::ranges::sort(documents);
}

}  // namespace underway::test
