// A collection's validator. Only the leader applies it, before it logs a write. Thread-safe.
//
// Invariant: it is parsed by the first write that it judges, so that no lock which other
// collections need is held meanwhile. Parsed validators hold about kMaxPatternBytes of compiled
// patterns in all, and beyond that the oldest are parsed again when needed.
#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/spinning.h"
#include "catalog/catalog.h"
#include "filter/filter.h"

namespace underway::write {

class Validator {
 public:
  static constexpr size_t kMaxPatternBytes = 64 << 20;

  // Borrows the collection.
  explicit Validator(const catalog::Collection& collection);
  ~Validator();
  Validator(const Validator&) = delete;
  Validator& operator=(const Validator&) = delete;

  // Throws error 121 if `document` may not replace `old`, or be inserted if there is none.
  // Throws Wait while another request is at a long parse.
  void Check(std::optional<bson::View> old, bson::View document) const;

 private:
  expr::Variables Now() const;
  std::shared_ptr<const filter::Filter> Parsed() const;
  std::shared_ptr<const filter::Filter> Parse(bool briefly) const;
  std::shared_ptr<const filter::Filter> Evict() const;
  bool Accepts(bson::View document) const;
  void Warn(bson::View document) const;

  std::string_view ns_;
  const collation::Collator* collator_;
  bson::View spec_;
  bool spares_invalid_ = false;  // The level `moderate`.
  bool only_warns_ = false;
  bool reads_clock_ = false;

  mutable std::mutex long_parse_;
  mutable Spinning<std::mutex> mutex_;  // Guards `filter_`.
  mutable std::shared_ptr<const filter::Filter> filter_;
  // Under the lock of the list of validators that hold patterns.
  mutable size_t pattern_bytes_ = 0;
  mutable std::list<const Validator*>::iterator listed_;
};

}  // namespace underway::write
