#include "command/cursors/change_streams.h"

#include "collation/spec.h"
#include "command/counters.h"
#include "command/cursors/batches.h"
#include "command/service.h"
#include "member/member.h"
#include "store/snapshot.h"
#include "store/store.h"
#include "watch/streams.h"

namespace underway::command {
namespace {

using event::Image;

constexpr Code kInvalidResumeToken{260};
constexpr Code kTwoStarts{40674};
constexpr Code kTwoTokens{50865};
constexpr int64_t kDefaultFirstBatch = 101;
constexpr size_t kMaxStages = 1000;
constexpr auto kDefaultWait = std::chrono::milliseconds(1000);

void RequireEvents(const Call& call) {
  // A stream begins at the store, and a follower's may be behind the entry that raised the set
  // version.
  if (call.member().store().Current()->history().id != 0) return;
  Fail(Code::kNotPrimaryOrSecondary, "this member has not caught up with the set");
}

watch::Scope ScopeOf(const Request& request, bool whole_set) {
  const bool named = !request.body.front().value.IsNumber();
  const std::string_view database = request.database;
  if (whole_set) {
    if (named || database != auth::kAdminDatabase) {
      Fail(Code::kInvalidOptions,
           "allChangesForCluster must be run on admin, with {{aggregate: 1}}");
    }
    return {};
  }
  const std::string collection(named ? CollectionOf(request.Namespace()) : std::string_view());
  if (database == auth::kAdminDatabase || database == "config" || database == "local" ||
      collection.starts_with("system.")) {
    Fail(Code::kInvalidNamespace, "$changeStream may not be opened on an internal namespace");
  }
  return {std::string(database), collection};
}

Image ImageOf(const Arguments& options, std::string_view option, std::string_view none) {
  const std::string_view name = options.Optional(option, bson::ToString).value_or(none);
  if (name == none) return Image::kNone;
  if (name == "whenAvailable") return Image::kWhenAvailable;
  if (name == "required") return Image::kRequired;
  if (name == "updateLookup" && option == "fullDocument") return Image::kLookup;
  Fail(Code::kBadValue, "'{}' is not a value of $changeStream.{}", name, option);
}

void ParseStart(const Arguments& options, watch::Spec& spec) {
  const bool resumes = options.Has("resumeAfter");
  if (resumes && options.Has("startAfter")) {
    Fail(kTwoTokens, "resumeAfter and startAfter exclude each other");
  }
  if (resumes || options.Has("startAfter")) {
    if (options.Has("startAtOperationTime")) {
      Fail(kTwoStarts, "startAtOperationTime cannot go with a resume token");
    }
    spec.after = watch::Token::Parse(options.Document(resumes ? "resumeAfter" : "startAfter"));
  }
  if (resumes && spec.after->part == watch::Token::kInvalidate) {
    Fail(kInvalidResumeToken, "only startAfter can go on after an invalidate event");
  }
  if (!options.Has("startAtOperationTime")) return;
  const bson::Value time = options["startAtOperationTime"].value;
  if (!time.is(bson::Type::kTimestamp)) {
    Fail(Code::kTypeMismatch, "startAtOperationTime must be a timestamp");
  }
  spec.from_time = time.AsTimestamp();
}

watch::Spec ParseSpec(Call& call) {
  const Request& request = call.request();
  const bson::View pipeline = ToArray(call.arguments()["pipeline"]);
  if (pipeline.Count() > kMaxStages) {
    Fail(Code::kFailedToParse, "a pipeline may have {} stages", kMaxStages);
  }
  const Arguments stage("the first stage", ToDocument(pipeline.front()), {"$changeStream"});
  const Arguments options(
      "$changeStream", ToDocument(stage["$changeStream"]),
      {"allChangesForCluster", "fullDocument", "fullDocumentBeforeChange", "resumeAfter",
       "showExpandedEvents", "startAfter", "startAtOperationTime"});
  watch::Spec spec{
      .scope = ScopeOf(request, options.Flag("allChangesForCluster")),
      .form = {.after = ImageOf(options, "fullDocument", "default"),
               .before = ImageOf(options, "fullDocumentBeforeChange", "off"),
               .expanded = options.Flag("showExpandedEvents"),
               .set_hash = Checksum(call.service().topology().Current()->status.set_id)},
      .pipeline = bson::Document(pipeline),
      .let = bson::Document(call.arguments().Document("let")),
      .collator = collation::Parse(call.arguments().Document("collation"))};
  ParseStart(options, spec);
  return spec;
}

void CheckCommand(const Call& call) {
  const Request& request = call.request();
  if (request.in_transaction) {
    Fail(Code::kOperationNotSupportedInTransaction, "$changeStream cannot run in a transaction");
  }
  if (const bson::Value concern = request.body["readConcern"]; concern.is(bson::Type::kDocument)) {
    const bson::Value level = concern.AsView()["level"];
    if (level.is(bson::Type::kString) && level.AsString() != "majority") {
      Fail(Code::kInvalidOptions, "$changeStream takes only the read concern 'majority'");
    }
  }
  if (call.arguments().Has("hint")) Unsupported("a hint for $changeStream");
  if (!call.arguments().Has("cursor"))
    Fail(Code::kFailedToParse, "the 'cursor' option is required");
  RequireEvents(call);
}

// Closes a borrowed cursor unless it is given back. A call that is killed just drops its next step.
class Loan {
 public:
  Loan(Call& call, int64_t id)
      : call_(call.shared_from_this()), cursors_(call.service().cursors()), id_(id) {}
  ~Loan() {
    if (id_ != 0) cursors_.Close(id_);
  }
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;

