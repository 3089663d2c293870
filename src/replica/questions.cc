#include "replica/questions.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/coding.h"
#include "base/logging.h"

namespace underway::replica {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 2s;
constexpr auto kIdleLimit = 60s;
constexpr auto kCancelCheck = 5ms;
constexpr auto kShunFor = 1s;  // A member whose connection has failed.

// Every message ends with its checksum. An answer begins with whether there is one.
void Send(const Channel& channel, std::string message) {
  PutFixed(message, Checksum(message));
  WriteLongMessage(*channel.socket, message, kPatience);
}

std::string Checked(std::string message) {
  const size_t size = message.size() - std::min(message.size(), sizeof(uint64_t));
  if (size == 0 || Checksum({message.data(), size}) != Load<uint64_t>(&message[size])) {
    Fail(Code::kProtocolError, "a message was damaged on its way");
  }
  message.resize(size);
  return message;
}

}  // namespace

Questions::Questions(Lane lane, const Handshake& handshake, Transport& transport,
                     const StatusTracker& tracker, TaskThreads& threads)
    : lane_(lane), handshake_(handshake), tracker_(tracker), threads_(threads) {
  transport.OnQuestions(lane, [this](const Channel& channel) { Serve(channel); });
}

void Questions::SetAnswerer(Answerer answerer) {
  const std::lock_guard lock(mutex_);
  answerer_ = std::move(answerer);
}

void Questions::Serve(const Channel& channel) try {
  std::unique_lock lock(mutex_);
  const Answerer answerer = answerer_;
  lock.unlock();
  while (answerer) {
    const std::optional<std::string> answer = answerer(
        Checked(ReadMessage(*channel.socket, kMaxMessageBytes, Clock::now() + kIdleLimit)));
    Send(channel, static_cast<char>(answer.has_value()) + answer.value_or(""));
  }
} catch (const std::exception& error) {
  LogInfo("the questions of {} have ended: {}", channel.peer, error.what());
}

std::optional<std::string> Questions::Ask(std::string_view question) {
  turns_.acquire();
  const absl::Cleanup release = [this] { turns_.release(); };
  Status status = tracker_.status();
  std::unique_lock lock(mutex_);
  std::ranges::stable_partition(
      status.members, [this](const MemberStatus& each) { return each.id == last_to_answer_; });
  lock.unlock();
  for (const MemberStatus& member : status.members) {
    if (member.id == status.self || !member.reachable) continue;
    if (auto answer = AskOne(member.id, question)) return answer;
  }
  return std::nullopt;
}

// Another thread asks, since a member that hangs would hold the caller for seconds.
std::optional<std::string> Questions::AskInTurn(const MemberId& member, std::string question,
                                                const std::function<bool()>& cancelled) {
  const auto in_reach = [&](const MemberStatus& each) {
    return each.id == member && each.reachable;
  };
  if (std::ranges::none_of(tracker_.status().members, in_reach)) return std::nullopt;
  std::unique_lock lock(mutex_);
  const auto await = [&](const auto& condition) {
    while (!turn_ended_.wait_for(lock, kCancelCheck, condition)) {
      if (cancelled()) return false;
    }
    return true;
  };
  if (!await([&] { return !in_turn_.contains(member); })) return std::nullopt;
  struct Outcome {
    bool known = false;
    std::optional<std::string> answer;
  };
  const auto outcome = std::make_shared<Outcome>();
  const auto ask = [this, member, outcome, question = std::move(question)] {
    std::optional<std::string> answer = AskOne(member, question);
    const std::lock_guard ending(mutex_);
    *outcome = {true, std::move(answer)};
    in_turn_.erase(member);
    turn_ended_.notify_all();
  };
  if (!threads_.Spawn("ask", ask)) return std::nullopt;
  in_turn_.insert(member);
  return await([&] { return outcome->known; }) ? std::move(outcome->answer) : std::nullopt;
}

std::optional<std::string> Questions::AskOne(const MemberId& member, std::string_view question) {
  std::unique_lock lock(mutex_);
  Source& source = sources_[member];
  if (Clock::now() < source.shunned_until) return std::nullopt;
  Channel channel;
  if (!source.idle.empty()) {
    channel = std::move(source.idle.back());
    source.idle.pop_back();
  }
  const bool was_idle = channel.socket != nullptr;
  lock.unlock();
  std::string answer;
  try {
    if (!was_idle) channel = handshake_.Dial(member, lane_);
    Send(channel, std::string(question));
    answer = Checked(ReadLongMessage(*channel.socket, kPatience));
  } catch (const Error& error) {
    LogInfo("cannot ask {} about its store: {}", member, error.what());
    lock.lock();
    // An idle connection may only have been closed, and the others with it.
    source = {.shunned_until = was_idle ? source.shunned_until : Clock::now() + kShunFor};
    return std::nullopt;
  }
  lock.lock();
  source.idle.push_back(std::move(channel));
  if (answer[0] == 0) return std::nullopt;
  last_to_answer_ = member;
  return answer.substr(1);
}

}  // namespace underway::replica
