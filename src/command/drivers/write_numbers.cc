#include "command/drivers/write_numbers.h"

namespace underway::command {

bool WriteNumbers::Session::MayBeResent() const {
  if (!link) return number != 0;
  return link->answered < request || (!link->open && link->requests == request);
}

bool WriteNumbers::Session::LostUnanswered() const {
  return link && !link->open && link->answered < request;
}

bool WriteNumbers::Session::MayHaveTwin(Clock::time_point began) const {
  if (!link) return false;
  if (link->requests != request) return true;
  return link->open && (link->answered < request || began < link->answered_at.load() + kTogether);
}

WriteNumbers::Session& WriteNumbers::Shard::Find(uint64_t session) {
  if (const auto found = young.find(session); found != young.end()) return found->second;
  auto kept = old.extract(session);
  if (young.size() == kSessionsInGeneration) old = std::exchange(young, {});
  return young[session] = kept ? std::move(kept.mapped()) : Session();
}

WriteNumbers::Verdict WriteNumbers::Claim(Attempt attempt, Clock::time_point now) {
  Shard& shard = shards_[attempt.session % kShards];
  const std::lock_guard lock(shard.mutex);
  Session& last = shard.Find(attempt.session);
  const int64_t step = attempt.number - last.number;
  if (step > 1) last.doubted_until = now + kDoubt;
  const bool twin =
      step == 0 && attempt.may_hide_skip && last.MayHaveTwin(attempt.connected.value_or(now));
  if (twin || (step == 1 && last.MayBeResent())) {
    last.doubted_until = last.doubted_without_skip_until = now + kDoubt;
  }
  if (now < last.doubted_until) {
    if (attempt.number < last.number) return Verdict::kTooOld;
    if (attempt.number == last.number && last.link) {
      const bool open = last.link->open;  // Read first, since the count is final once it is false.
      if (last.link->requests != last.request) return Verdict::kShared;
      if (open) return Verdict::kInDoubt;
    }
  }
  last.any_answered = step < 0 || (step == 0 && (last.any_answered || !last.LostUnanswered()));
  last.number = attempt.number;
  last.request = attempt.link->requests;
  last.link = std::move(attempt.link);
  return step == 0 && !last.any_answered ? Verdict::kUnanswered : Verdict::kAdmitted;
}

bool WriteNumbers::DoubtsWithoutSkip(uint64_t session, Clock::time_point now) {
  Shard& shard = shards_[session % kShards];
  const std::lock_guard lock(shard.mutex);
  return now < shard.Find(session).doubted_without_skip_until;
}

void WriteNumbers::Release(const Attempt& attempt) {
  if (!attempt.link->open) return;  // That says as much, and also that it was not answered.
  Shard& shard = shards_[attempt.session % kShards];
  const std::lock_guard lock(shard.mutex);
  Session& last = shard.Find(attempt.session);
  if (last.link == attempt.link && last.request == attempt.link->requests) last.link = nullptr;
}

}  // namespace underway::command
