#include "mirror/record_store.h"

namespace underway::mirror {
namespace {

bool WriteOne(Link& link, std::string_view verb, bson::View statement) {
  const bson::Document reply = link.WriteEach(verb, {"admin", std::string(kRecordCollection)},
                                              {std::string(verb) + "s", statement.bytes()});
  client::ThrowIfFailed(reply);
  return client::NumberIn(reply, "n") == 1;
}

}  // namespace

bool ReplaceRecord(Link& link, bson::View filter, bson::View record, bool upsert) try {
  return WriteOne(link, "update",
                  Command("q", filter).Add("u", record).Add("upsert", upsert).Finish());
} catch (const Error& error) {
  if (error.code() != Code::kDuplicateKey) throw;
  return false;
}

bool DeleteRecord(Link& link, bson::View filter) {
  return WriteOne(link, "delete", Command("q", filter).Add("limit", 1).Finish());
}

}  // namespace underway::mirror
