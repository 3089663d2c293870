#include "write/rules/key_holders.h"

#include <thread>

#include "base/coding.h"
#include "base/metrics.h"
#include "bson/key.h"
#include "index/key_version.h"
#include "store/indexes/unique_keys.h"

namespace underway::write {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostKeys = 256;  // In one question.
constexpr size_t kMostKeyBytes = 1 << 20;
constexpr size_t kMostHolders = 16;  // Of one key, in an answer.
constexpr auto kCatchUpPatience = 1s;
constexpr auto kLongestNap = 2000us;
constexpr auto kAfterNoAnswer = 100ms;

metrics::Counter borrowed_keys("underway_write_borrowed_keys_total",
                               "Unique keys that another member checked for this leader.");

// Null unless it reaches `position` soon.
std::shared_ptr<const store::Snapshot> AwaitSnapshot(store::Store& store, Position position) {
  const Deadline deadline = Clock::now() + kCatchUpPatience;
  for (auto nap = 20us; Clock::now() < deadline; nap = std::min(2 * nap, kLongestNap)) {
    if (auto snapshot = store.Current(); snapshot->position() >= position) return snapshot;
    std::this_thread::sleep_for(nap);
  }
  return nullptr;
}

// Null unless it is complete.
const store::IndexView* LendableIndex(const store::CollectionView* collection,
                                      catalog::IndexId id) {
  return collection != nullptr ? collection->CompleteIndex(id) : nullptr;
}

std::string QuestionHead(const store::CollectionView& collection, const catalog::Index& index) {
  const store::Snapshot& snapshot = collection.snapshot();
  std::string out;
  for (const uint64_t number :
       {snapshot.position().number(), snapshot.history().set_id, snapshot.history().term.number(),
        snapshot.history().id, collection.definition().id, index.id}) {
    PutVarint(out, number);
  }
  PutBytes(out, index::KeyVersion(index.spec));
  return out;
}

std::optional<std::string> Answer(store::Store& store, std::string_view question) {
  Reader in(question);
  const Position position(in.Varint());
  const History history{in.Varint(), Term(in.Varint()), in.Varint()};
  const catalog::CollectionId collection_id = in.Varint();
  const catalog::IndexId index_id = in.Varint();
  // One that lacks the index says so at once, however far behind it is.
  if (LendableIndex(store.Current()->FindCollection(collection_id), index_id) == nullptr) return {};
  const std::shared_ptr<const store::Snapshot> snapshot = AwaitSnapshot(store, position);
  if (!snapshot || snapshot->history() != history) return {};
  const store::CollectionView* collection = snapshot->FindCollection(collection_id);
  const store::IndexView* index = LendableIndex(collection, index_id);
  if (index == nullptr ||
      in.Bytes() != index::KeyVersion(collection->definition().FindIndex(index_id)->spec)) {
    return {};
  }
  std::string out;
  while (!in.done()) {
    size_t holders = 0;
    const auto add = [&](std::string_view id_key) {
      if (holders++ == kMostHolders) return true;
      PutBytes(out, id_key);
      return false;
    };
    const bool has_more = FirstHolder(*collection, *index, in.Bytes(), add).has_value();
    PutBytes(out, "");
    PutFixed<uint8_t>(out, has_more);
  }
  return out;
}

KeyHolders ReadHolders(Reader& in) {
  KeyHolders holders;
  for (std::string_view id_key = in.Bytes(); !id_key.empty(); id_key = in.Bytes()) {
    holders.id_keys.emplace_back(id_key);
  }
  holders.has_more = in.Fixed<uint8_t>() != 0;
  return holders;
}

}  // namespace

std::optional<std::string> FirstHolder(const store::CollectionView& collection,
                                       const store::IndexView& index, std::string_view key,
                                       absl::FunctionRef<bool(std::string_view id_key)> accepts) {
  if (!store::MayHoldKey(collection.snapshot(), index, key) ||
      !store::LikelyHolder(collection.snapshot(), index, key))
    return std::nullopt;
  store::Record holder;
  for (auto cursor = collection.ScanIndex(index, store::KeyRange::Within(key)); cursor.Valid();
       cursor.Next()) {
    if (!collection.Fetch(cursor.doc_key(), holder)) {
      Fail(Code::kDataCorruptionDetected, "index {} names a missing document",
           index.definition->spec.name);
    }
    if (std::string id_key = bson::Key(holder.document().front().value); accepts(id_key)) {
      return id_key;
    }
  }
  return std::nullopt;
}

IndexLenders::IndexLenders(store::Store& store, replica::Replica& replica) : replica_(replica) {
  replica.OnQuestion([&store](std::string_view question) { return Answer(store, question); });
}

std::optional<IndexLenders::Answers> IndexLenders::Ask(const store::CollectionView& collection,
                                                       std::span<const Claim* const> claims) {
  std::map<const catalog::Index*, std::vector<const Claim*>> by_index;
  for (const Claim* claim : claims) {
    const catalog::Index* index = claim->rule->index;
    if (collection.CompleteIndex(index->id) == nullptr) by_index[index].push_back(claim);
  }
  Answers answers;
  for (const auto& [index, lacking] : by_index) {
    std::unique_lock lock(mutex_);
    std::erase_if(unanswered_until_, [](const auto& each) { return each.second < Clock::now(); });
    if (unanswered_until_.contains(index->id)) return std::nullopt;
    lock.unlock();
    if (AskAbout(collection, *index, lacking, answers)) continue;
    lock.lock();
    unanswered_until_[index->id] = Clock::now() + kAfterNoAnswer;
    return std::nullopt;
  }
  return answers;
}

bool IndexLenders::AskAbout(const store::CollectionView& collection, const catalog::Index& index,
                            std::span<const Claim* const> claims, Answers& answers) {
  while (!claims.empty()) {
    if (const Operation* operation = Operation::Current()) {
      operation->RequirePool();
      operation->Check();
    }
    std::string question = QuestionHead(collection, index);
    size_t count = 0;
    while (count < std::min(claims.size(), kMostKeys) && question.size() < kMostKeyBytes) {
      PutBytes(question, claims[count++]->key);
    }
    const std::optional<std::string> answer = replica_.Ask(question);
    if (!answer) return false;
    Reader in(*answer);
    for (const Claim* claim : claims.first(count)) answers[claim] = ReadHolders(in);
    borrowed_keys.Add(count);
    claims = claims.subspan(count);
  }
  return true;
}

}  // namespace underway::write
