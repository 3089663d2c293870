// Shares the room that the ledger leaves for jobs. Pure.
//
// A job frees nothing until it ends, so jobs that took room as they came could all stop short of
// their ends. As in the banker's algorithm they stand in one order, and each is granted only room
// that those before it will not need. Builds go before migrations, and then the one that needs
// least. A paused job gives up its grant, but not to one whose need is unknown.
//
// Needs are estimates, and others use the disk too. If jobs have long had no room even so, the
// grants that cost least are revoked, so that one job can end. The others then start again.
//
// Invariant: of the jobs that are not paused, the first leaves no room to any other.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "catalog/catalog.h"

namespace underway::job {

// A job that has begun.
struct Holder {
  catalog::JobId job = 0;
  bool migration = false;
  bool paused = false;
  // It has outgrown its estimate, and has yet to see the rest of its documents.
  bool unbounded = false;
  bool revocable = true;
  uint64_t held_bytes = 0;
  uint64_t coming_bytes = 0;
};

struct Grant {
  enum class Kind : uint8_t { kGranted, kWaits, kRevoked };

  Kind kind = Kind::kGranted;
  uint64_t kept_bytes = 0;   // Of the room, it must leave this much to others.
  uint64_t shown_bytes = 0;  // If it is revoked: what it should claim the next time.

  bool operator==(const Grant&) const = default;
};

class Grants {
 public:
  Grants(uint64_t room_bytes, bool long_without_room, std::vector<Holder> holders);

  // Of a holder. Any other job is granted all of the room.
  Grant Of(catalog::JobId job) const;
  // For a job that would begin now. Alone it gets the benefit of the doubt.
  Grant Ask(bool migration, uint64_t claimed_bytes) const;
  // It does begin.
  void Add(bool migration, uint64_t claimed_bytes);

 private:
  void Revoke(std::vector<Holder> stuck);

  const uint64_t room_bytes_;
  std::map<catalog::JobId, Grant> grants_;
  uint64_t builds_bytes_ = 0, migrations_bytes_ = 0;  // To come.
};

}  // namespace underway::job
