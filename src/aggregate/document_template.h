// A document with one value that changes again and again. Each change moves only the bytes on the
// shorter side of that value, and none if its size stays the same.
#pragma once

#include <string>
#include <vector>

#include "bson/value.h"
#include "expr/path.h"

namespace underway::aggregate {

class DocumentTemplate {
 public:
  // `document` must hold null at `path`, reached through documents only.
  void Reset(bson::View document, const expr::Path& path);
  // Valid until the next call.
  bson::View With(bson::Value value);
  // Replaces a value elsewhere by one of the same type and size.
  void Overwrite(const expr::Path& path, bson::Value value);

  size_t bytes() const { return buffer_.size(); }

 private:
  bson::View view() const;
  void Resize(size_t value_bytes);

  std::string buffer_;
  size_t begin_ = 0;                // Of the document. The offsets below count from here.
  std::vector<size_t> lengths_at_;  // Of the documents that enclose the value.
  size_t type_at_ = 0;
  size_t before_ = 0;  // The bytes before the value, of it, and after it.
  size_t value_ = 0;
  size_t after_ = 0;
};

}  // namespace underway::aggregate
