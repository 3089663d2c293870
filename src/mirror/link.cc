#include "mirror/link.h"

#include <absl/strings/escaping.h>

#include <charconv>

#include "bson/fields.h"
#include "collation/spec.h"
#include "mirror/late_changes.h"

namespace underway::mirror {
namespace {

using bson::Field;

constexpr std::string_view kAskToPass = "mayBypassWriteBlocking";
constexpr Code kMayNotAsk{6317500};

struct Identity {
  std::string id;
  int64_t force = 0;
};

Identity IdentityOf(client::Client& client, bool is_underway) {
  if (is_underway) {
    const bson::Document hello = client.Run("admin", Command("hello", 1).Finish());
    return {Hex(hello["setHash"].bytes()),
            bson::Optional(hello, "forceId", bson::ToInteger).value_or(0)};
  }
  constexpr int kLeastForcedStep = 10'000;  // Of MongoDB's version. Any other step is 1.
  const bson::Document reply = client.Run("admin", Command("replSetGetConfig", 1).Finish());
  const bson::View config = ToDocument(Field(reply, "config"));
  return {Hex(ToDocument(Field(config, "settings"))["replicaSetId"].bytes()),
          ToInteger(Field(config, "version")) / kLeastForcedStep};
}

void CheckSame(const Set& set, const Identity& now) {
  if (now.id == set.id) return;
  throw Halt("another set now answers in place of {}. The target's copy stays as it is", set.name);
}

}  // namespace

// Both kinds of token begin with a tag and the cluster time, in hexadecimal.
uint64_t TokenTime(bson::View token) {
  const std::string_view text = ToString(Field(token, "_data"));
  uint64_t time = 0;
  if (text.size() < 18 || !text.starts_with("82") ||
      std::from_chars(text.data() + 2, text.data() + 18, time, 16).ec != std::errc()) {
    Fail(Code::kProtocolError, "the source's resume tokens are of an unknown kind");
  }
  return time;
}

Set Set::Connect(const client::Uri& uri) {
  client::Client client(uri);
  const bson::Document hello = client.Run("admin", Command("hello", 1).Finish());
  const bson::Value clock = hello["localTime"];
  if (hello["setName"].missing() || !clock.is(bson::Type::kDate)) {
    throw Halt("{} is not a member of a replica set", uri.hosts.front());
  }
  Set set{.topology = client.topology(),
          .name = std::string(ToString(Field(hello, "setName"))),
          .clock_ahead_ms = clock.AsDate() - WallMillis()};
  set.is_underway = client.IsUnderway();
  try {
    // A lesser user would see only some databases.
    if (set.is_underway)
      client.ForEach("admin", Command("listWriteBlocks", 1).Finish(), [](bson::View) {});
    const Identity identity = IdentityOf(client, set.is_underway);
    set.id = identity.id;
    set.force = identity.force;
  } catch (const Error& error) {
    if (error.code() == Code::kCommandNotFound) {
      throw Halt("upgrade the set {} to release 0.6.1 or later first", set.name);
    }
    if (error.code() != Code::kUnauthorized) throw;
    Fail(error.code(), "log in to the set {} as a user with the role root: {}", set.name,
         error.what());
  }
  return set;
}

void Link::CheckIdentity() { CheckSame(set_, IdentityOf(*this, set_.is_underway)); }

void Link::CheckNothingUndone() {
  const Identity now = IdentityOf(*this, set_.is_underway);
  CheckSame(set_, now);
  if (now.force == set_.force) return;
  throw Halt("the set {} was forced, and may have lost writes: start `mirror run` again",
             set_.name);
}

// Root passes MongoDB's block anyway, and may not ask to. Its stand-in must, and any mirror may
// exchange the two at any time. See login.h.
bool Link::MayAskToPass() try {
  if (!topology()->uri().user.empty())
    Run("admin", Command("ping", 1).Add(kAskToPass, true).Finish());
  return true;
} catch (const Error& error) {
  if (error.code() != kMayNotAsk) throw;
  return false;
}

void Link::AddPass(bson::Builder& command) {
  if (!set_.is_underway) {
    if (MayAskToPass()) command.Add(kAskToPass, true);
  } else if (!pass_.empty()) {
    command.Open("comment").Add(catalog::kPassInComment, pass_).Close();
  }
}

void Link::Change(std::string_view database, bson::Builder& command, const std::string& uuid) {
  if (!set_.is_underway && !uuid.empty())
    command.Add("collectionUUID", bson::Binary{absl::HexStringToBytes(uuid), client::kUuidSubtype});
  AddPass(command.Open("writeConcern").Add("w", "majority").Close());
  if (guard_) return SendRecorded(*this, database, command.Finish(), [this] { guard_(*this); });
  const bson::Document request = command.Finish();
  if (!set_.is_underway || pass_.empty()) {
    Run(database, request);
    return;
  }
  const std::string session = RandomBytes(16);
  Retry([&] {
    Run("admin", Command("ping", 1).Finish());  // It opens the connection.
    bool answered = false;
    try {
      SendOnce(Leader(), session, database, request, answered);
    } catch (const Error&) {
      if (!answered) *set_.has_late_change = true;
      throw;
    }
  });
}

// The pass tells Underway that it is no application's.
bson::Document Link::FinishRead(bson::Builder& command) {
  if (!set_.is_underway) return command.Finish();
  command.Open("comment").Add(catalog::kWithDepartedInComment, true);
  if (!pass_.empty()) command.Add(catalog::kPassInComment, pass_);
  return command.Close().Finish();
}

void Link::Drop(const Namespace& ns, const std::string& uuid) try {
  bson::Builder command = Command("drop", ns.collection);
  Change(ns.database, command, uuid);
} catch (const Error& error) {
  if (error.code() != Code::kCollectionUUIDMismatch) throw;  // An earlier attempt has dropped it.
}

bson::Document Link::WriteEach(std::string_view verb, const Namespace& ns,
                               client::Statements statements) {
  bson::Builder command = Command(verb, ns.collection);
  command.Add("ordered", false).Add("bypassDocumentValidation", true);
  // The mirror's own records outlast its block. MongoDB knows this field only from 7.0.13 on.
  const bool mirrored = Scope().Covers(ns.database);
  if (mirrored) AddPass(command.Add("bypassEmptyTsReplacement", true));
  in_doubt_ = true;
  bson::Document reply = (mirrored || ns.Full() == "admin.system.users") && guard_
                             ? WriteGuarded(ns.database, command.Finish(), statements)
                             : Write(ns.database, command.Finish(), statements);
  in_doubt_ = false;
  return reply;
}

// One statement's error undoes a transaction, and so can its size. It is then halved.
bson::Document Link::WriteGuarded(std::string_view database, bson::View command,
                                  client::Statements statements) {
  std::vector<size_t> starts = {0};
  while (starts.back() < statements.documents.size())
    starts.push_back(starts.back() + Load<uint32_t>(&statements.documents[starts.back()]));
  int64_t count = 0;
  std::vector<bson::Document> errors;
  for (std::vector<std::pair<size_t, size_t>> left = {{0, starts.size() - 1}}; !left.empty();) {
    const auto [first, end] = left.back();
    left.pop_back();
    const client::Statements part{
        statements.field, statements.documents.substr(starts[first], starts[end] - starts[first])};
    const bool several = end - first > 1;
    std::optional<bson::Document> reply =
        WriteIf(database, command, part, several, [this] { guard_(*this); });
    if (several && (!reply || !(*reply)["writeErrors"].missing())) {
      left.insert(left.end(), {{(first + end) / 2, end}, {first, (first + end) / 2}});
      continue;
    }
    if (!reply) {  // No transaction can hold this document's index entries.
      guard_(*this);
      reply = Write(database, command, part);
    }
    count += ToInteger(Field(*reply, "n"));
    for (const auto& each :
         bson::Optional(*reply, "writeErrors", bson::ToArray).value_or(bson::View())) {
      const bson::View error = ToDocument(each);
      bson::Builder renumbered = Command("index", static_cast<int32_t>(first));
      errors.push_back(renumbered.Add(Field(error, "code")).Add(Field(error, "errmsg")).Finish());
    }
  }
  bson::Builder all = Command("ok", 1);
  all.Add("n", count);
  if (errors.empty()) return all.Finish();
  all.OpenArray("writeErrors");
  for (const bson::Document& error : errors) all.Push(error);
  return all.Close().Finish();
}

bool Link::HasMatch(const Namespace& ns, bson::View filter) {
  bson::Builder find = Command("find", ns.collection);
  if (!filter.empty()) find.Add("collation", collation::SpecOf(nullptr));
  find.Add("filter", filter).Open("projection").Add("_id", 1).Close().Add("limit", 1);
  return !client::Cursor(*this, ns.database, FinishRead(find.Add("singleBatch", true)))
              .batch()
              .empty();
}

uint64_t Link::CommittedTime() {
  bson::Builder find = Command("find", "none");
  find.Add("singleBatch", true).Open("readConcern").Add("level", "majority").Close();
  return client::OperationTime(Run("admin", find.Finish()));
}

}  // namespace underway::mirror
