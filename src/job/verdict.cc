#include "job/verdict.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "bson/builder.h"
#include "index/keys.h"
#include "job/checkpoint.h"
#include "job/offenders.h"
#include "job/saver.h"
#include "job/scan.h"
#include "query/candidate.h"
#include "store/indexes/duplicate_scan.h"

namespace underway::job {
namespace {

constexpr int64_t kLeastPieceEntries = 50'000;
constexpr int64_t kPiecesPerThread = 8;
constexpr size_t kMostSavedKeyBytes = 32 << 10;  // A checkpoint holds up to 200 of them.
constexpr size_t kMostLoggedBytes = 1 << 20;

VerdictCheckpoint LoggedCheckpoint(const catalog::Job* job) {
  if (job == nullptr || !job->verdict) return {};
  const bson::Value saved = job->verdict->view()["checkpoint"];
  if (!saved.is(bson::Type::kBinary)) return {};
  return DecodeVerdictCheckpoint(std::string(saved.AsBinary())).value_or(VerdictCheckpoint());
}

bool IsAhead(const std::optional<VerdictCheckpoint>& own, const VerdictCheckpoint& logged) {
  return own && std::tie(own->index, own->checked) > std::tie(logged.index, logged.checked);
}

// From a sample that is spread over the stored bytes. At least 1.
double KeysPerDocument(const store::CollectionView& collection, const store::IndexView& index) {
  constexpr size_t kPlaces = 8;
  constexpr size_t kDocumentsEach = 64;
  constexpr size_t kBytesEach = 256 << 10;
  std::vector<std::string> places = collection.SplitPoints({}, kPlaces);
  places.emplace_back();
  size_t documents = 0, total = 0;
  index::Keys keys;
  for (const std::string& place : places) {
    store::Cursor cursor = collection.ScanDocuments({place, ""});
    for (size_t seen = 0, bytes = 0; cursor.Valid() && seen < kDocumentsEach && bytes < kBytesEach;
         ++seen, cursor.Next()) {
      index.generator->Generate(cursor.document(), keys);
      ++documents;
      total += keys.size();
      bytes += cursor.value().size() + keys.bytes();
    }
  }
  return total <= documents ? 1 : static_cast<double>(total) / static_cast<double>(documents);
}

class DuplicateSearch {
 public:
  DuplicateSearch(const Environment& env, const Work& work) : env_(env), work_(work), saver_(env) {}

  std::optional<Verdict> Run() {
    env_.progress.SetPhase(Phase::kVerdict);
    Load();
    env_.progress.Checkpointed();  // The wait for votes left nothing to save.
    while (!env_.throttle.interrupted()) {
      if (!Bind()) return Verdict{};
      SearchRound();
      if (!state_.left.empty() && suspects_.size() < kMaxOffenders) {
        Save();
      } else if (!suspects_.empty()) {
        if (std::optional<Error> error = Confirm()) return Verdict{std::move(error)};
        Load();
      }
    }
    saver_.Wait();
    return std::nullopt;
  }

 private:
  void Load() {
    const std::shared_ptr<const store::Snapshot> snapshot = env_.store.Current();
    state_ = LoggedCheckpoint(snapshot->catalog().FindJob(work_.job));
    const auto own = DecodeVerdictCheckpoint(snapshot->JobRecord(work_.record));
    if (IsAhead(own, state_)) state_ = *own;
    env_.progress.Set(&Tally::checked, state_.checked);
    suspects_.clear();
    cuts_.reset();
  }

  // Only clean keys are saved as searched, so a successor finds the suspects again.
  void Save() {
    state_.checked = env_.progress.Read().tally.checked;
    VerdictCheckpoint saved = state_;
    for (const std::string& key : suspects_) {
      if (key.size() > kMostSavedKeyBytes) return;
      const std::string end = store::PrefixEnd(key);
      saved.left.Add({key, end.empty() ? AllKeys().end : end});
    }
    env_.store.Run([&](store::Step& step) { step.PutJobRecord(work_.record, Encode(saved)); });
    if (!saver_.busy())
      saver_.Start();  // The whole set waits for the search, so it waits for no disk.
  }

  // Moves on to the first index that is not yet found clean. False if there is none.
  bool Bind() {
    const std::shared_ptr<const store::Snapshot> snapshot = env_.store.Current();
    const store::CollectionView& collection = FindCollection(*snapshot, work_.collection);
    std::vector<catalog::IndexId> ids;
    for (const catalog::Index& index : collection.definition().indexes) {
      if (index.job == work_.job && index.spec.unique) ids.push_back(index.id);
    }
    Weigh(collection, ids);
    const auto next = std::ranges::lower_bound(ids, state_.index + (state_.left.empty() ? 1 : 0));
    if (next == ids.end()) return false;
    const store::Prefix target = IndexOf(collection, *next).prefix;
    if (*next != state_.index) {
      state_ = {.index = *next,
                .target = target,
                .left = RangeSet(AllKeys()),
                .documents = state_.documents};
      suspects_.clear();
      cuts_.reset();
    }
    if (std::exchange(state_.target, target) != target || !cuts_) cuts_ = Cuts(collection);
    return true;
  }

