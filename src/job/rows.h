// A batch of neighbouring rows of one group of columns, which a build looks at a field at a time.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "column/group.h"
#include "index/partial_filter.h"

namespace underway::job {

using RowMask = uint64_t;  // Bit r stands for the batch's row r.

[[gnu::always_inline]] inline void ForEachRow(RowMask rows, auto visit) {
  for (; rows != 0; rows &= rows - 1) visit(static_cast<uint32_t>(std::countr_zero(rows)));
}

struct Rows {
  static constexpr uint32_t kMost = 64;

  RowMask all() const { return count < kMost ? (RowMask{1} << count) - 1 : UINT64_MAX; }
  RowMask Where(auto holds) const {
    RowMask rows = 0;
    for (uint32_t r = 0; r < count; ++r) rows |= RowMask{holds(r)} << r;
    return rows;
  }
  RowMask Undeleted() const;
  std::string_view DocumentKey(uint32_t r) const {
    std::string_view key = group.keys()[first + r];
    key.remove_prefix(base_bytes);
    return key;
  }

  const column::Group& group;
  uint32_t first;
  uint32_t count;     // From 1 to kMost.
  size_t base_bytes;  // Of the group's keys, before the document key.
};

// What one path holds in each row. A slot is unfit unless only documents lie on the way.
class RowValues {
 public:
  void Gather(const Rows& rows, size_t path);

  const column::Slot* slots() const { return slots_; }
  const char* bytes() const { return bytes_; }
  // Of a slot that is neither unfit, an array nor a document.
  bson::Value operator[](uint32_t r) const {
    return {slots_[r].type, {bytes_ + slots_[r].at, slots_[r].size}};
  }
  // Whether every row has the same type and rank.
  bool uniform() const { return uniform_; }
  RowMask OfType(const Rows& rows, bson::Type type) const {
    if (uniform_) return slots_[0].type == type ? rows.all() : 0;
    return rows.Where([&](uint32_t r) { return slots_[r].type == type; });
  }

 private:
  const column::Slot* slots_ = nullptr;  // The group's own, or `gathered_`.
  const char* bytes_ = nullptr;
  bool uniform_ = false;
  std::array<column::Slot, Rows::kMost> gathered_;
};

// A partial index's filter, without putting any document together. One thread.
class RowFilter {
 public:
  // None if the filter is too large or too odd. It has no collation, and `paths` are the scan's.
  static std::optional<RowFilter> Of(const index::PartialFilter& filter,
                                     std::span<const std::string> paths);

  // Those of `among` that surely do not match, and those that surely do.
  struct Verdicts {
    RowMask no = 0, yes = 0;
  };
  Verdicts Judge(const Rows& rows, RowMask among) { return Judge(root_, rows, among); }

 private:
  struct Test {
    const filter::Node* node = nullptr;
    size_t path = 0;
    std::vector<Test> children;
  };

  static bool Compile(const filter::Node& node, std::span<const std::string> paths, Test& test,
                      int& nodes_left);
  Verdicts Judge(const Test& test, const Rows& rows, RowMask among);
  Verdicts JudgeValues(const Test& test, const Rows& rows, RowMask among);

  std::shared_ptr<const filter::Filter> parsed_;
  Test root_;
  RowValues values_;
};

}  // namespace underway::job
