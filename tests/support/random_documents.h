// Seeded documents that share a shape but stray from it in every way, and paths into them.
//
// They hold every BSON type, nested documents and arrays, fields that are optional, null, repeated,
// shuffled or of drifting types, long values, long and misnumbered arrays, and free-form maps.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "bson/builder.h"
#include "support/random_bson.h"

namespace underway::test {

class RandomDocuments {
 public:
  explicit RandomDocuments(uint64_t seed);

  // Its first field is `_id`.
  bson::Document Next(bson::Value id);
  // Up to four. Most lead somewhere.
  std::vector<std::string> Paths();
  RandomBson& random() { return random_; }

 private:
  enum class Kind { kScalar, kDocument, kArray, kMap };
  struct Shape {
    std::string name;
    Kind kind;
    int flavour;        // Of a scalar.
    int absent_one_in;  // 0: never.
    std::vector<Shape> children;
  };

  Shape NewShape(std::string name, int depth);
  bool Strays() { return random_.OneIn(stray_one_in_); }
  // At most once in a document, or they would multiply.
  bool Bulges() {
    return Strays() && random_.OneIn(3) && std::exchange(bulged_at_, serial_) != serial_;
  }
  void AddFields(bson::Builder& out, const Shape& shape);
  void Add(bson::Builder& out, const std::string& name, const Shape& shape);
  bson::OwnedValue Scalar(int flavour);
  std::string MapKey();

  RandomBson random_;
  const int stray_one_in_;
  Shape root_;
  int64_t serial_ = 0;
  int64_t bulged_at_ = 0;
};

// What `paths` can see of a document, by the plainest reading of column/paths.h.
bson::Document Pruned(bson::View document, const std::vector<std::string>& paths);

}  // namespace underway::test
