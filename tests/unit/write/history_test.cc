#include "write/transactions/history.h"

#include <gtest/gtest.h>

#include "write/tail.h"

namespace underway::write {
namespace {

Batch Writing(std::string_view id_key, Position position) {
  return {.position = position, .items = {{DocumentSlot(1, id_key), "bytes"}}};
}

TEST(History, KnowsTheLastWriteOfEachDocumentUntilItStops) {
  History history;
  history.Start();
  history.Add(Writing("a", Position(5)));
  Batch in_pieces = Writing("b", Position(7));
  in_pieces.piece_items = std::make_shared<PieceItems>(PieceItems{{DocumentSlot(1, "a"), {}}});
  history.Add(in_pieces);
  history.Trim(Position(6));
  EXPECT_EQ(history.WrittenAfter(DocumentSlot(1, "a"), Position(6)), Position(7));
  EXPECT_EQ(history.WrittenAfter(DocumentSlot(1, "a"), Position(7)), Position());
  EXPECT_EQ(history.WrittenAfter(DocumentSlot(2, "a"), Position(6)), Position());
  history.Stop();
  history.Add(Writing("a", Position(8)));
  EXPECT_EQ(history.WrittenAfter(DocumentSlot(1, "a"), Position(6)), Position());
}

TEST(History, WhatItForgetsCountsAsWrittenForOlderSnapshotsOnly) {
  History history;
  std::vector<std::string> slots;
  slots.reserve(History::kGenerationSlots);
  for (size_t i = 0; i < History::kGenerationSlots; ++i) slots.push_back(std::to_string(i));
  for (uint64_t position = 1; position <= History::kMaxGenerations; ++position) {
    history.Add(slots, Position(position));
  }
  EXPECT_EQ(history.WrittenAfter("other", 0), Position());
  history.Add({slots.data(), 1}, Position(100));
  EXPECT_EQ(history.WrittenAfter("other", 0), Position(1));
  EXPECT_EQ(history.WrittenAfter("other", Position(1)), Position());
}

}  // namespace
}  // namespace underway::write
