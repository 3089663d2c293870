#include "job/dry_run.h"

#include "base/logging.h"
#include "job/merge.h"
#include "job/offenders.h"
#include "job/sample.h"
#include "job/scan.h"

namespace underway::job {
namespace {

constexpr uint64_t kEntriesPerCheck = 4096;

// Looks for a document that cannot be indexed. It sorts nothing, and needs no room.
class KeyCheck {
 public:
  KeyCheck(const Environment& env, const store::CollectionView& collection,
           const catalog::IndexSpec& spec)
      : env_(env), collection_(collection), spec_(spec), limits_(env.store) {}

  // `check` is called between rounds, and may throw.
  void Run(const std::function<void()>& check) {
    const auto fields = Targets{{function_}}.Paths();
    const column::Paths paths = fields ? column::Paths(*fields) : column::Paths::Whole();
    RangeSet left(AllKeys());
    const std::vector<std::string> cuts = PlanScan(env_, collection_, left);
    for (; !left.empty(); check()) {
      const store::DocumentSource source(collection_, paths);
      Round round(env_, left.CutAt(cuts), {});
      round.Run([&] { Work(round, source, paths); });
      left.Remove(round.done());
    }
  }

 private:
  void Work(Round& round, const store::DocumentSource& source, const column::Paths& paths) {
    Round::Stride stride(round, nullptr, 1);
    std::vector<column::PlainValue> values(paths.size());
    store::Entries entries;
    while (std::optional<Range> piece = round.Claim()) {
      for (store::DocumentScan scan(source, {piece->begin, piece->end}); scan.Valid();
           scan.Next()) {
        // Columns hold only short values, which any index but a text index takes if they are in no
        // array.
        const bool plain = spec_.text.empty() && scan.group() != nullptr && scan.Plain(values);
        if (stride.Step(plain ? 0 : Check(scan.key(), scan.document(), entries))) continue;
        piece->end = Successor(scan.key());
        break;
      }
      round.Finish(RangeSet(*piece), [] {});
    }
  }

  // Returns the size of the document.
  size_t Check(std::string_view doc_key, bson::View document, store::Entries& usual) {
    constexpr size_t kUsualKeyBytes = 1 << 20;
    store::DocumentKey key;
    key.Assign(doc_key, 0);
    BuildLimits::CheckWork(*function_, document, key);
    if (function_->Generate(document, key, usual, kUsualKeyBytes)) {
      Judge(usual, key);
    } else {
      const std::lock_guard lock(large_mutex_);
      store::Entries large;
      function_->Generate(document, key, large);
      Judge(large, key);
    }
    return document.bytes().size();
  }

  void Judge(const store::Entries& entries, const store::DocumentKey& key) {
    limits_.CheckKeys(0, entries, key);
    for (const store::Entry& entry : entries) {
      if (entry.key[0] != static_cast<char>(store::Section::kUnindexable)) continue;
      throw UnindexableError(collection_, spec_, entry.key.substr(1), entry.value);
    }
  }

  const Environment& env_;
  const store::CollectionView& collection_;
  const catalog::IndexSpec& spec_;
  const std::shared_ptr<const store::TargetFunction> function_ =
      std::make_shared<store::TargetFunction>(store::TargetKind::kIndex, &spec_);
  BuildLimits limits_;
  std::mutex large_mutex_;  // One worker at a time makes large keys, for the memory.
};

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
    if (!spec_.unique) {
      KeyCheck(env_, *collection, spec_).Run([this] { Check(); });
      return {};
    }
    try {
      Sort(*collection, /*columns=*/true);
    } catch (const WrongColumns& wrong) {
      LogError("the search for duplicates in {} starts again, from documents: {}", ns,
               wrong.what());
      runs_ = {};
      Sort(*collection, /*columns=*/false);
    }
    RefuseUnindexable(*collection);
    Search();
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
