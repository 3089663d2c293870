// Overlays: small updates of documents, in the form in which they are logged and stored.
//
// A change of three fields should not cost the log, the network and every compaction a whole
// document. An overlay names the fields and elements that changed, and holds their new values. It
// has no operators and no offsets, so it needs no evaluation, and it also fits a part of its
// document, such as the fields that indexes name. Overlays join without their document, so tables
// can merge them long before they meet it.
//
// Invariants:
// - Apply gives the new document byte for byte, or throws. An overlay carries the size and the
//   checksum of its result, so it finds a wrong copy of the old document instead of spreading it.
// - Compose(a, b) does what a and then b do, and is associative. Its size is bounded by those of
//   the first and the last document, however many updates it stands for.
// - Whatever the bytes of an overlay, nothing here reads outside them. Damage throws
//   kDataCorruptionDetected.
//
// The stored form is in overlay_format.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::bson {

// Borrows its bytes.
class Overlay {
 public:
  explicit Overlay(std::string_view bytes);

  // Of the new document. The checksum is the low half of its Checksum.
  uint32_t result_bytes() const { return result_bytes_; }
  uint32_t checksum() const { return checksum_; }

  // Both replace `out`, which must not hold their argument. Given the new document, Apply gives it
  // again.
  void Apply(View old, std::string& out) const;
  // For a document that is cut down to some paths, as column/paths.h describes them, and all
  // elements of an array alike. The result has the new document's values there. Nothing is checked.
  void ApplyToPart(View part, std::string& out) const;

  // None if the value at the path, and the way to it, are as they were. Otherwise it is the new
  // value if that simply takes the old one's place, and missing after any other change.
  std::optional<Value> ChangeAt(std::span<const std::string> path) const;
  bool Touches(std::span<const std::string> path) const { return ChangeAt(path).has_value(); }
  // The top-level fields that it gives a new value, or removes. The value is then missing.
  void ForEachReplaced(absl::FunctionRef<void(const Element&)> visit) const;

 private:
  friend std::string Compose(Overlay older, Overlay newer);

  uint32_t result_bytes_;
  uint32_t checksum_;
  std::string_view fields_;
};

// Empty if it would take more than `most_bytes`, or could not give exactly `now`.
std::string MakeOverlay(View old, View now, size_t most_bytes);

std::string Compose(Overlay older, Overlay newer);

// For overlays that lie on nothing, or on a deletion.
[[noreturn]] void FailWithoutDocument();

// The overlays of one document, as a reader meets them on its way down to that document.
class OverlayChain {
 public:
  bool empty() const { return joined_.empty(); }
  void clear() { joined_.clear(); }
  void AddOlder(std::string_view overlay);

  // All of them as one. It must not be empty.
  std::string_view bytes() const { return joined_; }
  Overlay joined() const { return Overlay(joined_); }

 private:
  std::string joined_;
};

}  // namespace underway::bson
