// Both sides of a target are read in their own order, and summed into buckets of hashes: what the
// documents generate is added and what is stored is subtracted. Only buckets that do not come to
// zero are compared entry by entry, so a sound collection costs no random read.
#include "store/validate.h"

#include <xxhash.h>

#include <algorithm>

#include "base/error.h"
#include "bson/json.h"

namespace underway::store {
namespace {

using Hash = unsigned __int128;

constexpr size_t kMaxErrors = 100;
constexpr size_t kBuckets = 4096;

Hash HashOf(std::string_view bytes, uint64_t seed = 0) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return Hash{hash.high64} << 64 | hash.low64;
}

Cursor ScanAll(const CollectionView& collection) {
  return collection.ScanDocuments({}, Direction::kForward, Access::kBulk);
}

// One target under comparison: a ready index, or format 2's ids.
struct Audit {
  void Count(const Entry& entry, int sign) {
    const uint64_t hash = Checksum(entry.key);
    sums[hash % kBuckets] += HashOf(entry.value, hash) * sign;
  }
  bool Suspect(std::string_view key) const { return sums[Checksum(key) % kBuckets] != 0; }
  bool Balanced() const {
    return std::ranges::all_of(sums, [](Hash sum) { return sum == 0; });
  }

  std::string name;
  const BoundTarget* bound = nullptr;
  bool unique = false;
  std::vector<Hash> sums = std::vector<Hash>(kBuckets);
  uint32_t multikey = 0;  // What the documents call for.
};

class Validator {
 public:
  Validator(const CollectionView& collection, const Pacing& pace)
      : collection_(collection), snapshot_(collection.snapshot()), pace_(pace) {
    if (collection.format().version == 2) {
      const bool second = collection.definition().lists_id_index();
      audits_.push_back({second ? "_id_ (bytes)" : "_id_", &collection.targets()[1]});
    }
    for (const IndexView& index : collection.ReadyIndexes()) {
      const catalog::IndexSpec& spec = index.definition->spec;
      audits_.push_back({spec.name, collection.FindTarget(index.prefix), spec.unique});
    }
  }

  Validation Run() && {
    try {
      CountDocuments();
      for (Audit& audit : audits_) {
        CountStored(audit);
        if (!audit.Balanced()) Explain(audit);
      }
    } catch (const Error& error) {
      if (error.code() != Code::kDataCorruptionDetected) throw;
      result_.errors.emplace_back(error.what());
    }
    return std::move(result_);
  }

