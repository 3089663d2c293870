// Wire messages, log frames, effects and consensus messages: damaged bytes.
#include <bson/bson.h>
#include <gtest/gtest.h>

#include "bson/builder.h"
#include "bson/compare.h"
#include "bson/json.h"
#include "bson/key.h"
#include "catalog/change.h"
#include "coordinator/coordinator.h"
#include "effect/entry.h"
#include "fuzz/corpus.h"
#include "log/frame.h"
#include "raft/config.h"
#include "raft/message.h"
#include "support/applied_store.h"
#include "support/random_bson.h"
#include "support/random_log.h"
#include "support/wire_sequence.h"
#include "wire/message.h"

namespace underway::fuzz {
namespace {

constexpr uint64_t kSalt = 0x0123456789abcdef;

// Touches every byte that a reader of an accepted document may.
void ReadAll(bson::View document) {
  EXPECT_EQ(bson::Compare(document, document), 0);
  const std::string key = bson::Key(document.AsDocument());
  EXPECT_EQ(bson::KeySize(key), key.size());
}

raft::Payload Damaged(std::string bytes, Random& random) {
  const auto exact = std::make_shared<const Exact>(MutateBytes(std::move(bytes), random));
  return {exact, exact->view()};
}

std::string ConfigBytes() {
  return raft::EncodeConfig({.set_id = 7,
                             .version = 2,
                             .members = {{"a:1", raft::VotingRole::kVoter, {"a:1"}}, {"b:2"}}});
}

std::vector<raft::Entry> SomeEntries() {
  return {{5, 2, raft::EntryKind::kData, raft::Payload("data")},
          {6, 2, raft::EntryKind::kConfig, raft::Payload(ConfigBytes())},
          {7, 3, raft::EntryKind::kVerify, raft::Payload(raft::EncodeVerify({"a:1", 9}))}};
}

void ReadEntries(const std::vector<raft::Entry>& entries) {
  for (const raft::Entry& entry : entries) {
    if (entry.kind == raft::EntryKind::kConfig) raft::DecodeConfig(entry.payload.bytes());
    if (entry.kind == raft::EntryKind::kVerify) raft::DecodeVerify(entry.payload.bytes());
  }
}

std::string WireMessage(Random& random) {
  const bson::View recorded = Corpus::Get().Case("aggregate", random);
  const bson::Document command = Corpus::Get().Mutate(recorded["command"].AsView(), random);
  std::string out;
  if (random.Below(4) == 0) {
    for (const int32_t field : {0, 1, 0, static_cast<int32_t>(wire::OpCode::kQuery), 0}) {
      PutFixed(out, field);
    }
    return out.append("admin.$cmd\0\0\0\0\0\1\0\0\0", 19).append(command.bytes());
  }
  wire::BeginMessage(out, 1);
  out += command.bytes();
  if (random.Below(2) == 0) return out;
  const size_t sequence = test::BeginSequence(out, "documents");
  for (const auto& document : recorded["documents"].AsView()) out += document.value.bytes();
  wire::End(out, sequence);
  return out;
}

TEST(Fuzz, WireMessages) {
  fuzz::Run([](Random& random) {
    std::string bytes = MutateBytes(WireMessage(random), random);
    if (bytes.size() < wire::kHeaderBytes) return;
    wire::End(bytes, 0);  // The server reads as many bytes as the header says.
    const Exact exact(bytes);
    const wire::Message message = wire::ParseMessage(exact.view());
    ReadAll(message.body);
    for (const wire::Sequence& sequence : message.sequences) {
      for (const bson::View document : sequence.documents) ReadAll(document);
    }
  });
}

// By its checked iterator, which ends early and silently at a zero in place of a type.
bool LibbsonAccepts(std::string_view bytes) {
  bson_iter_t iter;
  if (bytes.size() < 5 || Load<uint32_t>(bytes.data()) != bytes.size() || bytes.back() != 0 ||
      !bson_iter_init_from_data(&iter, reinterpret_cast<const uint8_t*>(bytes.data()),
                                bytes.size())) {
    return false;
  }
  size_t end = sizeof(uint32_t);
  while (bson_iter_next(&iter)) {
    const size_t begin = end + 2 + bson_iter_key_len(&iter);
    end = iter.next_off;
    std::string_view value = bytes.substr(begin, end - begin);
    if (BSON_ITER_HOLDS_CODEWSCOPE(&iter)) {
      const size_t scope = 8 + size_t{Load<uint32_t>(value.data() + 4)};
      if (scope < 9 || scope > value.size() || value[scope - 1] != 0) return false;
      value.remove_prefix(scope);
    } else if (!BSON_ITER_HOLDS_DOCUMENT(&iter) && !BSON_ITER_HOLDS_ARRAY(&iter)) {
      continue;
    }
    if (!LibbsonAccepts(value)) return false;
  }
  return end == bytes.size() - 1;
}

TEST(Fuzz, ValidationAgreesWithLibbson) {
  fuzz::Run([](Random& random) {
    const bson::Document document = [&] {
      test::RandomBson values(random.Below(SIZE_MAX));
      return bson::Builder().Add("a", values.Any().value()).Add("b", values.Any().value()).Finish();
    }();
    std::string bytes = MutateBytes(std::string(document.bytes()), random);
    if (bytes.size() >= sizeof(uint32_t)) StoreAt<uint32_t>(bytes.data(), bytes.size());
    const Exact exact(bytes);
    try {
      bson::Validate(exact.view());
    } catch (const Error&) {
      EXPECT_FALSE(LibbsonAccepts(exact.view())) << Hex(bytes);
      throw;
    }
    EXPECT_TRUE(LibbsonAccepts(exact.view())) << Hex(bytes);
  });
}

TEST(Fuzz, ADamagedLogFrameIsNeverAccepted) {
  std::string frame;
  log::BeginFrame(frame);
  log::PutEntries(frame, SomeEntries());
  log::SealFrame(frame, 0, kSalt, {.sequence = 4, .synced = 3, .type = log::FrameType::kEntries});
  fuzz::Run([&](Random& random) {
    const raft::Payload bytes = Damaged(frame + frame, random);
    const bool intact = bytes.bytes().starts_with(frame);
    EXPECT_EQ(log::ParseFrame(bytes.bytes(), kSalt).has_value(), intact);
    EXPECT_EQ(log::ProvesSynced(bytes.bytes(), kSalt, 3), bytes.bytes().find(frame) != frame.npos);
    if (!intact) Fail(Code::kDataCorruptionDetected, "refused");
  });
}

TEST(Fuzz, LogRecords) {
  std::string entries;
  log::PutEntries(entries, SomeEntries());
  std::string opening;
  log::PutOpening(opening, {.nonce = 1, .previous = 300});
  fuzz::Run([&](Random& random) {
    if (random.Below(2) == 0) return ReadEntries(log::DecodeEntries(Damaged(entries, random)));
    log::DecodeOpening(Damaged(opening, random).bytes());
  });
}

std::vector<catalog::Change> SomeChanges() {
  return {catalog::CreateCollection{"d.c", catalog::Format{2, "firm"}},
          catalog::StartBuild{"d.c", {test::Spec("a", R"({"a": 1})", true)}, 10},
          catalog::DropIndexes{"d.c", {"a"}},
          catalog::Vote{1, "a:1"},
          catalog::AssignSlots{1, {"a:1"}},
          catalog::AbortJob{1},
          catalog::ControlJob{1, true, 5}};
}

TEST(Fuzz, Effects) {
  std::vector<std::string> payloads = test::RandomLog(1, 1, 20).Next(20);
  for (const catalog::Change& change : SomeChanges())
    payloads.push_back(effect::Encode({1, change}));
  fuzz::Run([&](Random& random) {
    const raft::Payload payload = Damaged(random.Pick(payloads), random);
    const effect::Entry entry = effect::Decode(payload.bytes());
    const std::string encoded = effect::Encode(entry);
    EXPECT_EQ(effect::Encode(effect::Decode(encoded)), encoded);
  });
}

TEST(Fuzz, CatalogChanges) {
  const std::vector<catalog::Change> changes = SomeChanges();
  fuzz::Run([&](Random& random) {
    catalog::Catalog catalog;
    catalog::Apply(catalog, changes[1], 0);
    const bson::Document bytes =
        Corpus::Get().Mutate(catalog::EncodeChange(random.Pick(changes)), random);
    catalog::Apply(catalog, catalog::DecodeChange(bytes), 0);
    EXPECT_NO_THROW(catalog::Decode(catalog::Encode(catalog)));
  });
}

TEST(Fuzz, RaftMessages) {
  const std::string report = coordinator::Encode(coordinator::Report{"a:1", {{1, {}}}});
  const raft::Message::Body bodies[] = {
      raft::VoteRequest{.term = 3, .voters = {"a:1", "b:2"}},
      raft::VoteReply{.term = 3, .granted = true},
      raft::Append{.previous = {2, 4}, .commit = 4, .entries = SomeEntries()},
      raft::AppendReply{1, 7, 6},
      raft::AppendRefusal{1, {2, 4}, {1, 1}},
      raft::Heartbeat{.round = 9, .last = 7},
      raft::HeartbeatReply{.round = 9, .profile = raft::Profile{1, 2, {"a:1"}}},
      raft::SnapshotOrder{{2, 4}, raft::LogPoint{1, 1}, {"b:2"}},
      raft::TimeoutNow{},
      raft::LeftOut{},
      raft::ReadRequest{1},
      raft::ReadReply{1, 7},
      raft::Note{report}};
  const auto encode = [](const raft::Message& message) {
    std::string bytes;
    raft::EncodeMessage(message, bytes);
    return bytes;
  };
  fuzz::Run([&](Random& random) {
    const raft::Message message =
        raft::DecodeMessage(Damaged(encode({{.term = 3}, random.Pick(bodies)}), random));
    EXPECT_EQ(encode(raft::DecodeMessage(raft::Payload(encode(message)))), encode(message));
    if (const auto* append = std::get_if<raft::Append>(&message.body)) ReadEntries(append->entries);
    if (const auto* note = std::get_if<raft::Note>(&message.body)) {
      coordinator::DecodeReport(Exact(note->text).view());
    }
  });
}

}  // namespace
}  // namespace underway::fuzz
