#include <gtest/gtest.h>

#include "base/error.h"
#include "raft/log_index.h"
#include "raft/message.h"
#include "raft/options.h"

namespace underway::raft {
namespace {

const Config kConfig{
    7, 3, 1ULL << 60, true, {{"a", VotingRole::kVoter, {"a", "b"}}, {"b", VotingRole::kJoining}}};

std::string Encoded(Message::Body body) {
  std::string bytes;
  EncodeMessage({{.term = 5, .set_id = 6, .nonce = ~0ULL, .verified = true}, std::move(body)},
                bytes);
  return bytes;
}

std::vector<std::string> OneOfEachKind() {
  return {Encoded(VoteRequest{true, 6, {4, 9}, true, {"a", "b"}}),
          Encoded(VoteReply{true, 6, 77, true, true}),
          Encoded(Append{2, true, {4, 9}, 8, {{10, 5, EntryKind::kData, Payload("text")}}}),
          Encoded(AppendReply{2, 10, 9}),
          Encoded(AppendRefusal{2, {3, 7}, {2, 5}}),
          Encoded(Heartbeat{11, 10, {4, 8}, 3, 99, true}),
          Encoded(HeartbeatReply{11, 10, 9, 8, true, Profile{1, 2, {"a"}}}),
          Encoded(SnapshotOrder{{4, 8}, LogPoint{2, 5}, {"c"}}),
          Encoded(TimeoutNow{}),
          Encoded(LeftOut{}),
          Encoded(Outdated{7}),
          Encoded(ReadRequest{12}),
          Encoded(ReadReply{12, 8}),
          Encoded(Note{"text"})};
}

TEST(Codec, EveryKindOfMessageSurvivesARoundTrip) {
  const std::vector<std::string> messages = OneOfEachKind();
  ASSERT_EQ(messages.size(), std::variant_size_v<Message::Body>);
  for (const std::string& bytes : messages) {
    const Message decoded = DecodeMessage(Payload(bytes));
    EXPECT_EQ(decoded.sender.nonce, ~0ULL);
    EXPECT_EQ(Encoded(decoded.body), bytes);
  }
}

TEST(Codec, FieldsThatEndAMessageFromSetVersion6OnSurviveToo) {
  const Message request = DecodeMessage(Payload(Encoded(VoteRequest{.sponsor = "a"})));
  EXPECT_EQ(std::get<VoteRequest>(request.body).sponsor, "a");
  const Message reply = DecodeMessage(Payload(Encoded(HeartbeatReply{.equipped_at = Position(7)})));
  EXPECT_EQ(std::get<HeartbeatReply>(reply.body).equipped_at, Position(7));
}

TEST(Codec, EntriesShareTheFrame) {
  const Payload frame(OneOfEachKind()[2]);
  const Entry entry = std::get<Append>(DecodeMessage(frame).body).entries.at(0);
  EXPECT_EQ(entry.position, Position(10));
  EXPECT_EQ(entry.payload.bytes(), "text");
  EXPECT_EQ(entry.payload.bytes().end(), frame.bytes().end());
}

TEST(Codec, RefusesTruncatedPaddedAndNewerMessages) {
  for (const std::string& bytes : OneOfEachKind()) {
    for (size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_THROW(DecodeMessage(Payload(bytes.substr(0, size))), Error);
    }
    EXPECT_THROW(DecodeMessage(Payload(bytes + "x")), Error);
    for (const size_t version_then_kind : {0, 1}) {
      std::string newer = bytes;
      newer[version_then_kind] = 99;
      EXPECT_THROW(DecodeMessage(Payload(newer)), Error);
    }
  }
}

TEST(Codec, RecordsSurviveARoundTripAndRefuseNewerVersions) {
  const HardState state{9, "host:1", true};
  EXPECT_EQ(DecodeHardState(EncodeHardState(state)), state);
  EXPECT_EQ(DecodeVerify(EncodeVerify({"host:1", 42})).nonce, 42);
  std::string bytes = EncodeLogBase({{4, 9}, kConfig});
  EXPECT_EQ(DecodeLogBase(bytes).config, kConfig);
  EXPECT_EQ(DecodeLogBase(bytes).point, (LogPoint{4, 9}));
  ++bytes[0];
  EXPECT_THROW(DecodeLogBase(bytes), Error);
}

// Terms 1 1 2 2 4, with a configuration at position 4.
LogIndex FiveEntries() {
  LogIndex log;
  for (const Term term : {Term{1}, Term{1}, Term{2}}) log.Append({log.last().position + 1, term});
  log.Append({4, 2, EntryKind::kConfig, Payload(EncodeConfig(kConfig))});
  log.Append({5, 4});
  return log;
}

TEST(LogIndex, ReplacingEntriesUndoesTheirTermsAndConfigurations) {
  LogIndex log = FiveEntries();
  EXPECT_EQ(log.config(), kConfig);
  log.Append({4, 3});
  EXPECT_EQ(log.last(), (LogPoint{3, 4}));
  EXPECT_EQ(log.TermAt(3), Term{2});
  EXPECT_FALSE(log.config().founded());
}

TEST(LogIndex, CompactionKeepsTheTermAndConfigurationAtTheBase) {
  LogIndex log = FiveEntries();
  log.Compact(4);
  EXPECT_EQ(log.base(), (LogPoint{2, 4}));
  EXPECT_EQ(log.TermAt(3), std::nullopt);
  EXPECT_EQ(log.BaseAt(5).config, kConfig);
}

TEST(LogIndex, FindsTheLastPossibleMatchATermAtATime) {
  LogIndex log = FiveEntries();
  EXPECT_EQ(log.LastPossibleMatch({3, 9}), (LogPoint{2, 4}));
  EXPECT_EQ(log.LastPossibleMatch({1, 4}), (LogPoint{1, 2}));
  EXPECT_EQ(log.LastPossibleMatch({9, 3}), (LogPoint{2, 3}));
  log.Compact(3);
  EXPECT_EQ(log.LastPossibleMatch({1, 4}), std::nullopt);
}

}  // namespace
}  // namespace underway::raft
