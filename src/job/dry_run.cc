#include "job/dry_run.h"

#include "base/logging.h"
#include "job/merge.h"
#include "job/offenders.h"
#include "job/sample.h"
#include "job/scan.h"

namespace underway::job {
namespace {

constexpr uint64_t kEntriesPerCheck = 4096;

class DryRun {
 public:
  DryRun(const Environment& env, std::shared_ptr<const store::Snapshot> snapshot,
         const catalog::IndexSpec& spec, Operation& op)
      : env_(env),
        spec_(spec),
        op_(op),
        snapshot_(std::move(snapshot)),
        files_{env.store.files(), "dry" + Hex(RandomBytes(8))} {}

  // What stays behind goes at the next start.
  ~DryRun() {
    try {
      for (const std::string& name : files_.List()) files_.files.Remove(name);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    }
  }

  bson::Document Run(std::string_view ns) {
    const store::CollectionView* collection = snapshot_->Find(ns);
    if (collection == nullptr) Fail(Code::kNamespaceNotFound, "{} does not exist", ns);
    try {
      Sort(*collection, /*columns=*/true);
    } catch (const WrongColumns& wrong) {
      LogError("the search for duplicates in {} starts again, from documents: {}", ns,
               wrong.what());
      runs_ = {};
      Sort(*collection, /*columns=*/false);
    }
    RefuseUnindexable(*collection);
    if (spec_.unique) Search();
    bson::Builder out;
    out.Add("duplicateKeys", duplicate_keys_);
    AddOffenders(out, *collection, spec_, offenders_);
    return out.Finish();
  }

 private:
  void Check() const {
    op_.Check();
    if (env_.throttle.interrupted()) {
      Fail(Code::kInterruptedDueToReplStateChange, "this member has stopped its jobs");
    }
  }

  void Sort(const store::CollectionView& collection, bool columns) {
    ScanSource source{
        .snapshot = [this] { return snapshot_; },
        .collection = collection.definition().id,
        .targets = {{std::make_shared<store::TargetFunction>(store::TargetKind::kIndex, &spec_)}}};
    BuildLimits limits(env_.store);
    source.targets.limits = &limits;
    if (columns) source.paths = source.targets.Paths();
    RangeSet left(AllKeys());
    const std::vector<std::string> cuts = PlanScan(env_, collection, left);
    DiskSpeed speed;
    ScanBuffers buffers;
    for (;; Check()) {
      if (runs_.NeedsConsolidation(FanInOf(env_.options), !left.empty())) {
        MergePass pass(env_, files_, speed, buffers, runs_.consolidation->inputs);
        for (; runs_.consolidation; Check()) pass.Consolidate(runs_);
        for (const std::string& name : runs_.Unnamed(files_)) files_.files.Remove(name);
      } else if (!left.empty()) {
        source.hold = runs_.runs.empty();
        ScanRound(env_, source, files_, cuts, speed, buffers, left, runs_);
      } else {
        return;
      }
    }
  }

  // With the error that would abort the build.
  void RefuseUnindexable(const store::CollectionView& collection) {
    const MemoryPool::Lease lease(env_.memory, BlockBytes(runs_.runs), 0);
    const std::string section{0, static_cast<char>(store::Section::kUnindexable)};
    const Range range{section, store::PrefixEnd(section)};
    const Merger first(files_, runs_.runs, range);
    if (!first.Valid()) return;
    throw UnindexableError(collection, spec_, first.key().substr(section.size()), first.value());
  }

  void Search() {
    const MemoryPool::Lease lease(env_.memory, BlockBytes(runs_.runs), 0);
    const std::string data{0, static_cast<char>(store::Section::kData)};
    const Range range{data, store::PrefixEnd(data)};
    Offender group;
    uint64_t seen = 0;
    for (Merger merger(files_, runs_.runs, range); merger.Valid(); merger.Next()) {
      if (++seen % kEntriesPerCheck == 0) Check();
      const std::string_view entry = merger.key().substr(data.size());
      const size_t key_size = entry.size() - Reader(merger.value()).Varint();
      if (entry.substr(0, key_size) != group.index_key) {
        Close(group);
        group.index_key = entry.substr(0, key_size);
      }
      if (group.document_keys.size() < kMaxIdsPerOffender) {
        group.document_keys.emplace_back(entry.substr(key_size));
      }
    }
    Close(group);
  }

  void Close(Offender& group) {
    if (group.document_keys.size() > 1 && duplicate_keys_++ < kMaxOffenders) {
      offenders_.push_back(group);
    }
    group.document_keys.clear();
  }

  const Environment& env_;
  const catalog::IndexSpec& spec_;
  Operation& op_;
  const std::shared_ptr<const store::Snapshot> snapshot_;
  const SegmentFiles files_;
  RunSet runs_;
  uint64_t duplicate_keys_ = 0;
  std::vector<Offender> offenders_;
};

}  // namespace

bson::Document FindDuplicates(const Environment& env,
                              const std::shared_ptr<const store::Snapshot>& snapshot,
                              std::string_view ns, const catalog::IndexSpec& spec, Operation& op) {
  return DryRun(env, snapshot, spec, op).Run(ns);
}

}  // namespace underway::job
