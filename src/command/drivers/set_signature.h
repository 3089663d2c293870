// Ties a client to its set. Drivers know a set only by its name, so they follow another of that
// name that has come to run at a member's address. But they pass on the `signature` of the last
// cluster time that they were given, and this one says which set that was and where it ran.
//
// It guards against accidents, and proves nothing.
#pragma once

#include <string>
#include <vector>

#include "bson/builder.h"
#include "replica/status.h"

namespace underway::command {

// Zero until the set is founded. The id itself must stay unknown to strangers: it makes the decoys
// of unknown users.
int64_t SetHash(const replica::Status& status);
// Likewise, of the set that this one was forced out of, if that had another id.
int64_t FormerSetHash(const replica::Status& status);

class SetSignature {
 public:
  explicit SetSignature(const replica::Status& status);

  bson::View document() const { return document_.view(); }
  // Whether a client that holds `signature` belongs elsewhere. A set that runs at most of the
  // addresses of another has replaced it, as after a restore, and takes its clients over.
  bool IsOfOtherSet(bson::View signature) const;

 private:
  int64_t set_hash_;
  int64_t former_set_hash_;
  std::vector<uint16_t> voters_;  // Hashes of their addresses.
  bson::Document document_;
};

}  // namespace underway::command
