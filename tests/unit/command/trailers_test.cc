#include "command/drivers/trailers.h"

#include <gtest/gtest.h>

#include <future>

#include "support/literals.h"

namespace underway::command {
namespace {

std::string Outcome(const std::string& body) try {
  Request r;
  r.Parse({.body = bson::View(body)});
  return fmt::format("{} {} {} {} {} {} {} {} {} {} {}", r.database, r.session,
                     r.txn_number.value_or(-1), r.in_transaction, r.max_time_ms,
                     static_cast<int>(r.read_preference), r.gossiped_time, r.signature.bytes(),
                     r.after_cluster_time, r.snapshot_read, r.write_members);
} catch (const Error& error) {
  return error.what();
}

TEST(TrailersTest, AnyChangedByteIsParsedAsByAThreadThatKnowsNoTrailer) {
  const std::string body = test::Doc(R"({'find': 'c', 'filter': {'a': 1},
      'lsid': {'id': {'$binary': {'base64': 'AAECAwQFBgcICQoLDA0ODw==', 'subType': '04'}}},
      'txnNumber': {'$numberLong': '5'}, 'autocommit': false, 'maxTimeMS': 50,
      'readConcern': {'level': 'snapshot', 'afterClusterTime': {'$timestamp': {'t': 1, 'i': 2}}},
      '$clusterTime': {'clusterTime': {'$timestamp': {'t': 3, 'i': 4}}, 'signature': {'keyId': 1}},
      'writeConcern': {'w': 2}, '$readPreference': {'mode': 'nearest'}, '$db': 'test'})")
                               .Release();
  ASSERT_TRUE(Outcome(body).starts_with("test "));
  Request recalled;
  recalled.command = FindCommand("find");
  const size_t start = body.find("lsid") - 1;
  ASSERT_TRUE(
      RecallTrailer(std::string_view(body).substr(start, body.size() - start - 1), recalled));

  const auto on_new_thread = [](const auto& work) {
    return std::async(std::launch::async, work).get();
  };
  for (size_t at = 0; at < body.size(); ++at) {
    for (const int bit : {0x01, 0x80}) {
      std::string changed = body;
      changed[at] = static_cast<char>(changed[at] ^ bit);
      const auto afresh = [&] { return Outcome(changed); };
      const auto after_the_original = [&] {
        Outcome(body);
        return Outcome(changed);
      };
      ASSERT_EQ(on_new_thread(after_the_original), on_new_thread(afresh)) << at;
    }
  }
}

}  // namespace
}  // namespace underway::command
