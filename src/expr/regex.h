// A compiled PCRE2 pattern over UTF-8 text.
//
// One search does bounded work in bounded memory, and throws rather than guess past the bound.
// Immutable, cheap to copy, and safe to share between threads.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/codes.h"

namespace underway::expr {

class Regex {
 public:
  // The whole match, then each group, as parts of the subject. Nothing for one that took no part.
  using Captures = std::vector<std::optional<std::string_view>>;

  static constexpr size_t kMaxPatternBytes = 32764;

  // `options` are letters from "imsxu". A bad pattern throws `invalid`.
  Regex(std::string_view pattern, std::string_view options, Code invalid = Code{51091});

  bool Matches(std::string_view subject) const;

  // The first match at or after byte `offset`.
  std::optional<Captures> Find(std::string_view subject, size_t offset = 0) const;

 private:
  class Program;
  std::shared_ptr<const Program> program_;
};

}  // namespace underway::expr
