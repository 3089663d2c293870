// One follower, the donor, sorts a migration's documents, and the others receive its finished
// tables. Each round of its merge is a parcel. Receiving one is exact because:
//
// 1. its tables show the log's position when the donor froze its side buffer, and a receiver takes
//    them only if it began to buffer no later;
// 2. a receiver skips no change, and drains them all;
// 3. it applies that position before it drains;
// 4. both use the key prefixes that the job's id reserves.
//
// Nothing here outlives a restart or a pause. A receiver that loses its donor sorts the rest alone.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "job/round.h"

namespace underway::job {

// Asks the donor: a job, a parcel or a file, and an offset. Blocks, and throws.
using AskDonor = std::function<std::string(uint64_t, uint64_t, uint64_t)>;

// The donor's side. Thread-safe.
class Offers {
 public:
  explicit Offers(store::Store& store) : store_(store) {}

  // While the result lives, more parcels may come.
  std::shared_ptr<void> Open(catalog::JobId job, const Progress& progress);
  // `done` may hold more than the `shared` slots.
  void Add(catalog::JobId job, Position position, RangeSet done, size_t shared,
           std::span<const store::TableWriter> tables);
  std::string Answer(catalog::JobId job, uint64_t item, uint64_t offset);
  // Removes what nobody has asked for lately.
  void Tidy();

 private:
  struct Offer {
    const Progress* progress = nullptr;  // While it is open.
    std::vector<std::string> parcels;    // Encoded.
    std::vector<std::string> files;
    Clock::time_point used = Clock::now();
  };

  store::Store& store_;
  std::mutex mutex_;
  std::map<catalog::JobId, Offer> offers_;
};

// A member's part in a migration that it is beginning. With neither, it works alone.
struct Sharing {
  Offers* offers = nullptr;  // If it is the donor.
  AskDonor ask;              // If it receives.
};

// One thread.
class Receiver {
 public:
  Receiver(const Context& context, catalog::JobId job, Position buffering_since, AskDonor ask)
      : context_(context), job_(job), since_(buffering_since), ask_(std::move(ask)) {}

  // Ingests the next parcel, if it comes soon, and takes its keys out of `left`. False if the donor
  // is of no more use.
  bool Receive(std::span<const store::Target> targets, RangeSet& left);

 private:
  void Fetch(uint64_t file, uint64_t bytes, const std::string& name, Round::Stride& stride);
  void Take(Reader parcel, std::span<const store::Target> targets, RangeSet& left);

  const Context& context_;
  const catalog::JobId job_;
  const Position since_;
  const AskDonor ask_;
  uint64_t next_ = 0;
  uint64_t donor_work_ = 0;
  Clock::time_point advanced_ = Clock::now();
};

}  // namespace underway::job
