// Deletes the documents that TTL indexes have expired, on the leader, as upkeep.
//
// Invariant: each delete is an ordinary write whose filter repeats the condition, and holds only
// under the definition that it was chosen by. So a document that was renewed, or whose index was
// changed or dropped, before the delete's place in the log is not deleted.
#pragma once

#include <memory>

#include "replica/replica.h"
#include "store/store.h"
#include "write/writer.h"

namespace underway::write {

// Destroy it after the replica has stopped, which ends its wait for a commit.
std::unique_ptr<runtime::Periodic> ExpireDocuments(store::Store& store, replica::Replica& replica,
                                                   Writer& writer);

}  // namespace underway::write
