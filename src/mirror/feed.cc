#include "mirror/feed.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/pool.h"
#include "bson/fields.h"

namespace underway::mirror {
namespace {

using bson::Field;
using bson::Type;

// An idle stream answers this often. A pause of the source's writes lasts at least as long.
constexpr int kPollMs = 25;
// One stream of MongoDB gives 50,000 changes a second. See journal/design/mirror.md.
constexpr size_t kMongoDbLanes = 2;
constexpr int kBatchEvents = 10'000;
// Past this, the stream waits for the mirror.
constexpr size_t kMaxBytes = 8 << 20;
constexpr size_t kIdOverheadBytes = 80;
// An idle MongoDB logs something every 10 to 20 s.
constexpr int64_t kLongestSilenceMs = 21'000;
constexpr Code kCappedPositionLost{136};
constexpr auto kRetryPause = std::chrono::milliseconds(50);

bson::Document ShareStage(size_t lane, size_t lanes) {
  bson::Builder stage;
  stage.Open("$match").OpenArray("$or").PushOpen().Add("operationType", "invalidate").Close();
  stage.PushOpen().Open("$expr").OpenArray("$eq").Push(lane).PushOpen().OpenArray("$mod");
  stage.Push(Command("$tsIncrement", "$clusterTime").Finish()).Push(lanes).Close().Close();
  return stage.Close().Close().Close().Close().Close().Finish();
}

// What becomes of the unfinished result of a $out, even under a write block.
bool TidiesOutput(const Set& source, bson::View event) {
  const std::string_view kind = ToString(Field(event, "operationType"));
  return (kind == "drop" || kind == "createIndexes") &&
         source.MayBeUnfinishedOutput(ToString(Field(ToDocument(Field(event, "ns")), "coll")));
}

// MongoDB puts a database's name into a regular expression, without escaping all that it should. It
// does the same with a $match, so a name such as firm{42} is picked from the whole set's changes.
bool CanWatch(const Set& source, std::string_view database) {
  return source.is_underway || std::ranges::all_of(database, [](unsigned char c) {
           return absl::ascii_isalnum(c) || c == '_' || c == '-';
         });
}

// `ns` is a field of an event.
bool Covers(const Scope& scope, bson::View ns) {
  return scope.Covers(fmt::format("{}.{}", ToString(Field(ns, "db")),
                                  bson::Optional(ns, "coll", bson::ToString).value_or("")));
}

}  // namespace

Feed::Feed(const Set& source, const Scope& scope, const Checkpoint& from, bool with_documents)
    : source_(source),
      scope_(scope),
      database_(CanWatch(source, scope.database) ? scope.database : ""),
      start_time_(from.time),
      with_documents_(with_documents),
      lanes_(source.is_underway ? 1 : kMongoDbLanes),
      time_(from.time) {
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    if (!from.tokens.empty()) lanes_[lane].token = from.tokens.at(lane);
    threads_.emplace_back([this, lane](const std::stop_token& stop) { Run(lane, stop); });
  }
}

bool Feed::HasChanges() const {
  return changes_ && std::ranges::count(lanes_, uint64_t{0}, &Lane::passed) == 0;
}

std::optional<Changes> Feed::Take(Clock::duration patience) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, patience, [this] { return HasChanges() || error_; });
  changed_.notify_all();
  if (error_) throw Error(*error_);
  if (!HasChanges()) return std::nullopt;
  changes_->end.time = time_;
  for (const Lane& lane : lanes_) changes_->end.tokens.push_back(lane.token);
  changes_->passed = std::ranges::min_element(lanes_, {}, &Lane::passed)->passed;
  changes_->as_of_ms = std::ranges::min_element(lanes_, {}, &Lane::as_of_ms)->as_of_ms;
  bytes_ = 0;
  return std::exchange(changes_, std::nullopt);
}

void Feed::Run(size_t lane, const std::stop_token& stop) {
  NameThread("mirror-feed");
  Link source(source_, stop);
  do {
    try {
      Follow(lane, source, stop);
    } catch (const Error& error) {
      const bool lost = error.code() == kCappedPositionLost || lanes_[lane].history.IsLost(error);
      if (!lost && (client::MayRetry(error) || error.code() == Code::kCursorNotFound ||
                    error.code() == Code::kCursorKilled || error.code() == Code::kInterrupted))
        continue;
      const std::lock_guard lock(mutex_);
      error_ = lost ? Error(Code::kChangeStreamHistoryLost, error.what()) : error;
      changed_.notify_all();
      return;
    }
  } while (Sleep(stop, kRetryPause));
}

