#include "store/documents/cold_fetch.h"

#include <list>

#include "base/operation.h"
#include "store/database.h"
#include "store/rocks.h"
#include "store/target.h"

namespace underway::store {
namespace {

// After so many, a fetch waits for all of its reads: a tiny cache may keep nothing between rounds.
constexpr int kMostRounds = 6;

}  // namespace

class ColdFetch::One {
 public:
  One(const CollectionView& collection, std::string_view id_key, size_t number)
      : number(number), collection_(collection), id_key_(id_key) {
    const Copy& live = collection.layout().live;
    Begin(live.targets[live.format.version == 1 ? 0 : 1].prefix, {});
  }

  // Returns whether it has ended. Otherwise its next read has started the disk.
  bool Advance(int round) noexcept try {
    Operation operation;  // Also so that a read counts as a request's, should the disk hang.
    const Operation::Scope scope(operation);
    if (round == 0) operation.AvoidDisk();
    const Snapshot& snapshot = collection_.snapshot();
    for (rocksdb::PinnableSlice value;; value.Reset()) {
      // The cache must not get what a layer hides.
      if (snapshot.layer_ && snapshot.layer_->Find(family_, key_, snapshot.epoch_)) return true;
      search_->sought.waits_once = round != 0 && round < kMostRounds;
      const engine::Outcome outcome =
          snapshot.database_->Find(family_, *search_, snapshot.epoch_, value);
      if (outcome != engine::Outcome::kFound || family_ != Family::kIds) {
        return outcome != engine::Outcome::kRefused;
      }
      Begin(collection_.layout().live.documents().prefix, value.ToStringView());
    }
  } catch (const std::exception&) {
    return true;
  }

  const size_t number;

 private:
  void Begin(Prefix prefix, std::string_view cluster_key) {
    family_ = prefix.family;
    key_ = PrefixBytes(prefix) + static_cast<char>(Section::kData);
    key_.append(cluster_key).append(id_key_);
    search_.emplace(engine::Sought{key_, collection_.snapshot().version_->GetSequenceNumber()});
  }

  const CollectionView& collection_;
  const std::string_view id_key_;
  Family family_ = Family::kDocuments;
  std::string key_;
  std::optional<engine::FamilyLookup::Search> search_;
};

void ColdFetch::Run(const Snapshot& snapshot, std::span<const Wanted> wanted, Done done) {
  std::list<One> fetches;
  for (size_t number = 0; number < wanted.size(); ++number) {
    const CollectionView* collection = snapshot.FindCollection(wanted[number].collection);
    if (collection != nullptr && !collection->layout().deferral) {
      fetches.emplace_back(*collection, wanted[number].id_key, number);
    } else {
      done(number, false);
    }
  }
  for (int round = 0; !fetches.empty(); ++round) {
    fetches.remove_if([&](One& fetch) {
      const bool ended = fetch.Advance(round);
      if (ended) done(fetch.number, round != 0);
      return ended;
    });
    fetches.reverse();  // Once the last read has ended, the others need no wait.
  }
}

}  // namespace underway::store
