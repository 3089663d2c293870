// The steps that the commands which change something have in common.
#pragma once

#include <functional>

#include "catalog/change.h"
#include "command/call.h"
#include "write/writer.h"

namespace underway::command {

// Later changes pass one that a statement holds back, so that one must not outlast its request.
write::Precondition WhileAwaited(std::shared_ptr<const Operation> request,
                                 write::Precondition precondition);
// Adds what every change that `call` asks for must pass: its rights, the blocks, and WhileAwaited.
write::Precondition MayChange(Call& call, const catalog::Change& change,
                              write::Precondition precondition);

// Logs `change`, then runs `next` with the catalog that results. Unless that begins a wait of its
// own, the call then awaits its write concern.
using AfterChange = std::function<void(Call&, const catalog::Applied&)>;
void ChangeCatalog(Call& call, catalog::Change change, AfterChange next = nullptr,
                   write::Precondition precondition = nullptr);

// A write's last step. If `w` is more than a majority, it waits until that many members have
// applied call.position(), or adds a `writeConcernError`.
void AwaitWriteConcern(Call& call);

// The fields of one element of `updates`, and of `deletes`.
Arguments UpdateStatement(bson::View statement);
Arguments DeleteStatement(bson::View statement);

}  // namespace underway::command
