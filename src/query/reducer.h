// A reader of a query that can take results in any order and in parts, as a total does. A scan's
// threads then each reduce their own results, which never pass through the plan.
#pragma once

#include <memory>

#include "base/operation.h"
#include "bson/value.h"

namespace underway::query {

class Reducer {
 public:
  class Part {
   public:
    virtual ~Part() = default;
    // On any one thread. Returns false if it is now full.
    virtual bool Add(bson::View document, Operation& op) = 0;
    // Hands what it has to its reducer, during a call of the plan's Next.
    virtual void Merge() = 0;
  };

  virtual ~Reducer() = default;
  // Null if the results should come one by one for now.
  virtual std::unique_ptr<Part> NewPart() = 0;
};

}  // namespace underway::query
