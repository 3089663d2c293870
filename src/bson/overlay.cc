// Applies overlays.
#include "bson/overlay.h"

#include "base/error.h"
#include "base/pages.h"
#include "bson/overlay_format.h"

namespace underway::bson {
namespace overlay {
namespace {

const char* StartOf(const Element& element) { return element.name.data() - 1; }

size_t Open(std::string& out) {
  out.append(sizeof(uint32_t), '\0');
  return out.size() - sizeof(uint32_t);
}

void Close(size_t start, std::string& out) {
  out.push_back('\0');
  StoreAt(&out[start], static_cast<uint32_t>(out.size() - start));
}

void AppendElement(std::string_view name, Value old, Step step, std::string& out) {
  out.push_back(static_cast<char>(step.sets() ? step.value().type() : old.type()));
  out.append(name).push_back('\0');
  if (step.sets()) {
    out.append(step.body);
  } else {
    AppendEdited(old, step, out);
  }
}

void AppendFields(View old, std::string_view body, std::string& out) {
  Fields fields(body);
  const size_t start = Open(out);
  const char* copied = old.bytes().data() + sizeof(uint32_t);
  for (const Element& element : old) {
    Field* const field = fields.Find(element.name);
    if (field == nullptr || !field->old.missing()) continue;
    field->old = element.value;
    out.append(copied, StartOf(element));
    copied = element.value.bytes().data() + element.value.bytes().size();
    if (field->place == Place::kSame && field->step.op != Op::kRemove) {
      AppendElement(element.name, element.value, field->step, out);
    }
  }
  out.append(copied, &old.bytes().back());
  for (const Field& field : fields) {
    if (field.place != Place::kSame && (field.step.sets() || !field.old.missing())) {
      AppendElement(field.name, field.old, field.step, out);
    }
  }
  Close(start, out);
}

void AppendElements(View old, std::string_view body, std::string& out) {
  const size_t start = Open(out);
  View::Iterator next = old.begin();
  uint32_t used = 0, made = 0;
  for (Reader in(body); !in.done();) {
    const Step step = Step::Read(in);
    if (step.sets()) {
      AppendElement(IndexName(made++).view(), {}, step, out);
      continue;
    }
    // Elements that stay at their positions keep their names, and are copied together.
    const bool copies = step.op == Op::kKeep && used == made;
    const char* const from = next != old.end() ? StartOf(*next) : &old.bytes().back();
    for (uint64_t left = step.count; left > 0 && next != old.end(); --left, ++next, ++used) {
      if (step.op == Op::kRemove) continue;
      if (!copies) AppendElement(IndexName(made).view(), next->value, step, out);
      ++made;
    }
    if (copies) out.append(from, next != old.end() ? StartOf(*next) : &old.bytes().back());
  }
  Close(start, out);
}

void AppendBytes(Value old, std::string_view body, std::string& out) {
  const size_t start = Open(out);
  if (old.is(Type::kBinary)) out.push_back(old.bytes()[sizeof(uint32_t)]);
  const size_t head = out.size();
  std::string_view rest = Contents(old);
  for (Reader in(body); !in.done();) {
    const Step step = Step::Read(in);
    const std::string_view used = rest.substr(0, step.counts() ? step.count : 0);
    out.append(step.op == Op::kKeep ? used : step.body);
    rest.remove_prefix(used.size());
  }
  if (old.is(Type::kString)) out.push_back('\0');
  StoreAt(&out[start], static_cast<uint32_t>(out.size() - head));
}

}  // namespace

void Malformed() { Fail(Code::kDataCorruptionDetected, "an overlay is malformed"); }

void AppendEdited(Value old, Step step, std::string& out) {
  if (step.op == Op::kFields && old.is(Type::kDocument)) {
    AppendFields(old.AsView(), step.body, out);
  } else if (step.op == Op::kElements && old.is(Type::kArray)) {
    AppendElements(old.AsView(), step.body, out);
  } else if (step.op == Op::kBytes && HasContents(old)) {
    AppendBytes(old, step.body, out);
  } else {
    out.append(old.bytes());
  }
}

}  // namespace overlay

void FailWithoutDocument() {
  Fail(Code::kDataCorruptionDetected, "the store has an update of a document that it lacks");
}

Overlay::Overlay(std::string_view bytes) {
  Reader in(bytes);
  const uint64_t size = in.Varint();
  if (size > 2 * kMaxDocumentBytes) overlay::Malformed();
  result_bytes_ = static_cast<uint32_t>(size);
  checksum_ = in.Fixed<uint32_t>();
  fields_ = in.rest();
}

void Overlay::Apply(View old, std::string& out) const {
  const auto is_result = [this](std::string_view bytes) {
    return bytes.size() == result_bytes_ && static_cast<uint32_t>(Checksum(bytes)) == checksum_;
  };
  if (result_bytes_ >= kLargeBlockBytes) ReuseLargeBlocks();
  out.clear();
  if (out.capacity() < result_bytes_) out.reserve(result_bytes_);
  ApplyToPart(old, out);
  if (is_result(out)) return;
  // Only steps that shift elements or bytes change the new document further.
  if (!is_result(old.bytes())) {
    Fail(Code::kDataCorruptionDetected, "an update does not fit the stored copy of its document");
  }
  out.assign(old.bytes());
}

void Overlay::ApplyToPart(View part, std::string& out) const {
  out.clear();
  overlay::AppendEdited(part.AsDocument(), {overlay::Op::kFields, 1, fields_}, out);
}

void Overlay::ForEachReplaced(absl::FunctionRef<void(const Element&)> visit) const {
  for (Reader in(fields_); !in.done();) {
    const overlay::Field field = overlay::Field::Read(in);
    if (field.step.sets()) visit({field.name, field.step.value()});
    if (field.step.op == overlay::Op::kRemove) visit({field.name, {}});
  }
}

std::optional<Value> Overlay::ChangeAt(std::span<const std::string> path) const {
  using overlay::Field;
  for (Reader in(fields_); !in.done();) {
    const Field field = Field::Read(in);
    if (!SameBytes(field.name, path.front())) continue;
    path = path.subspan(1);
    if (field.place != overlay::Place::kSame) return Value();
    if (path.empty()) return field.step.sets() ? field.step.value() : Value();
    if (field.step.op != overlay::Op::kFields) return Value();
    in = Reader(field.step.body);
  }
  return std::nullopt;
}

}  // namespace underway::bson
