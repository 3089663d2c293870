#include "aggregate/views.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "aggregate/shorthands.h"
#include "bson/builder.h"
#include "collation/spec.h"
#include "expr/caseless_ranges.h"

namespace underway::aggregate {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

// Both bound the depth of the stack.
constexpr size_t kMaxStages = 1000;
constexpr size_t kMaxViewDepth = 20;

std::string Sibling(std::string_view ns, Value name) {
  return fmt::format("{}.{}", ns.substr(0, ns.find('.')), name.AsString());
}

const collation::Collator* CollatorOf(View view) {
  return view["collation"].missing() ? nullptr : collation::Load(view["collation"].AsView());
}

class Expansion {
 public:
  Expansion(const catalog::Catalog& catalog, std::string_view ns,
            const collation::Collator* collator, std::set<std::string>* sources = nullptr)
      : catalog_(catalog), ns_(ns), collator_(collator), sources_(sources) {}

  void AddSource(std::string_view ns) {
    if (sources_ != nullptr) sources_->emplace(ns);
    const bson::Document* view = catalog_.views.Find(ns);
    if (view == nullptr) return;
    if (std::ranges::count(open_, view) != 0) {
      Fail(Code::kGraphContainsCycle, "the view {} would read itself", ns);
    }
    if (open_.size() == kMaxViewDepth) {
      Fail(Code::kViewDepthLimitExceeded, "views may nest at most {} deep", kMaxViewDepth);
    }
    if (CollatorOf(*view) != collator_) {
      Fail(Code::kOptionNotSupportedOnView, "the view {} can be read only with its own collation",
           ns);
    }
    Count(1);
    expr::ExemptStoredPatterns((*view)["pipeline"].AsView());
    open_.push_back(view);
    AddPipeline((*view)["viewOn"], (*view)["pipeline"]);
    open_.pop_back();
  }

  void AddPipeline(Value source, Value stages) {
    if (source.is(Type::kString)) AddSource(Sibling(ns_, source));
    for (const auto& [index, stage] : stages.is(Type::kArray) ? stages.AsView() : View()) {
      AddStage(stage.is(Type::kDocument) ? stage.AsView().front() : Element());
    }
  }

 private:
  void AddStage(const Element& stage) {
    const View options = stage.value.is(Type::kDocument) ? stage.value.AsView() : View();
    Count(ExpandedCount(stage.name));
    if (stage.name == "$lookup" || stage.name == "$graphLookup") {
      AddPipeline(options["from"], options["pipeline"]);
    } else if (stage.name == "$unionWith") {
      AddPipeline(options.empty() ? stage.value : options["coll"], options["pipeline"]);
    } else if (stage.name == "$facet") {
      for (const Element& facet : options) {
        const size_t before = stages_;
        AddPipeline({}, facet.value);
        if (stages_ == before) Count(1);
      }
    }
  }

  void Count(size_t stages) {
    stages_ += stages;
    if (stages_ <= kMaxStages) return;
    Fail(Code{7749501},
         "a pipeline may have at most {} stages, with those of its facets, joins and views",
         kMaxStages);
  }

  const catalog::Catalog& catalog_;
  const std::string_view ns_;
  const collation::Collator* const collator_;
  std::set<std::string>* const sources_;
  std::vector<const bson::Document*> open_;
  size_t stages_ = 0;
};

}  // namespace

Resolved ResolveView(const catalog::Catalog& catalog, std::string_view ns, View stages) {
  std::string source(ns);
  std::vector<View> pipelines{stages};
  while (const bson::Document* view = catalog.views.Find(source)) {
    pipelines.push_back((*view)["pipeline"].AsView());
    source = Sibling(ns, (*view)["viewOn"]);
  }
  bson::Builder all;
  for (const View pipeline : pipelines | std::views::reverse) {
    for (const Element& stage : pipeline) all.Push(stage.value);
  }
  return {std::move(source), all.Finish()};
}

const collation::Collator* DefaultCollator(const catalog::Catalog& catalog, std::string_view ns) {
  if (const auto* collection = catalog.collated.Find(ns)) return (*collection)->collator;
  const bson::Document* view = catalog.views.Find(ns);
  return view != nullptr ? CollatorOf(*view) : nullptr;
}

void CheckExpansion(const catalog::Catalog& catalog, std::string_view ns, View stages,
                    const collation::Collator* collator) {
  Expansion expansion(catalog, ns, collator);
  expansion.AddSource(ns);
  expansion.AddPipeline({}, stages.AsArray());
}

std::set<std::string> SourcesOf(const catalog::Catalog& catalog, std::string_view ns, View stages,
                                const collation::Collator* collator) {
  std::set<std::string> sources;
  Expansion expansion(catalog, ns, collator, &sources);
  expansion.AddSource(ns);
  expansion.AddPipeline({}, stages.AsArray());
  return sources;
}

void CheckReaders(const catalog::Catalog& catalog, std::string_view ns,
                  const collation::Collator* collator) {
  const auto reads = [&](std::string_view reader, View view) {
    try {
      return SourcesOf(catalog, reader, {}, CollatorOf(view)).contains(std::string(ns));
    } catch (const Error&) {
      return false;  // It cannot be read as it is.
    }
  };
  const std::string_view name = ns.substr(ns.find('.') + 1);
  for (const auto& [reader, view] : catalog.views) {
    if (reader == ns || view.bytes().find(name) == std::string_view::npos) continue;
    if (CollatorOf(view) == collator || !reads(reader, view)) continue;
    Fail(Code::kOptionNotSupportedOnView, "the view {} reads {}, and has another collation", reader,
         ns);
  }
}

}  // namespace underway::aggregate