  // Returns its id, which is new if it was 0.
  int64_t GiveBack(const std::shared_ptr<Cursor>& cursor) {
    if (id_ == 0) return cursors_.Add(cursor);
    cursors_.Return(id_, *cursor);
    return std::exchange(id_, 0);
  }

 private:
  const std::shared_ptr<Call> call_;  // Closing the cursor kills its Operation.
  Cursors& cursors_;
  int64_t id_;
};

// Counts a batch among the connections' buffers until its reply is one of them.
class BatchCharge {
 public:
  explicit BatchCharge(const wire::SharedState& buffers) : buffers_(buffers) {}
  ~BatchCharge() { buffers_.buffered_bytes -= bytes_; }
  BatchCharge(const BatchCharge&) = delete;
  BatchCharge& operator=(const BatchCharge&) = delete;

  void Add(size_t bytes) {
    bytes_ += static_cast<int64_t>(bytes);
    buffers_.buffered_bytes += static_cast<int64_t>(bytes);
  }

 private:
  const wire::SharedState& buffers_;
  int64_t bytes_ = 0;
};

// `id` is 0 for the first batch.
void ReplyWithBatch(Call& call, int64_t id, const std::shared_ptr<Cursor>& cursor, int64_t most,
                    Clock::duration wait) {
  const auto loan = std::make_shared<Loan>(call, id);
  for (const auto& [level, database] : cursor->rights) call.Require(level, database);
  const auto fetch = std::make_shared<watch::Streams::Fetch>(
      watch::Streams::Fetch{cursor->changes, &call.op(), call.started() + wait, {most}});
  const wire::SharedState& buffers = call.service().server().shared();
  fetch->lacks_room = [&buffers] { return buffers.OverBudget(); };
  const auto charge = std::make_shared<BatchCharge>(buffers);
  call.Own(cursor);
  const std::weak_ptr<Cursor> owned = cursor;
  const Done answer = call.AwaitSuccess([id, owned, loan, fetch, charge](Call& call) {
    const std::shared_ptr<Cursor> cursor = owned.lock();
    watch::Batch& batch = fetch->batch;
    call.Reauthorize();  // The events may be from after a right was taken away.
    if (id != 0 && batch.count == 0 && !call.service().topology().Current()->advertised()) {
      Fail(Code::kNotPrimaryOrSecondary, "this member has fallen behind: ask another");
    }
    const Operation::Scope scope(call.op());
    bson::Builder& reply = call.reply();
    reply.Reserve(reply.size() + batch.events.size() + cursor->ns.size() + 512);
    reply.Open("cursor").Add(id == 0 ? "firstBatch" : "nextBatch",
                             batch.events.Finish().view().AsArray());
    batch.token.AddTo(reply, "postBatchResumeToken");
    reply.Add("id", batch.last ? 0 : loan->GiveBack(cursor)).Add("ns", cursor->ns).Close();
    call.set_position(std::max(batch.token.position, call.member().replica().applied()));
  });
  fetch->done = [answer, charge, &batch = fetch->batch](std::optional<Error> error) {
    charge->Add(batch.events.size());
    answer(std::move(error));
  };
  call.op().SetInline(false);
  call.service().streams().Run(fetch);
}

void Open(Call& call, watch::Spec spec) {
  const Request& request = call.request();
  const int64_t most =
      FirstBatch::FromCursorField(call.arguments()).size.value_or(kDefaultFirstBatch);
  const auto cursor = std::make_shared<Cursor>();
  cursor->ns =
      request.NamespaceOf(spec.scope.collection.empty() ? kNoCollection : spec.scope.collection);
  cursor->owner = call.owner();
  cursor->rights = call.required();
  cursor->session = request.session;
  cursor->changes = call.service().streams().Open(std::move(spec));
  ReplyWithBatch(call, 0, cursor, most, {});
}

}  // namespace

bool OpensChangeStream(const Request& request) {
  if (request.command->name != "aggregate") return false;
  const bson::Value first = request.arguments.Array("pipeline").front().value;
  return first.is(bson::Type::kDocument) && first.AsView().front().name == "$changeStream" &&
         !request.arguments.Flag("explain");
}

void OpenChangeStream(Call& call) {
  CheckCommand(call);
  watch::Spec spec = ParseSpec(call);
  // No database has an empty name, so the whole set needs a role on every one.
  call.Require(auth::Level::kRead, spec.scope.database);
  if (!spec.scope.collection.empty()) {
    call.snapshot()->catalog().RefuseView(call.request().Namespace());
  }
  replica::Replica& replica = call.member().replica();
  if (!spec.after || spec.after->position <= replica.applied()) return Open(call, std::move(spec));
  // The token may be from a member that is ahead of this one.
  replica.LeaderRead(call.AwaitSuccess([spec = std::move(spec)](Call& call) { Open(call, spec); }));
}

void GetMoreChanges(Call& call) {
  counters::get_mores.Add();
  const Request& request = call.request();
  const int64_t id = ToInteger(request.body.front());
  const std::string ns = request.NamespaceOf(ToString(call.arguments()["collection"]));
  const int64_t size = call.arguments().Count("batchSize").value_or(0);
  // Here maxTimeMS is how long to wait for an event.
  call.op().set_deadline(kNoDeadline);
  const auto wait =
      request.max_time_ms != 0 ? std::chrono::milliseconds(request.max_time_ms) : kDefaultWait;
  ReplyWithBatch(call, id, call.service().cursors().Borrow(id, ns, call.owner(), request.session),
                 size != 0 ? size : INT64_MAX, wait);
}

}  // namespace underway::command
