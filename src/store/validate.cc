// Both sides of a target are read in their own order, and summed into buckets of hashes: what the
// documents generate is added and what is stored is subtracted. Only buckets that do not come to
// zero are compared entry by entry, so a sound collection costs no random read.
#include "store/validate.h"

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <numeric>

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

std::string Text(Hash hash) { return fmt::format("{:032x}", hash); }

Cursor ScanDocuments(const CollectionView& collection, const KeyRange& range = {}) {
  return collection.ScanDocuments(range, Direction::kForward, Access::kBulk);
}

std::vector<KeyRange> CutAt(const std::vector<std::string>& cuts) {
  std::vector<KeyRange> ranges(1);
  for (const std::string& cut : cuts) {
    ranges.back().end = cut;
    ranges.push_back({cut, ""});
  }
  return ranges;
}

// Does each of `count` pieces once, and begins none after a failure.
void Share(const Crew& crew, size_t count, const std::function<void(size_t, const Pace&)>& piece) {
  std::atomic<size_t> claimed = 0;
  crew.run([&](const Pace& pace) {
    const absl::Cleanup ended = [&] { claimed = count; };
    for (size_t next = claimed++; next < count; next = claimed++) piece(next, pace);
  });
}

class Errors {
 public:
  template <class... Args>
  void Report(fmt::format_string<Args...> format, Args&&... args) {
    if (texts.size() < kMaxErrors)
      texts.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  std::vector<std::string> texts;
};

// Of one target, or of a part of it.
struct Balance {
  void Count(const Entry& entry, int sign) {
    const uint64_t hash = Checksum(entry.key);
    sums[hash % kBuckets] += HashOf(entry.value, hash) * sign;
  }
  void Add(const Balance& part) {
    for (size_t i = 0; i < kBuckets; ++i) sums[i] += part.sums[i];
    wanted_multikey |= part.wanted_multikey;
    stored_multikey |= part.stored_multikey;
    keys += part.keys;
  }

  std::vector<Hash> sums = std::vector<Hash>(kBuckets);
  uint32_t wanted_multikey = 0;
  uint32_t stored_multikey = 0;
  int64_t keys = 0;  // That are stored.
};

// One target under comparison: a ready index, or format 2's ids.
struct Audit {
  bool Suspect(std::string_view key) const { return balance.sums[Checksum(key) % kBuckets] != 0; }
  bool Balanced() const {
    return std::ranges::all_of(balance.sums, [](Hash sum) { return sum == 0; });
  }

  std::string name;
  const BoundTarget* bound = nullptr;
  bool unique = false;
  Balance balance;
};

// A range of one target, and what only its reader writes.
struct Piece {
  Audit* audit = nullptr;  // Null for documents.
  KeyRange range;
  Errors errors;
  std::string first_key, last_key;  // Of a unique index.
};

class Validator {
 public:
  Validator(const CollectionView& collection, const Crew& crew)
      : collection_(collection), snapshot_(collection.snapshot()), crew_(crew) {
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
      Cut();
      Share(crew_, pieces_.size(), [this](size_t number, const Pace& pace) {
        Piece& piece = pieces_[number];
        piece.audit == nullptr ? CountDocuments(piece, pace) : CountStored(piece, pace);
      });
      JudgeDocuments();
      for (const Audit& audit : audits_) Judge(audit);
    } catch (const Error& error) {
      if (error.code() != Code::kDataCorruptionDetected) throw;
      errors_.texts.emplace_back(error.what());
    }
    result_.errors = std::move(errors_.texts);
    return std::move(result_);
  }

 private:
  void Cut() {
    for (KeyRange& range : CutAt(collection_.SplitPoints({}, crew_.pieces))) {
      pieces_.push_back({nullptr, std::move(range)});
    }
    for (Audit& audit : audits_) {
      for (KeyRange& range :
           CutAt(snapshot_.SplitPoints(audit.bound->target.prefix, {}, crew_.pieces))) {
        pieces_.push_back({&audit, std::move(range)});
      }
    }
  }

  void CountDocuments(Piece& piece, const Pace& pace) {
    int64_t documents = 0, bytes = 0;
    Hash hash = 0;
    bool array_cluster = false;
    std::vector<Balance> balances(audits_.size());
    DocumentKey key;
    Entries entries;
    for (Cursor stored = ScanDocuments(collection_, piece.range); stored.Valid(); stored.Next()) {
      pace.document();
      ++documents;
      bytes += static_cast<int64_t>(stored.value().size());
      hash += HashOf(stored.value());
      key.Assign(collection_.layout().live, stored.document());
      array_cluster |= key.cluster() == ArrayClusterKey();
      if (key.bytes() != stored.key()) {
        piece.errors.Report("document {} is under the wrong key",
                            bson::ToJson(stored.document()["_id"]));
      }
      for (size_t i = 0; i < audits_.size(); ++i) {
        audits_[i].bound->function->Generate(stored.document(), key, entries);
        for (const Entry& entry : entries) balances[i].Count(entry, +1);
        balances[i].wanted_multikey |= entries.multikey();
      }
    }
    const std::lock_guard lock(mutex_);
    result_.documents += documents;
    bytes_ += bytes;
    hash_ += hash;
    array_cluster_ |= array_cluster;
    for (size_t i = 0; i < audits_.size(); ++i) audits_[i].balance.Add(balances[i]);
  }

