// Follows the dotted paths of an index into a document, and visits a combination of values for each
// element of an array. Fields that pass through the same array move through it together. Fields
// that reach different arrays make the document unindexable, as their keys would multiply.
//
// The time taken is about linear in the document and in the number of combinations.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "base/operation.h"
#include "index/keys.h"

namespace underway::index {

class ArrayExpansion {
 public:
  // Returns false if there are too many keys.
  using Visit = absl::FunctionRef<bool(std::span<const Slot>)>;

  // `slots` has the top-level value of each field. It follows them up to the first array; if
  // multikey() is then 0, they are the only combination. `op` may be null.
  ArrayExpansion(std::span<const KeyField> fields, std::vector<Slot>& slots, Operation* op);

  // May be called again.
  Unindexable Run(Visit visit);

  // Counts work, as bytes passed over.
  void Charge(size_t bytes) {
    uncharged_ += bytes;
    if (uncharged_ >= kBytesPerTick) Tick();
  }

  // Whether a field may come back to a value that it has left.
  bool revisits() const { return revisits_; }
  size_t combinations() const { return combinations_; }
  uint32_t multikey() const { return multikey_; }
  uint32_t marks() const { return marks_; }  // After Run.

 private:
  static constexpr size_t kBytesPerTick = 2048;

  bool failed() const { return unindexable_ != Unindexable::kNo; }
  void Tick();
  void Expand(size_t frame, Visit visit);
  bson::Value FindArray(size_t frame);
  bool TakePositions(size_t frame, bson::Value array);
  size_t Push(size_t frame);
  void Enter(size_t frame, bson::Value array, bson::Value element, Visit visit);
  bson::Value Child(bson::Value parent, std::string_view part);
  bson::Value AtPosition(bson::View array, std::string_view part);

  // A stack, with one frame of a slot for each field for each array entered.
  std::vector<Slot>& slots_;
  const size_t width_;
  Operation* const op_;
  size_t uncharged_ = 0;
  size_t steps_ = 0;
  size_t combinations_ = 0;
  uint32_t multikey_ = 0;
  uint32_t marks_ = 0;
  uint32_t entered_ = 0;  // The fields that are now within an array.
  Unindexable unindexable_ = Unindexable::kNo;
  // A field that names a position is followed again for each element that another field enters.
  // Once that happens, what a part of a path finds in a large parent is kept.
  bool revisits_ = false;
  absl::flat_hash_map<std::pair<const char*, const char*>, bson::Value> children_;
};

}  // namespace underway::index
