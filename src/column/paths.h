// The parts of a document that a scan's caller will look at. Immutable.
//
// A path asks for the whole value at its end, and for the way there. The way leads through every
// element of an array, and through arrays in arrays. A part that is a number also names a position.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "bson/value.h"

namespace underway::column {

// What a path reaches without passing through an array.
struct PlainValue {
  bson::Value value;  // Missing, or neither an array nor a document.
  uint32_t rank = 0;  // Orders the top-level fields of one document. Only if `value` is present.
};

inline uint32_t DocumentChecksum(bson::View document) {
  return static_cast<uint32_t>(Checksum(document.bytes()));
}

class Paths {
 public:
  using Parts = std::vector<std::string>;

  // Dotted. They may repeat or contain one another, and there may be none.
  explicit Paths(std::span<const std::string> paths);
  // Every part of every document. It has no paths.
  static Paths Whole();
  // Those paths, and a checksum of each document.
  static Paths Checksums(std::span<const std::string> paths = {});

  bool whole() const { return whole_; }
  bool checksums() const { return checksums_; }
  size_t size() const { return paths_.size(); }
  const Parts& operator[](size_t i) const { return paths_[i]; }

  // Sets out[i] for each path i. False if any path meets an array or ends at a document.
  bool Plain(bson::View document, std::span<PlainValue> out) const;

 private:
  std::vector<Parts> paths_;
  std::vector<uint32_t> tags_;  // Of their first parts.
  uint64_t tag_bits_ = 0;       // A bit for each, by which most other names are passed over.
  bool dotted_ = false;
  bool whole_ = false;
  bool checksums_ = false;
};

}  // namespace underway::column
