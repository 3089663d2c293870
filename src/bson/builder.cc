#include "bson/builder.h"

#include <charconv>

namespace underway::bson {

Builder& Builder::Add(std::string_view name, std::string_view text) {
  Field(Type::kString, name, static_cast<uint32_t>(text.size() + 1));
  out_.append(text).push_back('\0');
  return *this;
}

Builder& Builder::Add(std::string_view name, Binary binary) {
  Field(Type::kBinary, name, static_cast<uint32_t>(binary.bytes.size()), binary.subtype);
  out_.append(binary.bytes);
  return *this;
}

Builder& Builder::AddAll(View fields) {
  out_.append(fields.bytes().substr(4, fields.bytes().size() - 5));
  return *this;
}

Builder& Builder::OpenAs(Type type, std::string_view name) {
  Field(type, name, uint32_t{0});
  levels_.push_back({out_.size() - sizeof(uint32_t), 0});
  return *this;
}

void Builder::Begin() {
  levels_.push_back({out_.size(), 0});
  PutFixed<uint32_t>(out_, 0);
}

Builder& Builder::Close() {
  CHECK(!levels_.empty());
  out_.push_back('\0');
  const size_t start = levels_.back().start;
  StoreAt(&out_[start], static_cast<uint32_t>(out_.size() - start));
  levels_.pop_back();
  return *this;
}

std::string Builder::FinishBytes() {
  CHECK(levels_.size() == 1);
  Close();
  return std::move(out_);
}

std::string_view Builder::NextIndex() {
  return {index_, std::to_chars(index_, std::end(index_), levels_.back().next_index++).ptr};
}

}  // namespace underway::bson
