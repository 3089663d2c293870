#include "job/merge.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "job/merger.h"

namespace underway::job {
namespace {

constexpr size_t kMaxOpenFiles = 1024;
constexpr uint64_t kWriterBytes = 3 << 20;  // The buffers of the file being written.
// A table keeps its index and filter in memory until it is finished.
constexpr uint64_t kTableBytesPerEntry = 16;
constexpr uint64_t kMostWorkerBytes = 64 << 20;
constexpr uint64_t kMostTableBytes = 256 << 20;
constexpr uint64_t kLeastPieceBytes = 512 << 10;
constexpr uint64_t kUsualPieceBytes = 64 << 20;
constexpr uint64_t kPiecesPerThread = 6;
constexpr uint64_t kMostPieces = 1024;
constexpr size_t kTablesPerIngest = 16;  // Apply pauses for each ingest, and longer for more.

RoundLimits LimitsFor(const Context& context, std::span<const Run> runs, uint64_t write_bytes) {
  const uint64_t least = BlockBytes(runs) + kWriterBytes;
  return {.least_worker_bytes = least,
          .most_worker_bytes = std::max(least, kMostWorkerBytes),
          .most_workers = kMaxOpenFiles / (runs.size() + 1),
          .write_bytes = std::min(write_bytes, context.WritableBytes())};
}

// Merges one range of one target.
class TableMerger {
 public:
  TableMerger(const Context& context, Round& round, const SegmentFiles& files,
              std::span<const Run> runs, const store::Target& target, const Range& piece)
      : context_(context),
        round_(round),
        piece_(piece),
        target_(target.prefix),
        most_entries_(round.worker_bytes() / 2 / kTableBytesPerEntry),
        snapshot_(context.store.Current()),
        runs_(files, runs, piece),
        side_(snapshot_->Scan(target.frozen, SideRange(piece))) {}

  void Merge(Round::Stride& stride, std::vector<store::TableWriter>& out) {
    for (bool more = true; more && (runs_.Valid() || side_.Valid());) {
      const int order = !side_.Valid() ? -1 : !runs_.Valid() ? 1 : run_key().compare(side_.key());
      const size_t bytes = order < 0 ? Put(run_key(), runs_.value()) : PutSideRecord();
      more = order <= 0 ? stride.Step(bytes) : stride.StepUncounted(bytes);
      if (order <= 0) runs_.Next();
      if (order >= 0) side_.Next();
    }
    FinishTable();
    round_.Finish(RangeSet({piece_.begin, FirstUnmerged()}),
                  [&] { std::ranges::move(finished_, std::back_inserter(out)); });
  }

 private:
  static store::KeyRange SideRange(const Range& piece) {
    return {piece.begin.substr(1), piece.end[0] == piece.begin[0] ? piece.end.substr(1) : ""};
  }

  std::string_view run_key() const { return runs_.key().substr(1); }

  std::string FirstUnmerged() const {
    std::string next = runs_.Valid() ? std::string(runs_.key()) : piece_.end;
    if (side_.Valid()) next = std::min(next, piece_.begin[0] + std::string(side_.key()));
    return next;
  }

  size_t PutSideRecord() {
    const store::SideRecord record = store::SideRecord::Decode(side_.value());
    return record.put ? Put(side_.key(), record.value) : 0;
  }

  size_t Put(std::string_view key, std::string_view value) {
    if (!table_) table_.emplace(context_.store, target_);
    table_->Add(key, value);
    const size_t bytes = key.size() + value.size();
    table_bytes_ += bytes;
    if (table_bytes_ >= kMostTableBytes || table_->entries() >= most_entries_) FinishTable();
    return bytes;
  }

  void FinishTable() {
    if (!table_) return;
    table_->Finish();
    round_.Wrote(table_->file_bytes());
    finished_.push_back(*std::exchange(table_, std::nullopt));
    table_bytes_ = 0;
    context_.memory.ReturnFreedPages();
  }

  const Context& context_;
  Round& round_;
  const Range& piece_;
  const store::Prefix target_;
  const uint64_t most_entries_;
  const std::shared_ptr<const store::Snapshot> snapshot_;
  Merger runs_;
  store::Cursor side_;
  std::optional<store::TableWriter> table_;
  uint64_t table_bytes_ = 0;
  std::vector<store::TableWriter> finished_;
};

}  // namespace

FanIn FanInOf(const Options& options) {
  return {.runs = options.max_fan_in, .bytes = options.memory_bytes / 4};
}

std::vector<std::string> PlanMerge(const Context& context, const SegmentFiles& files,
                                   std::span<const Run> runs) {
  const uint64_t bytes = RawBytes(runs);
  // A migration needs more, to free its runs in small steps.
  const uint64_t per_thread = files.compress ? 4 * kPiecesPerThread : kPiecesPerThread;
  const uint64_t wanted = std::max(bytes / kUsualPieceBytes, per_thread * context.Threads());
  return SplitRuns(files, runs, std::min({wanted, bytes / kLeastPieceBytes, kMostPieces}));
}

void ConsolidateRound(const Context& context, const SegmentFiles& files,
                      const std::vector<std::string>& cuts, RunSet& runs) {
  const std::vector<Run>& inputs = runs.consolidation->inputs;
  Round round(context, runs.consolidation->left.CutAt(cuts),
              LimitsFor(context, inputs, std::numeric_limits<uint64_t>::max()));
  std::vector<Segment> made;
  round.Run([&] {
    Round::Stride stride(round, nullptr, 0);
    while (const std::optional<Range> piece = round.Claim()) {
      Merger merger(files, inputs, *piece);
      if (!merger.Valid()) {
        round.Finish(RangeSet(*piece), [] {});
        continue;
      }
      SegmentWriter writer(files);
      for (bool more = true; more && merger.Valid(); merger.Next()) {
        writer.Add(merger.key(), merger.value());
        more = stride.Step(merger.value().size());
      }
      Segment segment = writer.Finish();
      // Exact bounds, which put the segments of different workers in order.
      segment.keys = {piece->begin, merger.Valid() ? std::string(merger.key()) : piece->end};
      round.Wrote(writer.file_bytes());
      context.memory.ReturnFreedPages();
      round.Finish(RangeSet(segment.keys), [&] { made.push_back(std::move(segment)); });
    }
  });
  runs.Consolidated(std::move(made), round.done());
}

void MergeRound(const Context& context, const SegmentFiles& files,
                std::span<const store::Target> targets, const std::vector<std::string>& cuts,
                uint64_t write_bytes, RangeSet& left, RunSet& runs) {
  std::vector<std::string> all_cuts = cuts;
  for (size_t slot = 0; slot < targets.size(); ++slot) all_cuts.push_back(SlotRange(slot).end);
  std::ranges::sort(all_cuts);
  Round round(context, left.CutAt(all_cuts), LimitsFor(context, runs.runs, write_bytes));
  const double weight = context.progress.Read().tally.EntryWeight();
  std::vector<store::TableWriter> tables;
  round.Run([&] {
    Round::Stride stride(round, &Tally::merged, weight);
    while (const std::optional<Range> piece = round.Claim()) {
      const store::Target& target = targets[static_cast<uint8_t>(piece->begin[0])];
      TableMerger(context, round, files, runs.runs, target, *piece).Merge(stride, tables);
    }
  });
  for (std::span rest(tables); !rest.empty();) {
    const size_t count = std::min(rest.size(), kTablesPerIngest);
    context.store.Ingest(rest.first(count));
    context.memory.ReturnFreedPages();
    rest = rest.subspan(count);
  }
  left.Remove(round.done());
  runs.Trim(left);
}

}  // namespace underway::job