  // Only a search under a limit visits every key, and so needs to know how many there are. While
  // inserts outrun it, it may pay for only as many as there were at its start.
  void Weigh(const store::CollectionView& collection, const std::vector<catalog::IndexId>& ids) {
    double keys = 0;
    for (const catalog::IndexId id : ids) {
      const store::IndexView* index = collection.CompleteIndex(id);
      if (index != nullptr && query::Table::Index(*index).any_multikey() &&
          env_.throttle.rate() != 0 && !keys_per_document_.contains(id)) {
        keys_per_document_.emplace(id, KeysPerDocument(collection, *index));
      }
      keys += keys_per_document_.contains(id) ? keys_per_document_.at(id) : 1;
    }
    if (state_.documents == 0) state_.documents = collection.count();
    const bool paid = static_cast<double>(env_.progress.Read().tally.checked) >
                      keys * static_cast<double>(state_.documents);
    const double whole = 1 / std::max(keys, 1.0);
    env_.throttle.NoteWrites(collection.writes_for_jobs());
    key_weight_ =
        env_.throttle.Weight(whole, paid ? 0 : whole * env_.progress.ScanShare(state_.documents));
    env_.progress.Set(&Tally::verdict_entries,
                      static_cast<uint64_t>(keys * static_cast<double>(collection.count())));
  }

  static const store::IndexView& IndexOf(const store::CollectionView& collection,
                                         catalog::IndexId id) {
    const store::IndexView* index = collection.CompleteIndex(id);
    if (index == nullptr) Fail(Code::kIndexBuildAborted, "the index was dropped");
    return *index;
  }

  std::vector<std::string> Cuts(const store::CollectionView& collection) const {
    const int64_t parts = std::min(collection.count() / kLeastPieceEntries,
                                   kPiecesPerThread * static_cast<int64_t>(env_.Threads()));
    if (parts <= 1) return {};
    const std::string data(1, static_cast<char>(store::Section::kData));
    std::vector<std::string> cuts;
    for (const std::string& point :
         collection.snapshot().SplitPoints(state_.target, store::KeyRange::Within(data), parts)) {
      const store::Cursor next =
          collection.ScanIndex(IndexOf(collection, state_.index), {point.substr(data.size()), ""});
      if (next.Valid()) cuts.emplace_back(next.index_key());
    }
    return cuts;
  }

  void SearchRound() {
    Round round(env_, state_.left.CutAt(*cuts_), {});
    round.Run([&] {
      Round::Stride stride(round, &Tally::checked, key_weight_);
      while (const std::optional<Range> piece = round.Claim()) Search(*piece, round, stride);
    });
    state_.left.Remove(round.done());
  }

  void Search(Range piece, Round& round, Round::Stride& stride) {
    const std::shared_ptr<const store::Snapshot> snapshot = env_.store.Current();
    const store::CollectionView& collection = FindCollection(*snapshot, work_.collection);
    const store::IndexView& index = IndexOf(collection, state_.index);
    if (index.prefix != state_.target) return round.End();
    // A limit counts documents, and the phase keeps to it like any other.
    using Visit = store::DuplicateScan::Visit;
    const Visit visit = env_.throttle.rate() == 0 ? Visit::kSuspects : Visit::kEveryKey;
    for (store::DuplicateScan scan(collection, index, {piece.begin, piece.end}, visit);
         scan.Next();) {
      if (scan.duplicated()) {
        round.Finish({}, [&] {
          if (suspects_.size() < kMaxOffenders) suspects_.emplace(scan.index_key());
          if (suspects_.size() == kMaxOffenders) round.End();
        });
      }
      if (stride.Step(scan.index_key().size())) continue;
      piece.end = std::min(piece.end, store::PrefixEnd(scan.index_key()));
      break;
    }
    round.Finish(RangeSet(std::move(piece)), [] {});
  }

  // The suspects that are duplicates at one snapshot. Others were mended meanwhile.
  std::optional<Error> Confirm() const {
    const std::shared_ptr<const store::Snapshot> snapshot = env_.store.Current();
    const store::CollectionView& collection = FindCollection(*snapshot, work_.collection);
    const store::IndexView& index = IndexOf(collection, state_.index);
    std::vector<Offender> offenders;
    for (const std::string& key : suspects_) {
      Offender offender{.index_key = key};
      for (store::Cursor cursor = collection.ScanIndex(index, store::KeyRange::Within(key));
           cursor.Valid() && offender.document_keys.size() < kMaxIdsPerOffender; cursor.Next()) {
        offender.document_keys.emplace_back(cursor.doc_key());
      }
      if (offender.document_keys.size() > 1) offenders.push_back(std::move(offender));
    }
    if (offenders.empty()) return std::nullopt;
    return DuplicateKeyError(collection, index.definition->spec, offenders);
  }

  const Environment& env_;
  const Work& work_;
  Saver saver_;
  VerdictCheckpoint state_;
  std::optional<std::vector<std::string>> cuts_;
  std::set<std::string> suspects_;  // Index keys.
  std::map<catalog::IndexId, double> keys_per_document_;
  double key_weight_ = 1;  // In documents.
};

}  // namespace

std::optional<Verdict> ReachVerdict(const Environment& env, const Work& work,
                                    const std::function<void(const Verdict&)>& reached) {
  DuplicateSearch search(env, work);
  std::optional<Verdict> verdict = search.Run();
  if (verdict && reached) reached(*verdict);
  return verdict;
}

std::optional<catalog::Enforce> UnloggedVerdictProgress(const store::Snapshot& snapshot,
                                                        catalog::JobId job) {
  const auto record = snapshot.JobRecord(RecordKey(RecordKind::kVerdict, job));
  if (!record || record->size() > kMostLoggedBytes ||
      !IsAhead(DecodeVerdictCheckpoint(record),
               LoggedCheckpoint(snapshot.catalog().FindJob(job)))) {
    return std::nullopt;
  }
  return catalog::Enforce{job, bson::Builder().Add("checkpoint", bson::Binary{*record}).Finish()};
}

}  // namespace underway::job
