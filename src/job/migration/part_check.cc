#include "job/migration/part_check.h"

#include <algorithm>

#include "job/scan.h"

namespace underway::job {
namespace {

using store::DocumentScan;
using store::SideRecord;

constexpr uint64_t kLeastPieceDocuments = 50'000;
constexpr uint64_t kPiecesPerThread = 8;
constexpr char kData = static_cast<char>(store::Section::kData);

uint32_t ChecksumOf(std::string_view value) { return column::DocumentChecksum(bson::View(value)); }

// One target's tables, beneath its frozen and its open side buffer.
class BufferedScan {
 public:
  BufferedScan(const std::map<store::Prefix, store::DocumentSource>& sources,
               const store::Target& target, const store::KeyRange& range)
      : tables_(sources.at(target.prefix), range),
        frozen_(sources.at(target.frozen), range),
        open_(sources.at(target.side), range) {
    Choose();
  }

  bool Valid() const { return valid_; }
  void Next() {
    for (DocumentScan* scan : {&tables_, &frozen_, &open_}) {
      if (Has(*scan)) scan->Next();
    }
    Choose();
  }
  std::string_view key() const { return key_.view(); }

  // Each is null or none if it lacks the key.
  DocumentScan* tables() { return Has(tables_) ? &tables_ : nullptr; }
  std::optional<SideRecord> frozen() { return RecordOf(frozen_); }
  std::optional<SideRecord> open() { return RecordOf(open_); }

 private:
  bool Has(const DocumentScan& scan) const { return scan.Valid() && scan.key() == key(); }
  std::optional<SideRecord> RecordOf(DocumentScan& scan) const {
    return Has(scan) ? std::optional(SideRecord::Decode(scan.document().bytes())) : std::nullopt;
  }
  void Choose() {
    const DocumentScan* first = nullptr;
    for (const DocumentScan* scan : {&tables_, &frozen_, &open_}) {
      if (scan->Valid() && (first == nullptr || scan->key() < first->key())) first = scan;
    }
    valid_ = first != nullptr;
    if (valid_) key_.assign(first->key());
  }

