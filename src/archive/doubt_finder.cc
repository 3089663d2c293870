#include "archive/doubt_finder.h"

#include <algorithm>
#include <ranges>

#include "archive/setback.h"

namespace underway::archive {
namespace {

// Whether a restore treats the times of this step like those of the steps around it.
bool IsRegular(const ClockReading& from, const ClockReading& to) {
  const auto kind = [](const ClockReading& each) {
    return std::tuple(each.term, each.late, each.setback_ms ? each.stamp_ms : 0,
                      each.clock_ms() < each.stamp_ms - kTwoTicksMs);
  };
  const int64_t step_ms = to.clock_ms() - from.clock_ms();
  return kind(from) == kind(to) && step_ms >= 0 && step_ms <= kTwoTicksMs;
}

// Joins regular steps, as long as the result is one too.
std::vector<ClockReading> Thin(const std::vector<ClockReading>& readings) {
  std::vector<ClockReading> kept;
  for (size_t i = 0; i < readings.size(); ++i) {
    if (kept.empty() || i + 1 == readings.size() || !IsRegular(kept.back(), readings[i]) ||
        !IsRegular(readings[i], readings[i + 1]) || !IsRegular(kept.back(), readings[i + 1])) {
      kept.push_back(readings[i]);
    }
  }
  return kept;
}

}  // namespace

void DoubtFinder::Add(const Slice& slice, std::span<const raft::Entry> entries) {
  std::vector<ClockReading> readings = Thin(ReadingsOf(entries));
  const std::lock_guard lock(mutex_);
  readings_.emplace(slice.checksum, std::move(readings));
}

std::vector<Range> DoubtFinder::Find(const Contents& contents, const std::vector<Range>& ranges) {
  notes_ = folder_.Doubts();
  std::vector<Branch> branches;  // The best for a restore first.
  for (const Base& base : contents.bases() | std::views::reverse) {
    Branch branch{&base, contents.LogAfter(base.point)};
    if (branch.log.empty()) continue;
    ReadIrregular(branch);
    branches.push_back(std::move(branch));
  }
  std::set<int64_t> edges;  // The answer may change after each.
  for (const Branch& branch : branches) AddEdges(branch, edges);
  for (const Doubt& note : notes_) edges.insert({note.times.earliest_ms - 1, note.times.latest_ms});

  std::vector<Range> doubts;
  for (const Range& range : ranges) {
    std::set<int64_t> times = {range.earliest_ms, range.latest_ms};
    for (const int64_t edge_ms : edges) {
      if (edge_ms >= range.earliest_ms && edge_ms < range.latest_ms) {
        times.insert({edge_ms, edge_ms + 1});
      }
    }
    bool in_doubt = false;
    int64_t asked_ms = range.earliest_ms - 1;
    for (const int64_t time_ms : times) {
      if (Refuses(branches, time_ms) != in_doubt) {
        const int64_t change_ms = *std::ranges::partition_point(
            std::views::iota(asked_ms + 1, time_ms + 1),
            [&](int64_t ms) { return ms != time_ms && Refuses(branches, ms) == in_doubt; });
        if (in_doubt) {
          doubts.back().latest_ms = change_ms - 1;
        } else {
          doubts.push_back({change_ms, range.latest_ms});
        }
        in_doubt = !in_doubt;
      }
      asked_ms = time_ms;
    }
  }
  return doubts;
}

void DoubtFinder::ReadIrregular(const Branch& branch) {
  const std::vector<const Slice*>& log = branch.log;
  for (size_t i = 0; i < log.size(); ++i) {
    if (MayBeIrregular(*branch.base, log, i)) {
      for (size_t j = std::max<size_t>(i, 1) - 1; j <= i + 1 && j < log.size(); ++j) Read(*log[j]);
    }
    const std::span<const ClockReading> readings = ReadingsIn(*log[i]);
    if (i + 1 < log.size() && !readings.empty() && readings.back().late) Read(*log[i + 1]);
  }
}

void DoubtFinder::Read(const Slice& slice) try {
  if (!readings_.contains(slice.checksum)) Add(slice, folder_.ReadSlice(slice));
} catch (const Error&) {
  return;  // An archiver has pruned it meanwhile, or it is damaged, which is for Verify to report.
}

std::span<const ClockReading> DoubtFinder::ReadingsIn(const Slice& slice) {
  if (const auto found = readings_.find(slice.checksum); found != readings_.end()) {
    return found->second;
  }
  assumed_ = {.position = slice.last.position, .stamp_ms = slice.time_ms};
  return {&assumed_, 1};
}

void DoubtFinder::AddEdges(const Branch& branch, std::set<int64_t>& times) {
  times.insert({branch.base->time_ms, branch.log.back()->time_ms});
  std::optional<ClockReading> last;
  const auto add = [&](const ClockReading& each) {
    times.insert({each.clock_ms(), each.stamp_ms});
  };
  for (const Slice* slice : branch.log) {
    if (!readings_.contains(slice->checksum)) {
      last.reset();
      continue;
    }
    for (const ClockReading& reading : ReadingsIn(*slice)) {
      if (!last || !IsRegular(*last, reading)) {
        add(last.value_or(reading));
        add(reading);
      }
      last = reading;
    }
  }
  if (last) add(*last);
}

bool DoubtFinder::Refuses(const std::vector<Branch>& branches, int64_t time_ms) {
  const auto branch = std::ranges::find_if(branches, [&](const Branch& each) {
    return each.base->time_ms < time_ms && time_ms <= each.log.back()->time_ms;
  });
  if (branch == branches.end()) return true;
  try {
    const ReadClock read = [this](const Slice& slice) { return ReadingsIn(slice); };
    if (LastBeforeSetbackTime(notes_, *branch->base, branch->log, read, time_ms)) return false;
  } catch (const Error&) {
    return true;
  }
  // The stamps tell the time, unless the last before it is late.
  for (const Slice* slice : LogUntil(branch->log, time_ms) | std::views::reverse) {
    for (const ClockReading& reading : ReadingsIn(*slice) | std::views::reverse) {
      if (reading.stamp_ms < time_ms) return reading.late;
    }
  }
  return false;
}

std::vector<Range> Without(const std::vector<Range>& ranges, const std::vector<Range>& holes) {
  std::vector<Range> left;
  auto hole = holes.begin();
  for (Range range : ranges) {
    for (; hole != holes.end() && hole->latest_ms <= range.latest_ms; ++hole) {
      left.push_back({range.earliest_ms, hole->earliest_ms - 1});
      range.earliest_ms = hole->latest_ms + 1;
    }
    left.push_back(range);
  }
  std::erase_if(left, [](const Range& range) { return range.earliest_ms > range.latest_ms; });
  return left;
}

}  // namespace underway::archive
