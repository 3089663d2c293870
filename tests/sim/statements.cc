#include "sim/statements.h"

#include <algorithm>

#include "base/coding.h"
#include "bson/builder.h"
#include "sim/process.h"

namespace underway::sim {
namespace {

// Its size tells it from other entries.
struct Step {
  uint32_t rows = 0;  // One bit for each.
  int32_t through = -1;
  uint32_t last = 0;
};
static_assert(sizeof(Step) != sizeof(Put));

bson::Document IdOf(int32_t row) {
  return row < 0 ? bson::Document() : bson::Builder().Add("_id", row).Finish();
}

int32_t RowOf(bson::View id) { return id.empty() ? -1 : id["_id"].AsInt32(); }

void Propose(Process& process, const Step& step) {
  std::string bytes;
  PutFixed(bytes, step);
  CHECK(process.node().Propose(raft::Payload(std::move(bytes))));
}

}  // namespace

bool Rows::Apply(std::string_view payload) {
  if (payload.size() != sizeof(Step)) return false;
  const auto step = Load<Step>(payload.data());
  for (size_t row = 0; row < kCount; ++row) values[row] += step.rows >> row & 1;
  through = step.through;
  if (step.last == 0) return true;
  through.reset();
  Require(std::ranges::count(values, ++finished) == kCount,
          "P1: a large statement did not change each row once");
  return true;
}

bool Statements::Lead() {
  if (!process_.leading() || !process_.node().accepts_proposals()) return false;
  if (std::exchange(term_, process_.node().term()) == term_) return true;
  walk_.reset();
  if (const std::optional<int32_t> through = process_.store().rows.through) {
    Open(*through);
    process_.world().coverage.Count(Outcome::kStatementResumed);
  }
  return true;
}

void Statements::Open(int32_t through) {
  walk_.emplace(effect::IdRange{IdOf(through), IdOf(Rows::kCount - 1)});
  // Past the last come rows that were inserted since.
  for (int32_t row = 0; walk_->wants_more(); ++row) walk_->Offer(IdOf(row).view());
}

void Statements::Start() {
  if (!Lead() || walk_) return;
  Open(-1);
  Propose(process_, {});
}

void Statements::Tick() {
  if (!Lead() || !walk_) return;
  const size_t count = std::min<size_t>(process_.world().random.In(1, 4), walk_->ahead().size());
  Step step{.through = RowOf(walk_->After(count).through), .last = walk_->EndsAfter(count)};
  for (size_t i = 0; i < count; ++i) step.rows |= uint32_t{1} << walk_->ahead()[i]["_id"].AsInt32();
  Propose(process_, step);
  walk_->Advance(count);
  if (step.last != 0) walk_.reset();
}

}  // namespace underway::sim
