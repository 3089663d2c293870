#include "job/migration/copy_size.h"

#include <lz4.h>

#include <algorithm>
#include <random>
#include <span>

#include "base/last_key.h"
#include "engine/dense_block.h"

namespace underway::job {
namespace {

constexpr std::chrono::minutes kSampleLife{10};
constexpr size_t kUsualKeyBytes = 1 << 20;  // Of one document in one index.
constexpr size_t kPlaces = 128;
constexpr size_t kMostSampleBytes = 16 << 20;  // Of documents and their keys.
constexpr size_t kBlockBytes = 8 << 10;        // As in a table of documents.
constexpr size_t kTableEntryBytes = 8;         // Lengths, a tag and a filter's bits.
constexpr size_t kUnsharedIdBytes = 4;         // For what compression found beyond an id's start.

// Of documents in a table, before set version 9 and from then on.
struct PackedBytes {
  double lz4 = 0, dense = 0;
};

size_t CompressedBytes(const std::string& block) {
  const int size = static_cast<int>(block.size());
  std::string out(LZ4_compressBound(size), '\0');
  return LZ4_compress_default(block.data(), out.data(), size, static_cast<int>(out.size()));
}

// As an entry without a key.
void AddToBlock(std::string& block, std::string_view document) {
  PutBytes(block.append(2, '\0'), document);
}

// Empties it.
void Weigh(std::string& block, engine::DenseCoder& coder, PackedBytes& total) {
  const size_t lz4 = CompressedBytes(block);
  block.reserve(block.size() + kPaddingBytes);
  ByteBuffer dense;
  total.lz4 += static_cast<double>(lz4);
  total.dense +=
      static_cast<double>(coder.Append(block, dense) ? std::min(lz4, dense.size()) : lz4);
  block.clear();
}

PackedBytes Weigh(std::span<const std::string> documents) {
  PackedBytes total;
  engine::DenseCoder coder(engine::DenseCoder::Of::kRun);
  std::string block;
  for (const std::string& document : documents) {
    AddToBlock(block, document);
    if (block.size() >= kBlockBytes || &document == &documents.back()) Weigh(block, coder, total);
  }
  return total;
}

// False if they are too costly to make. Large ones are made by one thread at a time, for the
// memory.
bool VisitEntries(const store::TargetFunction& function, bson::View document,
                  const store::DocumentKey& key, store::Entries& usual, const auto& visit) {
  if (function.Generate(document, key, usual, kUsualKeyBytes)) {
    visit(usual);
    return true;
  }
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  store::Entries large;
  if (!function.Generate(document, key, large, store::kMaxEntryBytes)) return false;
  visit(large);
  return true;
}

store::Copy NewCopy(const catalog::Format& format) {
  return {.format = format, .max_cluster_bytes = store::kMaxClusterBytes};
}

// Format 2 has a table of ids, and repeats the cluster key there and in every other entry. What an
// id shares with the one before counts too, since neighbours in an index now come in another order.
// The old index holds the rest already. `last_id` is empty for a document that follows no other.
size_t NewKeyBytes(const store::CollectionView& collection, const catalog::Format& to,
                   bson::View document, std::string& last_id) {
  const store::Copy copy = NewCopy(to);
  if (copy.format.version == 1) return 0;
  store::DocumentKey key;
  key.Assign(copy, document);
  const std::string_view id = key.id();
  const size_t shared =
      last_id.empty() ? id.size() : std::ranges::mismatch(id, last_id).in1 - id.begin();
  const size_t added = key.cluster().size() + std::min(id.size(), shared + kUnsharedIdBytes);
  last_id = id;
  size_t bytes = key.bytes().size() + kTableEntryBytes;
  store::Entries entries;
  for (const store::BoundTarget& bound : collection.targets()) {
    if (!bound.live || bound.target.kind == store::TargetKind::kIds) continue;
    if (bound.function->IsTooCostly(document)) continue;
    const auto add = [&](const store::Entries& made) { bytes += made.size() * added; };
    if (!VisitEntries(*bound.function, document, key, entries, add)) bytes += store::kMaxEntryBytes;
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
CopySizes::Sample CopySizes::Take(const store::CollectionView& collection,
                                  const catalog::Format& to) {
  Sample sample{.targets = collection.layout().live.targets.size(), .bytes = collection.bytes()};
  std::mt19937_64 random(collection.definition().id);
  std::vector<std::string> places = collection.SplitPoints({}, kPlaces);
  places.emplace_back();
  std::ranges::shuffle(places, random);
  std::vector<std::string> documents;
  size_t read = 0;
  double visited = 0;
  PackedBytes in_order;
  for (const std::string& place : places) {
    const size_t first = documents.size();
    size_t bson = 0, keys = 0;
    std::string last_id;
    for (store::Cursor cursor = collection.ScanDocuments({place, ""});
         cursor.Valid() && bson < kBlockBytes; cursor.Next()) {
      bson += documents.emplace_back(cursor.value()).size();
      keys += NewKeyBytes(collection, to, cursor.document(), last_id);
    }
    if (bson == 0) continue;
    const PackedBytes stored = Weigh(std::span(documents).subspan(first));
    ++visited;
    in_order = {in_order.lz4 + stored.lz4, in_order.dense + stored.dense};
    sample.keys_per_stored += static_cast<double>(keys) / stored.dense;
    sample.most_keys_per_bson =
        std::max(sample.most_keys_per_bson, static_cast<double>(keys) / static_cast<double>(bson));
    read += bson + keys;
    if (read > kMostSampleBytes) break;
  }
  if (documents.empty()) return sample;
  sample.keys_per_stored /= visited;
  std::ranges::shuffle(documents, random);
  const PackedBytes mixed = Weigh(documents);
  sample.disorder = std::max({1.0, mixed.lz4 / in_order.lz4, mixed.dense / in_order.dense});
  return sample;
}

void CopySizes::SetOutgrown(catalog::JobId job) {
  const std::lock_guard lock(mutex_);
  outgrown_.insert(job);
}

bool CopySizes::HasOutgrown(catalog::JobId job) {
  const std::lock_guard lock(mutex_);
  return outgrown_.contains(job);
}

uint64_t CopySizes::Growth(const store::CollectionView& collection) {
  const std::lock_guard lock(mutex_);
  const catalog::JobId job = collection.definition().migration;
  const store::Copy& live = collection.layout().live;
  std::erase_if(samples_, [&](const auto& each) {
    const auto& [id, sample] = each;
    return Clock::now() > sample.taken + kSampleLife ||
           (id == job &&
            (sample.targets != live.targets.size() || collection.bytes() > 2 * sample.bytes));
  });
  const std::optional<store::Copy>& next = collection.layout().next;
  const catalog::Format& to = next ? next->format : collection.definition().format;
  if (!samples_.contains(job)) samples_.emplace(job, Take(collection, to));
  return Scale(samples_.at(job), collection);
}

uint64_t CopySizes::GrowthTo(const store::CollectionView& collection, const catalog::Format& to) {
  return Scale(Take(collection, to), collection);
}

uint64_t CopySizes::Scale(const Sample& sample, const store::CollectionView& collection) {
  const store::Copy& live = collection.layout().live;
  const auto stored =
      static_cast<double>(collection.snapshot().StoredBytes(live.documents().prefix));
  // The stored bytes include memtables and dead versions, which the second bound leaves out.
  const double keys = std::min(sample.keys_per_stored * stored,
                               sample.most_keys_per_bson * static_cast<double>(collection.bytes()));
  return static_cast<uint64_t>(keys + (sample.disorder - 1) * stored);
}

}  // namespace underway::job
