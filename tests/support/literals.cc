#include "support/literals.h"

#include <bson/bson.h>

#include <memory>

namespace underway::test {

std::string Exactly(bson::View document) {
  bson_t wrapped;
  CHECK(bson_init_static(&wrapped, reinterpret_cast<const uint8_t*>(document.bytes().data()),
                         document.bytes().size()));
  const std::unique_ptr<char, decltype(&bson_free)> json(
      bson_as_canonical_extended_json(&wrapped, nullptr), bson_free);
  return json ? json.get() : std::string(document.bytes());  // Its text is not UTF-8.
}

}  // namespace underway::test
