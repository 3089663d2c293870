// Zero-copy reading of BSON.
//
// Invariant: the bytes are well formed. Input is checked once, by Validate, where it enters the
// process; nothing here checks again. Value and View borrow; OwnedValue and Document own.
#pragma once

#include <cstdint>
#include <iterator>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "base/coding.h"

namespace underway::bson {

inline constexpr size_t kMaxDocumentBytes = 16 << 20;
// Of a stored document. A command may wrap one in a few levels more.
inline constexpr int kMaxDocumentDepth = 180;
inline constexpr int kMaxMessageDepth = 200;

enum class Type : uint8_t {
  kMissing = 0,  // No such field. Never stored.
  kDouble = 1,
  kString = 2,
  kDocument = 3,
  kArray = 4,
  kBinary = 5,
  kUndefined = 6,
  kObjectId = 7,
  kBool = 8,
  kDate = 9,
  kNull = 10,
  kRegex = 11,
  kDbPointer = 12,
  kCode = 13,
  kSymbol = 14,
  kCodeWithScope = 15,
  kInt32 = 16,
  kTimestamp = 17,
  kInt64 = 18,
  kDecimal = 19,
  kMaxKey = 127,
  kMinKey = 255,
};

// The alias that $type uses: "string", "objectId", "missing".
std::string_view TypeName(Type type);

class View;

// One value: its type and the bytes that follow the field name. Accessors trust the type.
class Value {
 public:
  constexpr Value() = default;
  constexpr Value(Type type, std::string_view bytes) : bytes_(bytes), type_(type) {}
  static constexpr Value Null() { return {Type::kNull, ""}; }

  Type type() const { return type_; }
  std::string_view bytes() const { return bytes_; }
  bool missing() const { return type_ == Type::kMissing; }
  bool is(Type type) const { return type_ == type; }
  bool IsNumber() const {
    return is(Type::kInt32) || is(Type::kInt64) || is(Type::kDouble) || is(Type::kDecimal);
  }
  bool IsNullish() const { return missing() || is(Type::kNull) || is(Type::kUndefined); }
  // Same type and same bytes.
  bool Identical(Value other) const { return type_ == other.type_ && bytes_ == other.bytes_; }

  double AsDouble() const { return Load<double>(bytes_.data()); }
  int32_t AsInt32() const { return Load<int32_t>(bytes_.data()); }
  int64_t AsInt64() const { return Load<int64_t>(bytes_.data()); }
  int64_t AsDate() const { return AsInt64(); }  // Milliseconds since 1970.
  uint64_t AsTimestamp() const { return Load<uint64_t>(bytes_.data()); }
  bool AsBool() const { return bytes_[0] != 0; }
  // Also of a symbol or code.
  std::string_view AsString() const { return {bytes_.data() + 4, bytes_.size() - 5}; }
  // Of a document or an array.
  View AsView() const;
  std::string_view AsBinary() const { return bytes_.substr(5); }
  std::string_view RegexPattern() const { return bytes_.data(); }
  std::string_view RegexOptions() const { return bytes_.data() + RegexPattern().size() + 1; }

 private:
  std::string_view bytes_;
  Type type_ = Type::kMissing;
};

struct Element {
  std::string_view name;
  Value value;
};

// The size of the value of `type` that starts at `data`.
inline size_t ValueSize(Type type, const char* data) {
  switch (type) {
    case Type::kInt32:
      return 4;
    case Type::kDouble:
    case Type::kDate:
    case Type::kTimestamp:
    case Type::kInt64:
      return 8;
    case Type::kString:
    case Type::kCode:
    case Type::kSymbol:
      return 4 + Load<uint32_t>(data);
    case Type::kDocument:
    case Type::kArray:
    case Type::kCodeWithScope:
      return Load<uint32_t>(data);
    case Type::kBinary:
      return 5 + Load<uint32_t>(data);
    case Type::kObjectId:
      return 12;
    case Type::kBool:
      return 1;
    case Type::kDecimal:
      return 16;
    case Type::kDbPointer:
      return 16 + Load<uint32_t>(data);
    case Type::kRegex: {
      const size_t pattern = std::strlen(data) + 1;
      return pattern + std::strlen(data + pattern) + 1;
    }
    default:
      return 0;
  }
}

// A document or an array. The default is the empty document.
class View {
 public:
  class Iterator {
   public:
    using value_type = Element;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    explicit Iterator(const char* at) { Read(at); }
    const Element& operator*() const { return element_; }
    const Element* operator->() const { return &element_; }
    Iterator& operator++() {
      Read(element_.value.bytes().data() + element_.value.bytes().size());
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t) const { return element_.value.missing(); }

