// Which strings of a document a text index holds, with what weight and in which language.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "bson/value.h"
#include "expr/field_set.h"
#include "text/language.h"

namespace underway::text {

// In place of a path: every string of the document.
inline constexpr std::string_view kWildcard = "$**";

struct Passage {
  std::string_view text;
  const Language* language;
  int32_t weight;

  bool operator==(const Passage&) const = default;
};

enum class LanguageFault : uint8_t { kNone, kNotString, kUnknown };

// Borrows the document. It has no passages if it has a fault.
struct Passages {
  absl::InlinedVector<Passage, 8> all;
  LanguageFault fault = LanguageFault::kNone;

  bool operator==(const Passages&) const = default;
};

// Immutable and thread-safe.
class Definition {
 public:
  // From a catalog's checked `weights`, `default_language` and `language_override`.
  explicit Definition(bson::View options);

  Passages PassagesOf(bson::View document) const;
  // Those that PassagesOf reads.
  void AddFields(expr::FieldSet& fields) const;
  const Language& default_language() const { return *default_language_; }

 private:
  // The weighted paths, as a tree.
  struct Field {
    int32_t weight = 0;  // 0 if it only leads to others.
    std::map<std::string, Field, std::less<>> children;
  };

  // A null `field` is one that only the wildcard reaches.
  void AddDocument(bson::View document, const Field* field, const Language* language,
                   Passages& out) const;
  void AddValue(bson::Value value, const Field* field, const Language* language,
                Passages& out) const;

  Field root_;
  bool wildcard_ = false;
  const Language* default_language_;
  std::string language_field_;
};

}  // namespace underway::text
