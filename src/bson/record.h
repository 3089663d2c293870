// Stores plain structs as BSON, from one list of their fields:
//
//   void Fields(Format& format, auto&& field) { field("version", format.version); ... }
//
// declared in the struct's namespace. Reading skips unknown fields and leaves absent ones at their
// defaults, so a record may gain fields without a new version.
#pragma once

#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <type_traits>

#include "base/error.h"
#include "base/types.h"
#include "bson/builder.h"
#include "bson/fields.h"

namespace underway::bson {
namespace record {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
void Put(Builder& out, std::string_view name, const T& value);

template <class T>
void PutFields(Builder& out, const T& value) {
  // One list of fields serves both directions; this one only reads through the reference.
  Fields(const_cast<T&>(value), [&](std::string_view name, const auto& f) { Put(out, name, f); });
}

template <class T>
void Put(Builder& out, std::string_view name, const T& value) {
  if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, std::string> ||
                std::is_same_v<T, Document>) {
    out.Add(name, value);
  } else if constexpr (std::is_same_v<T, Position>) {
    out.Add(name, value.number());
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    out.Add(name, static_cast<int64_t>(value));
  } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    if (value) Put(out, name, *value);
  } else if constexpr (std::ranges::range<T>) {
    out.OpenArray(name);
    size_t index = 0;
    for (const auto& item : value) Put(out, std::to_string(index++), item);
    out.Close();
  } else {
    out.Open(name);
    if constexpr (std::is_same_v<T, Error>) {
      Put(out, "code", value.code());
      out.Add("message", value.what()).Add("details", Binary{value.details()});
    } else if constexpr (kIs<T, std::pair>) {
      Put(out, "key", value.first);
      Put(out, "value", value.second);
    } else {
      PutFields(out, value);
    }
    out.Close();
  }
}

template <class T>
T Get(const Element& field);

template <class T>
T GetFields(View view) {
  T value;
  Fields(value, [&]<class F>(std::string_view name, F& target) {
    if (const Element field = Field(view, name); !field.value.missing()) target = Get<F>(field);
  });
  return value;
}

template <class T>
T Get(const Element& field) {
  if constexpr (std::is_same_v<T, bool>) {
    return ToBool(field);
  } else if constexpr (std::is_same_v<T, std::string>) {
    return T(ToString(field));
  } else if constexpr (std::is_same_v<T, Document>) {
    return T(ToDocument(field));
  } else if constexpr (std::is_same_v<T, Position>) {
    return T(Get<uint64_t>(field));
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    return static_cast<T>(ToInteger(field));
  } else if constexpr (kIs<T, std::optional>) {
    return Get<typename T::value_type>(field);
  } else if constexpr (kIs<T, std::shared_ptr>) {
    using Item = std::remove_const_t<typename T::element_type>;
    return std::make_shared<Item>(Get<Item>(field));
  } else if constexpr (std::ranges::range<T>) {
    T items;
    for (const Element& item : ToArray(field)) {
      items.insert(items.end(), Get<typename T::value_type>(item));
    }
    return items;
  } else if constexpr (std::is_same_v<T, Error>) {
    const View view = ToDocument(field);
    return {Get<Code>(Field(view, "code")), Get<std::string>(Field(view, "message")),
            std::string(ToBinary(Field(view, "details")))};
  } else if constexpr (kIs<T, std::pair>) {
    const View view = ToDocument(field);
    return {Get<std::remove_const_t<typename T::first_type>>(Field(view, "key")),
            Get<typename T::second_type>(Field(view, "value"))};
  } else {
    return GetFields<T>(ToDocument(field));
  }
}

}  // namespace record

// The record, with its version as the field "v".
template <class T>
Document EncodeRecord(const T& value, int32_t version) {
  Builder out;
  out.Add("v", version);
  record::PutFields(out, value);
  return out.Finish();
}

// Checks the bytes. Throws kUnsupportedFormat for a version after `newest`.
template <class T>
T DecodeRecord(std::string_view bytes, int32_t newest, std::string_view what) {
  const View view = Validate(bytes, 2 * kMaxMessageDepth);
  if (const int64_t version = ToInteger(Field(view, "v")); version > newest) {
    Fail(Code::kUnsupportedFormat, "{} has version {}, from a newer release", what, version);
  }
  return record::GetFields<T>(view);
}

}  // namespace underway::bson
