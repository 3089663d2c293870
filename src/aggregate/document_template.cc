#include "aggregate/document_template.h"

#include <cstring>

#include "base/coding.h"

namespace underway::aggregate {

void DocumentTemplate::Reset(bson::View document, const expr::Path& path) {
  const char* const first = document.bytes().data();
  buffer_ = document.bytes();
  begin_ = value_ = 0;
  lengths_at_.clear();
  for (size_t depth = 0; depth < path.size(); ++depth) {
    const bson::View holder = expr::FindNested(document, std::span(path).first(depth)).AsView();
    lengths_at_.push_back(holder.bytes().data() - first);
    for (const bson::Element& field : holder) {
      if (field.name != path[depth]) continue;
      type_at_ = field.name.data() - first - 1;
      break;
    }
  }
  before_ = type_at_ + 1 + path.back().size() + 1;
  after_ = buffer_.size() - before_;
}

bson::View DocumentTemplate::view() const {
  return bson::View(std::string_view(buffer_).substr(begin_, before_ + value_ + after_));
}

bson::View DocumentTemplate::With(bson::Value value) {
  if (value.bytes().size() != value_) Resize(value.bytes().size());
  buffer_[begin_ + type_at_] = static_cast<char>(value.type());
  value.bytes().copy(&buffer_[begin_ + before_], value_);
  return view();
}

void DocumentTemplate::Overwrite(const expr::Path& path, bson::Value value) {
  const std::string_view old = expr::FindNested(view(), path).bytes();
  value.bytes().copy(&buffer_[old.data() - buffer_.data()], old.size());
}

void DocumentTemplate::Resize(size_t value_bytes) {
  if (before_ < after_) {
    if (begin_ + value_ < value_bytes) {
      buffer_.insert(0, 2 * value_bytes, '\0');
      begin_ += 2 * value_bytes;
    }
    const size_t begin = begin_ + value_ - value_bytes;
    std::memmove(&buffer_[begin], &buffer_[begin_], before_);
    begin_ = begin;
  } else {
    buffer_.replace(begin_ + before_, value_, value_bytes, '\0');
  }
  for (const size_t at : lengths_at_) {
    char* length = &buffer_[begin_ + at];
    StoreAt(length, static_cast<uint32_t>(Load<uint32_t>(length) + value_bytes - value_));
  }
  value_ = value_bytes;
}

}  // namespace underway::aggregate
