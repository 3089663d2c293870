#include "event/decoder.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "event/document.h"
#include "support/literals.h"

namespace underway::event {
namespace {

using effect::Kind;

class DecoderTest : public testing::Test {
 protected:
  Position Log(const effect::Entry& entry) {
    effect::AddStamp(log_.emplace_back(effect::Encode(entry)), {1000, uint64_t{1} << 32});
    return Position(log_.size());
  }

  effect::Writes Inserts(std::initializer_list<int> ids) {
    effect::Writes writes{.collection = 1, .ns = "d.c"};
    for (const int id : ids) {
      writes.writes.push_back(
          {Kind::kInsert, documents_.emplace_back(bson::Builder().Add("_id", id).Finish())});
    }
    return writes;
  }

  std::string EventsAt(Position position) const {
    Decoder decoder(position, log_[position.number() - 1]);
    for (std::string text;; decoder.Supply(log_[decoder.wanted().number() - 1])) {
      while (const Event* event = decoder.Next()) {
        EXPECT_EQ(event->cluster_time, (uint64_t{1} << 32) + position.number());
        text += fmt::format("{}: {} {} {}; ", event->number, TypeName(*event), event->ns,
                            event->id.AsInt32());
      }
      if (decoder.wanted() == 0) return text;
    }
  }

  std::vector<std::string> log_;
  std::deque<bson::Document> documents_;
};

TEST_F(DecoderTest, GivesTheWritesOfPiecesAtTheirCommitWithoutTheWithdrawn) {
  const std::string first = effect::Encode({.body = Inserts({1, 2, 3})});
  const std::string second = effect::Encode({.body = Inserts({4, 5})});
  const Position abandoned = Log({.body = effect::Piece{1, 0, 0, second}});
  effect::Writes commit = Inserts({6});
  const std::string_view cut = first;
  commit.first_piece = Log({.body = effect::Piece{1, 0, cut.size() - 20, cut.substr(0, 20)}});
  const Position between = Log({.body = Inserts({9})});
  log_.emplace_back();
  Log({.body = effect::Piece{1, 1, 0, cut.substr(20)}});
  Log({.body = effect::Piece{1, 2, 0, second}});
  commit.pieces = 3;
  commit.all_withdrawn = {4, 1};
  EXPECT_EQ(EventsAt(abandoned), "");
  EXPECT_EQ(EventsAt(between), "1: insert d.c 9; ");
  EXPECT_EQ(EventsAt(Log({.body = commit})),
            "1: insert d.c 1; 2: insert d.c 3; 3: insert d.c 4; 4: insert d.c 6; ");
  commit.pieces = 4;
  EXPECT_THROW(EventsAt(Log({.body = commit})), Error);
}

TEST_F(DecoderTest, OnlyReadersOfTheLogSeeASupersededWrite) {
  const std::string inserts = effect::Details{effect::Details::Verb::kInsert}.Encode();
  const std::string deletes = effect::Details{effect::Details::Verb::kDelete}.Encode();
  effect::Writes part = Inserts({1, 1});
  part.writes[0].kind = part.writes[1].kind = Kind::kSuperseded;
  part.writes[0].details = inserts;
  part.writes[1].details = deletes;
  EXPECT_EQ(EventsAt(Log({.body = effect::Transaction{{part}, "session", 5}})),
            "1: insert d.c 1; 2: delete d.c 1; ");
  const effect::Entry applied = effect::Decode(log_.back());
  EXPECT_TRUE(std::get<effect::Transaction>(applied.body).parts[0].writes.empty());
}

TEST_F(DecoderTest, RefusesAnEntryFromBeforeSetVersion7) {
  log_.push_back(effect::Encode({.body = effect::Pin{}}));
  EXPECT_THROW(EventsAt(1), Error);
}

}  // namespace
}  // namespace underway::event
