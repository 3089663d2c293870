// Replies that carry a cursor.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "command/call.h"
#include "query/stream.h"

namespace underway::command {

// Stands for the collection in the namespace of `{aggregate: 1}`.
inline constexpr std::string_view kNoCollection = "$cmd.aggregate";

struct FirstBatch {
  // From a command's `cursor: {batchSize}`.
  static FirstBatch FromCursorField(const Arguments& arguments);

  std::optional<int64_t> size;
  bool only = false;     // singleBatch
  bool patient = false;  // noCursorTimeout
};

// For a reply that cannot come in smaller batches. Throws an overload.
void CheckRoomForReply(const Call& call, size_t bytes);

// Whether this is a getMore whose failure has ended its cursor, so that a repeat would find none.
bool HasLostItsCursor(const Call& call);

// Adds `cursor` to the reply, and keeps the rest of `stream` for getMore.
void ReplyWithCursor(Call& call, std::string_view ns, std::unique_ptr<query::Stream> stream,
                     const FirstBatch& first);

// For the commands that list things, and take `cursor: {batchSize}`.
void ReplyWithList(Call& call, std::string_view ns, std::vector<bson::Document> documents);

std::unique_ptr<query::Stream> StreamOf(std::vector<bson::Document> documents);

}  // namespace underway::command
