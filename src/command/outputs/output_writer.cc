#include "command/outputs/output_writer.h"

#include <algorithm>
#include <future>

#include "base/coding.h"
#include "catalog/unfinished_output.h"
#include "command/access/users.h"
#include "command/handlers/writes.h"
#include "job/engine.h"
#include "member/member.h"
#include "replica/space.h"
#include "write/rules/blocks.h"
#include "write/statements/merge_rule.h"
#include "write/transactions/transactions.h"

namespace underway::command {
namespace {

constexpr std::chrono::milliseconds kPoll{20};
constexpr int kSecondsWithoutRoom = 10;

void Check(const write::Outcome& outcome) {
  if (outcome.overloaded) throw OverloadError("too many writes or transactions are under way");
  if (outcome.error) throw Error(*outcome.error);
  if (outcome.cut_by) throw Error(*outcome.cut_by);
  if (!outcome.results.empty() && outcome.results.back().error)
    throw Error(*outcome.results.back().error);
}

// A build waits for room without end. A $out must not, since it has one of a few threads.
struct RoomCheck {
  void operator()() {
    if (Clock::now() < next) return;
    next = Clock::now() + std::chrono::seconds(1);
    seconds = jobs.LacksRoom(job) ? seconds + 1 : 0;
    if (seconds > kSecondsWithoutRoom) throw replica::NearlyFull("$out cannot build its indexes");
  }

