// Picks a few small fields out of the body of an OP_MSG as its bytes pass, for a message that is
// dropped unread or does not parse. It holds little, and gives up in silence on bad bytes.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::wire {

class Skimmer {
 public:
  // `names` must outlive it.
  explicit Skimmer(std::span<const std::string_view> names);

  // The message's next bytes, from its header on.
  void Feed(std::string_view bytes);

  // The name of the body's first field.
  const std::string& command() const { return command_; }
  // The named fields that it has met. Valid BSON.
  bson::Document Fields() const;

 private:
  void ExamineSection();
  void ExamineField();

  const std::span<const std::string_view> names_;
  size_t skip_;
  size_t budget_;  // Bytes that it may still examine. 0 once it is done.
  bool in_body_ = false;
  std::string held_;  // The start of the present section or field.
  std::string command_;
  std::string fields_;
};

}  // namespace underway::wire
