// The bytes of a file that is kept in memory, and perhaps never written.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

namespace underway::sort {

class HeldFile {
 public:
  void Append(std::string piece) {
    begins_.push_back(size_);
    size_ += piece.size();
    pieces_.push_back(std::move(piece));
  }

  // Within its size.
  void Read(uint64_t offset, size_t size, char* out) const {
    size_t piece = std::ranges::upper_bound(begins_, offset) - begins_.begin() - 1;
    for (offset -= begins_[piece]; size > 0; offset = 0) {
      const size_t copied = pieces_[piece++].copy(out, size, offset);
      out += copied;
      size -= copied;
    }
  }

  uint64_t size() const { return size_; }
  const std::vector<std::string>& pieces() const { return pieces_; }

 private:
  std::vector<std::string> pieces_;
  std::vector<uint64_t> begins_;
  uint64_t size_ = 0;
};

}  // namespace underway::sort
