#include "job/digest.h"

#include <algorithm>

#include "job/scan.h"
#include "store/document_scan.h"

namespace underway::job {
namespace {

constexpr int64_t kLeastPieceDocuments = 50'000;
constexpr int64_t kPiecesPerThread = 8;
constexpr char kData = static_cast<char>(store::Section::kData);

struct Digest {
  uint64_t count = 0;
  uint64_t documents = 0;
  uint64_t keys = 0;  // Of the documents, which format 2's ids must also name.
};

// Of one target's documents or ids.
class Digester {
 public:
  // Under a limit, each entry counts as `weight` documents.
  Digester(const store::CollectionView& collection, const store::Target& target, double weight)
      : collection_(collection), prefix_(target.prefix), weight_(weight) {
    if (target.kind != store::TargetKind::kDocuments) return;
    documents_.emplace(collection.snapshot(), prefix_, column::Paths::Checksums());
  }

  // Incomplete if the job is interrupted.
  Digest Run(const Environment& env) {
    const std::vector<std::string> cuts = Cuts(env);
    for (RangeSet left(AllKeys()); !left.empty() && !env.throttle.interrupted();) {
      Round round(env, left.CutAt(cuts), {});
      round.Run([&] {
        while (const std::optional<Range> piece = round.Claim()) Read(round, *piece);
      });
      left.Remove(round.done());
    }
    return total_;
  }

 private:
  std::vector<std::string> Cuts(const Environment& env) const {
    const int64_t pieces = std::min(collection_.count() / kLeastPieceDocuments,
                                    kPiecesPerThread * static_cast<int64_t>(env.Threads()));
    if (pieces <= 1) return {};
    std::vector<std::string> cuts = collection_.snapshot().SplitPoints(
        prefix_, store::KeyRange::Within(std::string(1, kData)), pieces);
    for (std::string& cut : cuts) cut.erase(0, 1);
    return cuts;
  }

  void Read(Round& round, Range piece) {
    Round::Stride stride(round, &Tally::compared, weight_);
    Digest digest;
    const auto read = [&](auto cursor, const auto& add) {
      for (bool more = true; more && cursor.Valid(); cursor.Next()) {
        const std::string_view key = add(cursor);
        ++digest.count;
        more = stride.Step(0);
        if (!more) piece.end = Successor(key);
      }
    };
    if (documents_) {
      read(store::DocumentScan(*documents_, {piece.begin, piece.end}), [&](auto& scan) {
        digest.documents += scan.checksum();
        digest.keys += Checksum(scan.key());
        return scan.key();
      });
    } else {
      ByteBuffer key;
      const store::KeyRange range{kData + piece.begin, kData + piece.end};
      read(collection_.snapshot().Scan(prefix_, range), [&](const store::Cursor& entry) {
        const std::string_view id = entry.key().substr(1);
        key.assign(entry.value());
        key.append(id);
        digest.keys += Checksum(key.view());
        return id;
      });
    }
    round.Finish(RangeSet(std::move(piece)), [&] {
      total_.count += digest.count;
      total_.documents += digest.documents;
      total_.keys += digest.keys;
    });
  }

  const store::CollectionView& collection_;
  const store::Prefix prefix_;
  const double weight_;
  std::optional<store::DocumentSource> documents_;
  Digest total_;
};

}  // namespace

bool CompareCopies(const Environment& env, catalog::CollectionId id) {
  const std::shared_ptr<const store::Snapshot> snapshot = env.store.Current();
  const store::CollectionView& collection = FindCollection(*snapshot, id);
  const store::Copy& next = *collection.layout().next;
  const double passes = next.format.version == 2 ? 3 : 2;
  const auto digest = [&](const store::Target& target) {
    return Digester(collection, target, 1 / passes).Run(env);
  };
  const Digest old = digest(collection.layout().live.documents());
  const Digest copy = digest(next.documents());
  const Digest ids = next.format.version == 2 ? digest(next.targets[1]) : copy;
  if (env.throttle.interrupted()) return false;
  if (old.count != copy.count || old.documents != copy.documents || ids.count != copy.count ||
      ids.keys != copy.keys) {
    Fail(Code::kDataCorruptionDetected,
         "the new copy of {} differs from the old one, and is discarded: it has {} documents and "
         "{} ids for {}",
         collection.definition().ns, copy.count, ids.count, old.count);
  }
  return true;
}

}  // namespace underway::job
