// What consensus keeps in memory about a whole log: the term, the history id, the configuration
// and each member's newest boot at every position from its base to its end. Its size grows with
// terms, changes and boots, not with entries.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "raft/config.h"
#include "raft/entry.h"

namespace underway::raft {

// Stands for everything that a log no longer holds: its entries follow `point`.
// A new member has the default. A store without a log, as from a backup, has term 0, the store's
// position and no configuration.
struct LogBase {
  LogPoint point;
  Config config;
  std::vector<Verify> boots;  // The newest of each address, whether or not it is still a member.
};

std::string EncodeLogBase(const LogBase& base);
LogBase DecodeLogBase(std::string_view bytes);

class LogIndex {
 public:
  LogIndex() : LogIndex(LogBase{}) {}
  explicit LogIndex(LogBase base);

  // Replaces whatever is at or after the entry's position, which is in (base, last + 1].
  // Reads the payload of all but kData entries. If it cannot, it throws and changes nothing.
  void Append(const Entry& entry);
  // Extends the log to `position` with data entries of the last one's term.
  void ExtendTo(Position position);
  // The entry at `first`, which is in (base, last], and each later one that begins a term, is a
  // configuration or records a boot. Append and ExtendTo make the index again from these.
  std::vector<Entry> Landmarks(Position first) const;
  // Moves the base up to `position`, which is at most last.
  void Compact(Position position);

  LogPoint base() const { return terms_.front(); }
  LogPoint last() const { return {terms_.back().term, last_}; }
  // Nothing outside [base, last].
  std::optional<Term> TermAt(Position position) const;
  bool Has(LogPoint point) const { return TermAt(point.position) == point.term; }
  // The last point at or before `limit.position` whose term is at most `limit.term`: the furthest
  // that a log holding `limit` can agree with this one. Nothing if that is before the base.
  std::optional<LogPoint> LastPossibleMatch(LogPoint limit) const;

  const Config& config() const { return configs_.back().config; }
  Position config_position() const { return configs_.back().position; }
  // `position` is in [base, last].
  const Config& ConfigAt(Position position) const;
  History HistoryAt(Position position) const;
  // Tells apart entries that have the same term and position in different histories. It is the
  // history id. A forced set's entries from before set version 7 go by their configuration.
  uint64_t FingerprintAt(Position position) const;
  LogBase BaseAt(Position position) const;

  // Whether the last Verify entry for `member` names another boot. Entries from before set version
  // 6 do not count, since the releases that logged them kept none in a base.
  bool NamesOtherBoot(const MemberId& member, uint64_t nonce) const;

 private:
  struct PlacedConfig {
    Position position;
    Config config;
  };
  struct PlacedBoot {
    Position position;
    uint64_t nonce;
  };

  std::vector<LogPoint> terms_;          // The base, then where each later term starts.
  std::vector<PlacedConfig> configs_;    // The base's, then each later one.
  std::vector<HistoryStart> histories_;  // Likewise.
  std::map<MemberId, std::vector<PlacedBoot>> boots_;  // Likewise, but the base may have none.
  Position last_;
};

}  // namespace underway::raft