// Returns when a dropped database has ended the stream, or its member no longer leads.
void Feed::Follow(size_t lane, Link& source, const std::stop_token& stop) {
  bson::Builder open = Command("aggregate", 1);
  open.Open("cursor").Add("batchSize", kBatchEvents).Close().OpenArray("pipeline");
  open.PushOpen().Open("$changeStream").Add("showExpandedEvents", true);
  if (database_.empty()) open.Add("allChangesForCluster", true);
  lanes_[lane].token.empty() ? open.Add("startAtOperationTime", bson::Timestamp{start_time_})
                             : open.Add("startAfter", lanes_[lane].token);
  open.Close().Close();
  if (lanes_.size() > 1) open.Push(ShareStage(lane, lanes_.size()));
  if (!with_documents_)
    open.PushOpen()
        .Open("$match")
        .Open("documentKey")
        .Add("$exists", false)
        .Close()
        .Close()
        .Close();
  open.PushOpen().Open("$project");
  for (const char* field :
       {"operationType", "clusterTime", "wallTime", "collectionUUID", "ns", "to", "documentKey"}) {
    open.Add(field, 1);
  }
  client::Cursor cursor(source, database_.empty() ? "admin" : database_,
                        open.Close().Close().Close().Finish());
  const bson::Document more = Command("batchSize", kBatchEvents).Add("maxTimeMS", kPollMs).Finish();
  do {
    Keep(lanes_[lane], cursor, stop);
  } while (cursor.address() == source.Leader() && cursor.Advance(more));
}

void Feed::Keep(Lane& lane, const client::Cursor& cursor, const std::stop_token& stop) {
  const int64_t now_ms = WallMillis();
  const bson::View token = ToDocument(cursor["postBatchResumeToken"]);
  const uint64_t passed = TokenTime(token);
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, stop, [&] { return bytes_ < kMaxBytes || lane.passed == 0; })) return;
  Changes& changes = changes_ ? *changes_ : changes_.emplace();
  lane.as_of_ms = std::min(now_ms, static_cast<int64_t>(passed >> 32) * 1000 -
                                       source_.clock_ahead_ms + kLongestSilenceMs);
  for (const bson::Element& event : cursor.batch()) Keep(lane, ToDocument(event), changes);
  if (passed > lane.passed) lane.history.Reset();
  lane.token = bson::Document(token);
  lane.passed = passed;
  changed_.notify_all();
}

void Feed::Keep(Lane& lane, bson::View event, Changes& changes) {
  const auto ns = bson::Optional(event, "ns", bson::ToDocument);
  const auto to = bson::Optional(event, "to", bson::ToDocument);
  const bson::Value time = event["clusterTime"];
  const bson::Value wall = event["wallTime"];
  if (!time.is(Type::kTimestamp)) Fail(Code::kProtocolError, "a change has no cluster time");
  if (wall.is(Type::kDate)) lane.as_of_ms = wall.AsDate() - source_.clock_ahead_ms;
  if (ns && !Covers(scope_, *ns) && !(to && Covers(scope_, *to))) return;
  if (!TidiesOutput(source_, event)) time_ = std::max(time_, time.AsTimestamp());
  ++changes.count;
  bytes_ += kIdOverheadBytes;
  const auto key = bson::Optional(event, "documentKey", bson::ToDocument);
  changes.catalog_changed |= !key;
  if (!key && event["collectionUUID"].missing()) return;
  const std::string_view uuid = ToBinary(Field(event, "collectionUUID"));
  auto found = changes.collections.find(uuid);
  if (found == changes.collections.end())
    found = changes.collections.try_emplace(std::string(uuid)).first;
  Changes::OfCollection& collection = found->second;
  if (key) {
    Add(collection.ids, (*key)["_id"]);
    bytes_ += 2 * key->bytes().size();
  } else {
    collection.redefined = true;
    // MongoDB can give a new collection the UUID of one that has gone.
    const std::string_view kind = ToString(Field(event, "operationType"));
    collection.replaced |= (!source_.is_underway && (kind == "create" || kind == "drop")) ||
                           (ns && to && !(*ns)["db"].Identical((*to)["db"]));
  }
}

}  // namespace underway::mirror
