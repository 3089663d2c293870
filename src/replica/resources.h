// What the background parts of a replica share. The Driver owns all of it.
#pragma once

#include <atomic>
#include <mutex>

#include "log/history.h"
#include "log/writer.h"
#include "replica/directory.h"
#include "replica/options.h"
#include "replica/shared_node.h"
#include "replica/state_machine.h"
#include "replica/task_threads.h"

namespace underway::replica {

struct Resources {
  const Options& options;
  const Directory directory;
  StateMachine& machine;
  SharedNode& node;
  log::Writer& writer;
  TaskThreads& threads;
  // Held to trim, to take a checkpoint or to install one: each needs the log and store in step.
  std::mutex storage_mutex;
  // Where the log of the latest copy ends. The others keep what follows.
  std::atomic<Position> spooled;
  // The size of that copy's store, and how much of it is still to be fetched.
  std::atomic<uint64_t> copy_bytes;
  std::atomic<uint64_t> copy_bytes_left;
  // The log is to begin after this, since a segment up to there is damaged.
  std::atomic<Position> damaged_through;
  log::History history{directory.history, *writer.log(),
                       [this](const std::filesystem::path& file) { writer.Discard(file); }};
};

}  // namespace underway::replica