   private:
    // Documents repeat their names, so the processor predicts these branches and runs ahead to the
    // next field. It would have to wait for the result of strlen.
    static size_t NameSize(const char* name) {
      constexpr size_t kUsualBytes = 8;
#pragma GCC unroll 8
      for (size_t size = 0; size < kUsualBytes; ++size) {
        if (name[size] == '\0') return size;
      }
      return kUsualBytes + std::strlen(name + kUsualBytes);
    }

    void Read(const char* at) {
      const auto type = static_cast<Type>(*at);
      if (type == Type::kMissing) {
        element_ = {};
        return;
      }
      const std::string_view name(at + 1, NameSize(at + 1));
      const char* data = name.data() + name.size() + 1;
      element_ = {name, Value(type, {data, ValueSize(type, data)})};
    }

    Element element_;
  };

  constexpr View() : bytes_(kEmpty, sizeof kEmpty) {}
  explicit constexpr View(std::string_view bytes) : bytes_(bytes) {}

  std::string_view bytes() const { return bytes_; }
  bool empty() const { return bytes_.size() == 5; }
  Iterator begin() const { return Iterator(bytes_.data() + 4); }
  std::default_sentinel_t end() const { return {}; }
  size_t Count() const;

  // The first field of that name, or a missing value. Dots have no meaning here.
  Value operator[](std::string_view name) const {
    for (const Element& element : *this) {
      if (element.name == name) return element.value;
    }
    return {};
  }
  Element front() const { return *begin(); }

  Value AsDocument() const { return {Type::kDocument, bytes_}; }
  Value AsArray() const { return {Type::kArray, bytes_}; }

 private:
  static constexpr char kEmpty[5] = {5};

  std::string_view bytes_;
};

inline View Value::AsView() const { return View(bytes_); }

// The bytes are always on the heap, so views stay valid when the Document moves.
class Document {
 public:
  Document() = default;
  explicit Document(View view) : Document(std::string(view.bytes())) {}
  explicit Document(std::string bytes) : bytes_(std::move(bytes)) { Unshorten(); }
  Document(const Document& other) : Document(other.bytes_) {}
  Document(Document&&) noexcept = default;
  Document& operator=(const Document& other) { return *this = Document(other); }
  Document& operator=(Document&&) noexcept = default;

  View view() const { return bytes_.empty() ? View() : View(bytes_); }
  operator View() const { return view(); }
  std::string_view bytes() const { return view().bytes(); }
  bool empty() const { return view().empty(); }
  Value operator[](std::string_view name) const { return view()[name]; }
  View::Iterator begin() const { return view().begin(); }
  std::default_sentinel_t end() const { return {}; }
  bool operator==(const Document& other) const { return bytes() == other.bytes(); }

  std::string Release() && { return bytes_.empty() ? std::string(bytes()) : std::move(bytes_); }

 private:
  void Unshorten() {
    constexpr size_t kPastInline = 32;
    if (!bytes_.empty() && bytes_.capacity() < kPastInline) bytes_.reserve(kPastInline);
  }

  std::string bytes_;  // Empty stands for the empty document.
};

// Small values are held inline: a Value taken from one does not survive its move.
class OwnedValue {
 public:
  OwnedValue() = default;
  explicit OwnedValue(Value value) : bytes_(value.bytes()), type_(value.type()) {}
  OwnedValue(Type type, std::string bytes) : bytes_(std::move(bytes)), type_(type) {}

  static OwnedValue Null() { return OwnedValue(Value::Null()); }
  static OwnedValue Bool(bool value) { return Of<uint8_t>(Type::kBool, value); }
  static OwnedValue Int32(int32_t value) { return Of(Type::kInt32, value); }
  static OwnedValue Int64(int64_t value) { return Of(Type::kInt64, value); }
  static OwnedValue Double(double value) { return Of(Type::kDouble, value); }
  static OwnedValue Date(int64_t millis) { return Of(Type::kDate, millis); }
  static OwnedValue String(std::string_view text);
  static OwnedValue NewObjectId();

  Value value() const { return {type_, bytes_}; }
  operator Value() const { return value(); }
  Type type() const { return type_; }

 private:
  template <class T>
  static OwnedValue Of(Type type, T value) {
    return {type, std::string(reinterpret_cast<const char*>(&value), sizeof value)};
  }

  std::string bytes_;
  Type type_ = Type::kMissing;
};

// Checks untrusted bytes: exactly one well-formed document, nested at most `max_depth` deep.
// Throws kInvalidBSON, or kOverflow for the depth.
View Validate(std::string_view bytes, int max_depth = kMaxMessageDepth);

}  // namespace underway::bson