  const job::Engine& jobs;
  catalog::JobId job;
  Deadline next = Clock::now();
  int seconds = 0;
};

void CheckAllowed(const catalog::Catalog& catalog, const catalog::Change& change,
                  const write::Caller* caller) {
  if (caller != nullptr) caller->authorize(catalog);
  write::CheckBlocks(catalog, change, /*pass=*/"");
}

}  // namespace

uint64_t OutputOwner(Term term) {
  static const std::string process = RandomBytes(sizeof(uint64_t));
  return Checksum(process, term.number()) | 1;
}

OutputWriter::OutputWriter(Call& call)
    : member_(call.member()),
      op_(call.op()),
      term_(member_.replica().WritableTerm()),
      client_(call.client_id()),
      caller_(CallerOf(call)),
      bypasses_validator_(call.arguments().Flag("bypassDocumentValidation")),
      writing_(std::make_shared<Operation>(op_.deadline())),
      transaction_{.session = RandomBytes(kUuidBytes).append(call.owner()),
                   .user = std::string(call.owner()),
                   .takes_locks = false} {}

template <class T, class Start>
T OutputWriter::Await(const Start& start, std::shared_ptr<const void> borrowed,
                      const std::function<void()>& meanwhile) {
  op_.Check();
  if (member_.replica().WritableTerm() != term_) throw NotPrimaryError();
  const auto promise = std::make_shared<std::promise<T>>();
  std::future<T> outcome = promise->get_future();
  writing_->SetInline(false);
  start([promise, writing = writing_, turn = turn_.lock(),
         borrowed = std::move(borrowed)](T result) { promise->set_value(std::move(result)); });
  while (outcome.wait_for(kPoll) != std::future_status::ready) {
    try {
      op_.Check();
      if (meanwhile) meanwhile();
    } catch (const Error&) {
      writing_->Kill();
      throw;
    }
  }
  return outcome.get();
}

void OutputWriter::ConfirmLead() {
  const auto error =
      Await<std::optional<Error>>([&](const auto& done) { member_.replica().LeaderRead(done); });
  if (error) throw Error(*error);
}

catalog::Applied OutputWriter::Change(const catalog::Change& change,
                                      const write::Precondition& precondition) {
  const auto check = [change, precondition, caller = caller_](const catalog::Catalog& catalog) {
    CheckAllowed(catalog, change, caller.get());
    if (precondition) precondition(catalog);
  };
  auto outcome = Await<write::ChangeOutcome>([&](const auto& done) {
    member_.writer().Change(change, done, WhileAwaited(writing_, check));
  });
  if (outcome.error) throw Error(*outcome.error);
  position_ = outcome.position;
  return std::move(outcome.applied);
}

std::string OutputWriter::CreateUnfinished(const catalog::CreateCollection& like) {
  op_.Check();
  const auto ns = std::make_shared<std::string>();
  const auto choose = [=, term = term_, caller = caller_](const catalog::Catalog& catalog) {
    catalog::CreateCollection create = like;
    create.output_owner = OutputOwner(term);
    const catalog::UnfinishedOutput output{term, catalog.next_id, Checksum(like.ns)};
    create.ns = fmt::format("{}.{}", DatabaseOf(like.ns), output.Name());
    CheckAllowed(catalog, create, caller.get());
    if (catalog.Find(create.ns) != nullptr)
      Fail(Code::kNamespaceExists, "$out needs the name {}", create.ns);
    *ns = create.ns;
    return create;
  };
  // A kill does not end this wait, since only the outcome tells which collection to drop.
  const auto outcome = std::make_shared<std::promise<std::optional<Error>>>();
  std::future<std::optional<Error>> failure = outcome->get_future();
  member_.writer().ChooseChange(choose,
                                [outcome](const auto& made) { outcome->set_value(made.error); });
  while (failure.wait_for(kPoll) != std::future_status::ready) {
    if (member_.replica().WritableTerm() != term_) throw NotPrimaryError();
  }
  if (const std::optional<Error> error = failure.get()) throw Error(*error);
  return *ns;
}

void OutputWriter::AwaitIndexes(const std::string& ns, const catalog::Applied& build) {
  for (const auto& job : build.index_names) {
    const auto start = [&](const auto& done) {
      member_.jobs().AwaitLive(job.first, ns, job.second, done);
    };
    const auto error =
        Await<std::optional<Error>>(start, nullptr, RoomCheck{member_.jobs(), job.first});
    if (error) throw Error(*error);
  }
}

void OutputWriter::Write(Mode mode, const std::string& ns, std::vector<bson::Document> documents) {
  if (documents.empty()) return;
  const bool in_transaction = transaction_.txn_number != 0;
  const write::Verb verb = mode == Mode::kInsert ? write::Verb::kInsert : write::Verb::kUpdate;
  write::Request request{
      .ns = ns, .verb = verb, .client = client_, .caller = caller_, .may_refuse = false};
  if (in_transaction) request.retry = transaction_;
  for (size_t i = 0, count = documents.size(); i < count; ++i) {
    write::Statement& statement = request.statements.emplace_back();
    const bson::View document = documents[i];
    statement.keeps_empty_timestamps = true;
    statement.bypasses_validator = bypasses_validator_;
    if (verb == write::Verb::kInsert) {
      statement.document = document;
    } else {
      statement.filter = documents.emplace_back(bson::Builder().Add(document.front()).Finish());
      statement.update =
          mode == Mode::kReplace
              ? document.AsDocument()
              : documents.emplace_back(write::PipelineThatGives(document)).view().AsArray();
    }
  }
  const auto start = [&](const auto& done) {
    if (in_transaction)
      return member_.writer().transactions().Write(std::move(request), *writing_, done);
    member_.writer().Write(std::move(request), *writing_, done);
  };
  Check(Await<write::Outcome>(start,
                              std::make_shared<std::vector<bson::Document>>(std::move(documents))));
}

void OutputWriter::Begin() {
  ++transaction_.txn_number;
  Check(Await<write::Outcome>([&](const auto& done) {
    member_.writer().transactions().Begin(transaction_, *writing_, done);
  }));
}

std::shared_ptr<const store::Snapshot> OutputWriter::Read() const {
  return member_.writer().transactions().Read(transaction_);
}

void OutputWriter::Commit() {
  const auto outcome = Await<write::Outcome>([&](const auto& done) {
    member_.writer().transactions().Commit(transaction_, caller_, *writing_, done);
  });
  Check(outcome);
  position_ = outcome.position;
  has_committed_ = true;
}

void OutputWriter::Abort() {
  if (transaction_.txn_number != 0) member_.writer().transactions().Abort(transaction_);
}

}  // namespace underway::command
