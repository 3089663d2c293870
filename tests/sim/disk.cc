#include "sim/disk.h"

#include <algorithm>

#include "base/check.h"

namespace underway::sim {

std::optional<Term> Disk::TermAt(Position position) const {
  if (position < base.point.position || position > last()) return std::nullopt;
  if (position == base.point.position) return base.point.term;
  return entries[position - base.point.position - 1].term;
}

void Disk::Write(const raft::Write& write, size_t count) {
  if (write.state) state = *write.state;
  if (count == 0) return;
  const Position first = write.entries.front().position;
  CHECK(first > std::max(base.point.position, store.position) && first <= last() + 1);
  entries.resize(first - base.point.position - 1);
  entries.insert(entries.end(), write.entries.begin(), write.entries.begin() + count);
}

std::vector<raft::Entry> Disk::Load(const raft::LoadRequest& request) const {
  std::vector<raft::Entry> loaded;
  if (request.first <= base.point.position) return loaded;
  size_t bytes = 0;
  for (Position position = request.first;
       position <= std::min(request.last, last()) && bytes < request.max_bytes; ++position) {
    loaded.push_back(entries[position - base.point.position - 1]);
    bytes += sizeof(raft::Entry) + loaded.back().payload.size();
  }
  return loaded;
}

void Disk::Trim(const raft::LogBase& to) {
  entries.erase(entries.begin(), entries.begin() + (to.point.position - base.point.position));
  base = to;
}

void Disk::LoseEntriesAfter(Position position) {
  mark = {};
  if (position >= store.position) {
    entries.resize(position - base.point.position);
  } else {
    entries.clear();
    base = {.point = {0, store.position}};
  }
}

raft::LogIndex Disk::Index() const {
  raft::LogIndex index(base);
  for (const raft::Entry& entry : entries) index.Append(entry);
  return index;
}

}  // namespace underway::sim
