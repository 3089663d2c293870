#include "mirror/blocks.h"

#include "bson/record.h"
#include "mirror/holds.h"

namespace underway::mirror {
namespace {

std::optional<uint64_t> ChangeIf(Link& link, bson::Builder command, int64_t if_epoch) try {
  return client::OperationTime(link.Run("admin", command.Add("ifEpoch", if_epoch).Finish()));
} catch (const Error& error) {
  if (error.code() != Code::kUserWritesBlocked) throw;
  return std::nullopt;
}

}  // namespace

void RequireConditionalBlocks(Link& link) try {
  if (link.set().is_underway) ChangeIf(link, Command("liftWriteBlock", ""), kNoBlock);
} catch (const Error& error) {
  if (std::string_view(error.what()).find("ifEpoch") == std::string_view::npos) throw;
  throw Halt("upgrade the set {} to release 0.6.1 or later first", link.set().name);
}

bool KnowsDepartures(Link& link) {
  bson::Builder list = Command("listWriteBlocks", 1);
  list.Open("cursor").Add("batchSize", catalog::kMaxWriteBlocks + 1).Close();
  return bson::IsTruthy(link.Run("admin", list.Finish())["knowsDepartures"]);
}

std::vector<WriteBlock> ListBlocks(Link& link) {
  if (!link.set().is_underway) return holds::List(link);
  std::vector<WriteBlock> blocks;
  link.Retry([&] {
    blocks.clear();
    link.ForEach("admin", Command("listWriteBlocks", 1).Finish(), [&](bson::View block) {
      blocks.push_back(bson::record::GetFields<WriteBlock>(block));
    });
  });
  return blocks;
}

std::optional<WriteBlock> FindBlock(Link& link, const std::string& name) {
  for (WriteBlock& block : ListBlocks(link)) {
    if (block.name == name) return std::move(block);
  }
  return std::nullopt;
}

std::optional<uint64_t> SetBlock(Link& link, const WriteBlock& block, int64_t if_epoch) {
  if (!link.set().is_underway) return holds::Set(link, block, if_epoch);
  bson::Builder command;
  bson::record::Put(command, "setWriteBlock", block);
  if (const auto time = ChangeIf(link, std::move(command), if_epoch)) return time;
  const std::optional<WriteBlock> now = FindBlock(link, block.name);
  return now && now->epoch == block.epoch ? std::optional(link.CommittedTime()) : std::nullopt;
}

bool LiftBlock(Link& link, const WriteBlock& block) {
  if (!link.set().is_underway) return holds::Lift(link, block);
  return ChangeIf(link, Command("liftWriteBlock", block.name), block.epoch).has_value();
}

bool LiftIfUnsealed(Link& link, const std::string& name) {
  holds::CallOff(link, [&](const std::string& pending) { return pending == name; });
  while (true) {
    const std::optional<WriteBlock> block = FindBlock(link, name);
    if (!block || !IsUnsealed(*block)) return false;
    if (LiftBlock(link, *block)) return true;
  }
}

}  // namespace underway::mirror
