#include "job/scan.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "store/flushed.h"

namespace underway::job {
namespace {

constexpr uint64_t kLeastWorkerBytes = 4 << 20;
constexpr uint64_t kMostWorkerBytes = 256 << 20;
// Small buffers sort within the processor's cache, so they grow only to keep the runs this few.
constexpr uint64_t kWantedRuns = 32;
constexpr uint64_t kUsualEntryBytes = 100;
constexpr int64_t kLeastPieceBytes = 4 << 20;
constexpr int64_t kPiecesPerThread = 32;
// A migration's runs are as large as the collection. Cut in this many segments, at most one of
// which is partly merged at any time, they shrink as fast as the new copy grows.
constexpr uint64_t kSegmentsPerRun = 8;
constexpr uint64_t kLeastSegmentBytes = 256 << 10;
// A round ends only when its buffers are written, and a crash loses the round. So buffers start
// with this much among all workers, and grow only while the disk takes them in time.
constexpr uint64_t kFirstSpillsBytes = 8 << 20;
constexpr uint64_t kLeastSpillBytes = 256 << 10;
constexpr double kSpillGrowth = 4;
constexpr std::chrono::duration<double> kSpillTime{2};
constexpr double kTurnSeconds = 0.7;
constexpr uint64_t kLeastTurnBytes = 16 << 20;  // Smaller runs would be merged twice.

uint64_t NextSpillBytes(uint64_t limit, uint64_t spilled, Clock::duration took) {
  const double scale = std::min(kSpillGrowth, kSpillTime / took);
  const auto fits = static_cast<uint64_t>(static_cast<double>(spilled) * scale);
  // A short spill that was in time says nothing against a longer one.
  return std::max(fits, scale < 1 ? kLeastSpillBytes : limit);
}

// A disk that is limited each way is kept busy by one worker writing while another reads. So they
// take short turns, and every other one begins with half of one.
uint64_t TurnBytes(bool first) {
  const double rate = runtime::Task::Current()->scheduler().disk_rate(runtime::kWrite);
  if (rate == runtime::kUnlimited) return std::numeric_limits<uint64_t>::max();
  const uint64_t bytes = std::max(kLeastTurnBytes, static_cast<uint64_t>(rate * kTurnSeconds));
  return first && Round::WorkerNumber() % 2 == 0 ? bytes / 2 : bytes;
}

// The table files of one round, listed when a worker first wants them.
class Tables {
 public:
  Tables(store::Store& store, const ScanSource& source) : store_(store), source_(source) {}

  const store::Flushed& Get() {
    const std::lock_guard lock(mutex_);
    if (!flushed_) {
      const std::shared_ptr<const store::Snapshot> snapshot = source_.snapshot();
      const store::Layout& layout = FindCollection(*snapshot, source_.collection).layout();
      flushed_.emplace(store_, layout.live.documents().prefix);
    }
    return *flushed_;
  }

 private:
  store::Store& store_;
  const ScanSource& source_;
  std::mutex mutex_;
  std::optional<store::Flushed> flushed_;
};

class Scanner {
 public:
  Scanner(Round& round, const ScanSource& source, Tables& tables, const SegmentFiles& files,
          SortBuffer& buffer, uint64_t spill_bytes, std::vector<Run>& out)
      : round_(round),
        source_(source),
        tables_(tables),
        files_(files),
        out_(out),
        spill_bytes_(spill_bytes),
        stride_(round, &Tally::scanned, 1),
        buffer_(buffer),
        multikey_(source.targets.size()) {}

  void Work() {
    while (const std::optional<Range> piece = round_.Claim()) Scan(*piece);
    Spill();
  }

  uint64_t spill_bytes() const { return spill_bytes_; }
  // Of the documents read and the entries made.
  uint64_t bytes() const { return bytes_; }

 private:
  void Scan(const Range& piece) {
    const store::KeyRange range{piece.begin, piece.end};
    if (source_.flushed()) return Read(store::Flushed::Scan(tables_.Get(), range), piece);
    const std::shared_ptr<const store::Snapshot> snapshot = source_.snapshot();
    Read(FindCollection(*snapshot, source_.collection)
             .ScanDocuments(range, store::Direction::kForward, store::Access::kBulk),
         piece);
  }

  void Read(auto cursor, Range rest) {
    for (; cursor.Valid(); cursor.Next()) {
      Add(cursor.key(), bson::View(cursor.value()), rest.begin);
      const bool more = stride_.Step(cursor.value().size());
      bytes_ += cursor.value().size();
      if (more && !buffer_.full() && buffer_.bytes() < std::min(spill_bytes_, turn_bytes_))
        continue;
      const std::string next = Successor(cursor.key());
      run_.sources.Add({std::exchange(rest.begin, next), next});
      if (!more) return;
      Spill();
    }
    run_.sources.Add(std::move(rest));
  }

  // The buffer's documents of this piece are those `from` that key on.
  void Add(std::string_view stored_key, bson::View document, std::string& from) {
    if (source_.new_copy) {
      key_.Assign(*source_.new_copy, document);
    } else {
      key_.Assign(stored_key, 0);
    }
    for (size_t slot = 0; slot < source_.targets.size(); ++slot) {
      if (!source_.targets[slot]) continue;
      source_.targets[slot]->Generate(document, key_, entries_);
      for (const store::Entry& entry : entries_) {
        // One document's entries may fill many runs. It is among the sources of each.
        if (buffer_.full()) {
          run_.sources.Add({std::exchange(from, stored_key), Successor(stored_key)});
          Spill();
        }
        buffer_.Add(slot, entry.key, entry.value);
      }
      for (uint32_t bits = entries_.multikey() & ~multikey_[slot]; bits != 0; bits &= bits - 1) {
        buffer_.Add(slot, store::MultikeyKey(std::countr_zero(bits)), {});
      }
      multikey_[slot] |= entries_.multikey();
    }
    ++run_.documents;
  }

