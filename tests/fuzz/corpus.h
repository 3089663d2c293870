// Seeds for the fuzzer, from the recorded cases, and mutations that keep BSON well formed.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "bson/builder.h"
#include "bson/value.h"
#include "fuzz/driver.h"

namespace underway::fuzz {

class Corpus {
 public:
  // Stops the program if the cases cannot be read: a target's Error would pass for a refusal.
  static const Corpus& Get() noexcept;

  // A case whose command has this name.
  bson::View Case(std::string_view command, Random& random) const;

  // Replaces, renames, repeats, drops or wraps a few fields, at any depth.
  bson::Document Mutate(bson::View document, Random& random) const;

 private:
  Corpus();
  void Collect(bson::View document);
  // Changes the field at which `countdown` reaches zero.
  void Copy(bson::Value container, int64_t& countdown, bson::Builder& out, Random& random) const;
  bson::Value AnyValue(Random& random) const;

  std::map<std::string, std::vector<bson::Document>, std::less<>> cases_;
  bson::Document edges_;
  std::vector<bson::Value> edge_values_;
  std::vector<bson::Value> values_;
  std::vector<std::string_view> names_;
};

}  // namespace underway::fuzz
