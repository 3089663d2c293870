// Makes the sort keys of most short ASCII strings from a table, several times as fast as ICU.
//
// A key has each character's primary weight, and then the other levels. If all characters weigh the
// same as "a" on those, the rest of the key depends only on their number. Both tables are read off
// ICU's own keys.
//
// Invariant: it makes exactly the key that ICU does. So the collation must give each ASCII
// character the same weights wherever it stands.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace underway::collation {

class AsciiKeys {
 public:
  // `key_of` gives ICU's key, with the zero that ends it.
  explicit AsciiKeys(absl::FunctionRef<std::string(std::string_view)> key_of);

  // False, with `out` as it was, if ICU must make this key.
  bool Append(std::string_view text, std::string& out) const;

 private:
  static constexpr size_t kMaxLength = 80;

  struct Primary {
    std::array<char, 3> bytes;
    uint8_t size;  // 0 for a character that is left to ICU.
  };

  std::array<Primary, 256> primaries_{};
  std::array<std::string, kMaxLength + 1> endings_;  // By the number of characters.
};

}  // namespace underway::collation
