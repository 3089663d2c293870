// Log entries. Two entries with the same position and term are the same entry, and so are all the
// entries before them.
#pragma once

#include <compare>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/history.h"
#include "base/types.h"

namespace underway::raft {

// Immutable shared bytes: the log, every follower's message and apply hold one copy between them.
class Payload {
 public:
  Payload() = default;
  explicit Payload(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    bytes_ = *owner;
    owner_ = std::move(owner);
  }
  // `bytes` stay valid while `owner` lives.
  Payload(std::shared_ptr<const void> owner, std::string_view bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  // `part` lies inside these bytes.
  Payload Share(std::string_view part) const { return {owner_, part}; }

  std::string_view bytes() const { return bytes_; }
  size_t size() const { return bytes_.size(); }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view bytes_;
};

// The numbers are stored and sent.
enum class EntryKind : uint8_t {
  kData = 0,    // What Propose was given.
  kNoop = 1,    // Opens a term, or calls the roll. It holds the history id, if there is one.
  kConfig = 2,  // An encoded Config.
  kVerify = 3,  // An encoded Verify.
};

struct Entry {
  Position position = 0;
  Term term = 0;
  EntryKind kind = EntryKind::kData;
  Payload payload;
};

// What an entry counts for against the byte limits, so that tiny entries are bounded too.
inline size_t Weight(const Entry& entry) { return sizeof(Entry) + entry.payload.size(); }

// Names an entry. The greater of two last points belongs to the more up-to-date log.
struct LogPoint {
  Term term = 0;
  Position position = 0;

  friend auto operator<=>(const LogPoint&, const LogPoint&) = default;
};

// Says that the log up to here reaches past everything `member` promised before boot `nonce`.
// From set version 6 on it also outdates the member's other boots, on whatever machine they ran.
struct Verify {
  MemberId member;
  uint64_t nonce = 0;
};

std::string EncodeVerify(const Verify& verify);
Verify DecodeVerify(std::string_view bytes);

std::string EncodeNoop(uint64_t history_id);
// The history of `entry`, given that of the entry before it.
History HistoryOf(const Entry& entry, History before);

}  // namespace underway::raft
