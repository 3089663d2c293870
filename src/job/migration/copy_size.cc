#include "job/migration/copy_size.h"

#include <lz4.h>

#include <algorithm>
#include <span>

#include "base/last_key.h"

namespace underway::job {
namespace {

constexpr std::chrono::minutes kSampleLife{10};
// Each new measure takes the member out of service, so it is due only if a delete may have helped.
constexpr std::chrono::hours kMeasureLife{1};
constexpr double kShrunkShare = 0.9;
constexpr size_t kMixedDocuments = 256;
constexpr size_t kUsualKeyBytes = 1 << 20;    // Of one document in one index.
constexpr size_t kLeastRunBytes = 256 << 10;  // Of documents and their entries.
constexpr size_t kPlaces = 128;
constexpr size_t kMostSampleBytes = 16 << 20;  // Of documents and their keys.
constexpr size_t kBlockBytes = 8 << 10;        // As in a table of documents.
constexpr size_t kTableEntryBytes = 8;         // Lengths, a tag and a filter's bits.
constexpr size_t kUnsharedIdBytes = 4;         // For what compression found beyond an id's start.
constexpr size_t kIndexBlockBytes = 4 << 10;
constexpr size_t kLeastCompressedBytes = 32;  // Of a key.
constexpr size_t kMatchBytes = 8;    // For the matches that the rest of an entry interrupts.
constexpr int kRunAcceleration = 8;  // Of LZ4.

size_t CompressedBytes(const std::string& block, int acceleration = 1) {
  const int size = static_cast<int>(block.size());
  std::string out(LZ4_compressBound(size), '\0');
  return LZ4_compress_fast(block.data(), out.data(), size, static_cast<int>(out.size()),
                           acceleration);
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

GrowthMeter::GrowthMeter(const store::CollectionView& collection)
    : collection_(collection), random_(collection.definition().id) {}

void GrowthMeter::AddEntries(bson::View document) {
  const store::Copy copy = NewCopy(collection_.definition().format);
  key_.Assign(copy, document);
  const size_t doc_key_bytes = key_.bytes().size();
  // In the table of ids, and in that of the documents.
  if (copy.format.version == 2) key_bytes_ += 2 * doc_key_bytes + kTableEntryBytes;
  store::Prefix index;
  const auto add = [&](const store::Entries& entries) {
    for (const store::Entry entry : entries) {
      key_bytes_ += doc_key_bytes + entry.value.size() + kTableEntryBytes;
      run_.emplace_back(index, entry.key.substr(0, entry.key.size() - doc_key_bytes));
      run_bytes_ += entry.key.size();
      if (run_bytes_ >= kLeastRunBytes) EndRun();
    }
  };
  for (const store::BoundTarget& bound : collection_.targets()) {
    index = bound.target.prefix;
    if (!bound.live || bound.target.kind != store::TargetKind::kIndex) continue;
    if (bound.function->IsTooCostly(document)) continue;
    if (!VisitEntries(*bound.function, document, key_, entries_, add))
      key_bytes_ += store::kMaxEntryBytes;
  }
  run_bytes_ += document.bytes().size();
  if (run_bytes_ >= kLeastRunBytes) EndRun();
}

// Only what neighbours share at their start is sure to be shared in a larger run too. Long rests
// may compress, and short ones have too much between them.
void GrowthMeter::EndRun() {
  std::ranges::sort(run_);
  std::string block;
  size_t keys = 0;
  store::Prefix index;
  const auto end_block = [&] {
    if (keys == 0) return;
    const size_t compressed = CompressedBytes(block, kRunAcceleration) + keys * kMatchBytes;
    Sum::Rests& rests = rests_[index];
    rests.plain += block.size();
    rests.compressed += std::min(block.size(), compressed);
    block.clear();
    keys = 0;
  };
  for (size_t i = 0; i < run_.size(); ++i) {
    const std::string& key = run_[i].second;
    const bool follows = i > 0 && run_[i - 1].first == run_[i].first;
    if (!follows || block.size() >= kIndexBlockBytes) end_block();
    const std::string_view last = follows ? run_[i - 1].second : std::string_view();
    const std::string_view rest(std::ranges::mismatch(key, last).in1, key.end());
    key_bytes_ += rest.size();
    if (rest.size() < kLeastCompressedBytes) continue;
    index = run_[i].first;
    block += rest;
    ++keys;
  }
  end_block();
  run_.clear();
  run_bytes_ = 0;
}

uint64_t GrowthMeter::Growth(const store::CollectionView& collection, const Sum& sum) {
  uint64_t freed = 0;
  for (const store::Target& target : collection.layout().live.targets) {
    if (target.kind == store::TargetKind::kDocuments) continue;
    const uint64_t stored = collection.snapshot().StoredBytes(target.prefix);
    freed += stored;
    // Keys may be alike only among nearby documents. So they compress no better than the old index.
    if (const auto found = sum.rests.find(target.prefix); found != sum.rests.end()) {
      const auto [plain, compressed] = found->second;
      freed += plain - std::clamp(stored, compressed, plain);
    }
  }
  return sum.bytes - std::min(sum.bytes, freed);
}

void GrowthMeter::Add(bson::View document) {
  AddEntries(document);
  const std::string_view bytes = document.bytes();
  if (bytes.size() >= kBlockBytes) return;
  bytes_ += bytes.size();
  const uint64_t place = random_() % ++documents_;
  if (mixed_.size() < kMixedDocuments) {
    mixed_.emplace_back(bytes);
    std::swap(mixed_.back(), mixed_[place]);
  } else if (place < kMixedDocuments) {
    mixed_[place] = bytes;
  }
  AddToBlock(block_, bytes);
  if (block_.size() >= kBlockBytes) Weigh(block_, coder_, in_order_);
}

GrowthMeter::Sum GrowthMeter::Finish() {
  EndRun();
  if (mixed_.empty()) return {key_bytes_, rests_};
  Weigh(block_, coder_, in_order_);
  double chosen = 0;
  for (const std::string& document : mixed_) chosen += static_cast<double>(document.size());
  const double scale = static_cast<double>(bytes_) / chosen;
  const PackedBytes mixed = Weigh(mixed_);
  const double growth =
      std::max({0.0, mixed.lz4 * scale - in_order_.lz4, mixed.dense * scale - in_order_.dense});
  return {key_bytes_ + static_cast<uint64_t>(growth), rests_};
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

void CopySizes::SetMeasured(const store::CollectionView& collection, uint64_t growth) {
  const std::lock_guard lock(mutex_);
  measures_[collection.definition().migration] = {
      .targets = collection.layout().live.targets.size(),
      .bytes = collection.bytes(),
      .growth = growth};
}

uint64_t CopySizes::Measured(const store::CollectionView& collection) {
  const catalog::JobId job = collection.definition().migration;
  std::erase_if(measures_, [&](const auto& each) {
    const auto& [id, measure] = each;
    const bool shrunk =
        collection.layout().live.targets.size() < measure.targets ||
        static_cast<double>(collection.bytes()) < kShrunkShare * static_cast<double>(measure.bytes);
    return Clock::now() > measure.taken + kMeasureLife || (id == job && shrunk);
  });
  return measures_.contains(job) ? measures_.at(job).growth : 0;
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
  if (!samples_.contains(job))
    samples_.emplace(job, Take(collection, collection.definition().format));
  return std::max(Scale(samples_.at(job), collection), Measured(collection));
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
