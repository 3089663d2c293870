// Joins two overlays without their document.
#include <algorithm>

#include "base/error.h"
#include "bson/overlay.h"
#include "bson/overlay_format.h"

namespace underway::bson {
namespace overlay {
namespace {

// A step's body is walked only here, so only here must it be checked.
void RequireWellFormed(Value value) try {
  std::string document(sizeof(uint32_t), '\0');
  document.push_back(static_cast<char>(value.type()));
  document.append(1, '\0').append(value.bytes()).push_back('\0');
  StoreAt(document.data(), static_cast<uint32_t>(document.size()));
  if (!Validate(document).front().value.Identical(value)) Malformed();
} catch (const Error&) {
  Malformed();
}

Step Join(Step older, Step newer, int depth, std::string& body);

void JoinFields(std::string_view older, std::string_view newer, int depth, std::string& out) {
  Fields first(older), second(newer);
  std::string body;
  const auto put = [&](const Field& was, const Field& now) {
    const bool removes = now.step.op == Op::kRemove;
    if (removes && was.place == Place::kAdded) return;
    Place place = was.place;
    if (place != Place::kAdded && now.place != Place::kSame) place = Place::kMoved;
    Field{now.name, removes ? Place::kSame : place, Join(was.step, now.step, depth, body)}.Put(out);
  };
  // What the newer one sends to the end goes after all that the older one sent there.
  for (const Field& was : first) {
    const Field* const now = second.Find(was.name);
    if (now == nullptr) was.Put(out);
    if (now != nullptr && now->place == Place::kSame) put(was, *now);
  }
  for (const Field& now : second) {
    const Field* const was = first.Find(now.name);
    if (was == nullptr) now.Put(out);
    if (was != nullptr && now.place != Place::kSame) put(*was, now);
  }
}

// Of elements or of bytes. The newer steps use up what the older ones make.
void JoinSteps(Op kind, std::string_view older, std::string_view newer, int depth,
               std::string& out) {
  StepWriter joined(out);
  const auto add = [&](Step step) {
    kind == Op::kBytes&& step.sets() ? joined.AddBytes(step.body) : joined.Add(step);
  };
  Reader first(older);
  Step rest = Step::Keep(0);  // Of the older step at hand.
  // The step that makes the next items: one or more, and at most so many.
  const auto take = [&](uint64_t most) {
    while (rest.count == 0) {
      rest = Step::Read(first);
      if (rest.op == Op::kRemove) joined.Add(std::exchange(rest, Step::Keep(0)));
      if (kind == Op::kBytes && !rest.counts()) rest.count = rest.body.size();
    }
    Step taken{rest.op, std::min(most, rest.count), rest.body};
    rest.count -= taken.count;
    if (kind == Op::kBytes && !rest.counts()) {
      taken.body = rest.body.substr(0, taken.count);
      rest.body.remove_prefix(taken.count);
    }
    return taken;
  };
  std::string body;
  for (Reader second(newer); !second.done();) {
    const Step step = Step::Read(second);
    if (step.sets()) add(step);
    for (uint64_t left = step.sets() ? 0 : step.count; left > 0;) {
      const Step taken = take(left);
      left -= taken.count;
      if (step.op != Op::kRemove) add(Join(taken, step, depth, body));
      if (step.op == Op::kRemove && !taken.sets()) add(Step::Remove(taken.count));
    }
  }
  joined.Finish();
}

// The result may lie in `body`.
Step Join(Step older, Step newer, int depth, std::string& body) {
  if (newer.op == Op::kKeep) return older;
  if (newer.sets() || newer.op == Op::kRemove || older.op == Op::kKeep) return newer;
  body.clear();
  if (older.sets()) {
    RequireWellFormed(older.value());
    AppendEdited(older.value(), newer, body);
  } else if (older.op != newer.op || depth > kMaxMessageDepth) {
    Malformed();
  } else if (older.op == Op::kFields) {
    JoinFields(older.body, newer.body, depth + 1, body);
  } else {
    JoinSteps(older.op, older.body, newer.body, depth + 1, body);
  }
  return {older.op, 1, body};
}

}  // namespace
}  // namespace overlay

std::string Compose(Overlay older, Overlay newer) {
  std::string out;
  out.reserve(older.fields_.size() + newer.fields_.size() + kMaxVarintBytes);
  PutVarint(out, newer.result_bytes_);
  PutFixed(out, newer.checksum_);
  overlay::JoinFields(older.fields_, newer.fields_, 0, out);
  return out;
}

void OverlayChain::AddOlder(std::string_view overlay) {
  const Overlay older(overlay);
  if (empty()) {
    joined_.assign(overlay);
  } else {
    joined_ = Compose(older, joined());
  }
}

}  // namespace underway::bson
