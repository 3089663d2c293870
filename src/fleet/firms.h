// Finding a firm's set, and moving it with a mirror. The sets' write blocks are the only record of
// where a firm is or was, so a move that is run again goes on from wherever it was.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/uri.h"
#include "mirror/run.h"

namespace underway::fleet {

struct Firm {
  bson::OwnedValue value;
  // Its `where` and `keys` need name only what the collections' tenant fields and earlier moves do
  // not. A `where` is {field: anything}.
  mirror::Scope scope;
};

// What one set has of a firm.
struct Presence {
  enum class Kind : uint8_t { kNone, kOwner, kArriving, kLeft };

  Kind kind = Kind::kNone;
  std::string set_name;      // As the set gives it.
  std::string moved_to;      // Of one that has left.
  bool has_remains = false;  // It has left, and its documents have not been removed.
  mirror::Scope scope;       // With all the keys that this set knows.
  std::optional<Error> failure;
};

// For each set. It reads only through indexes, unless no set has the firm in such a collection.
std::vector<Presence> Locate(const std::vector<client::Uri>& sets, const Firm& firm);

struct MoveOptions {
  mirror::Leaves leaves;
  int64_t docs_per_second = 0;
  std::chrono::seconds longest_pause{};
  bool keep = false;  // The old set's documents stay.
};

class Move {
 public:
  // Finds the firm. Throws unless exactly one set has it.
  Move(const std::vector<client::Uri>& sets, size_t target, const Firm& firm, MoveOptions options);

  bool has_begun() const { return has_begun_; }
  // What is in the way. It changes nothing.
  std::vector<mirror::Obstacle> Check() const;

  struct Outcome {
    std::string from;                          // Empty if it was in its new set already.
    std::map<std::string, int64_t> documents;  // That it has there, by namespace.
    std::optional<Clock::duration> pause;
    int64_t removed = 0;
  };
  Outcome Run(const mirror::Display& display) const;

 private:
  mirror::Options MirrorOptions() const;
  std::optional<Clock::duration> Mirror(const client::Uri& from, const mirror::Set& to,
                                        const mirror::Display& display) const;

  const std::vector<client::Uri>& sets_;
  size_t target_;
  MoveOptions options_;
  mirror::Scope scope_;
  std::optional<size_t> source_;  // None if the target has it.
  std::vector<size_t> remains_;   // The sets that may still hold what it has left behind.
  bool has_begun_ = false;
};

}  // namespace underway::fleet
