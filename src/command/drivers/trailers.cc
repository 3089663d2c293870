#include "command/drivers/trailers.h"

#include <algorithm>
#include <array>
#include <memory>

namespace underway::command {
namespace {

constexpr size_t kMostBytes = 384;
constexpr size_t kSlots = 251;
// Two trailers that share a slot, or one that always changes, must not be learned at each request.
constexpr unsigned kMissesPerChange = 16;

// Common fields from which the request takes no view.
constexpr std::string_view kConstantFields[] = {
    "$readPreference",  "writeConcern", "maxTimeMS", "autocommit",
    "startTransaction", "apiVersion",   "apiStrict", "apiDeprecationErrors"};

// Within a trailer. Absent if its size is 0.
struct Place {
  std::string_view In(std::string_view fields) const { return {fields.data() + offset, size}; }

  uint16_t offset = 0;
  uint16_t size = 0;
};

struct Trailer {
  bool Matches(std::string_view fields) const {
    const auto differing = [&](size_t at) {
      return (Load<uint64_t>(&fields[at]) ^ Load<uint64_t>(&bytes[at])) & Load<uint64_t>(&mask[at]);
    };
    uint64_t differs = differing(size - sizeof differs);
    for (size_t at = 0; at + sizeof differs < size; at += sizeof differs) differs |= differing(at);
    return differs == 0;
  }

  // False if it has a field that cannot be recalled.
  bool Learn(std::string_view fields) {
    const auto place = [&](std::string_view value) {
      return Place(value.data() - fields.data(), value.size());
    };
    const auto vary = [&](std::string_view value) {
      std::fill_n(&mask[place(value).offset], value.size(), 0);
      return place(value);
    };
    size = fields.copy(bytes.data(), bytes.size());
    mask.fill(~0);
    for (bson::View::Iterator field(fields.data()); field != std::default_sentinel; ++field) {
      const auto [name, value] = *field;
      if (name == "$db") {
        database = vary(common.database);
      } else if (name == "lsid") {
        session = vary(common.session);
      } else if (name == "txnNumber" && value.is(bson::Type::kInt64)) {
        txn_number = vary(value.bytes());
      } else if (name == "$clusterTime") {
        gossiped_time = vary(value.AsView()["clusterTime"].bytes());
      } else if (name == "readConcern") {
        const bson::Value after = value.AsView()["afterClusterTime"];
        after_cluster_time = after.IsNullish() ? Place() : vary(after.bytes());
      } else if (std::ranges::count(kConstantFields, name) == 0) {
        return false;
      }
    }
    if (!common.signature.empty()) signature = place(common.signature.bytes());
    common.signature = {};
    return database.size != 0;
  }

  const Command* command = nullptr;
  CommonFields common;  // Its views are stale.
  size_t size = 0;
  Place database, session, txn_number, gossiped_time, signature, after_cluster_time;
  std::array<char, kMostBytes> bytes;
  std::array<char, kMostBytes> mask;
};

struct Slot {
  std::unique_ptr<Trailer> trailer;
  unsigned misses = 0;
};

Slot& SlotOf(std::string_view fields, const Command& command) {
  thread_local std::vector<Slot> slots(kSlots);
  return slots[(fields.size() + reinterpret_cast<uintptr_t>(&command)) % kSlots];
}

}  // namespace

bool RecallTrailer(std::string_view fields, Request& request) {
  const Trailer* known = SlotOf(fields, *request.command).trailer.get();
  if (known == nullptr || known->size != fields.size() || known->command != request.command ||
      !known->Matches(fields)) {
    return false;
  }
  const auto number = [&](Place place) { return Load<uint64_t>(&fields[place.offset]); };
  CommonFields& common = request;
  common = known->common;
  common.database = known->database.In(fields);
  if (known->session.size != 0) common.session = known->session.In(fields);
  if (known->signature.size != 0) common.signature = bson::View(known->signature.In(fields));
  if (known->txn_number.size != 0) common.txn_number = number(known->txn_number);
  if (known->gossiped_time.size != 0) common.gossiped_time = number(known->gossiped_time);
  if (known->after_cluster_time.size != 0) {
    common.after_cluster_time = number(known->after_cluster_time);
  }
  return true;
}

void RememberTrailer(std::string_view fields, const Request& request) {
  if (fields.size() > kMostBytes) return;
  Slot& slot = SlotOf(fields, *request.command);
  if (slot.misses++ % kMissesPerChange != 0) return;
  auto trailer = std::make_unique<Trailer>(request.command, request);
  if (trailer->Learn(fields)) slot.trailer = std::move(trailer);
}

}  // namespace underway::command
