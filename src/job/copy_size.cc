#include "job/copy_size.h"

#include <lz4.h>

#include <algorithm>
#include <random>
#include <span>

namespace underway::job {
namespace {

constexpr std::chrono::minutes kSampleLife{10};
constexpr size_t kPlaces = 128;
constexpr size_t kMostSampleBytes = 16 << 20;  // Of documents and their keys.
constexpr size_t kBlockBytes = 8 << 10;        // As in a table of documents.
constexpr size_t kTableEntryBytes = 8;         // Lengths, a tag and a filter's bits.
// In format 1, neighbours in an index share more of their ids.
constexpr size_t kUnsharedIdBytes = 4;

double CompressedBytes(std::span<const std::string> documents) {
  size_t total = 0;
  std::string block, out;
  for (const std::string& document : documents) {
    block += document;
    if (block.size() < kBlockBytes && &document != &documents.back()) continue;
    const int size = static_cast<int>(block.size());
    out.resize(LZ4_compressBound(size));
    total += LZ4_compress_default(block.data(), out.data(), size, static_cast<int>(out.size()));
    block.clear();
  }
  return static_cast<double>(total);
}

// Format 2 has a table of ids, and repeats the cluster key there and in every other entry.
size_t NewKeyBytes(const store::CollectionView& collection, bson::View document) {
  const store::Copy copy{.format = collection.definition().format,
                         .max_cluster_bytes = store::kMaxClusterBytes};
  if (copy.format.version == 1) return 0;
  store::DocumentKey key;
  key.Assign(copy, document);
  size_t bytes = key.bytes().size() + kTableEntryBytes;
  store::Entries entries;
  for (const store::BoundTarget& bound : collection.targets()) {
    if (!bound.live || bound.target.kind == store::TargetKind::kIds) continue;
    if (!bound.function->Generate(document, key, entries, store::kMaxEntryBytes)) {
      return store::kMaxEntryBytes;
    }
    bytes += entries.size() * (key.cluster().size() + kUnsharedIdBytes);
  }
  return bytes;
}

}  // namespace

uint64_t LiveBytes(const store::CollectionView& collection) {
  uint64_t bytes = 0;
  for (const store::Target& target : collection.layout().live.targets) {
    bytes += collection.snapshot().StoredBytes(target.prefix);
  }
  return bytes;
}

// The places are spread over the stored bytes, so each stands for an equal share of those.
CopySizes::Sample CopySizes::Take(const store::CollectionView& collection) {
  Sample sample{.targets = collection.layout().live.targets.size(), .bytes = collection.bytes()};
  std::mt19937_64 random(collection.definition().id);
  std::vector<std::string> places = collection.SplitPoints({}, kPlaces);
  places.emplace_back();
  std::ranges::shuffle(places, random);
  std::vector<std::string> documents;
  size_t read = 0;
  double visited = 0, in_order = 0;
  for (const std::string& place : places) {
    const size_t first = documents.size();
    size_t bson = 0, keys = 0;
    for (store::Cursor cursor = collection.ScanDocuments({place, ""});
         cursor.Valid() && bson < kBlockBytes; cursor.Next()) {
      bson += documents.emplace_back(cursor.value()).size();
      keys += NewKeyBytes(collection, cursor.document());
    }
    if (bson == 0) continue;
    const double stored = CompressedBytes(std::span(documents).subspan(first));
    ++visited;
    in_order += stored;
    sample.keys_per_stored += static_cast<double>(keys) / stored;
    sample.most_keys_per_bson =
        std::max(sample.most_keys_per_bson, static_cast<double>(keys) / static_cast<double>(bson));
    read += bson + keys;
    if (read > kMostSampleBytes) break;
  }
  if (documents.empty()) return sample;
  sample.keys_per_stored /= visited;
  std::ranges::shuffle(documents, random);
  sample.disorder = std::max(1.0, CompressedBytes(documents) / in_order);
  return sample;
}

uint64_t CopySizes::Growth(const store::CollectionView& collection) {
  const catalog::JobId job = collection.definition().migration;
  const store::Copy& live = collection.layout().live;
  std::erase_if(samples_, [&](const auto& each) {
    const auto& [id, sample] = each;
    return Clock::now() > sample.taken + kSampleLife ||
           (id == job &&
            (sample.targets != live.targets.size() || collection.bytes() > 2 * sample.bytes));
  });
  if (!samples_.contains(job)) samples_.emplace(job, Take(collection));
  const Sample& sample = samples_.at(job);
  const auto stored =
      static_cast<double>(collection.snapshot().StoredBytes(live.documents().prefix));
  // The stored bytes include memtables and dead versions, which the second bound leaves out.
  const double keys = std::min(sample.keys_per_stored * stored,
                               sample.most_keys_per_bson * static_cast<double>(collection.bytes()));
  return static_cast<uint64_t>(keys + (sample.disorder - 1) * stored);
}

}  // namespace underway::job
