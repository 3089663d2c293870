// Puts the dataset on the set, or finds it there, and enters it in the ledger.
//
// A label in COLLECTION_dataset describes what was loaded. Without one, any document in either
// collection is somebody else's, and neither is dropped or written.
#pragma once

#include <functional>

#include "bench/workload.h"

namespace underway::bench {

struct LoadOptions {
  bool reuse = false;  // Keep the data of earlier runs, with the changes that their traffic made.
  int threads = 8;
  int format = 1;
  bool reads_back = true;  // Only traffic needs to know what is reused.
  std::string read_from;   // The member that says so, if not the leader.
};

// Called with the number of documents stored so far, by one thread at a time.
using LoadProgress = std::function<void(uint64_t)>;

// Returns, once every member that serves has it all, whether it had to load.
bool Prepare(client::Client& client, SharedState& shared, const LoadOptions& options,
             const LoadProgress& progress);

// Returns once the member can answer with everything acknowledged so far.
void CatchUp(client::Client& client, const client::Namespace& ns, const std::string& address);

// Runs `command` in the database of `ns`, and ignores one error.
void RunAllowing(Code harmless, client::Client& client, const client::Namespace& ns,
                 bson::View command);

// Builds {name, key, unique} with a majority commit quorum, or joins its build.
void CreateIndex(client::Client& client, const client::Namespace& ns, bson::View index);
// Returns once every reachable member can use it.
void AwaitIndexEverywhere(client::Client& client, const SharedState& shared, bson::View index);
void DropIndexIfPresent(client::Client& client, const client::Namespace& ns, bson::View index);

}  // namespace underway::bench
