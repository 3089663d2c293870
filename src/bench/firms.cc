#include "bench/firms.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace underway::bench {

Firms::Firms(int total, Part part) : included_(total + 1) {
  CHECK(part.index < part.count && part.count <= total);
  std::vector<double> weights(part.count);
  for (Firm firm = 1; firm <= total; ++firm) {
    const auto lightest = std::ranges::min_element(weights);
    *lightest += 1.0 / firm;
    included_[firm] = lightest - weights.begin() == part.index;
    if (included_[firm]) columns_.push_back({firm, firm, 1.0 / firm});
  }
  share_ = weights[part.index] / std::accumulate(weights.begin(), weights.end(), 0.0);
  for (Column& column : columns_) column.chance *= columns_.size() / weights[part.index];
  PairColumns();
}

// Tops up every column whose chance is below 1 from one that is above.
void Firms::PairColumns() {
  std::vector<Column*> light;
  std::vector<Column*> heavy;
  for (Column& column : columns_) (column.chance < 1 ? light : heavy).push_back(&column);
  while (!light.empty() && !heavy.empty()) {
    Column* donor = heavy.back();
    light.back()->alias = donor->firm;
    donor->chance -= 1 - light.back()->chance;
    light.pop_back();
    if (donor->chance < 1) {
      heavy.pop_back();
      light.push_back(donor);
    }
  }
}

}  // namespace underway::bench
