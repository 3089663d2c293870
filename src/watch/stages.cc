#include "watch/stages.h"

#include <algorithm>

#include "base/coding.h"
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

using Fields = std::span<const bson::Element>;

std::vector<bson::Element> FieldsOf(bson::View event) {
  std::vector<bson::Element> fields;
  for (const bson::Element& field : event) {
    if (field.name != "_id") fields.push_back(field);
  }
  return fields;
}

// For each field, the checksum of it and all after it. None is 0.
std::vector<uint64_t> ChecksumsToEnd(Fields fields) {
  std::vector<uint64_t> sums(fields.size());
  uint64_t sum = 0;
  for (size_t i = fields.size(); i-- > 0;) {
    sums[i] = sum = Checksum(fields[i].value.bytes(), Checksum(fields[i].name, sum)) | 1;
  }
  return sums;
}

// By top-level field, with as many in each fragment as fit. They are numbered on from `token`.
std::vector<bson::Document> Split(Fields fields, Token token, bool names_rest) {
  std::vector<size_t> starts;
  size_t room = 0;
  for (size_t i = 0; i < fields.size(); ++i) {
    const size_t bytes = fields[i].name.size() + fields[i].value.bytes().size() + 2;
    if (bytes + kFragmentOverheadBytes > kMaxEventBytes) FailTooLarge(bytes, "it is in one field");
    if (bytes > room) {
      starts.push_back(i);
      room = bson::kMaxDocumentBytes - kFragmentOverheadBytes;
    }
    room -= std::min(room, bytes);
  }
  const std::vector<uint64_t> sums = names_rest ? ChecksumsToEnd(fields) : std::vector<uint64_t>();
  const auto count = static_cast<int32_t>(token.part + starts.size());
  int32_t number = token.part;
  starts.push_back(fields.size());
  std::vector<bson::Document> fragments;
  for (size_t i = 0; i + 1 < starts.size(); ++i) {
    const size_t end = starts[i + 1];
    token.part = ++number == count ? Token::kLastFragment : static_cast<uint8_t>(number);
    token.rest = end < sums.size() ? sums[end] : 0;
    bson::Builder out;
    token.AddTo(out, "_id");
    out.Open("splitEvent").Add("fragment", number).Add("of", count).Close();
    for (const bson::Element& field : fields.subspan(starts[i], end - starts[i])) out.Add(field);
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

Stages::Stages(bson::View pipeline, const expr::Variables& variables, bool names_rest)
    : names_rest_(names_rest) {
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

std::optional<bson::Document> Stages::Transform(bson::Document event) const {
  for (const filter::Filter& filter : first_filters_) {
    if (!filter.Matches(event)) return std::nullopt;
  }
  const bson::OwnedValue id(rest_.empty() ? bson::Value() : event["_id"]);
  for (const auto& stage : rest_) {
    if (const auto* projection = std::get_if<project::Projection>(&stage)) {
      event = projection->Apply(event);
    } else if (!std::get<filter::Filter>(stage).Matches(event)) {
      return std::nullopt;
    }
  }
  if (!rest_.empty() && !event["_id"].Identical(id)) {
    Fail(Code::kChangeStreamFatalError,
         "the pipeline changed an event's _id, without which the stream cannot be resumed");
  }
  return event;
}

std::vector<bson::Document> Stages::Apply(bson::Document event, Token token) const {
  std::optional<bson::Document> made = Transform(std::move(event));
  if (!made) return {};
  const size_t bytes = made->bytes().size();
  if (splits_ && bytes > bson::kMaxDocumentBytes) return Split(FieldsOf(*made), token, names_rest_);
  if (bytes > kMaxEventBytes) FailTooLarge(bytes, fmt::format("end the pipeline with {}", kSplit));
  std::vector<bson::Document> whole;
  whole.push_back(std::move(*made));
  return whole;
}

std::vector<bson::Document> Stages::ApplyAfter(bson::Document event, Token given) const {
  const std::optional<bson::Document> made = splits_ ? Transform(std::move(event)) : std::nullopt;
  const std::vector<bson::Element> fields = FieldsOf(made ? made->view() : bson::View());
  if (given.rest != 0) {
    const std::vector<uint64_t> sums = ChecksumsToEnd(fields);
    if (const auto found = std::ranges::find(sums, given.rest); found != sums.end()) {
      return Split(Fields(fields).subspan(found - sums.begin()), given, names_rest_);
    }
  } else {
    // Release 0.6.0 numbered the last fragment too, so none may be left.
    const size_t count = std::exchange(given.part, Token::kWhole);
    std::vector<bson::Document> fragments = Split(fields, given, names_rest_);
    if (fragments.size() >= std::max<size_t>(count, 2)) {
      fragments.erase(fragments.begin(), fragments.begin() + static_cast<ptrdiff_t>(count));
      return fragments;
    }
  }
  Fail(Code::kChangeStreamFatalError,
       "cannot resume within a split event, since its later fragments have changed. Resume after "
       "the last whole event");
}

}  // namespace underway::watch
