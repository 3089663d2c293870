#include "job/entry_maker.h"

#include <algorithm>

namespace underway::job {
namespace {

// A partial index's filter has no $expr.
void AddPaths(const filter::Node& node, std::vector<std::string>& paths) {
  CHECK(node.op != filter::Op::kExpr);
  if (node.has_path()) return void(paths.emplace_back(node.path));
  for (const filter::Node& child : node.children) AddPaths(child, paths);
}

}  // namespace

std::optional<std::vector<std::string>> Targets::Paths() const {
  std::vector<std::string> paths;
  std::vector<std::string> others;
  for (const auto& function : functions) {
    if (!function) continue;
    const index::KeyGenerator* generator = function->generator();
    if (generator == nullptr || generator->text() != nullptr) return std::nullopt;
    for (const index::KeyField& field : generator->fields()) paths.emplace_back(field.path);
    if (generator->partial() != nullptr) AddPaths(generator->partial()->Parsed()->root(), others);
  }
  if (new_copy) others.emplace_back("_id");
  if (new_copy && new_copy->format.version == 2) others.push_back(new_copy->format.cluster_by);
  paths.insert(paths.end(), others.begin(), others.end());
  return paths;
}

EntryMaker::EntryMaker(const Targets& targets, const column::Paths& paths, LargeKeys& large)
    : targets_(targets), large_(large), values_(paths.size()) {
  size_t first = 0;
  for (size_t number = 0; number < targets.functions.size(); ++number) {
    if (!targets.functions[number]) continue;
    const index::KeyGenerator* generator = targets.functions[number]->generator();
    Slot& slot = slots_.emplace_back(Slot{static_cast<uint8_t>(number), *targets.functions[number],
                                          generator != nullptr && !targets.new_copy});
    if (generator == nullptr || targets.new_copy || paths.whole()) continue;
    slot.values = std::span(values_).subspan(first, generator->fields().size());
    first += slot.values.size();
    if (generator->collator() == nullptr) slot.plain.emplace(*generator);
  }
  if (std::ranges::none_of(slots_, [](const Slot& slot) { return slot.plain.has_value(); })) {
    values_.clear();
  }
  takes_rows_ =
      slots_.size() == 1 && slots_[0].plain && slots_[0].function.generator()->partial() == nullptr;
}

sort::Fields EntryMaker::FieldsOf(const Slot& slot, std::string_view key) const {
  sort::Fields fields;
  if (!slot.in_order || key.size() >= sort::Fields::kMostKeyBytes ||
      key[0] != static_cast<char>(store::Section::kData)) {
    return fields;
  }
  const std::vector<index::KeyField>& indexed = slot.function.generator()->fields();
  const size_t last = std::min(indexed.size(), sort::Fields::kMost) - 1;
  for (size_t i = 0, end = 1; i < last; ++i) {
    end += bson::KeySize(key.substr(end), indexed[i].descending);
    fields.SetEnd(i, 1 + end);
  }
  fields.SetEnd(last, 1 + key.size() - key_.bytes().size());
  return fields;
}

}  // namespace underway::job
