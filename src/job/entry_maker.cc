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

// The fields of an index that PlainEntry may serve.
std::span<const index::KeyField> FieldsOfIndex(const store::TargetFunction& function) {
  const index::KeyGenerator* generator = function.generator();
  if (generator == nullptr || generator->text() != nullptr) return {};
  return generator->fields();
}

// The indexes' fields in turn, then `others`, then those of a new copy's key.
std::vector<std::string> PathsOf(const Targets& targets, std::span<const std::string> others) {
  std::vector<std::string> paths;
  for (const auto& function : targets.functions) {
    if (!function) continue;
    for (const index::KeyField& field : FieldsOfIndex(*function)) paths.emplace_back(field.path);
  }
  paths.insert(paths.end(), others.begin(), others.end());
  const std::optional<store::Copy>& copy = targets.new_copy;
  if (copy && copy->format.version == 2) paths.push_back(copy->format.cluster_by);
  if (copy) paths.emplace_back("_id");
  return paths;
}

}  // namespace

std::optional<std::vector<std::string>> Targets::Paths() const {
  std::vector<std::string> others;
  for (const auto& function : functions) {
    if (!function) continue;
    if (FieldsOfIndex(*function).empty()) return std::nullopt;
    const index::PartialFilter* partial = function->generator()->partial();
    if (partial != nullptr) AddPaths(partial->Parsed()->root(), others);
  }
  return PathsOf(*this, others);
}

EntryMaker::EntryMaker(const Targets& targets, const column::Paths& paths, LargeKeys& large)
    : targets_(targets), large_(large) {
  if (targets.new_copy && paths.whole()) own_paths_.emplace(PathsOf(targets, {}));
  values_.resize(own_paths_ ? own_paths_->size() : paths.size());
  size_t first = 0;
  for (size_t number = 0; number < targets.functions.size(); ++number) {
    if (!targets.functions[number]) continue;
    Slot& slot =
        slots_.emplace_back(Slot{static_cast<uint8_t>(number), *targets.functions[number]});
    const size_t fields = FieldsOfIndex(slot.function).size();
    if (fields == 0 || values_.empty()) continue;
    slot.values = std::span(values_).subspan(std::exchange(first, first + fields), fields);
    const index::KeyGenerator& generator = *slot.function.generator();
    if (generator.collator() == nullptr) slot.plain.emplace(generator);
  }
  if (targets.new_copy) return;
  if (std::ranges::none_of(slots_, [](const Slot& slot) { return slot.plain.has_value(); })) {
    values_.clear();
  }
  takes_rows_ =
      slots_.size() == 1 && slots_[0].plain && slots_[0].function.generator()->partial() == nullptr;
}

// As DocumentKey::Assign, from the last values. False if they are long.
bool EntryMaker::AssignPlainKey(std::string_view old_key) {
  constexpr size_t kMostValueBytes = 256;
  const store::Copy& copy = *targets_.new_copy;
  const bson::Value id = values_.back().value;
  if (id.bytes().size() > kMostValueBytes) return false;
  char* const begin = entry_.data();
  char* at = begin;
  if (copy.format.version == 2) {
    const bson::Value cluster = values_[values_.size() - 2].value;
    if (cluster.bytes().size() > std::min<size_t>(kMostValueBytes, copy.max_cluster_bytes)) {
      return false;
    }
    at = bson::WriteKey(at, cluster, /*descending=*/false);
  }
  key_.Assign({begin, bson::WriteKey(at, id, /*descending=*/false)}, at - begin);
  ids_ascend_ = old_key.size() == key_.id().size();
  return true;
}

sort::Fields EntryMaker::FieldsOf(const Slot& slot, std::string_view key) const {
  sort::Fields fields;
  if (slot.function.generator() == nullptr || key.size() >= sort::Fields::kMostKeyBytes ||
      key[0] != static_cast<char>(store::Section::kData)) {
    return fields;
  }
  const std::vector<index::KeyField>& indexed = slot.function.generator()->fields();
  const size_t last = std::min(indexed.size(), sort::Fields::kMost) - 1;
  for (size_t i = 0, end = 1; i < last; ++i) {
    end += bson::KeySize(key.substr(end), indexed[i].descending);
    fields.SetEnd(i, 1 + end);
  }
  const size_t end = 1 + key.size() - key_.bytes().size();
  fields.SetEnd(last, end);
  if (targets_.new_copy) AddKeyFields(fields, indexed.size(), end);
  return fields;
}

}  // namespace underway::job
