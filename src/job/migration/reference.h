// A migration's runs need not carry a document that is in the cache of values. In its place they
// hold a reference: its key in the old copy, and a byte that no BSON ends in. The merge fetches it.
//
// Why any snapshot from after the scan serves for that: a document that has changed since it was
// scanned has a side record, which wins in the merge or in the drain. The snapshot must be durable
// before a table is ingested, or a crash could take back the record and leave the change.
#pragma once

#include <string_view>

namespace underway::job {

inline constexpr char kReferenceEnd = 1;

// Of a value among the documents' entries.
inline bool IsReference(std::string_view value) { return value.ends_with(kReferenceEnd); }
inline std::string_view ReferencedKey(std::string_view value) {
  return value.substr(0, value.size() - 1);
}

}  // namespace underway::job
