#include "command/table.h"

#include <absl/container/flat_hash_map.h>

#include "base/check.h"

namespace underway::command {

const std::vector<Command>& AllCommands() {
  static const std::vector<Command> all = [] {
    std::vector<Command> commands;
    for (const auto topic :
         {AggregateCommands, BackupCommands,     CheckCommands,       CollectionCommands,
          CollModCommands,   CursorCommands,     EstimateCommands,    ExplainCommands,
          HandshakeCommands, IndexCommands,      JobCommands,         LoginCommands,
          MirroringCommands, OperationCommands,  ProfileCommands,     ReadCommands,
          SetCommands,       StatisticsCommands, TransactionCommands, UserCommands,
          WriteCommands}) {
      std::ranges::move(topic(), std::back_inserter(commands));
    }
    return commands;
  }();
  return all;
}

const Command* FindCommand(std::string_view name) {
  static const auto by_name = [] {
    absl::flat_hash_map<std::string_view, const Command*> map;
    for (const Command& command : AllCommands()) CHECK(map.emplace(command.name, &command).second);
    // Older spellings that tools still send.
    for (const auto& [old, current] : {std::pair("buildinfo", "buildInfo"),
                                       {"collstats", "collStats"},
                                       {"dbhash", "dbHash"},
                                       {"dbstats", "dbStats"},
                                       {"deleteIndexes", "dropIndexes"},
                                       {"findandmodify", "findAndModify"}}) {
      const Command* command = map.at(current);
      map.emplace(old, command);
    }
    return map;
  }();
  const auto found = by_name.find(name);
  return found == by_name.end() ? nullptr : found->second;
}

}  // namespace underway::command
