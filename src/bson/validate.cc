// The one gate for untrusted BSON. libbson's validator recurses without a bound, so a deeply nested
// message would overflow the stack; this walk uses its checked iterator and counts the depth.
#include <bson/bson.h>

#include "base/error.h"
#include "bson/value.h"

namespace underway::bson {
namespace {

[[noreturn]] void Malformed() { Fail(Code::kInvalidBSON, "the BSON is malformed"); }

void Walk(const uint8_t* data, size_t size, int depth, int max_depth) {
  if (depth > max_depth) Fail(Code::kOverflow, "BSON may nest at most {} levels", max_depth);
  if (size < 5 || Load<uint32_t>(reinterpret_cast<const char*>(data)) != size) Malformed();
  bson_iter_t iter;
  if (data[size - 1] != 0 || !bson_iter_init_from_data(&iter, data, size)) Malformed();
  uint32_t end = 4;
  while (bson_iter_next(&iter)) {
    // Readers step by ValueSize, so it must agree with the checked iterator.
    const auto type = static_cast<Type>(bson_iter_type_unsafe(&iter));
    const char* name = bson_iter_key_unsafe(&iter);
    const char* value = name + std::strlen(name) + 1;
    end = iter.next_off;
    if (type == Type::kMissing || end >= size) Malformed();
    const size_t value_size = ValueSize(type, value);
    if (value + value_size != reinterpret_cast<const char*>(data) + end) Malformed();
    if (type == Type::kDocument || type == Type::kArray) {
      Walk(reinterpret_cast<const uint8_t*>(value), value_size, depth + 1, max_depth);
    } else if (type == Type::kCodeWithScope) {
      const size_t code_size = 8 + size_t{Load<uint32_t>(value + 4)};
      if (code_size < 9 || code_size > value_size || value[code_size - 1] != 0) Malformed();
      Walk(reinterpret_cast<const uint8_t*>(value) + code_size, value_size - code_size, depth + 1,
           max_depth);
    }
  }
  if (end != size - 1) Malformed();
}

}  // namespace

View Validate(std::string_view bytes, int max_depth) {
  Walk(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), 1, max_depth);
  return View(bytes);
}

}  // namespace underway::bson