 private:
  template <class... Args>
  void Report(fmt::format_string<Args...> format, Args&&... args) {
    if (result_.errors.size() >= kMaxErrors) return;
    result_.errors.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  const Entries& Generate(const Audit& audit, bson::View document) {
    audit.bound->function->Generate(document, key_, entries_);
    return entries_;
  }

  void CountDocuments() {
    int64_t bytes = 0;
    bool array_cluster = false;
    for (Cursor stored = ScanAll(collection_); stored.Valid(); stored.Next()) {
      pace_();
      ++result_.documents;
      bytes += static_cast<int64_t>(stored.value().size());
      key_.Assign(collection_.layout().live, stored.document());
      array_cluster |= key_.cluster() == ArrayClusterKey();
      if (key_.bytes() != stored.key()) {
        Report("document {} is under the wrong key", bson::ToJson(stored.document()["_id"]));
      }
      for (Audit& audit : audits_) {
        for (const Entry& entry : Generate(audit, stored.document())) audit.Count(entry, +1);
        audit.multikey |= entries_.multikey();
      }
    }
    if (result_.documents != collection_.count() || bytes != collection_.bytes()) {
      Report("there are {} documents of {} bytes, but {} of {} bytes are on record",
             result_.documents, bytes, collection_.count(), collection_.bytes());
    }
    if (array_cluster && !collection_.cluster_multikey()) {
      Report("the cluster field holds an array but is not marked so");
    }
    if (collection_.format().version == 1 && !collection_.definition().lists_id_index()) {
      result_.keys_per_index.emplace_back("_id_", result_.documents);
    }
  }

  void CountStored(Audit& audit) {
    int64_t keys = 0;
    uint32_t multikey = 0;
    std::string previous;
    for (Cursor stored = snapshot_.Scan(audit.bound->target.prefix); stored.Valid();
         stored.Next()) {
      pace_();
      const auto section = static_cast<Section>(stored.key().front());
      if (section == Section::kMultikey) {
        multikey |= 1U << stored.key().back();
        continue;
      }
      audit.Count({stored.key(), stored.value()}, -1);
      if (section != Section::kData) {
        Report("index {} cannot hold the document with key {}", audit.name,
               Hex(stored.key().substr(1)));
        continue;
      }
      ++keys;
      if (!audit.unique) continue;
      if (stored.index_key() == previous) {
        Report("unique index {} holds key {} twice", audit.name, Hex(previous.substr(1)));
      }
      previous = stored.index_key();
    }
    result_.keys_per_index.emplace_back(audit.name, keys);
    if ((audit.multikey & ~(multikey & audit.bound->multikey)) != 0) {
      Report("index {} holds arrays in a field that is not marked multikey", audit.name);
    }
  }

  void Explain(const Audit& audit) {
    const size_t errors_before = result_.errors.size();
    FindMissing(audit);
    FindExtra(audit);
    if (result_.errors.size() == errors_before) {
      Report("index {} differs from the documents", audit.name);
    }
  }

  void FindMissing(const Audit& audit) {
    for (Cursor stored = ScanAll(collection_); stored.Valid(); stored.Next()) {
      pace_();
      key_.Assign(collection_.layout().live, stored.document());
      for (const Entry& entry : Generate(audit, stored.document())) {
        if (!audit.Suspect(entry.key)) continue;
        if (snapshot_.Get(audit.bound->target.prefix, entry.key, record_) &&
            record_.bytes() == entry.value) {
          continue;
        }
        ++result_.missing_entries;
        Report("index {} lacks an entry of document {}", audit.name,
               bson::ToJson(stored.document()["_id"]));
      }
    }
  }

  void FindExtra(const Audit& audit) {
    const KeyRange data{{static_cast<char>(Section::kData)}, ""};
    for (Cursor stored = snapshot_.Scan(audit.bound->target.prefix, data); stored.Valid();
         stored.Next()) {
      pace_();
      if (!audit.Suspect(stored.key()) || IsGenerated(audit, stored)) continue;
      ++result_.extra_entries;
      Report("index {} has an entry that no document calls for: {}", audit.name,
             Hex(stored.key().substr(1, 200)));
    }
  }

  bool IsGenerated(const Audit& audit, const Cursor& stored) {
    const std::string doc_key = audit.bound->target.kind == TargetKind::kIds
                                    ? std::string(stored.value()).append(stored.key().substr(1))
                                    : std::string(stored.doc_key());
    if (!collection_.Fetch(doc_key, record_, Access::kBulk)) return false;
    key_.Assign(collection_.layout().live, record_.document());
    for (const Entry& entry : Generate(audit, record_.document())) {
      if (entry.key == stored.key()) return entry.value == stored.value();
    }
    return false;
  }

  const CollectionView& collection_;
  const Snapshot& snapshot_;
  const Pacing& pace_;
  std::vector<Audit> audits_;
  Validation result_;
  DocumentKey key_;
  Entries entries_;
  Record record_;
};

}  // namespace

Validation Validate(const CollectionView& collection, const Pacing& pace) {
  return Validator(collection, pace).Run();
}

std::string HashDocuments(const CollectionView& collection, const Pacing& pace) {
  Hash sum = 0;
  for (Cursor stored = ScanAll(collection); stored.Valid(); stored.Next()) {
    pace();
    sum += HashOf(stored.value());
  }
  return fmt::format("{:032x}", sum);
}

}  // namespace underway::store
