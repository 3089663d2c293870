// A write path whose limits a test chooses, and whose parts it can drive, on a set of one member.
#pragma once

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "bson/builder.h"
#include "log/mark.h"
#include "query/find.h"
#include "support/literals.h"
#include "support/temp_dir.h"
#include "unit/write/lone_member.h"
#include "write/execution.h"

namespace underway::write {

class LoneWriterTest : public testing::Test {
 protected:
  static constexpr size_t kAtomicDocuments = 100;
  static constexpr size_t kLongKeysBytes = 1 << 20;
  static constexpr const char* kNs = "db.c";

  explicit LoneWriterTest(int set_version = kNewestSetVersion, size_t tail_bytes = kMaxTailBytes)
      : member_([&] {
          member::Options options = test::LoneMember(dir_.path(), 64 << 20);
          options.set_version = set_version;
          return options;
        }()),
        services_(member_.store(), member_.replica(), pool_,
                  {.spill_directory = dir_.path(),
                   .atomic_documents = kAtomicDocuments,
                   .tail_bytes = tail_bytes,
                   .long_key_bytes = kLongKeysBytes}) {
    Await([&] { return term() != 0 && member_.replica().AllMembersRead(set_version); });
    services_.statement_jobs.OnTermChange();
  }
  ~LoneWriterTest() override {
    member_.Stop();
    pool_.Stop();
    services_.timer.Stop();
    for (Pool* pool : {&services_.large_pool, &services_.disk, &services_.quick}) pool->Stop();
    std::filesystem::remove(log::Mark::PathFor(member_.options().self));
  }

  static void Await(const std::function<bool()>& condition) {
    while (!condition()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  Term term() { return member_.replica().WritableTerm(); }

  // The result of its first statement. The request as a whole must succeed.
  StatementResult Write(Request request) {
    Operation operation(Clock::now() + std::chrono::minutes(2));
    const auto done = std::make_shared<std::promise<Outcome>>();
    std::make_shared<Execution>(services_, std::move(request), operation, [done](Outcome outcome) {
      done->set_value(std::move(outcome));
    })->Run();
    const Outcome outcome = done->get_future().get();
    if (outcome.error) throw Error(*outcome.error);
    return outcome.results.at(0);
  }

  void Insert(const std::vector<bson::Document>& documents, const char* ns = kNs) {
    Request request{.ns = ns};
    for (const bson::Document& each : documents) request.statements.push_back({.document = each});
    ASSERT_FALSE(Write(std::move(request)).error);
  }

  // Documents {_id: i, n: 0}.
  void InsertRange(int first, int end) {
    std::vector<bson::Document> documents;
    for (int i = first; i < end; ++i) {
      documents.push_back(bson::Builder().Add("_id", i).Add("n", 0).Finish());
    }
    Insert(documents);
  }

  // Of every match. Without `update` it deletes.
  StatementResult Change(const std::string& filter, const std::string& update,
                         bool may_run_as_job = false) {
    const bson::Document spec = test::Doc(filter);
    const bson::OwnedValue operators = update.empty() ? bson::OwnedValue() : test::Val(update);
    return Write({.ns = kNs,
                  .verb = update.empty() ? Verb::kDelete : Verb::kUpdate,
                  .statements = {{.filter = spec, .update = operators, .multi = true}},
                  .may_run_as_job = may_run_as_job});
  }

  int64_t Count(const std::string& filter) {
    const bson::Document spec = test::Doc(filter);
    const filter::Filter parsed = filter::Filter::Parse(spec);
    Operation operation;
    return query::Count(member_.store().Current(), kNs, {.filter = &parsed}, operation);
  }

  test::TempDir dir_;
  member::Member member_;
  Pool pool_{"test", 2};
  Services services_;
};

}  // namespace underway::write
