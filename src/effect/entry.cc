#include "effect/entry.h"

#include <algorithm>

#include "base/coding.h"
#include "bson/builder.h"
#include "bson/overlay.h"
#include "effect/patch.h"

namespace underway::effect {
namespace {

enum class Body : uint8_t {
  kWrites = 1,
  kChange = 2,
  kPin = 3,
  kPiece = 4,
  kTransaction = 5,
  kSessionPin = 6,
  kTick = 7
};

constexpr uint8_t kPiecesVersion = 3;
constexpr uint8_t kStamped = 0x80;       // In the version. The stamp then ends the entry.
constexpr uint8_t kLateStamp = 0x40;     // Also in the version.
constexpr uint8_t kHasOldFields = 0x80;  // In a write's kind.
constexpr uint8_t kHasPatch = 0x40;      // Likewise.
constexpr uint8_t kHasDetails = 0x20;    // Likewise.
constexpr uint8_t kHasOverlay = 0x10;    // Likewise.
constexpr uint8_t kKeepsKeys = 0x08;     // Likewise.
constexpr uint8_t kKindBits = 0x07;
constexpr uint64_t kMaxPartBytes = 256 << 20;

[[noreturn]] void Damaged() { Fail(Code::kDataCorruptionDetected, "a log entry is malformed"); }

bool RefersToPieces(const Writes& body) { return body.pieces != 0 || !body.withdrawn.empty(); }

// An overlay's old fields begin with its _id, so it needs no document.
void PutWrite(std::string& out, const Write& write) {
  PutFixed<uint8_t>(
      out, static_cast<uint8_t>(write.kind) | (write.old_fields ? kHasOldFields : 0) |
               (write.patch.empty() ? 0 : kHasPatch) | (write.details.empty() ? 0 : kHasDetails) |
               (write.overlay.empty() ? 0 : kHasOverlay) | (write.keeps_keys ? kKeepsKeys : 0));
  PutVarint(out, write.old_bytes);
  if (!write.is_relative()) {
    PutBytes(out, write.document.bytes());
  } else if (write.overlay.empty() || !write.old_fields) {
    PutBytes(out, bson::Builder().Add(write.document.front()).Finish().bytes());
  }
  if (write.is_relative()) PutBytes(out, write.overlay.empty() ? write.patch : write.overlay);
  if (write.old_fields) PutBytes(out, write.old_fields->bytes());
  if (!write.details.empty()) PutBytes(out, write.details);
}

void PutWrites(std::string& out, const Writes& body) {
  constexpr size_t kOverhead = 16;  // Ample for the numbers beside each item.
  size_t size = 4 * kOverhead + body.ns.size() + sizeof(Stamp);
  for (const Write& write : body.writes) {
    size += (write.is_relative() ? write.id().bytes() : write.document.bytes()).size() +
            write.patch.size() + write.overlay.size() +
            write.old_fields.value_or(bson::View()).bytes().size() + write.details.size() +
            kOverhead;
  }
  for (const SessionRecord& r : body.sessions) size += r.key.size() + r.value.size() + kOverhead;
  out.reserve(out.size() + size);

  PutVarint(out, body.collection);
  PutBytes(out, body.ns);
  PutVarint(out, body.writes.size());
  for (const Write& write : body.writes) PutWrite(out, write);
  PutVarint(out, body.sessions.size());
  for (const SessionRecord& record : body.sessions) {
    PutBytes(out, record.key);
    PutBytes(out, record.value);
  }
}

void PutNumbers(std::string& out, const std::vector<uint64_t>& numbers) {
  PutVarint(out, numbers.size());
  for (const uint64_t number : numbers) PutVarint(out, number);
}

std::vector<uint64_t> GetNumbers(Reader& in) {
  std::vector<uint64_t> numbers;
  for (uint64_t left = in.Varint(); left > 0; --left) numbers.push_back(in.Varint());
  return numbers;
}

void PutPieceReferences(std::string& out, const Writes& body) {
  PutVarint(out, body.pieces);
  PutNumbers(out, body.withdrawn);
  if (body.pieces == 0) return;
  PutVarint(out, body.first_piece.number());
  PutNumbers(out, body.all_withdrawn);
}

void GetPieceReferences(Reader& in, uint8_t version, Writes& body) {
  body.pieces = in.Varint();
  body.withdrawn = GetNumbers(in);
  if (version < kSetVersion7 || body.pieces == 0) return;
  body.first_piece = Position(in.Varint());
  body.all_withdrawn = GetNumbers(in);
}

void PutOutcome(std::string& out, const std::vector<Notice>& outcome) {
  PutVarint(out, outcome.size());
  for (const Notice& notice : outcome) {
    PutFixed(out, notice.kind);
    PutVarint(out, notice.collection);
    PutBytes(out, notice.ns);
    PutBytes(out, notice.description.bytes());
    PutBytes(out, notice.before.bytes());
    PutBytes(out, notice.to);
    PutVarint(out, notice.dropped);
  }
}

std::vector<Notice> GetOutcome(Reader& in) {
  const auto document = [&in] {
    return bson::Document(bson::Validate(in.Bytes(), 2 * bson::kMaxMessageDepth));
  };
  std::vector<Notice> outcome;
  for (uint64_t left = in.Varint(); left > 0; --left) {
    outcome.push_back({in.Fixed<Notice::Kind>(), in.Varint(), std::string(in.Bytes()), document(),
                       document(), std::string(in.Bytes()), in.Varint()});
  }
  return outcome;
}

void PutTransaction(std::string& out, const Transaction& transaction) {
  PutFixed(out, Body::kTransaction);
  PutBytes(out, transaction.session);
  PutVarint(out, transaction.number);
  PutVarint(out, transaction.parts.size());
  for (const Writes& part : transaction.parts) {
    CHECK(!RefersToPieces(part));
    PutWrites(out, part);
  }
  PutVarint(out, transaction.events_at.size());
  for (const Position position : transaction.events_at) PutVarint(out, position.number());
  PutVarint(out, transaction.event_namespaces.size());
  for (const std::string_view ns : transaction.event_namespaces) PutBytes(out, ns);
}

void PutTick(std::string& out, const Tick& tick) {
  PutFixed(out, Body::kTick);
  for (const Writes& part : tick.events_ahead) PutWrites(out, part);
}

void PutPiece(std::string& out, const Piece& piece) {
  out.reserve(out.size() + 5 * kMaxVarintBytes + piece.bytes.size() + sizeof(Stamp));
  PutFixed(out, Body::kPiece);
  PutVarint(out, piece.collection);
  PutVarint(out, piece.number);
  PutVarint(out, piece.bytes_to_come);
  PutBytes(out, piece.bytes);
}

Piece GetPiece(Reader& in) {
  const Piece piece{in.Varint(), in.Varint(), in.Varint(), in.Bytes()};
  if (piece.bytes_to_come > kMaxPartBytes) Damaged();
  return piece;
}

// The leader validated each document and the log's checksums have guarded it since, so only its
// frame is checked here.
bson::View GetDocument(Reader& in) {
  const std::string_view bytes = in.Bytes();
  if (bytes.size() <= 5 || Load<uint32_t>(bytes.data()) != bytes.size()) Damaged();
  return bson::View(bytes);
}

Write GetWrite(Reader& in) {
  const auto flags = in.Fixed<uint8_t>();
  const auto has = [flags](uint8_t all) { return (flags & all) == all; };
  Write write{.kind = static_cast<Kind>(flags & kKindBits),
              .old_bytes = static_cast<uint32_t>(in.Varint()),
              .keeps_keys = has(kKeepsKeys)};
  if (!has(kHasOverlay | kHasOldFields)) write.document = GetDocument(in);
  if (has(kHasPatch)) write.patch = in.Bytes();
  if (has(kHasOverlay)) write.overlay = in.Bytes();
  if (has(kHasOldFields)) write.old_fields = GetDocument(in);
  if (has(kHasOverlay | kHasOldFields)) write.document = *write.old_fields;
  if (has(kHasDetails)) write.details = in.Bytes();
  const bool is_overlay = write.kind == Kind::kUpdate && !write.overlay.empty() && !has(kHasPatch);
  if (write.kind > Kind::kDelete || ((has(kHasOverlay) || has(kKeepsKeys)) && !is_overlay)) {
    Damaged();
  }
  return write;
}

Writes GetWrites(Reader& in, uint8_t version, Superseded superseded) {
  Writes body{.collection = in.Varint()};
  if (version >= kSetVersion7) body.ns = in.Bytes();
  for (uint64_t left = in.Varint(); left > 0; --left) {
    const Write& write = body.writes.emplace_back(GetWrite(in));
    if (write.kind != Kind::kSuperseded) continue;
    if (write.details.empty()) Damaged();
    if (superseded == Superseded::kSkipped) body.writes.pop_back();
  }
  for (uint64_t left = in.Varint(); left > 0; --left) {
    const std::string_view key = in.Bytes();
    body.sessions.push_back({key, in.Bytes()});
  }
  return body;
}

Transaction GetTransaction(Reader& in, uint8_t version, Superseded superseded) {
  Transaction transaction;
  if (version >= kSetVersion7) {
    transaction.session = in.Bytes();
    transaction.number = static_cast<int64_t>(in.Varint());
  }
  for (uint64_t left = in.Varint(); left > 0; --left) {
    transaction.parts.push_back(GetWrites(in, version, superseded));
  }
  if (version < kSetVersion8) return transaction;
  for (const uint64_t position : GetNumbers(in)) transaction.events_at.emplace_back(position);
  for (uint64_t left = in.Varint(); left > 0; --left) {
    transaction.event_namespaces.push_back(in.Bytes());
  }
  return transaction;
}

Tick GetTick(Reader& in, uint8_t version, Superseded superseded) {
  Tick tick;
  while (version >= kSetVersion8 && !in.done()) {
    tick.events_ahead.push_back(GetWrites(in, version, superseded));
  }
  return tick;
}

uint8_t VersionOf(const Entry& entry) {
  const auto has_overlay = [](const Writes& body) {
    return !std::ranges::all_of(body.writes, &std::string_view::empty, &Write::overlay);
  };
  const auto* writes = std::get_if<Writes>(&entry.body);
  const auto* transaction = std::get_if<Transaction>(&entry.body);
  const bool needs_9 =
      (writes != nullptr && has_overlay(*writes)) ||
      (transaction != nullptr && std::ranges::any_of(transaction->parts, has_overlay));
  return needs_9 ? kSetVersion9 : kSetVersion8;
}

constexpr size_t kWallOffset = 1;

bool IsChange(std::string_view payload) {
  return static_cast<Body>(payload[kWallOffset + sizeof(int64_t)]) == Body::kChange;
}

}  // namespace

size_t Write::new_bytes() const {
  if (!overlay.empty()) return bson::Overlay(overlay).result_bytes();
  return patch.empty() ? document.bytes().size() : PatchedSize(patch);
}

void ApplyTo(bson::View old, const Write& write, std::string& out) {
  if (write.patch.empty()) return bson::Overlay(write.overlay).Apply(old, out);
  out = ApplyPatch(old.bytes(), write.patch);
}

std::string Encode(const Entry& entry) {
  std::string out;
  PutFixed(out, VersionOf(entry));
  PutFixed(out, entry.wall_ms);
  std::visit(Overloaded{[&](const Writes& writes) {
                          PutFixed(out, Body::kWrites);
                          PutWrites(out, writes);
                          PutPieceReferences(out, writes);
                        },
                        [&](const Transaction& transaction) { PutTransaction(out, transaction); },
                        [&](const catalog::Change& change) {
                          PutFixed(out, Body::kChange);
                          PutBytes(out, catalog::EncodeChange(change).bytes());
                          PutOutcome(out, entry.outcome);
                        },
                        [&](const Piece& piece) { PutPiece(out, piece); },
                        [&](const Tick& tick) { PutTick(out, tick); },
                        [&](const Pin& pin) {
                          PutFixed(out, pin.for_sessions ? Body::kSessionPin : Body::kPin);
                        }},
             entry.body);
  return out;
}

bool HasLateStamp(std::string_view payload) { return (payload[0] & kLateStamp) != 0; }

void AddStamp(std::string& payload, Stamp stamp, bool late) {
  payload[0] = static_cast<char>(payload[0] | kStamped | (late ? kLateStamp : 0));
  PutFixed(payload, stamp);
}

std::optional<Stamp> StampOf(std::string_view payload) {
  if (payload.size() <= sizeof(Stamp) || (payload[0] & kStamped) == 0) return std::nullopt;
  return Load<Stamp>(&payload[payload.size() - sizeof(Stamp)]);
}

void NoteSetback(std::string& payload, int64_t clock_ms) {
  if (!IsChange(payload)) StoreAt(&payload[kWallOffset], clock_ms);
}

std::optional<int64_t> SetbackOf(std::string_view payload) {
  if (!StampOf(payload) || IsChange(payload)) return std::nullopt;
  const auto clock_ms = Load<int64_t>(&payload[kWallOffset]);
  return clock_ms != 0 ? std::optional(clock_ms) : std::nullopt;
}

Entry Decode(std::string_view payload, Superseded superseded) {
  if (StampOf(payload)) payload.remove_suffix(sizeof(Stamp));
  Reader in(payload);
  const uint8_t version = in.Fixed<uint8_t>() & ~(kStamped | kLateStamp);
  if (version > kVersion) {
    Fail(Code::kUnsupportedFormat, "a log entry has version {}, from a newer release", version);
  }
  Entry entry{.wall_ms = in.Fixed<int64_t>()};
  switch (in.Fixed<Body>()) {
    case Body::kWrites:
      entry.body = GetWrites(in, version, superseded);
      if (version >= kPiecesVersion) GetPieceReferences(in, version, std::get<Writes>(entry.body));
      break;
    case Body::kChange:
      entry.body = catalog::DecodeChange(bson::Validate(in.Bytes(), 2 * bson::kMaxMessageDepth));
      if (version >= kSetVersion7) entry.outcome = GetOutcome(in);
      break;
    case Body::kPin:
      entry.body = Pin{};
      break;
    case Body::kTick:
      entry.body = GetTick(in, version, superseded);
      break;
    case Body::kSessionPin:
      entry.body = Pin{.for_sessions = true};
      break;
    case Body::kTransaction:
      entry.body = GetTransaction(in, version, superseded);
      break;
    case Body::kPiece:
      entry.body = GetPiece(in);
      break;
    default:
      Damaged();
  }
  if (!in.done()) Damaged();
  return entry;
}

}  // namespace underway::effect
