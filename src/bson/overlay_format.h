// Private to overlays: their stored form.
//
//   overlay    varint size of the result, its checksum (4 bytes), fields
//   fields     for each: varint (size of the name * 4 + Place), the name, one step
//   elements   steps, each of which uses up the next old elements or adds a new one
//   bytes      likewise, over the contents of a string or of binary data
//   step       an Op, and a varint: the count of kKeep and kRemove, or else the size of a body
//
// Fields that are not named stay. Elements and bytes that no step reaches are cut off. No name
// occurs twice in `fields`, nor in the document that they change.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <charconv>
#include <string>
#include <string_view>

#include "base/short_bytes.h"
#include "bson/value.h"

namespace underway::bson::overlay {

// Any other is the Type of a new value, whose bytes are the body.
enum class Op : uint8_t { kKeep = 0x40, kRemove, kFields, kElements, kBytes };

// The last two go to the end of their document, in the order listed. Only a new value is added.
enum class Place : uint8_t { kSame, kMoved, kAdded };

[[noreturn]] void Malformed();

struct Step {
  static Step Keep(uint64_t count = 1) { return {Op::kKeep, count}; }
  static Step Remove(uint64_t count = 1) { return {Op::kRemove, count}; }
  static Step Set(Value value) { return {static_cast<Op>(value.type()), 1, value.bytes()}; }
  static Step Read(Reader& in) {
    const auto op = in.Fixed<Op>();
    return op == Op::kKeep || op == Op::kRemove ? Step{op, in.Varint()} : Step{op, 1, in.Bytes()};
  }
  void Put(std::string& out) const {
    out.push_back(static_cast<char>(op));
    counts() ? PutVarint(out, count) : PutBytes(out, body);
  }

  bool counts() const { return op == Op::kKeep || op == Op::kRemove; }
  bool sets() const { return op < Op::kKeep || op > Op::kBytes; }
  Value value() const { return {static_cast<Type>(op), body}; }

  Op op = Op::kKeep;
  uint64_t count = 1;
  std::string_view body;
};

struct Field {
  static Field Read(Reader& in) {
    const uint64_t head = in.Varint();
    if (head % 4 > static_cast<uint8_t>(Place::kAdded)) Malformed();
    return {in.Take(head / 4), static_cast<Place>(head % 4), Step::Read(in)};
  }
  void Put(std::string& out) const {
    PutVarint(out, name.size() * 4 + static_cast<uint8_t>(place));
    out.append(name);
    step.Put(out);
  }

  std::string_view name;
  Place place = Place::kSame;
  Step step;
  Value old;  // For its user: the value that the document has under the name.
};

// The fields of one body, in order and by name.
class Fields {
 public:
  explicit Fields(std::string_view body) {
    for (Reader in(body); !in.done();) all_.push_back(Field::Read(in));
    if (all_.size() <= kMostListed) return;
    for (Field& field : all_) by_name_.emplace(field.name, &field);
  }
  Fields(const Fields&) = delete;

  auto begin() { return all_.begin(); }
  auto end() { return all_.end(); }
  Field* Find(std::string_view name) {
    if (!by_name_.empty()) {
      const auto found = by_name_.find(name);
      return found != by_name_.end() ? found->second : nullptr;
    }
    for (Field& field : all_) {
      if (SameBytes(field.name, name)) return &field;
    }
    return nullptr;
  }

 private:
  static constexpr size_t kMostListed = 8;

  absl::InlinedVector<Field, kMostListed> all_;
  absl::flat_hash_map<std::string_view, Field*> by_name_;
};

// Writes the steps of elements or of bytes, and joins neighbours of one kind.
class StepWriter {
 public:
  explicit StepWriter(std::string& out) : out_(out) {}

  void Add(Step step) {
    if (step.count == 0) return;
    if (!step.counts() || step.op != pending_.op || !bytes_.empty()) Flush();
    if (!step.counts()) return step.Put(out_);
    pending_ = {step.op, pending_.count + step.count};
  }
  void AddBytes(std::string_view bytes) {
    if (bytes_.empty() && !bytes.empty()) Flush();
    bytes_.append(bytes);
  }
  void Finish() {
    if (pending_.op == Op::kRemove) pending_.count = 0;
    Flush();
  }

 private:
  void Flush() {
    if (pending_.count != 0) pending_.Put(out_);
    if (!bytes_.empty()) Step::Set({Type::kBinary, bytes_}).Put(out_);
    pending_.count = 0;
    bytes_.clear();
  }

  std::string& out_;
  // At most one of these waits.
  Step pending_ = Step::Keep(0);
  std::string bytes_;
};

// The name of an array's element.
class IndexName {
 public:
  explicit IndexName(uint32_t index) : end_(std::to_chars(text_, std::end(text_), index).ptr) {}
  IndexName(const IndexName&) = delete;
  std::string_view view() const { return {text_, end_}; }

 private:
  char text_[10];
  const char* end_;
};

// What Op::kBytes works on.
inline bool HasContents(Value value) { return value.is(Type::kString) || value.is(Type::kBinary); }
inline std::string_view Contents(Value value) {
  return value.is(Type::kString) ? value.AsString() : value.AsBinary();
}

// Appends the bytes of what a step that neither sets nor removes makes of `old`. The type stays. So
// does a value that the step does not fit, as may happen in a part of a document.
void AppendEdited(Value old, Step step, std::string& out);

}  // namespace underway::bson::overlay
