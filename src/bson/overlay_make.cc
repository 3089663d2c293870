// Finds the overlay between two documents, in a time that is linear in their sizes at each depth.
#include <algorithm>
#include <cstring>
#include <optional>

#include "bson/overlay.h"
#include "bson/overlay_format.h"

namespace underway::bson {
namespace overlay {
namespace {

// A shorter value is always given whole. It then needs no old value, as when a build reads it.
constexpr size_t kLeastEditedBytes = 64;
constexpr size_t kLeastEditedContents = 1 << 10;
constexpr size_t kBlockBytes = 128;
// After an edit of contents, this far either way is searched for where the rest has moved.
constexpr size_t kSearchBytes = 2 << 10;

// Each of the functions that append steps gives up, and returns false, once `out` passes `most`.
Step Between(Value old, Value now, size_t most, std::string& body);

size_t Left(size_t most, const std::string& out) { return most - std::min(most, out.size()); }

bool NamesAreUnique(View old, std::string_view body) {
  Fields fields(body);
  for (const Element& element : old) {
    Field* const field = fields.Find(element.name);
    if (field == nullptr) continue;
    if (field->place == Place::kAdded || !field->old.missing()) return false;
    field->old = element.value;
  }
  return std::ranges::all_of(fields, [&](Field& each) { return fields.Find(each.name) == &each; });
}

bool AppendFields(View old, View now, size_t most, std::string& out) {
  const size_t start = out.size();
  std::string body;
  const auto put = [&](std::string_view name, Place place, Value was, Value value) {
    const Step step = Between(was, value, Left(most, out), body);
    if (step.body.size() > Left(most, out)) return false;
    Field{name, place, step}.Put(out);
    return true;
  };
  // Not where the new document has them, if it has them at all. Each will take some bytes.
  absl::flat_hash_map<std::string_view, Value> displaced;
  absl::InlinedVector<std::string_view, 4> displaced_in_order;
  View::Iterator next = now.begin();
  for (const auto& [name, value] : old) {
    if (next == now.end() || !SameBytes(next->name, name)) {
      if (!displaced.emplace(name, value).second || displaced.size() > most / 4) return false;
      displaced_in_order.push_back(name);
      continue;
    }
    if (!value.Identical(next->value) && !put(name, Place::kSame, value, next->value)) return false;
    ++next;
  }
  for (; next != now.end(); ++next) {
    const auto moved = displaced.extract(next->name);
    if (!put(next->name, moved ? Place::kMoved : Place::kAdded, moved ? moved.mapped() : Value(),
             next->value) ||
        out.size() > most) {
      return false;
    }
  }
  for (const std::string_view name : displaced_in_order) {
    if (displaced.contains(name)) Field{name, Place::kSame, Step::Remove()}.Put(out);
  }
  return out.size() <= most && NamesAreUnique(old, std::string_view(out).substr(start));
}

// Elements are named afresh when they shift.
bool HasUsualNames(View array) {
  uint32_t index = 0;
  for (const Element& element : array) {
    if (!SameBytes(element.name, IndexName(index++).view())) return false;
  }
  return true;
}

// How many elements must be removed or added here for the two to agree again. Neither, if the
// element itself seems to have changed. Searches share a `budget` of bytes to compare.
struct Shift {
  size_t removed = 0;
  size_t added = 0;
};
Shift FindShift(View::Iterator old, View::Iterator now, size_t& budget) {
  const Value was = old->value, value = now->value;

  if ((++old)->value.Identical((++now)->value)) return {};
  for (size_t distance = 1; budget > 0; ++distance) {
    budget -= std::min(budget, 1 + old->value.bytes().size() + now->value.bytes().size());
    if (old->value.Identical(value)) return {.removed = distance};
    if (now->value.Identical(was)) return {.added = distance};
    if (old->value.missing() && now->value.missing()) break;
    if (!old->value.missing()) ++old;
    if (!now->value.missing()) ++now;
  }
  return {};
}

bool AppendElements(View old, View now, size_t most, std::string& out) {
  if (!HasUsualNames(old)) return false;
  StepWriter steps(out);
  std::string body;
  size_t budget = 2 * (old.bytes().size() + now.bytes().size()), to_add = 0;
  View::Iterator was = old.begin();
  for (View::Iterator next = now.begin(); next != now.end(); ++next) {
    if (to_add == 0 && was != old.end() && !was->value.Identical(next->value)) {
      const Shift shift = FindShift(was, next, budget);
      steps.Add(Step::Remove(shift.removed));
      for (size_t i = 0; i < shift.removed; ++i) ++was;
      to_add = shift.added;
    }
    const bool adds = to_add > 0 || was == old.end();
    const Step step = Between(adds ? Value() : was->value, next->value, Left(most, out), body);
    if (step.body.size() > Left(most, out)) return false;
    if (!adds && step.sets()) steps.Add(Step::Remove());
    steps.Add(step);
    if (!adds) ++was;
    if (to_add > 0) --to_add;
    if (out.size() > most) return false;
  }
  steps.Finish();
  return true;
}

// Where `block` is in `old`: best at `expected`, else as far from the end as in the new contents.
std::optional<size_t> FindBlock(std::string_view old, std::string_view block, size_t expected,
                                size_t from_end) {
  const auto is_at = [&](size_t at) {
    return at < old.size() && old.substr(at).starts_with(block);
  };
  if (is_at(expected)) return expected;
  const size_t first = std::min(expected - std::min(expected, kSearchBytes), old.size());
  const std::string_view near = old.substr(first, 2 * kSearchBytes + block.size());
  if (const void* found = memmem(near.data(), near.size(), block.data(), block.size())) {
    return static_cast<const char*>(found) - old.data();
  }
  if (from_end <= old.size() && is_at(old.size() - from_end)) return old.size() - from_end;
  return std::nullopt;
}

bool AppendBytes(std::string_view old, std::string_view now, size_t most, std::string& out) {
  StepWriter steps(out);
  while (!now.empty()) {
    const size_t same = SharedPrefix(old, now);
    steps.Add(Step::Keep(same));
    old.remove_prefix(same);
    now.remove_prefix(same);
    size_t added = 0;
    std::optional<size_t> removed;
    for (; added < now.size(); added += kBlockBytes) {
      removed = FindBlock(old, now.substr(added, kBlockBytes), added, now.size() - added);
      if (removed) break;
      if (added > Left(most, out)) return false;
    }
    added = std::min(added, now.size());
    size_t passed = removed.value_or(old.size());
    for (; added > 0 && passed > 0 && now[added - 1] == old[passed - 1]; --added) --passed;
    steps.AddBytes(now.substr(0, added));
    steps.Add(Step::Remove(passed));
    old.remove_prefix(passed);
    now.remove_prefix(added);
    if (out.size() > most) return false;
  }
  steps.Finish();
  return true;
}

// The shorter of the new value and an edit of the old one, which may be missing. It may lie in
// `body`.
Step Between(Value old, Value now, size_t most, std::string& body) {
  if (old.Identical(now)) return Step::Keep();
  if (old.type() != now.type() || now.bytes().size() < kLeastEditedBytes) return Step::Set(now);
  most = std::min(most, now.bytes().size() - 1);
  body.clear();
  std::optional<Op> op;
  if (now.is(Type::kDocument)) {
    if (AppendFields(old.AsView(), now.AsView(), most, body)) op = Op::kFields;
  } else if (now.is(Type::kArray)) {
    if (AppendElements(old.AsView(), now.AsView(), most, body)) op = Op::kElements;
  } else if (HasContents(now) && now.bytes().size() >= kLeastEditedContents &&
             (now.is(Type::kString) || old.bytes()[4] == now.bytes()[4])) {  // The same subtype.
    if (AppendBytes(Contents(old), Contents(now), most, body)) op = Op::kBytes;
  }
  return op && body.size() <= most ? Step{*op, 1, body} : Step::Set(now);
}

}  // namespace
}  // namespace overlay

std::string MakeOverlay(View old, View now, size_t most_bytes) {
  constexpr size_t kUsualBytes = 96;
  std::string made;
  made.reserve(kUsualBytes);
  PutVarint(made, now.bytes().size());
  PutFixed(made, static_cast<uint32_t>(Checksum(now.bytes())));
  if (!overlay::AppendFields(old, now, most_bytes, made)) return {};
  // Every member will rely on it, and nothing else will have the new document.
  std::string result;
  result.reserve(now.bytes().size());
  Overlay(made).ApplyToPart(old, result);
  if (result != now.bytes()) return {};
  return made;
}

}  // namespace underway::bson
