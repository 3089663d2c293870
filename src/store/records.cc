#include "store/records.h"

#include "base/coding.h"
#include "base/error.h"
#include "bson/record.h"

namespace underway::store {

void Fields(Prefix& prefix, auto&& field) {
  field("family", prefix.family);
  field("id", prefix.id);
}

void Fields(Slice& slice, auto&& field) {
  field("begin", slice.begin);
  field("end", slice.end);
}

void Fields(Target& target, auto&& field) {
  field("kind", target.kind);
  field("index", target.index);
  field("prefix", target.prefix);
  field("mode", target.mode);
  field("side", target.side);
  field("frozen", target.frozen);
  field("slice", target.slice);
  field("keyVersion", target.key_version);
}

void Fields(Copy& copy, auto&& field) {
  field("format", copy.format.version);
  field("clusterBy", copy.format.cluster_by);
  field("targets", copy.targets);
  field("maxClusterBytes", copy.max_cluster_bytes);
}

void Fields(Deferral& deferral, auto&& field) {
  field("buffer", deferral.buffer);
  field("from", deferral.from);
  field("documents", deferral.documents);
  field("released", deferral.released);
  field("checksums", deferral.checksums);
}

void Fields(Frontier& frontier, auto&& field) {
  field("moved", frontier.moved);
  field("partEnd", frontier.part_end);
  field("earlierTables", frontier.earlier_tables);
}

void Fields(Layout& layout, auto&& field) {
  field("live", layout.live);
  field("next", layout.next);
  field("frontier", layout.frontier);
  field("deferral", layout.deferral);
}

namespace records {

void Fields(Prefixes& prefixes, auto&& field) {
  field("next", prefixes.next);
  field("garbage", prefixes.garbage);
}

namespace {

constexpr int32_t kVersion = 1;

std::string CollectionKey(std::string key, catalog::CollectionId collection) {
  PutBigEndian64(key, collection);
  return key;
}

}  // namespace

void RequireKnown(const catalog::Format& format) {
  if (format.version > catalog::kNewestFormat) {
    Fail(Code::kUnsupportedFormat, "storage format {} needs a newer release", format.version);
  }
}

std::string LayoutKey(catalog::CollectionId collection) {
  return CollectionKey("layout/", collection);
}

std::string TotalsKey(catalog::CollectionId collection) {
  return CollectionKey("totals/", collection);
}

std::string GarbageKey(Prefix prefix) {
  std::string key(kGarbageBase);
  PutFixed(key, prefix.family);
  PutFixed(key, prefix.id);
  return key;
}

Prefix DecodeGarbage(std::string_view after_base) {
  Reader reader(after_base);
  return {reader.Fixed<Family>(), reader.Fixed<uint32_t>()};
}

std::string EncodePosition(Position position, bool whole, const History& history) {
  std::string bytes;
  PutFixed(bytes, position.number());
  PutFixed<uint8_t>(bytes, whole);
  PutFixed(bytes, history.set_id);
  PutFixed(bytes, history.term.number());
  PutFixed(bytes, history.id);
  return bytes;
}

Position DecodePosition(std::string_view bytes) {
  Reader reader(bytes);
  const Position position(reader.Fixed<uint64_t>());
  if (reader.Fixed<uint8_t>() == 0) {
    Fail(Code::kDataCorruptionDetected, "the store holds part of a change after position {}",
         position);
  }
  return position;
}

History DecodeHistory(std::string_view position_bytes) {
  Reader reader(position_bytes);
  reader.Take(sizeof(uint64_t) + sizeof(uint8_t));
  if (reader.done()) return {};
  return {reader.Fixed<uint64_t>(), Term(reader.Fixed<uint64_t>()), reader.Fixed<uint64_t>()};
}

std::string MarksBase(catalog::CollectionId collection) {
  return CollectionKey("marks/", collection);
}

std::string MarkKey(catalog::IndexId index, int bit) {
  std::string key;
  PutVarint(key, index);
  return key + static_cast<char>(bit);
}

std::pair<catalog::IndexId, int> DecodeMark(std::string_view after_base) {
  Reader reader(after_base);
  const catalog::IndexId index = reader.Varint();
  return {index, reader.Fixed<uint8_t>()};
}

std::string HistoryKey(Position first) {
  std::string key(kHistoryBase);
  PutBigEndian64(key, first.number());
  return key;
}

std::string EncodeHistoryId(uint64_t id) {
  std::string bytes;
  PutFixed(bytes, id);
  return bytes;
}

HistoryStart DecodeHistoryStart(std::string_view after_base, std::string_view bytes) {
  return {Position(LoadBigEndian64(Reader(after_base).Take(sizeof(uint64_t)).data())),
          Reader(bytes).Fixed<uint64_t>()};
}

std::string EncodeStamp(Stamp stamp) {
  std::string bytes;
  PutFixed(bytes, stamp.wall_ms);
  PutFixed(bytes, stamp.time_base);
  return bytes;
}

Stamp DecodeStamp(std::string_view bytes) {
  Reader reader(bytes);
  return {reader.Fixed<int64_t>(), reader.Fixed<uint64_t>()};
}

std::string EncodeTotals(Totals totals) {
  std::string bytes;
  PutVarint(bytes, totals.count);
  PutVarint(bytes, totals.bytes);
  return bytes;
}

Totals DecodeTotals(std::string_view bytes) {
  Reader reader(bytes);
  return {static_cast<int64_t>(reader.Varint()), static_cast<int64_t>(reader.Varint())};
}

std::string EncodeLayout(const Layout& layout) {
  return bson::EncodeRecord(layout, kVersion).Release();
}

Layout DecodeLayout(std::string_view bytes) {
  auto layout = bson::DecodeRecord<Layout>(bytes, kVersion, "a collection's layout");
  RequireKnown(layout.live.format);
  if (layout.next) RequireKnown(layout.next->format);
  return layout;
}

std::string EncodePrefixes(const Prefixes& prefixes) {
  return bson::EncodeRecord(prefixes, kVersion).Release();
}

Prefixes DecodePrefixes(std::string_view bytes) {
  return bson::DecodeRecord<Prefixes>(bytes, kVersion, "the store's list of prefixes");
}

}  // namespace records
}  // namespace underway::store
