// A collection's validator. Only the leader applies it, before it logs a write. Immutable.
#pragma once

#include <optional>
#include <string_view>

#include "catalog/catalog.h"
#include "filter/filter.h"

namespace underway::write {

class Validator {
 public:
  // Borrows the collection.
  explicit Validator(const catalog::Collection& collection);

  // Throws error 121 if `document` may not replace `old`, or be inserted if there is none.
  void Check(std::optional<bson::View> old, bson::View document) const;

 private:
  expr::Variables Now() const { return expr::Variables().Collated(collator_); }
  bool Accepts(bson::View document) const;
  void Warn(bson::View document) const;

  std::string_view ns_;
  const collation::Collator* collator_;
  filter::Filter filter_;
  bool spares_invalid_ = false;  // The level `moderate`.
  bool only_warns_ = false;
  bool reads_clock_ = false;
};

}  // namespace underway::write