  DocumentScan tables_, frozen_, open_;
  ByteBuffer key_;
  bool valid_ = false;
};

}  // namespace

PartCheck::PartCheck(const Environment& env, catalog::CollectionId id) : env_(env) {
  const std::shared_ptr<const store::Snapshot> current = env.store.Current();
  const store::CollectionView& collection = FindCollection(*current, id);
  ns_ = collection.definition().ns;
  layout_ = collection.layout();
  if (!layout_.frontier) Fail(Code::kIndexBuildAborted, "the job's copy was dropped");
  targets_ = {layout_.live.documents(), layout_.next->documents(), layout_.locator()};
  snapshot_ = store::DurableSnapshot::Open(env.store, id);
  if (!Resume()) {
    std::vector<store::Prefix> prefixes{targets_[kOld].prefix};
    for (const store::Target& target : std::span(targets_).subspan(kNew)) {
      prefixes.insert(prefixes.end(), {target.prefix, target.frozen, target.side});
    }
    snapshot_.reset();
    snapshot_ = store::DurableSnapshot::Take(env.store, id, prefixes);
    env.progress.Checkpointed();
    const std::string old = SlotRange(kOld).begin;
    left_ = RangeSet({SlotRange(kNew).begin, SlotRange(kSlots).begin});
    left_.Add({old + layout_.frontier->moved, old + layout_.frontier->part_end});
  }
  Open(collection);
}

// Each part has buffers of its own.
std::string PartCheck::Identity() const { return fmt::format("part {}", targets_[kNew].frozen.id); }

bool PartCheck::Resume() {
  const std::optional<std::string> note = snapshot_ ? snapshot_->Note() : std::nullopt;
  std::string head;
  PutBytes(head, Identity());
  if (!note || !note->starts_with(head)) return false;
  Reader in(std::string_view(*note).substr(head.size()));
  for (Sum& sum : sums_) sum = in.Fixed<Sum>();
  while (!in.done()) left_.Add({std::string(in.Bytes()), std::string(in.Bytes())});
  return true;
}

void PartCheck::Save() {
  std::string note;
  PutBytes(note, Identity());
  for (const Sum& sum : sums_) PutFixed(note, sum);
  for (const Range& range : left_.ranges()) {
    PutBytes(note, range.begin);
    PutBytes(note, range.end);
  }
  snapshot_->SetNote(note);
  env_.progress.Checkpointed();
}

void PartCheck::Open(const store::CollectionView& collection) {
  const uint64_t documents = env_.progress.Read().tally.documents;
  weight_ = env_.throttle.Weight(1, env_.progress.ScanShare(documents)) / int{kSlots};
  const uint64_t pieces =
      std::min(documents / kLeastPieceDocuments, kPiecesPerThread * env_.Threads());
  std::vector<std::string> old_key;
  if (layout_.live.format.version == 2) old_key = {"_id", layout_.live.format.cluster_by};
  const std::array paths{column::Paths::Checksums(), column::Paths::Checksums(old_key),
                         column::Paths::Whole()};
  const store::KeyRange part{kData + layout_.frontier->moved, kData + layout_.frontier->part_end};
  for (size_t slot = 0; slot < kSlots; ++slot) {
    const store::Target& target = targets_[slot];
    if (slot != kOld) snapshot_->Ignore(target.prefix, layout_.frontier->earlier_tables);
    sources_.try_emplace(target.prefix, *snapshot_, target.prefix, paths[slot]);
    for (const store::Prefix side : {target.frozen, target.side}) {
      if (side) sources_.try_emplace(side, *snapshot_, side, column::Paths::Whole());
    }
    for (const std::string& cut : collection.snapshot().SplitPoints(
             target.prefix, slot == kNew ? store::KeyRange::Within({&kData, 1}) : part, pieces)) {
      cuts_.push_back(SlotRange(slot).begin + cut.substr(1));
    }
    cuts_.push_back(SlotRange(slot).end);
  }
}

bool PartCheck::Advance() {
  if (!left_.empty()) {
    Round round(env_, left_.CutAt(cuts_), {});
    round.Run([&] {
      Round::Stride stride(round, &Tally::compared, weight_);
      while (std::optional<Range> piece = round.Claim()) {
        const auto slot = static_cast<Slot>(piece->begin[0]);
        Sum sum;
        slot == kOld ? ReadOld(*piece, stride, sum) : ReadBuffered(slot, *piece, stride, sum);
        round.Finish(RangeSet(*piece), [&] {
          sums_[slot].count += sum.count;
          sums_[slot].documents += sum.documents;
          sums_[slot].places += sum.places;
          sums_[slot].unmerged += sum.unmerged;
        });
      }
    });
    left_.Remove(round.done());
    Save();
    if (!left_.empty()) return true;
  }
  Judge();
  return false;
}

// Both cut `piece` short if the round ends first.
void PartCheck::ReadOld(Range& piece, Round::Stride& stride, Sum& sum) const {
  for (DocumentScan scan(sources_.at(targets_[kOld].prefix), sort::EntryRange(piece)); scan.Valid();
       scan.Next()) {
    ++sum.count;
    sum.documents += Checksum(scan.key(), scan.checksum());
    if (stride.Step(0)) continue;
    piece.end = piece.begin[0] + Successor(scan.key());
    return;
  }
}

void PartCheck::ReadBuffered(Slot slot, Range& piece, Round::Stride& stride, Sum& sum) const {
  const bool clustered = layout_.next->format.version == 2;
  store::DocumentKey old_key;
  const auto is_of_part = [&](std::string_view key) {
    return key >= layout_.frontier->moved && key < layout_.frontier->part_end;
  };
  for (BufferedScan scan(sources_, targets_[slot], sort::EntryRange(piece)); scan.Valid();
       scan.Next()) {
    DocumentScan* const stored = scan.tables();
    const auto stored_checksum = [&] {
      return slot == kNew ? stored->checksum() : ChecksumOf(stored->document().bytes());
    };
    if (const std::optional<SideRecord> frozen = scan.frozen()) {
      const bool merged = frozen->put
                              ? stored != nullptr && stored_checksum() == ChecksumOf(frozen->value)
                              : stored == nullptr;
      sum.unmerged += merged ? 0 : 1;
    }
    const std::optional<SideRecord> open = scan.open();
    if (open ? open->put : stored != nullptr) {
      const auto value = [&] { return open ? bson::View(open->value) : stored->document(); };
      std::string_view key = scan.key(), cluster_key;
      if (slot == kLocator) {
        cluster_key = value().bytes();
      } else {
        cluster_key = key.substr(0, clustered ? bson::KeySize(key) : 0);
        key.remove_prefix(cluster_key.size());
        if (layout_.live.format.version == 2) {
          old_key.Assign(layout_.live, value());
          key = old_key.bytes();
        }
      }
      if (is_of_part(key)) {
        ++sum.count;
        sum.places += Checksum(key, Checksum(cluster_key));
        if (slot == kNew) {
          sum.documents += Checksum(key, open ? ChecksumOf(open->value) : stored->checksum());
        }
      }
    }
    if (stride.Step(0)) continue;
    piece.end = piece.begin[0] + Successor(scan.key());
    return;
  }
}

void PartCheck::Judge() const {
  const auto& [old, copy, locator] = sums_;
  if (old.count == copy.count && old.documents == copy.documents && locator.count == copy.count &&
      locator.places == copy.places && copy.unmerged + locator.unmerged == 0) {
    return;
  }
  Fail(Code::kDataCorruptionDetected,
       "a part of the new copy of {} differs from the old one, and is made again: it has {} "
       "documents and {} places for {}, and lacks {} changes",
       ns_, copy.count, locator.count, old.count, copy.unmerged + locator.unmerged);
}

}  // namespace underway::job