  void Spill() {
    const uint64_t spilled = buffer_.bytes();
    const Clock::time_point began = Clock::now();
    WriteRun();
    turn_bytes_ = TurnBytes(/*first=*/false);
    spill_bytes_ = NextSpillBytes(spill_bytes_, spilled, Clock::now() - began);
    if (!source_.new_copy) bytes_ += spilled;
  }

  void WriteRun() {
    const uint64_t segment_bytes =
        source_.new_copy ? std::max(kLeastSegmentBytes, buffer_.bytes() / kSegmentsPerRun)
                         : std::numeric_limits<uint64_t>::max();
    std::optional<SegmentWriter> writer;
    bool documents = source_.new_copy.has_value();
    const auto finish = [&] {
      run_.segments.push_back(writer->Finish());
      round_.Wrote(writer->file_bytes());
      writer.reset();
    };
    buffer_.Drain([&](std::string_view key, std::string_view value) {
      // The documents come first, and are freed without waiting for the indexes.
      if (documents && key[0] != 0) {
        documents = false;
        if (writer && writer->raw_bytes() >= kLeastSegmentBytes) finish();
      }
      if (!writer) writer.emplace(files_);
      writer->Add(key, value);
      if (writer->raw_bytes() >= segment_bytes) finish();
    });
    if (writer) finish();
    round_.Finish(run_.sources, [&] {
      if (!run_.segments.empty()) out_.push_back(std::move(run_));
    });
    run_ = {};
    // Each run stands alone, since any other may be lost.
    std::ranges::fill(multikey_, 0);
  }

  Round& round_;
  const ScanSource& source_;
  Tables& tables_;
  const SegmentFiles& files_;
  std::vector<Run>& out_;
  uint64_t spill_bytes_;
  uint64_t turn_bytes_ = TurnBytes(/*first=*/true);
  uint64_t bytes_ = 0;
  Round::Stride stride_;
  SortBuffer& buffer_;
  Run run_;                         // What `buffer_` will become.
  std::vector<uint32_t> multikey_;  // By slot: the multikey entries in `buffer_`.
  store::DocumentKey key_;
  store::Entries entries_;
};

uint64_t WorkerBytes(const ScanSource& source) {
  const std::shared_ptr<const store::Snapshot> snapshot = source.snapshot();
  const store::CollectionView& collection = FindCollection(*snapshot, source.collection);
  const uint64_t bytes = collection.count() * source.targets.size() * kUsualEntryBytes +
                         (source.new_copy ? collection.bytes() : 0);
  return std::clamp(bytes / kWantedRuns, 2 * kLeastWorkerBytes, kMostWorkerBytes);
}

}  // namespace

const store::CollectionView& FindCollection(const store::Snapshot& snapshot,
                                            catalog::CollectionId id) {
  const store::CollectionView* collection = snapshot.FindCollection(id);
  if (collection == nullptr) Fail(Code::kIndexBuildAborted, "the collection was dropped");
  return *collection;
}

std::vector<std::string> PlanScan(const Context& context, const store::CollectionView& collection,
                                  RangeSet& left) {
  // Whatever appears past the last key is written while the job buffers, so the scan can end.
  const store::Cursor last = collection.ScanDocuments({}, store::Direction::kBackward);
  left.Remove({last.Valid() ? Successor(last.key()) : "", AllKeys().end});
  const int64_t parts = std::min(collection.bytes() / kLeastPieceBytes,
                                 kPiecesPerThread * static_cast<int64_t>(context.Threads()));
  if (left.empty() || parts <= 1) return {};
  return collection.SplitPoints({left.ranges().front().begin, left.ranges().back().end}, parts);
}

void ScanRound(const Context& context, const ScanSource& source, const SegmentFiles& files,
               const std::vector<std::string>& cuts, DiskSpeed& speed, ScanBuffers& buffers,
               RangeSet& left, RunSet& runs) {
  Round round(context, left.CutAt(cuts),
              {.least_worker_bytes = std::min(kLeastWorkerBytes, context.options.memory_bytes / 4),
               .most_worker_bytes = WorkerBytes(source),
               .most_workers = speed.workers().value_or(context.Threads()),
               .write_bytes = context.WritableBytes()});
  // The rest is for the store's read-ahead and the segment being written.
  buffers.Fit(round.workers(), round.worker_bytes() * 3 / 4);
  std::vector<Run> made;
  Tables tables(context.store, source);
  const uint64_t spill_bytes =
      speed.spill_bytes != 0 ? speed.spill_bytes : kFirstSpillsBytes / context.Threads();
  std::vector<uint64_t> learned;
  speed.BeginRound();
  round.Run([&] {
    SortBuffer& buffer = buffers.of(Round::WorkerNumber());
    Scanner scanner(round, source, tables, files, buffer, spill_bytes, made);
    scanner.Work();
    speed.Add(scanner.bytes());
    if (scanner.bytes() > 0) round.Finish({}, [&] { learned.push_back(scanner.spill_bytes()); });
  });
  speed.EndRound();
  // The median: some workers may have had little time.
  std::ranges::sort(learned);
  if (!learned.empty()) speed.spill_bytes = learned[learned.size() / 2];
  left.Remove(round.done());
  std::ranges::move(made, std::back_inserter(runs.runs));
}

}  // namespace underway::job
