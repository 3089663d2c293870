#include "job/build_limits.h"

#include <atomic>

#include "bson/key.h"
#include "bson/shell_text.h"
#include "expr/utf8.h"

namespace underway::job {
namespace {

constexpr size_t kMaxShownBytes = 200;
// A table has two bounds, and holds hundreds of keys of any length.
constexpr size_t kKeysPerBound = 256;

// Builds of several collections run at once.
std::atomic<uint64_t> expected_by_all = 0;

// A document's key ends with that of its _id.
[[noreturn]] void Object(std::string_view why, const store::DocumentKey& key) {
  bson::OwnedValue id;
  for (std::string_view rest = key.bytes(); !rest.empty();) id = bson::TakeKey(rest, false);
  Fail(kTooCostly, "cannot index _id {}: {}",
       expr::Utf8Prefix(bson::ToShellText(id), kMaxShownBytes), why);
}

}  // namespace

BuildLimits::~BuildLimits() { expected_by_all -= expected_bytes_; }

void BuildLimits::CheckWork(const store::TargetFunction& function, bson::View document,
                            const store::DocumentKey& key) {
  const size_t work = function.CollationWork(document);
  if (work <= index::kMaxCollationWork) return;
  const std::string pattern = bson::ToShellText(function.generator()->pattern().AsDocument());
  Object(index::CollationWorkError(work, pattern).what(), key);
}

void BuildLimits::CountLongKeys(size_t slot, const store::Entries& entries,
                                const store::DocumentKey& key) {
  const std::lock_guard lock(mutex_);
  longest_.resize(std::max(longest_.size(), slot + 1));
  for (const store::Entry& entry : entries) {
    const size_t size = entry.key.size();
    if (size <= store::kLongKeyBytes) continue;
    uint64_t more = size / kKeysPerBound;
    if (size > longest_[slot]) {
      more += 2 * (size - std::exchange(longest_[slot], size));
      stored_bytes_ = store_.Current()->TableBoundsBytes();
    }
    expected_bytes_ += more;
    const uint64_t expected = expected_by_all += more;
    if (stored_bytes_ + expected <= store::kMaxTableBoundsBytes) continue;
    Object(
        "index keys of over 256 KiB would overfill their share of memory. Index a prefix or a hash "
        "of such values, or drop an index that has them",
        key);
  }
}

}  // namespace underway::job
