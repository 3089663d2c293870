// Rates the members' indexes for one term's leader. Consensus hands over to a better-rated member.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/index_rating.h"
#include "coordinator/report.h"

namespace underway::coordinator {

class Ratings {
 public:
  // A leader that takes all writes counts as complete until it has been late with one build for
  // this long. One that led the build counts so while its copy advances: nobody relies on it yet.
  // But that ends after twice the time that a majority took, or as soon as its pace shows that it
  // will need far longer.
  static constexpr int64_t kGraceMs = 10'000;

  // A member is left out unless its report is of the leader's present indexes.
  IndexRatings Rate(const View& view, const Reports& reports, int64_t now_ms);

 private:
  struct Led {
    int64_t since_ms = 0;
    std::optional<int64_t> until_ms;  // Known once a majority has the build.
  };

  bool GraceHasEnded(const View& view, int64_t now_ms);

  std::map<catalog::JobId, Led> led_;  // Its unready builds that lacked a majority in this term.
  std::map<catalog::JobId, int64_t> late_since_ms_;
};

}  // namespace underway::coordinator
