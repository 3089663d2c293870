// A compiled PCRE2 pattern over UTF-8 text.
//
// One search does bounded work in bounded memory, and throws rather than guess past the bound.
// Immutable, cheap to copy, and safe to share between threads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codes.h"

namespace underway::expr {

class Regex {
  class Program;

 public:
  // While one exists, it counts the patterns that this thread compiles, and equal ones share a
  // program.
  class Group {
   public:
    // Patterns that were accepted once must compile again, though the limits have tightened since.
    enum class Origin : uint8_t { kRequest, kStored };

    explicit Group(Origin origin = Origin::kRequest);
    ~Group();
    Group(const Group&) = delete;
    Group& operator=(const Group&) = delete;

    size_t bytes() const;

   private:
    friend class Regex;

    Group* const outer_;
    const Origin origin_;
    std::map<std::pair<std::string, std::string>, std::shared_ptr<const Program>> programs_;
  };

  // The whole match, then each group, as parts of the subject. Nothing for one that took no part.
  using Captures = std::vector<std::optional<std::string_view>>;

  static constexpr size_t kMaxPatternBytes = 32764;

  // `options` are letters from "imsxu". A bad pattern throws `invalid`.
  Regex(std::string_view pattern, std::string_view options, Code invalid = Code{51091});

  bool Matches(std::string_view subject) const;

  // The first match at or after byte `offset`.
  std::optional<Captures> Find(std::string_view subject, size_t offset = 0) const;

 private:
  void Compile(std::string_view pattern, std::string_view options, Code invalid);

  std::shared_ptr<const Program> program_;
};

}  // namespace underway::expr
