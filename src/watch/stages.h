// The stages after $changeStream. Each works on one event alone.
#pragma once

#include <span>
#include <variant>
#include <vector>

#include "filter/filter.h"
#include "project/projection.h"
#include "watch/token.h"

namespace underway::watch {

class Stages {
 public:
  // Borrows `pipeline`, and passes over its first stage. Throws for one that streams do not allow.
  Stages(bson::View pipeline, const expr::Variables& variables);

  // Those that come before any other stage.
  std::span<const filter::Filter> first_filters() const { return first_filters_; }
  // Whether those would reject this event whenever they saw it.
  bool AlwaysRejects(bson::View event) const;
  // The same, whatever images the event had.
  bool RejectsWithAnyImages(bson::View event) const;

  // Nothing if it is filtered out, or else the event or its fragments. Throws if its `_id` was
  // changed, or it is too large.
  std::vector<bson::Document> Apply(bson::Document event, Token token) const;

 private:
  std::vector<filter::Filter> first_filters_;
  std::vector<std::variant<filter::Filter, project::Projection>> rest_;
  bool splits_ = false;
};

}  // namespace underway::watch
