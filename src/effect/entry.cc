#include "effect/entry.h"

#include "base/coding.h"

namespace underway::effect {
namespace {

enum class Body : uint8_t { kWrites = 1, kChange = 2, kPin = 3 };

[[noreturn]] void Damaged() { Fail(Code::kDataCorruptionDetected, "a log entry is malformed"); }

void PutWrites(std::string& out, const Writes& body) {
  constexpr size_t kOverhead = 16;  // Ample for the numbers beside each item.
  size_t size = 4 * kOverhead;
  for (const Write& write : body.writes) size += write.document.bytes().size() + kOverhead;
  for (const SessionRecord& r : body.sessions) size += r.key.size() + r.value.size() + kOverhead;
  out.reserve(size);

  PutFixed(out, Body::kWrites);
  PutVarint(out, body.collection);
  PutVarint(out, body.writes.size());
  for (const Write& write : body.writes) {
    PutFixed(out, write.kind);
    PutVarint(out, write.old_bytes);
    PutBytes(out, write.document.bytes());
  }
  PutVarint(out, body.sessions.size());
  for (const SessionRecord& record : body.sessions) {
    PutBytes(out, record.key);
    PutBytes(out, record.value);
  }
}

// The leader validated each document and the log's checksums have guarded it since, so only its
// frame is checked here.
Writes GetWrites(Reader& in) {
  Writes body{.collection = in.Varint()};
  for (uint64_t left = in.Varint(); left > 0; --left) {
    const auto kind = in.Fixed<Kind>();
    const auto old_bytes = static_cast<uint32_t>(in.Varint());
    const std::string_view bytes = in.Bytes();
    if (kind < Kind::kInsert || kind > Kind::kDelete || bytes.size() <= 5 ||
        Load<uint32_t>(bytes.data()) != bytes.size()) {
      Damaged();
    }
    body.writes.push_back({kind, bson::View(bytes), old_bytes});
  }
  for (uint64_t left = in.Varint(); left > 0; --left) {
    const std::string_view key = in.Bytes();
    body.sessions.push_back({key, in.Bytes()});
  }
  return body;
}

}  // namespace

std::string Encode(const Entry& entry) {
  std::string out;
  PutFixed(out, kVersion);
  PutFixed(out, entry.wall_ms);
  std::visit(Overloaded{[&](const Writes& writes) { PutWrites(out, writes); },
                        [&](const catalog::Change& change) {
                          PutFixed(out, Body::kChange);
                          PutBytes(out, catalog::EncodeChange(change).bytes());
                        },
                        [&](const Pin&) { PutFixed(out, Body::kPin); }},
             entry.body);
  return out;
}

Entry Decode(std::string_view payload) {
  Reader in(payload);
  if (const auto version = in.Fixed<uint8_t>(); version > kVersion) {
    Fail(Code::kUnsupportedFormat, "a log entry has version {}, from a newer release", version);
  }
  Entry entry{.wall_ms = in.Fixed<int64_t>()};
  switch (in.Fixed<Body>()) {
    case Body::kWrites:
      entry.body = GetWrites(in);
      break;
    case Body::kChange:
      entry.body = catalog::DecodeChange(bson::Validate(in.Bytes(), 2 * bson::kMaxMessageDepth));
      break;
    case Body::kPin:
      entry.body = Pin{};
      break;
    default:
      Damaged();
  }
  if (!in.done()) Damaged();
  return entry;
}

}  // namespace underway::effect
