// Reads and writes the documents of a set's admin.underway_mirror.
#pragma once

#include <vector>

#include "bson/record.h"
#include "mirror/link.h"

namespace underway::mirror {

inline constexpr std::string_view kRecordCollection = "underway_mirror";
// Release 0.6.0 reads only version 1. It would strip the fields that it does not know.
inline constexpr int32_t kRecordVersion = 2;

template <class Record>
bson::Document Encode(const Record& record) {
  return bson::EncodeRecord(record, kRecordVersion);
}

template <class Record>
std::vector<Record> FindRecords(Link& link, bson::View filter,
                                std::string_view level = "majority") {
  bson::Builder find = Command("find", kRecordCollection);
  find.Add("filter", filter).Open("readConcern").Add("level", level).Close();
  std::vector<Record> records;
  link.ForEach("admin", find.Finish(), [&](bson::View found) {
    if (found["v"].missing()) return;  // The turn to pause of release 0.6.0.
    records.push_back(
        bson::DecodeRecord<Record>(found.bytes(), kRecordVersion, "a mirror's record"));
  });
  return records;
}

// Returns whether it matched or inserted a document.
bool ReplaceRecord(Link& link, bson::View filter, bson::View record, bool upsert);
// Deletes one, and returns whether there was any.
bool DeleteRecord(Link& link, bson::View filter);

}  // namespace underway::mirror
