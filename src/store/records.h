// Private to the store: its own records, in Family::kMeta. docs/formats.md lists them.
// Readers ignore BSON fields and trailing bytes that they do not know, so records can grow.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "store/layout.h"
#include "store/snapshot.h"

namespace underway::store::records {

inline constexpr std::string_view kPositionKey = "position";
inline constexpr std::string_view kStampKey = "time";
inline constexpr std::string_view kCatalogKey = "catalog";
inline constexpr std::string_view kCatalogPartBase = "catalog/";
inline constexpr std::string_view kPrefixesKey = "prefixes";
inline constexpr std::string_view kGarbageBase = "garbage/";
inline constexpr std::string_view kHistoryBase = "history/";
inline constexpr std::string_view kJobBase = "job/";
inline constexpr std::string_view kLeftoverBase = "leftover/";
inline constexpr std::string_view kSessionBase = "s";  // In Family::kSessions.
inline constexpr std::string_view kPieceBase = "t";    // Likewise.
std::string LayoutKey(catalog::CollectionId collection);
std::string TotalsKey(catalog::CollectionId collection);
std::string GarbageKey(Prefix prefix);
Prefix DecodeGarbage(std::string_view after_base);

// A kept mark is an empty record under its collection's base.
std::string MarksBase(catalog::CollectionId collection);
std::string MarkKey(catalog::IndexId index, int bit);
std::pair<catalog::IndexId, int> DecodeMark(std::string_view after_base);

// `whole` is false between the first write of a step and its last, and while a layer settles. No
// flush should ever catch that, so decoding throws if one did. The history shares the record so
// that it cannot be stale: a release before 0.6.0 that moves the position of a copy drops it.
std::string EncodePosition(Position position, bool whole, const History& history = {});
Position DecodePosition(std::string_view bytes);
History DecodeHistory(std::string_view position_bytes);

std::string HistoryKey(Position first);
std::string EncodeHistoryId(uint64_t id);
HistoryStart DecodeHistoryStart(std::string_view after_base, std::string_view bytes);

std::string EncodeStamp(Stamp stamp);
Stamp DecodeStamp(std::string_view bytes);

std::string EncodeTotals(Totals totals);
Totals DecodeTotals(std::string_view bytes);

// Throws Code::kUnsupportedFormat.
void RequireKnown(const catalog::Format& format);

std::string EncodeLayout(const Layout& layout);
Layout DecodeLayout(std::string_view bytes);

struct Prefixes {
  uint32_t next = 1;
  std::vector<Prefix> garbage;  // Left by 0.4.0 or earlier. Later garbage has a record each.

  bool operator==(const Prefixes&) const = default;
};
std::string EncodePrefixes(const Prefixes& prefixes);
Prefixes DecodePrefixes(std::string_view bytes);

}  // namespace underway::store::records
