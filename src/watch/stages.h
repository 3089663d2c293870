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
  // `names_rest` fills Token::rest, for events that may differ each time that they are made.
  Stages(bson::View pipeline, const expr::Variables& variables, bool names_rest);

  // Those that come before any other stage.
  std::span<const filter::Filter> first_filters() const { return first_filters_; }
  // Whether those would reject this event whenever they saw it.
  bool AlwaysRejects(bson::View event) const;
  // The same, whatever images the event had.
  bool RejectsWithAnyImages(bson::View event) const;

  // Nothing if it is filtered out, or else the event or its fragments. Throws if its `_id` was
  // changed, or it is too large.
  std::vector<bson::Document> Apply(bson::Document event, Token token) const;
  // The fragments that follow `given`, which is within this event. Throws
  // Code::kChangeStreamFatalError if the event no longer has them.
  std::vector<bson::Document> ApplyAfter(bson::Document event, Token given) const;

 private:
  std::optional<bson::Document> Transform(bson::Document event) const;

  const bool names_rest_;
  std::vector<filter::Filter> first_filters_;
  std::vector<std::variant<filter::Filter, project::Projection>> rest_;
  bool splits_ = false;
};

}  // namespace underway::watch
