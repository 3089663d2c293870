#include "job/row_sorter.h"

#include <algorithm>
#include <bit>

namespace underway::job {
namespace {

// Rows that are seldom alike only take time and memory from the others.
constexpr uint64_t kLeastMissedToGiveUp = 2048;

}  // namespace

std::unique_ptr<RowSorter> RowSorter::For(const Targets& targets,
                                          std::span<const std::string> paths,
                                          sort::SortBuffer& others) {
  if (targets.new_copy || targets.functions.size() > kMostSlots) return nullptr;
  std::unique_ptr<RowSorter> sorter(new RowSorter(others));
  for (size_t slot = 0, path = 0; slot < targets.functions.size(); ++slot) {
    if (!targets.functions[slot]) continue;
    const index::KeyGenerator& generator = *targets.functions[slot]->generator();
    if (generator.collator() != nullptr) return nullptr;
    std::optional<RowFilter> filter;
    if (generator.partial() != nullptr) {
      filter = RowFilter::Of(*generator.partial(), paths);
      if (!filter) return nullptr;
    }
    sorter->buffers_.emplace_back(sorter->room_, static_cast<uint8_t>(slot), generator, path,
                                  std::move(filter));
    path += generator.fields().size();
  }
  return sorter->buffers_.empty() ? nullptr : std::move(sorter);
}

uint64_t RowSorter::Batch::DoneSlots(uint32_t r) const {
  uint64_t slots = 0;
  for (size_t slot = 0; slot < kMostSlots; ++slot) slots |= (~missed[slot] >> r & 1) << slot;
  return slots;
}

RowSorter::Batch RowSorter::Take(const store::DocumentScan& scan, uint32_t most) {
  Batch batch;
  const column::Group* const group = scan.group();
  if (group == nullptr || most == 0 || missed_ > std::max(served_, kLeastMissedToGiveUp)) {
    return batch;
  }
  const Rows rows{*group, scan.row(), std::min({most, scan.rows_in_turn(), Rows::kMost}),
                  group->keys()[scan.row()].size() - scan.key().size()};
  const RowMask documents = rows.Undeleted();
  batch.rows = std::bit_width(documents);
  batch.documents = std::popcount(documents);
  bytes_ = 0;
  for (RowBuffer& buffer : buffers_) {
    const RowMask missed = documents & ~buffer.Take(rows, documents);
    full_ |= buffer.full();
    bytes_ += buffer.bytes();
    served_ += batch.documents;
    if (missed == 0) continue;
    if (batch.unfinished == 0) batch.missed.fill(0);
    batch.unfinished |= batch.missed[buffer.slot()] = missed;
    served_ -= std::popcount(missed);
    missed_ += std::popcount(missed);
  }
  return batch;
}

}  // namespace underway::job
