#include "mirror/witness.h"

#include "bson/fields.h"
#include "mirror/state.h"

namespace underway::mirror {
namespace {

std::string Counts() { return OwnCollection("counts"); }

int64_t ReadCount(Link& link, std::string_view key, std::string_view level) {
  bson::Builder find = Command("find", Counts());
  find.Open("filter").Add("_id", key).Close().Open("readConcern").Add("level", level).Close();
  int64_t count = 0;
  link.ForEach("admin", find.Finish(),
               [&](bson::View record) { count = ToInteger(bson::Field(record, "count")); });
  return count;
}

}  // namespace

Witness::Witness(const Set& target, const std::stop_token& stop)
    : Witness(target, "target", 0,
              "the target has gone back in time, and lost writes: start `mirror run` again", stop) {
}

Witness::Witness(const Set& source, const Set& target, int64_t count, const std::stop_token& stop)
    : Witness(
          source, "source of " + target.id, count,
          "the source has lost changes that the target has, so the target's copy stays as it is",
          stop) {}

Witness::Witness(const Set& set, std::string key, int64_t count, std::string complaint,
                 const std::stop_token& stop)
    : key_(std::move(key)),
      complaint_(std::move(complaint)),
      guarded_(set),
      link_(set, stop),
      count_(count) {
  link_.OnConnect([this] { ++connections_; });
  guarded_.on_connect = [this] {
    const std::lock_guard lock(mutex_);
    Check();
  };
  count_ = Check();
  Raise();
}

// A leader that was deposed may have an old count, so only a linearizable read shows a loss.
int64_t Witness::Check() {
  link_.CheckNothingUndone();
  for (const char* level : {"local", "linearizable"}) {
    if (const int64_t count = ReadCount(link_, key_, level); count >= count_) return count;
  }
  throw Halt("{}", complaint_);
}

void Witness::Raise() try {
  const int64_t count = count_;
  bson::Builder update = Command("update", Counts());
  update.Open("writeConcern").Add("w", "majority").Close().OpenArray("updates").PushOpen();
  update.Open("q").Add("_id", key_);
  if (count != 0) update.Open("count").Add("$gte", count).Close();
  update.Close().Open("u").Open("$max").Add("count", count + 1).Close().Close();
  update.Add("upsert", count == 0).Close().Close();
  if (client::NumberIn(link_.Run("admin", update.Finish()), "n") == 0) {
    link_.CheckNothingUndone();
    throw Halt("{}", complaint_);
  }
  ++count_;
} catch (const Error& error) {
  // Data must be able to leave a full set, which takes no new documents that it could lose.
  if (error.code() != Code::kOutOfDiskSpace) throw;
}

// The count alone would miss a return to a moment between the last count and the end of the work.
void Witness::Confirm(int64_t mark) {
  const std::lock_guard lock(mutex_);
  Raise();
  if (connections_ == mark) return;
  Fail(Code::kHostUnreachable, "the connection to the set {} has changed", guarded_.name);
}

std::string LeadersTerm::ElectionId() {
  if (link_.set().is_underway) return "";
  const bson::Document hello = link_.Run("admin", Command("hello", 1).Finish());
  return std::string(hello["electionId"].bytes());
}

// A linearizable read commits a write of its leader's.
void LeadersTerm::Confirm() {
  if (link_.set().is_underway) return;
  ReadCount(link_, "", "linearizable");
  if (!election_id_.empty() && ElectionId() == election_id_) return;
  Fail(Code::kPrimarySteppedDown, "the set {} has a new leader", link_.set().name);
}

}  // namespace underway::mirror
