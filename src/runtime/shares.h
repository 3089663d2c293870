// What each user holds of something limited, so that one who holds the most makes room for others.
// Alone, a user may have all of it. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <optional>
#include <string>

namespace underway::runtime {

class Shares {
 public:
  // One of the user's holdings has changed its size.
  void Resize(const std::string& user, size_t from, size_t to) {
    if (from == to) return;
    total_ += to - from;
    size_t& held = held_[user];
    held += to - from;
    if (held == 0) held_.erase(user);
  }

  size_t total() const { return total_; }

  // The user who holds the most, if that is more than `user` would with `wanted` added.
  std::optional<std::string> Above(const std::string& user, size_t wanted) const {
    const auto own = held_.find(user);
    const auto most = std::ranges::max_element(held_, {}, &Held::value_type::second);
    if (most == held_.end() || most->second <= (own != held_.end() ? own->second : 0) + wanted) {
      return std::nullopt;
    }
    return most->first;
  }

 private:
  using Held = std::map<std::string, size_t>;

  Held held_;
  size_t total_ = 0;
};

}  // namespace underway::runtime