  void CountStored(Piece& piece, const Pace& pace) {
    Audit& audit = *piece.audit;
    Balance balance;
    for (Cursor stored = snapshot_.Scan(audit.bound->target.prefix, piece.range); stored.Valid();
         stored.Next()) {
      pace.entry();
      const auto section = static_cast<Section>(stored.key().front());
      if (section == Section::kMultikey) {
        balance.stored_multikey |= 1U << stored.key().back();
        continue;
      }
      balance.Count({stored.key(), stored.value()}, -1);
      if (section != Section::kData) {
        piece.errors.Report("index {} cannot hold the document with key {}", audit.name,
                            Hex(stored.key().substr(1)));
        continue;
      }
      ++balance.keys;
      if (!audit.unique) continue;
      if (stored.index_key() == piece.last_key)
        ReportDuplicate(piece.errors, audit, piece.last_key);
      piece.last_key = stored.index_key();
      if (balance.keys == 1) piece.first_key = piece.last_key;
    }
    const std::lock_guard lock(mutex_);
    audit.balance.Add(balance);
  }

  static void ReportDuplicate(Errors& errors, const Audit& audit, std::string_view key) {
    errors.Report("unique index {} holds key {} twice", audit.name, Hex(key.substr(1)));
  }

  void TakeErrors(const Audit* audit) {
    std::string_view previous;
    for (const Piece& piece : pieces_) {
      if (piece.audit != audit) continue;
      if (audit != nullptr && !piece.first_key.empty()) {
        if (piece.first_key == previous) ReportDuplicate(errors_, *audit, previous);
        previous = piece.last_key;
      }
      for (const std::string& text : piece.errors.texts) errors_.Report("{}", text);
    }
  }

  void JudgeDocuments() {
    TakeErrors(nullptr);
    result_.hash = Text(hash_);
    if (result_.documents != collection_.count() || bytes_ != collection_.bytes()) {
      errors_.Report("there are {} documents of {} bytes, but {} of {} bytes are on record",
                     result_.documents, bytes_, collection_.count(), collection_.bytes());
    }
    if (array_cluster_ && !collection_.cluster_multikey()) {
      errors_.Report("the cluster field holds an array but is not marked so");
    }
    if (collection_.format().version == 1 && !collection_.definition().lists_id_index()) {
      result_.keys_per_index.emplace_back("_id_", result_.documents);
    }
  }

  void Judge(const Audit& audit) {
    TakeErrors(&audit);
    const Balance& balance = audit.balance;
    result_.keys_per_index.emplace_back(audit.name, balance.keys);
    if ((balance.wanted_multikey & ~(balance.stored_multikey & audit.bound->multikey)) != 0) {
      errors_.Report("index {} holds arrays in a field that is not marked multikey", audit.name);
    }
    if (audit.Balanced()) return;
    Share(crew_, 1, [&](size_t /*piece*/, const Pace& pace) { Explain(audit, pace); });
  }

  const Entries& Generate(const Audit& audit, bson::View document) {
    audit.bound->function->Generate(document, key_, entries_);
    return entries_;
  }

  void Explain(const Audit& audit, const Pace& pace) {
    const size_t errors_before = errors_.texts.size();
    FindMissing(audit, pace);
    FindExtra(audit, pace);
    if (errors_.texts.size() == errors_before) {
      errors_.Report("index {} differs from the documents", audit.name);
    }
  }

  void FindMissing(const Audit& audit, const Pace& pace) {
    for (Cursor stored = ScanDocuments(collection_); stored.Valid(); stored.Next()) {
      pace.document();
      key_.Assign(collection_.layout().live, stored.document());
      for (const Entry& entry : Generate(audit, stored.document())) {
        if (!audit.Suspect(entry.key)) continue;
        if (snapshot_.Get(audit.bound->target.prefix, entry.key, record_) &&
            record_.bytes() == entry.value) {
          continue;
        }
        ++result_.missing_entries;
        errors_.Report("index {} lacks an entry of document {}", audit.name,
                       bson::ToJson(stored.document()["_id"]));
      }
    }
  }

  void FindExtra(const Audit& audit, const Pace& pace) {
    const KeyRange data{{static_cast<char>(Section::kData)}, ""};
    for (Cursor stored = snapshot_.Scan(audit.bound->target.prefix, data); stored.Valid();
         stored.Next()) {
      pace.entry();
      if (!audit.Suspect(stored.key()) || IsGenerated(audit, stored)) continue;
      ++result_.extra_entries;
      errors_.Report("index {} has an entry that no document calls for: {}", audit.name,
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
  const Crew& crew_;
  std::vector<Audit> audits_;
  std::vector<Piece> pieces_;
  Errors errors_;

  std::mutex mutex_;  // While pieces are read, it guards these and the audits' balances.
  Validation result_;
  int64_t bytes_ = 0;
  Hash hash_ = 0;
  bool array_cluster_ = false;

  // Explain's.
  DocumentKey key_;
  Entries entries_;
  Record record_;
};

}  // namespace

Validation Validate(const CollectionView& collection, const Crew& crew) {
  return Validator(collection, crew).Run();
}

std::string HashDocuments(const CollectionView& collection, const Crew& crew) {
  const std::vector<KeyRange> ranges = CutAt(collection.SplitPoints({}, crew.pieces));
  std::vector<Hash> sums(ranges.size());
  Share(crew, ranges.size(), [&](size_t piece, const Pace& pace) {
    Hash sum = 0;
    for (Cursor stored = ScanDocuments(collection, ranges[piece]); stored.Valid(); stored.Next()) {
      pace.document();
      sum += HashOf(stored.value());
    }
    sums[piece] = sum;
  });
  return Text(std::accumulate(sums.begin(), sums.end(), Hash{0}));
}

}  // namespace underway::store
