// Writes BSON into one growing buffer.
//
//   Builder b;
//   b.Add("ok", 1.0).OpenArray("names").Push("a").Push("b").Close();
//   Document reply = b.Finish();
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::bson {

struct Date {
  int64_t millis;
};
struct Timestamp {
  uint64_t value;
};
struct Binary {
  std::string_view bytes;
  uint8_t subtype = 0;
};

class Builder {
 public:
  Builder() : Builder(std::string()) {}
  // Begins the document after what `prefix` holds, such as a message header. See FinishBytes.
  explicit Builder(std::string prefix) : out_(std::move(prefix)) { Begin(); }

  // A missing value adds nothing. A name must hold no zero byte.
  Builder& Add(std::string_view name, Value value) {
    if (!value.missing()) Field(value.type(), name).append(value.bytes());
    return *this;
  }
  Builder& Add(const Element& element) { return Add(element.name, element.value); }
  Builder& Add(std::string_view name, View document) { return Add(name, document.AsDocument()); }
  Builder& Add(std::string_view name, bool v) { return Scalar<uint8_t>(Type::kBool, name, v); }
  Builder& Add(std::string_view name, int32_t v) { return Scalar(Type::kInt32, name, v); }
  Builder& Add(std::string_view name, int64_t v) { return Scalar(Type::kInt64, name, v); }
  Builder& Add(std::string_view name, uint64_t v) { return Scalar(Type::kInt64, name, v); }
  Builder& Add(std::string_view name, double v) { return Scalar(Type::kDouble, name, v); }
  Builder& Add(std::string_view name, Date v) { return Scalar(Type::kDate, name, v.millis); }
  Builder& Add(std::string_view name, Timestamp v) {
    return Scalar(Type::kTimestamp, name, v.value);
  }
  Builder& Add(std::string_view name, std::string_view text);
  Builder& Add(std::string_view name, const char* text) {
    return Add(name, std::string_view(text));
  }
  Builder& Add(std::string_view name, Binary binary);
  Builder& AddAll(View fields);

  Builder& Open(std::string_view name) { return OpenAs(Type::kDocument, name); }
  Builder& OpenArray(std::string_view name) { return OpenAs(Type::kArray, name); }
  Builder& Close();

  // In an array: these name the element by its index. The outermost level may be an array too,
  // read back with Finish().view().AsArray().
  template <class T>
  Builder& Push(const T& value) {
    return Add(NextIndex(), value);
  }
  Builder& PushOpen() { return Open(NextIndex()); }

  // Bytes so far, the prefix included.
  size_t size() const { return out_.size(); }
  void Reserve(size_t bytes) { out_.reserve(bytes); }

  // Each ends the builder. All nested levels must be closed.
  Document Finish() { return Document(FinishBytes()); }
  std::string FinishBytes();

 private:
  struct Level {
    size_t start;
    uint32_t next_index;
  };

  // Appends the type, the name and a value of fixed size. Usually that is a single append, and the
  // compiler lays out the bytes of a constant name.
  template <class... T>
  std::string& Field(Type type, std::string_view name, T... value) {
    constexpr size_t kUsualNameBytes = 22;
    char bytes[1 + kUsualNameBytes + 1 + (sizeof value + ... + 0)];
    char* end = bytes;
    if (name.size() <= kUsualNameBytes) {
      *end++ = static_cast<char>(type);
      end += name.copy(end, name.size());
    } else {
      out_.append(1, static_cast<char>(type)).append(name);
    }
    *end++ = '\0';
    ((StoreAt(end, value), end += sizeof value), ...);
    return out_.append(bytes, end - bytes);
  }
  template <class T>
  Builder& Scalar(Type type, std::string_view name, T value) {
    Field(type, name, value);
    return *this;
  }
  Builder& OpenAs(Type type, std::string_view name);
  void Begin();
  std::string_view NextIndex();

  std::string out_;
  absl::InlinedVector<Level, 6> levels_;
  char index_[10];
};

}  // namespace underway::bson
