#include "write/transactions/events_ahead.h"

#include <algorithm>
#include <deque>

#include "write/services.h"

namespace underway::write {
namespace {

constexpr size_t kEntryBytes = 4 << 20;  // Unless one event is larger.

size_t BytesOf(const EventsAhead::Event& event) {
  return event.collection->ns.size() + (event.superseded != nullptr
                                            ? event.superseded->bytes()
                                            : event.document.bytes().size() + event.details.size());
}

}  // namespace

void EventsAhead::Log(Services& services, Term term, std::vector<Event> events) {
  std::erase_if(events, [this](const Event& event) { return event.order <= logged_through_; });
  std::ranges::stable_sort(events, {}, &Event::order);
  for (std::span<const Event> rest = events; !rest.empty();) {
    size_t count = 1;
    for (size_t bytes = BytesOf(rest[0]); count < rest.size(); ++count) {
      bytes += BytesOf(rest[count]);
      if (bytes > kEntryBytes) break;
    }
    LogEntry(services, term, rest.first(count));
    rest = rest.subspan(count);
  }
}

void EventsAhead::LogEntry(Services& services, Term term, std::span<const Event> events) {
  services.sequencer.AwaitRoom(term);
  std::deque<Edit> made;
  effect::Tick tick;
  for (const Event& event : events) {
    const Edit& edit = event.superseded != nullptr
                           ? *event.superseded
                           : made.emplace_back(Superseded(event.document, event.details, 0));
    std::vector<effect::Writes>& parts = tick.events_ahead;
    if (parts.empty() || parts.back().collection != event.collection->id) {
      namespaces_.insert(event.collection->ns);
      parts.push_back({.collection = event.collection->id, .ns = event.collection->ns});
    }
    parts.back().writes.push_back(
        {.kind = edit.kind, .document = edit.document, .details = edit.details});
  }
  std::string payload = effect::Encode({.body = std::move(tick)});
  DiskRoom::Hold room;
  if (auto refusal = services.disk_room.Admit({.bytes = payload.size(), .grows = true}, room)) {
    throw Error(*refusal);
  }
  positions_.push_back(services.sequencer.Log(term, std::move(payload)));
  logged_through_ = events.back().order;
}

}  // namespace underway::write
