// The generator's own record of every invoice, against which each answer is checked.
//
// An invoice goes through absent, revision 1, 2, ... and deleted, with one write in flight at most.
// Its content is a function of its id and revision, so a revision is all there is to remember.
//
// Invariant: an answer is accepted exactly if each invoice in it, or left out of it, is in a state
// no later than the last one sent, and no earlier than the last one known to have committed at or
// before the answer's *floor*: a cluster time that its snapshot must include. A state is known to
// have committed by the time on its acknowledgement, or on any answer that showed it.
//
// Thread-safe, with one lock for each firm.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/firms.h"

namespace underway::bench {

using InvoiceId = uint32_t;
using Revision = uint16_t;
inline constexpr Revision kAbsent = 0;
inline constexpr Revision kDeleted = UINT16_MAX;

struct Version {
  InvoiceId id;
  Revision revision;
};

// An invoice, and where the ledger keeps it.
struct Handle {
  Firm firm = 0;
  uint32_t place = 0;
  Version version{};  // For a write, the state that it makes.
};

// When an answer was true: at a cluster time from `floor` to `ceiling`.
struct TimeBounds {
  uint64_t floor;
  uint64_t ceiling;
};

// Empty if the answer is right.
using Mismatch = std::optional<std::string>;

class Ledger {
 public:
  explicit Ledger(int firms) : firms_(firms + 1) {}

  // An invoice that every member holds already. A firm's ids come in rising order.
  void AddExisting(Firm firm, Version version);

  // Each starts a write, which `Acknowledge` ends. Ids rise. The last two may find no invoice.
  Handle BeginInsert(Firm firm, InvoiceId id);
  std::optional<Handle> BeginUpdate(Firm firm, Random& random, double pick_from = 0);
  std::optional<Handle> BeginDeleteOldest(Firm firm);
  void Acknowledge(const Handle& write, uint64_t cluster_time);
  // Ends a write that failed, once its invoice is known to be in `found`.
  Mismatch Resolve(const Handle& write, Revision found);

  // Recent invoices are likelier: the newest tenth get over half of the picks. With `pick_from`, it
  // picks evenly among that share of the newest instead.
  std::optional<Handle> Pick(Firm firm, Random& random, double pick_from = 0);
  // `found` is kAbsent if the answer was empty.
  Mismatch CheckOne(const Handle& asked, Revision found, TimeBounds bounds);
  // The answer to "this firm's `limit` greatest ids", greatest first.
  Mismatch CheckLatest(Firm firm, std::span<const Version> found, size_t limit, TimeBounds bounds);
  // The answer to "this firm's invoices that match", in rising order of id.
  Mismatch CheckMatching(Firm firm, std::span<const Version> found,
                         const std::function<bool(Version)>& matches, TimeBounds bounds);

  // Visits what must be stored once no write is in flight.
  void ForEachLive(Firm firm, const std::function<void(Version)>& visit);

 private:
  static constexpr uint64_t kInFlight = UINT64_MAX;

  struct Entry {
    void Advance(Revision next);
    Revision Earliest(uint64_t floor) const;
    Mismatch Observe(Revision found, TimeBounds bounds);
    Mismatch ObserveLeftOut(const std::function<bool(Version)>& matches, uint64_t floor) const;

    InvoiceId id;
    Revision initial;  // Before the run.
    Revision previous;
    Revision latest;
    bool busy = false;
    uint64_t previous_time = 0;
    uint64_t latest_time = 0;
  };
  struct FirmEntries {
    std::optional<uint32_t> PickPlace(Random& random, double pick_from) const;
    std::optional<Handle> BeginChange(Firm firm, uint32_t place, Revision next);

    std::mutex mutex;
    std::deque<Entry> entries;  // In order of id.
    uint32_t oldest = 0;        // A delete has been sent for each entry before it.
  };

  std::vector<FirmEntries> firms_;
};

}  // namespace underway::bench
