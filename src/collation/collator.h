// The order of values under a collation. Only strings and symbols are affected, at any depth, and
// never the names of fields.
//
// A null collator is the simple collation, which compares bytes. There is one object for each other
// collation, which is immutable and lasts as long as the process, so pointers can be compared.
//
// Invariant: memcmp on the keys of two values agrees with Compare on them.
//
// Both are charged to the current request, and so may throw: see work.h.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "bson/compare.h"
#include "bson/key.h"
#include "bson/value.h"
#include "collation/fwd.h"

struct UCollator;

namespace underway::collation {

class AsciiKeys;

class Collator {
 public:
  struct Close {
    void operator()(UCollator* icu) const;
  };
  using Icu = std::unique_ptr<UCollator, Close>;

  // See spec.h.
  Collator(Icu icu, bson::Document spec);
  ~Collator();

  // With every option, as clients list it.
  bson::View spec() const { return spec_; }
  // It changes whenever keys might.
  std::string KeyVersion() const;

  // Returns -1, 0 or 1.
  int Compare(bson::Value a, bson::Value b) const;

  // The value with each string replaced by its sort key, so that it has this order under the simple
  // collation. The result may point into `buffer`.
  bson::Value Fold(bson::Value value, std::string& buffer) const;

 private:
  int CompareStrings(std::string_view a, std::string_view b) const;
  int CompareFields(bson::View a, bson::View b, bool named) const;
  void AppendSortKey(std::string_view text, std::string& out) const;
  void AppendFolded(bson::Value value, std::string& out) const;

  const Icu icu_;
  const bson::Document spec_;
  std::unique_ptr<const AsciiKeys> ascii_;  // May be null.
};

// Whether a collation can affect how it compares.
bool HasString(bson::Value value);

inline int Compare(bson::Value a, bson::Value b, const Collator* collator) {
  return collator == nullptr ? bson::Compare(a, b) : collator->Compare(a, b);
}

struct Less {
  bool operator()(bson::Value a, bson::Value b) const { return Compare(a, b, collator) < 0; }

  const Collator* collator = nullptr;
};

// As bson::AppendKey. The strings of a collated key cannot be decoded.
void AppendKey(auto& out, bson::Value value, const Collator* collator, bool descending = false) {
  if (collator == nullptr) [[likely]] {
    return bson::AppendKey(out, value, descending);
  }
  std::string buffer;
  bson::AppendKey(out, collator->Fold(value, buffer), descending);
}

inline std::string Key(bson::Value value, const Collator* collator) {
  std::string key;
  AppendKey(key, value, collator);
  return key;
}

}  // namespace underway::collation
