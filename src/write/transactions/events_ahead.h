// Logs the events of a transaction ahead of its commit, when they are too many to hold. Streams
// give them only at that commit, which names their entries.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "write/edit.h"

namespace underway::write {

struct Services;

class EventsAhead {
 public:
  struct Event {
    uint32_t order = 0;
    const catalog::Collection* collection = nullptr;
    const Edit* superseded = nullptr;  // Or else the write's document and details.
    bson::View document;
    std::string_view details;
  };

  // Throws Wait, or a refusal for lack of space. Another call then goes on where this one ended.
  void Log(Services& services, Term term, std::vector<Event> events);

  const std::vector<Position>& positions() const { return positions_; }
  const std::set<std::string>& namespaces() const { return namespaces_; }

 private:
  void LogEntry(Services& services, Term term, std::span<const Event> events);

  std::vector<Position> positions_;
  std::set<std::string> namespaces_;
  uint32_t logged_through_ = 0;  // An order.
};

}  // namespace underway::write
