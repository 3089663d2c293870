// Firms with Zipf skew: firm N, counted from 1, has a share of everything proportional to 1/N.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "bench/random.h"

namespace underway::bench {

using Firm = int32_t;

// One of several generators that share a set. Each firm belongs to one part, so each generator
// knows everything about the invoices that it touches.
struct Part {
  int index = 0;
  int count = 1;
};

// The firms of one part. Immutable.
class Firms {
 public:
  explicit Firms(int total, Part part = {});

  // Takes constant time.
  Firm Pick(Random& random) const {
    const Column& column = columns_[random.Below(columns_.size())];
    return random.Fraction() < column.chance ? column.firm : column.alias;
  }
  bool Has(Firm firm) const {
    return firm > 0 && static_cast<size_t>(firm) < included_.size() && included_[firm];
  }
  // This part's fraction of all traffic.
  double share() const { return share_; }

 private:
  // Of Walker's alias table.
  struct Column {
    Firm firm;
    Firm alias;
    double chance;
  };

  void PairColumns();

  std::vector<Column> columns_;
  std::vector<bool> included_;
  double share_ = 0;
};

}  // namespace underway::bench
