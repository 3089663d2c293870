#include "watch/stages.h"

#include <algorithm>

#include "bson/fields.h"

namespace underway::watch {
namespace {

constexpr std::string_view kSplit = "$changeStreamSplitLargeEvent";
constexpr Code kNotOneField{40323};
constexpr size_t kFragmentOverheadBytes = 256;
// As in MongoDB, so that an event can hold the largest document.
constexpr size_t kMaxEventBytes = bson::kMaxDocumentBytes + (16 << 10);

[[noreturn]] void FailTooLarge(size_t bytes, std::string_view remedy) {
  Fail(Code::kBSONObjectTooLarge, "an event takes {} bytes, which is over 16 MiB: {}", bytes,
       remedy);
}

// By top-level field, with as many in each fragment as fit.
std::vector<bson::Document> Split(bson::View event, Token token) {
  std::vector<std::vector<bson::Element>> groups;
  size_t room = 0;
  for (const bson::Element& field : event) {
    if (field.name == "_id") continue;
    const size_t bytes = field.name.size() + field.value.bytes().size() + 2;
    if (bytes + kFragmentOverheadBytes > kMaxEventBytes) FailTooLarge(bytes, "it is in one field");
    if (bytes > room) {
      groups.emplace_back();
      room = bson::kMaxDocumentBytes - kFragmentOverheadBytes;
    }
    groups.back().push_back(field);
    room -= std::min(room, bytes);
  }
  std::vector<bson::Document> fragments;
  for (const std::vector<bson::Element>& group : groups) {
    bson::Builder out;
    ++token.part;
    token.AddTo(out, "_id");
    out.Open("splitEvent").Add("fragment", int32_t{token.part});
    out.Add("of", static_cast<int32_t>(groups.size())).Close();
    for (const bson::Element& field : group) out.Add(field);
    fragments.push_back(out.Finish());
  }
  return fragments;
}

bool ReadsImages(const filter::Node& node) {
  if (node.has_path()) return node.path.starts_with("fullDocument");
  return filter::HasExpression(node) || node.children.empty() ||
         std::ranges::any_of(node.children, ReadsImages);
}

}  // namespace

Stages::Stages(bson::View pipeline, const expr::Variables& variables) {
  for (auto next = ++pipeline.begin(); next != pipeline.end(); ++next) {
    const bson::View spec = bson::ToDocument(*next);
    if (spec.Count() != 1) Fail(kNotOneField, "a stage must have exactly one field");
    const bson::Element stage = spec.front();
    if (splits_) Fail(Code::kIllegalOperation, "{} must be the last stage", kSplit);
    if (stage.name == kSplit) {
      if (!bson::ToDocument(stage).empty()) Fail(Code::kBadValue, "{} takes no options", kSplit);
      splits_ = true;
    } else if (stage.name == "$match") {
      const auto filter = filter::Filter::Parse(bson::ToDocument(stage), variables);
      rest_.empty() ? first_filters_.push_back(filter) : rest_.push_back(filter);
    } else if (auto projection =
                   project::Projection::ForStage(stage.name, stage.value, variables)) {
      rest_.emplace_back(std::move(*projection));
    } else if (stage.name == "$redact") {
      Fail(Code::kNotImplemented, "$redact is not supported");
    } else {
      Fail(Code::kIllegalOperation, "{} is not permitted in a $changeStream pipeline", stage.name);
    }
  }
}

bool Stages::AlwaysRejects(bson::View event) const {
  return std::ranges::any_of(first_filters_, [&](const filter::Filter& filter) {
    return !filter::HasExpression(filter.root()) && !filter.Matches(event);
  });
}

bool Stages::RejectsWithAnyImages(bson::View event) const {
  return std::ranges::any_of(first_filters_, [&](const filter::Filter& filter) {
    return std::ranges::any_of(filter.root().conjuncts(), [&](const filter::Node& node) {
      return !ReadsImages(node) && !filter::Matches(node, event);
    });
  });
}

std::vector<bson::Document> Stages::Apply(bson::Document event, Token token) const {
  for (const filter::Filter& filter : first_filters_) {
    if (!filter.Matches(event)) return {};
  }
  const bson::OwnedValue id(rest_.empty() ? bson::Value() : event["_id"]);
  for (const auto& stage : rest_) {
    if (const auto* projection = std::get_if<project::Projection>(&stage)) {
      event = projection->Apply(event);
    } else if (!std::get<filter::Filter>(stage).Matches(event)) {
      return {};
    }
  }
  if (!rest_.empty() && !event["_id"].Identical(id)) {
    Fail(Code::kChangeStreamFatalError,
         "the pipeline changed an event's _id, without which the stream cannot be resumed");
  }
  const size_t bytes = event.bytes().size();
  if (splits_ && bytes > bson::kMaxDocumentBytes) return Split(event, token);
  if (bytes > kMaxEventBytes) FailTooLarge(bytes, fmt::format("end the pipeline with {}", kSplit));
  std::vector<bson::Document> whole;
  whole.push_back(std::move(event));
  return whole;
}

}  // namespace underway::watch
