// The fields of a command, a statement or an options document.
//
// Invariant: it holds only fields that its reader declared, each once. Any other is refused by
// name, so nothing that a client asks for is ignored. Borrows the document's bytes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <initializer_list>
#include <optional>
#include <span>
#include <string_view>

#include "bson/fields.h"
#include "bson/value.h"

namespace underway::command {

// Throws Code::kNotImplemented: "FEATURE is not supported".
[[noreturn]] void Unsupported(std::string_view feature);

class Arguments {
 public:
  Arguments() = default;
  // `owner` names the document in errors.
  Arguments(std::string_view owner, bson::View document,
            std::initializer_list<std::string_view> known);

  void Add(std::string_view owner, const bson::Element& field,
           std::span<const std::string_view> known);

  // For bson::ToString and its like, which refuse a missing field.
  [[gnu::always_inline]] bson::Element operator[](std::string_view name) const {
    return (present_ & BitOf(name)) != 0 ? Find(name) : bson::Element{name, {}};
  }
  // Null counts as absent, here and below.
  bool Has(std::string_view name) const { return !(*this)[name].value.IsNullish(); }

  template <class T>
  [[gnu::always_inline]] std::optional<T> Optional(std::string_view name,
                                                   T (*convert)(const bson::Element&)) const {
    const bson::Element field = (*this)[name];
    return field.value.IsNullish() ? std::nullopt : std::optional(convert(field));
  }
  bool Flag(std::string_view name, bool otherwise = false) const {
    return Optional(name, bson::ToBool).value_or(otherwise);
  }
  // These two are empty if absent.
  bson::View Document(std::string_view name) const {
    return Optional(name, bson::ToDocument).value_or(bson::View());
  }
  bson::View Array(std::string_view name) const {
    return Optional(name, bson::ToArray).value_or(bson::View());
  }
  // A whole number that is not negative.
  std::optional<int64_t> Count(std::string_view name) const { return Optional(name, ToCount); }
  // `hint`: missing, or an index's name or key.
  bson::Value Hint() const;

 private:
  // Most names that are asked for are constants, and absent. This tells most of those at once.
  static constexpr uint64_t BitOf(std::string_view name) {
    return name.empty() ? 1
                        : uint64_t{1} << (name.size() + 3 * name.front() + 5 * name.back()) % 64;
  }
  static int64_t ToCount(const bson::Element& field);
  bson::Element Find(std::string_view name) const;

  uint64_t present_ = 0;
  absl::InlinedVector<bson::Element, 6> fields_;
};

}  // namespace underway::command
